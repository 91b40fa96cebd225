package dev.convoy.index.engine.tail;

import java.util.Arrays;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;

/**
 * The standard analyzer for ASCII text, working on bytes: the word boundaries of Unicode annex 29,
 * then lower case. Not thread-safe.
 */
final class AsciiTokenizer {
  private static final byte LETTER = 1;
  private static final byte DIGIT = 2;

  /** Shifts {@code LETTER} or {@code DIGIT} to the flag of punctuation that joins two of them. */
  private static final int JOINER_SHIFT = 3;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;
  private static final byte[] CLASSES = createClasses();

  /** Longer text takes the analyzer, which bounds the buffers. */
  private static final int MAX_TEXT_BYTES = 1 << 16;

  private byte[] lowerCase = BytesRef.EMPTY_BYTES;
  private int[] boundaries = IntsRef.EMPTY_INTS;

  /** Returns the number of tokens, or -1 if the text needs the analyzer. */
  int tokenize(byte[] bytes, int offset, int length) {
    int boundaryCount = length > MAX_TEXT_BYTES ? -1 : findBoundaries(bytes, offset, length);
    int tokenCount = 0;
    for (int index = 0; index < boundaryCount; index += 2) {
      int start = boundaries[index];
      while (isJoiner(boundaries[index + 1])) {
        index += 2;
      }
      int end = boundaries[index + 1];
      if (end - start > StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH) {
        return -1;
      }
      if (!isOnlyUnderscores(start, end)) {
        boundaries[2 * tokenCount] = start;
        boundaries[2 * tokenCount + 1] = end;
        tokenCount++;
      }
    }
    return boundaryCount < 0 ? -1 : tokenCount;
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

  /**
   * Stores the text in lower case with a zero byte after it, and the start and end of each run of
   * letters, digits and underscores. Returns the number of boundaries, or -1 unless the text is
   * ASCII. Works on bit masks, because word lengths defeat branch prediction.
   */
  private int findBoundaries(byte[] bytes, int offset, int length) {
    if (length + Long.BYTES > lowerCase.length) {
      lowerCase = new byte[2 * length + Long.BYTES];
      boundaries = new int[lowerCase.length];
    }
    int count = 0;
    long allBits = 0;
    for (int block = 0; block <= length; block += Long.SIZE) {
      long mask = 0;
      for (int index = block;
          index <= Math.min(length, block + Long.SIZE - 1);
          index += Long.BYTES) {
        long word = TermKeys.readWord(bytes, offset + index, Math.min(length - index, Long.BYTES));
        allBits |= word;
        word |= matchRange(word, 'A', 'Z') >>> 2;
        BitUtil.VH_LE_LONG.set(lowerCase, index, word);
        long matches =
            matchRange(word, 'a', 'z') | matchRange(word, '0', '9') | matchRange(word, '_', '_');
        mask |= Long.compress(matches, HIGH_BITS) << (index - block);
      }
      for (long edges = mask ^ (mask << 1 | (count & 1)); edges != 0; edges &= edges - 1) {
        boundaries[count++] = block + Long.numberOfTrailingZeros(edges);
      }
    }
    return (allBits & HIGH_BITS) == 0 ? count : -1;
  }

  /** Returns the high bits of those ASCII bytes that lie between both characters, inclusive. */
  private static long matchRange(long word, char first, char last) {
    return (word + (0x80 - first) * LOW_BITS) & ~(word + (0x7F - last) * LOW_BITS) & HIGH_BITS;
  }

  private boolean isJoiner(int index) {
    int joinedClasses = CLASSES[lowerCase[index]] >> JOINER_SHIFT;
    return joinedClasses != 0
        && (joinedClasses & CLASSES[lowerCase[index - 1]] & CLASSES[lowerCase[index + 1]]) != 0;
  }

  private boolean isOnlyUnderscores(int start, int end) {
    int index = start;
    while (index < end && lowerCase[index] == '_') {
      index++;
    }
    return index == end;
  }

  private static byte[] createClasses() {
    byte[] classes = new byte[128];
    Arrays.fill(classes, 'a', 'z' + 1, LETTER);
    Arrays.fill(classes, '0', '9' + 1, DIGIT);
    classes[':'] = LETTER << JOINER_SHIFT;
    classes[','] = DIGIT << JOINER_SHIFT;
    classes[';'] = DIGIT << JOINER_SHIFT;
    classes['.'] = (LETTER | DIGIT) << JOINER_SHIFT;
    classes['\''] = (LETTER | DIGIT) << JOINER_SHIFT;
    return classes;
  }
}
