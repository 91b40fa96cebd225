package dev.convoy.index.engine.column;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.function.IntToLongFunction;

/**
 * An encoded bit set. Each 64-bit word is followed by the count of set bits before it.
 *
 * @param longReader returns the eight little-endian bytes at an offset
 */
public record RankBitmap(IntToLongFunction longReader, int offset, int wordCount) {
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  /** A search of the ranks is faster than counting more bits. */
  private static final int MAX_SEQUENTIAL_RANK_STEP = 1_024;

  /**
   * Encodes a bitmap of {@code length} bits with the first {@code count} ascending {@code bits}
   * set.
   */
  public static byte[] encodeBits(int[] bits, int count, int length) {
    int wordCount = Math.ceilDiv(length, Long.SIZE);
    ByteBuffer output = ByteBuffer.allocate(wordCount * ENTRY_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    int index = 0;
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      int rank = index;
      long word = 0;
      for (; index < count && bits[index] >>> 6 == wordIndex; index++) {
        word |= 1L << bits[index];
      }
      output.putLong(word).putInt(rank);
    }
    return output.array();
  }

  /** Returns a view of what {@link #encodeBits} returned. */
  public static RankBitmap wrapBytes(byte[] bytes, int offset, int length) {
    return new RankBitmap(
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN)::getLong,
        offset,
        length / ENTRY_BYTES);
  }

  public int getSizeBytes() {
    return wordCount * ENTRY_BYTES;
  }

  boolean contains(int bit) {
    return bit >>> 6 < wordCount && (getWord(bit >>> 6) & (1L << bit)) != 0;
  }

  /** Returns the number of set bits before {@code bit}. */
  public int getRank(int bit) {
    int word = bit >>> 6;
    return (int)
            (longReader.applyAsLong(offset + (word + 1) * ENTRY_BYTES - Long.BYTES)
                >>> Integer.SIZE)
        + Long.bitCount(getWord(word) & ((1L << bit) - 1));
  }

  /**
   * Writes the index in {@code bits} and the rank of each bit that is set, and returns their
   * number. No branch depends on a load, so the cache misses overlap.
   */
  public int locateBits(int[] bits, int count, int[] indexes, int[] ranks) {
    int setCount = 0;
    for (int i = 0; i < count; ) {
      int wordIndex = bits[i] >>> 6;
      long word = getWord(wordIndex);
      int wordRank = getRank(wordIndex << 6);
      do {
        indexes[setCount] = i;
        ranks[setCount] = wordRank + Long.bitCount(word & ((1L << bits[i]) - 1));
        setCount += (int) (word >>> bits[i]) & 1;
      } while (++i < count && bits[i] >>> 6 == wordIndex);
    }
    return setCount;
  }

  /** Returns the set bit that has {@code rank} set bits before it. */
  public int selectBit(int rank) {
    int word = 0;
    for (int step = Integer.highestOneBit(wordCount); step > 0; step >>>= 1) {
      word += word + step < wordCount && getRank((word + step) << 6) <= rank ? step : 0;
    }
    long bit = Long.expand(1L << (rank - getRank(word << 6)), getWord(word));
    return (word << 6) + Long.numberOfTrailingZeros(bit);
  }

  /** Replaces each of the first {@code count} ascending {@code ranks} by its set bit. */
  public void selectBits(int[] ranks, int count) {
    int word = 0;
    int wordRank = 0;
    long bits = getWord(0);
    for (int index = 0; index < count; index++) {
      if (ranks[index] - wordRank > MAX_SEQUENTIAL_RANK_STEP) {
        word = selectBit(ranks[index]) >>> 6;
        wordRank = getRank(word << 6);
        bits = getWord(word);
      }
      while (ranks[index] - wordRank >= Long.bitCount(bits)) {
        wordRank += Long.bitCount(bits);
        bits = getWord(Objects.checkIndex(++word, wordCount));
      }
      long bit = Long.expand(1L << (ranks[index] - wordRank), bits);
      ranks[index] = (word << 6) + Long.numberOfTrailingZeros(bit);
    }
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

  public long getWord(int word) {
    return longReader.applyAsLong(offset + word * ENTRY_BYTES);
  }
}
