package dev.convoy.index.engine.tail;

import java.util.SplittableRandom;
import org.apache.lucene.util.BitUtil;

/**
 * Encodes a term as two words, so that hashing and comparing a short term need no byte loop and no
 * further cache miss.
 *
 * <p>A term of up to 15 bytes is inline: its bytes in little-endian order, padded with zeros, and
 * its length in the top byte of the high word. For a longer term the low word is its offset and
 * length in a byte array, and the high word is its hash with the sign bit set.
 */
final class TermKeys {
  static final int MAX_INLINE_BYTES = 2 * Long.BYTES - 1;

  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;

  // Random per process, so that clients cannot choose colliding terms.
  private static final long LOW_SEED = new SplittableRandom().nextLong();
  private static final long HIGH_SEED = new SplittableRandom().nextLong();
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private TermKeys() {}

  static long encodeLow(byte[] bytes, int offset, int length) {
    return length > MAX_INLINE_BYTES
        ? encodeLocation(offset, length)
        : readWord(bytes, offset, Math.min(length, Long.BYTES));
  }

  static long encodeHigh(byte[] bytes, int offset, int length) {
    if (length <= MAX_INLINE_BYTES) {
      return ((long) length << LENGTH_SHIFT)
          | readWord(bytes, offset + Long.BYTES, Math.max(0, length - Long.BYTES));
    }
    long hash = length;
    for (int index = 0; index < length; index += Long.BYTES) {
      hash =
          mixWords(
              hash, readWord(bytes, offset + Math.min(index, length - Long.BYTES), Long.BYTES));
    }
    return hash | Long.MIN_VALUE;
  }

  static long encodeLocation(int offset, int length) {
    return ((long) offset << Integer.SIZE) | length;
  }

  static boolean isInline(long high) {
    return high >= 0;
  }

  static int getOffset(long low) {
    return (int) (low >>> Integer.SIZE);
  }

  static int getLength(long low, long high) {
    return (int) (isInline(high) ? high >>> LENGTH_SHIFT : low);
  }

  static int computeHash(long low, long high) {
    return (int) ((mixWords(isInline(high) ? low : 0, high) * GOLDEN_RATIO) >>> Integer.SIZE);
  }

  /** Returns {@code length} bytes, at most eight, in little-endian order. */
  static long readWord(byte[] bytes, int offset, int length) {
    if (offset + Long.BYTES <= bytes.length) {
      // Two shifts, because one shift by 64 would shift by 0.
      return (long) BitUtil.VH_LE_LONG.get(bytes, offset)
          & ~((-1L << (4 * length)) << (4 * length));
    }
    long word = 0;
    for (int index = 0; index < length; index++) {
      word |= (bytes[offset + index] & 0xFFL) << (Byte.SIZE * index);
    }
    return word;
  }

  private static long mixWords(long low, long high) {
    long left = low ^ LOW_SEED;
    long right = high ^ HIGH_SEED;
    return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
  }
}
