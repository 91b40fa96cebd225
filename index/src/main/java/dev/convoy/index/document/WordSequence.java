package dev.convoy.index.document;

import dev.convoy.model.ByteReader;
import dev.convoy.model.CorruptDataException;
import java.util.Objects;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRef;

/**
 * A reusable view of a string that is stored as words. A word is a maximal run of whitespace or of
 * other characters, so no token of the standard analyzer spans two words. A single space between
 * two words is implied.
 *
 * <p>Format, in the bit stream: the number of words, then for each one its {@link Vocabulary} id
 * plus two, as a width of four bits and the bits below the highest. The value 1 is followed by the
 * length, less one, of a word in the operation's literals. Frequent words tend to be defined first,
 * and so have short codes.
 */
public final class WordSequence {
  /** Shorter strings are never stored as words. */
  static final int MIN_TEXT_BYTES = 48;

  static final int LITERAL = -1;

  private static final int WIDTH_BITS = 4;

  static final int MAX_VOCABULARY_SIZE = (1 << (1 << WIDTH_BITS)) - 2;

  private final Unescaper unescaper = new Unescaper();
  private final BytesRef word = new BytesRef();
  private final BytesRef text = new BytesRef();
  private Vocabulary vocabulary = new Vocabulary();
  private byte[] literalBytes = BytesRef.EMPTY_BYTES;

  /** Per word: its id, or the complement of its index in {@link #literalOffsets}. */
  private int[] ids = IntsRef.EMPTY_INTS;

  private int[] literalOffsets = IntsRef.EMPTY_INTS;
  private int[] loadedValues = IntsRef.EMPTY_INTS;
  private int wordCount;
  private int maxId;
  private int textLength;

  static void writeId(BitWriter output, int id) {
    int code = id + 2;
    int width = 31 - Integer.numberOfLeadingZeros(code);
    output.writeBits((long) (code ^ (1 << width)) << WIDTH_BITS | width, WIDTH_BITS + width);
  }

  /** Returns the length of the whitespace character at {@code offset} of JSON text, or 0. */
  static int measureWhitespace(byte[] json, int offset) {
    if (json[offset] != '\\') {
      return json[offset] == ' ' ? 1 : 0;
    }
    byte escaped = json[offset + 1];
    return escaped == 'n' || escaped == 'r' || escaped == 't' ? 2 : 0;
  }

  /** Reads a string whose JSON text has {@code length} bytes. */
  void readFrom(BitReader bits, ByteReader literals, Vocabulary source, int length) {
    vocabulary = source;
    textLength = length;
    literalBytes = literals.array();
    wordCount = bits.readGamma();
    if (wordCount < 0 || wordCount > length) {
      throw new CorruptDataException(wordCount + " words do not fit in " + length + " bytes");
    }
    ids = ArrayUtil.growNoCopy(ids, wordCount);
    literalOffsets = ArrayUtil.growNoCopy(literalOffsets, wordCount + 1);
    int literalCount = 0;
    int largestId = LITERAL;
    for (int index = 0; index < wordCount; index++) {
      int id = bits.readWithWidth(WIDTH_BITS) - 2;
      if (id == LITERAL) {
        literalOffsets[literalCount] = literals.skip(bits.readGamma() + 1);
        id = ~literalCount++;
      }
      ids[index] = id;
      largestId = Math.max(largestId, id);
    }
    maxId = largestId;
    literalOffsets[literalCount] = literals.position();
  }

  /** Returns the identity of the vocabulary. Within one, equal ids mean equal words. */
  public Object getVocabularyKey() {
    return vocabulary;
  }

  public int getWordCount() {
    return wordCount;
  }

  /** Returns the largest id of a word, or -1. */
  public int getMaxId() {
    return maxId;
  }

  /** Returns a negative number for a word that is not in the vocabulary. */
  public int getId(int index) {
    return ids[index];
  }

  /** Returns a word without JSON escapes. It is valid until the next call. */
  public BytesRef readWord(int index) {
    selectWord(ids[index]);
    return Objects.requireNonNullElse(
        unescaper.unescape(word.bytes, word.offset, word.offset + word.length), word);
  }

  /** Returns the JSON text without its quotes. It is valid until the next call. */
  BytesRef readText() {
    byte[] bytes = ArrayUtil.growNoCopy(text.bytes, textLength + 2 * Long.BYTES);
    loadedValues = ArrayUtil.growNoCopy(loadedValues, wordCount);
    for (int index = 0; index < wordCount; index++) {
      loadedValues[index] = Math.max(0, ids[index]);
    }
    vocabulary.prefetchWords(loadedValues, wordCount);
    int length = 0;
    boolean followsWhitespace = true;
    for (int index = 0; index < wordCount; index++) {
      selectWord(ids[index]);
      boolean isWhitespace = measureWhitespace(word.bytes, word.offset) > 0;
      bytes[length] = ' ';
      length += followsWhitespace || isWhitespace ? 0 : 1;
      if (word.length > 2 * Long.BYTES) {
        System.arraycopy(word.bytes, word.offset, bytes, length, word.length);
      } else {
        // An exact copy would mispredict on the length.
        BitUtil.VH_LE_LONG.set(bytes, length, ByteSearch.readWord(word.bytes, word.offset));
        BitUtil.VH_LE_LONG.set(
            bytes, length + Long.BYTES, ByteSearch.readWord(word.bytes, word.offset + Long.BYTES));
      }
      length += word.length;
      followsWhitespace = isWhitespace;
    }
    text.bytes = bytes;
    text.length = length;
    return text;
  }

  private void selectWord(int id) {
    if (id >= 0) {
      vocabulary.readWord(id, word);
    } else {
      word.bytes = literalBytes;
      word.offset = literalOffsets[~id];
      word.length = literalOffsets[~id + 1] - word.offset;
    }
  }
}
