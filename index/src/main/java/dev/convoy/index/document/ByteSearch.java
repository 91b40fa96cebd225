package dev.convoy.index.document;

import java.util.Arrays;
import org.apache.lucene.util.BitUtil;

/** Scans and hashes text eight bytes at a time. */
final class ByteSearch {
  private static final long LOW_BITS = 0x0101010101010101L;
  static final long HIGH_BITS = LOW_BITS << 7;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private ByteSearch() {}

  /** Returns the first offset of either character, or {@code end}. Neither may be zero. */
  static int findEither(byte[] text, int start, int end, char first, char second) {
    for (int offset = start; offset < end; offset += Long.BYTES) {
      long word = readWord(text, offset);
      long matches = matchByte(word, first) | matchByte(word, second);
      if (matches != 0) {
        return Math.min(end, offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE);
      }
    }
    return end;
  }

  /** Returns the first offset of a quote, a backslash or a control character, or {@code end}. */
  static int findStringDelimiter(byte[] text, int start, int end) {
    for (int offset = start; offset < end; offset += Long.BYTES) {
      long word = readWord(text, offset);
      long matches = matchByte(word, '"') | matchByte(word, '\\') | matchBelow(word, ' ');
      if (matches != 0) {
        return Math.min(end, offset + Long.numberOfTrailingZeros(matches) / Byte.SIZE);
      }
    }
    return end;
  }

  static boolean isAscii(byte[] text, int start, int end) {
    long bits = 0;
    int offset = start;
    for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
      bits |= (long) BitUtil.VH_LE_LONG.get(text, offset);
    }
    for (; offset < end; offset++) {
      bits |= text[offset];
    }
    return (bits & HIGH_BITS) == 0;
  }

  /** Has no random seed, so that equal input is encoded equally. The range must not be empty. */
  static int computeHash(byte[] text, int start, int end) {
    long hash = 0;
    int offset = start;
    for (; end - offset > Long.BYTES; offset += Long.BYTES) {
      hash = mixBits(hash ^ readWord(text, offset));
    }
    return (int) mixBits(hash ^ (readWord(text, offset) << (-Byte.SIZE * (end - offset))));
  }

  /** Faster than {@link Arrays#equals} for short ranges, which must not be empty. */
  static boolean matchesBytes(
      byte[] left, int leftStart, byte[] right, int rightStart, int length) {
    return length > Long.BYTES
        ? Arrays.equals(left, leftStart, leftStart + length, right, rightStart, rightStart + length)
        : (readWord(left, leftStart) ^ readWord(right, rightStart)) << (-Byte.SIZE * length) == 0;
  }

  /** Returns eight bytes in little-endian order, with zeros past the end of the array. */
  static long readWord(byte[] bytes, int offset) {
    if (offset <= bytes.length - Long.BYTES) {
      return (long) BitUtil.VH_LE_LONG.get(bytes, offset);
    }
    long word = 0;
    for (int index = bytes.length - 1; index >= offset; index--) {
      word = word << Byte.SIZE | (bytes[index] & 0xFF);
    }
    return word;
  }

  static long mixBits(long value) {
    long product = (value ^ (value >>> Integer.SIZE)) * GOLDEN_RATIO;
    return product ^ (product >>> Integer.SIZE);
  }

  private static long matchByte(long word, char character) {
    return matchBelow(word ^ (character * LOW_BITS), 1);
  }

  /** Sets the high bit of the first byte below {@code limit}. Later bits are arbitrary. */
  private static long matchBelow(long word, int limit) {
    return (word - limit * LOW_BITS) & ~word & HIGH_BITS;
  }
}
