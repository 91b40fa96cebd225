package dev.convoy.index.engine.tail;

import java.util.Arrays;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;

/**
 * The standard analyzer for ASCII text, working on bytes: the word boundaries of Unicode annex 29,
 * then lower case. Not thread-safe.
 */
final class AsciiTokenizer {
  private static final byte LETTER = 1;
  private static final byte DIGIT = 2;
  private static final byte UNDERSCORE = 4;
  private static final int WORD = LETTER | DIGIT | UNDERSCORE;

  /** Shifts {@code LETTER} or {@code DIGIT} to the flag of punctuation that joins two of them. */
  private static final int JOINER_SHIFT = 3;

  private static final byte[] CLASSES = createClasses();

  /** Longer text takes the analyzer, which bounds the buffers. */
  private static final int MAX_TEXT_BYTES = 1 << 16;

  private byte[] lowerCase = BytesRef.EMPTY_BYTES;
  private int[] boundaries = IntsRef.EMPTY_INTS;

  /** Returns the number of tokens, or -1 if the text needs the analyzer. */
  int tokenize(byte[] bytes, int offset, int length) {
    if (length > MAX_TEXT_BYTES || !copyLowerCase(bytes, offset, length)) {
      return -1;
    }
    byte[] text = lowerCase;
    int tokenCount = 0;
    for (int end = 0; end < length; end++) {
      int start = end;
      int seenClasses = 0;
      while ((CLASSES[text[end]] & WORD) != 0 || (end > start && isJoiner(text, end))) {
        seenClasses |= CLASSES[text[end++]];
      }
      if (end - start > StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH) {
        return -1;
      }
      if ((seenClasses & (LETTER | DIGIT)) != 0) {
        boundaries[2 * tokenCount] = start;
        boundaries[2 * tokenCount + 1] = end;
        tokenCount++;
      }
    }
    return tokenCount;
  }

  /** Returns the array that holds the tokens of the last text. */
  byte[] getBytes() {
    return lowerCase;
  }

  int getOffset(int token) {
    return boundaries[2 * token];
  }

  int getLength(int token) {
    return boundaries[2 * token + 1] - boundaries[2 * token];
  }

  /** Appends a zero byte, which ends the last token. Returns whether the text is ASCII. */
  private boolean copyLowerCase(byte[] bytes, int offset, int length) {
    if (length >= lowerCase.length) {
      lowerCase = new byte[2 * length + 1];
      boundaries = new int[lowerCase.length];
    }
    int allBits = 0;
    for (int index = 0; index < length; index++) {
      int character = bytes[offset + index];
      allBits |= character;
      int upperCaseMask = (('A' - 1 - character) & (character - 'Z' - 1)) >> Byte.SIZE;
      lowerCase[index] = (byte) (character | (upperCaseMask & ('a' - 'A')));
    }
    lowerCase[length] = 0;
    return allBits >= 0;
  }

  private static boolean isJoiner(byte[] text, int index) {
    int joinedClasses = CLASSES[text[index]] >> JOINER_SHIFT;
    return joinedClasses != 0
        && (joinedClasses & CLASSES[text[index - 1]] & CLASSES[text[index + 1]]) != 0;
  }

  private static byte[] createClasses() {
    byte[] classes = new byte[128];
    Arrays.fill(classes, 'a', 'z' + 1, LETTER);
    Arrays.fill(classes, '0', '9' + 1, DIGIT);
    classes['_'] = UNDERSCORE;
    classes[':'] = LETTER << JOINER_SHIFT;
    classes[','] = DIGIT << JOINER_SHIFT;
    classes[';'] = DIGIT << JOINER_SHIFT;
    classes['.'] = (LETTER | DIGIT) << JOINER_SHIFT;
    classes['\''] = (LETTER | DIGIT) << JOINER_SHIFT;
    return classes;
  }
}
