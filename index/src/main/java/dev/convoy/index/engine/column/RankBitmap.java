package dev.convoy.index.engine.column;

import java.nio.ByteBuffer;

/** A bit set in a mapped file. Each 64-bit word is followed by the count of set bits before it. */
public record RankBitmap(ByteBuffer buffer, int offset, int wordCount) {
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  boolean contains(int bit) {
    return bit >>> 6 < wordCount && (getWord(bit >>> 6) & (1L << bit)) != 0;
  }

  /** Returns the number of set bits before {@code bit}. */
  int getRank(int bit) {
    int word = bit >>> 6;
    return buffer.getInt(offset + word * ENTRY_BYTES + Long.BYTES)
        + Long.bitCount(getWord(word) & ((1L << bit) - 1));
  }

  /**
   * Writes the index in {@code bits} and the rank of each bit that is set, and returns their
   * number. No branch depends on a load, so the cache misses overlap.
   */
  public int locateBits(int[] bits, int count, int[] indexes, int[] ranks) {
    int setCount = 0;
    for (int i = 0; i < count; i++) {
      indexes[setCount] = i;
      ranks[setCount] = getRank(bits[i]);
      setCount += (int) (getWord(bits[i] >>> 6) >>> bits[i]) & 1;
    }
    return setCount;
  }

  /** Returns the first set bit at or after {@code bit}, or -1. */
  int findNext(int bit) {
    long mask = -1L << bit;
    for (int word = bit >>> 6; word < wordCount; word++) {
      long bits = getWord(word) & mask;
      if (bits != 0) {
        return (word << 6) + Long.numberOfTrailingZeros(bits);
      }
      mask = -1;
    }
    return -1;
  }

  void copyTo(long[] target) {
    int count = 0;
    for (int word = 0; word < wordCount; word++) {
      for (long bits = getWord(word); bits != 0; bits &= bits - 1) {
        target[count++] = word * 64L + Long.numberOfTrailingZeros(bits);
      }
    }
  }

  private long getWord(int word) {
    return buffer.getLong(offset + word * ENTRY_BYTES);
  }
}
