package dev.convoy.index.engine.tail;

import java.util.Arrays;

/** Grows arrays by doubling. Lucene's {@code ArrayUtil} adds an eighth and so copies far more. */
final class GrowableArrays {
  /**
   * Not a power of two: a tail slightly exceeds 2^15 operations, and should not double for that.
   */
  private static final int MIN_LENGTH = 18;

  private GrowableArrays() {}

  static int growLength(int length) {
    return Math.max(MIN_LENGTH, length * 2);
  }

  static int[] ensureIndex(int[] array, int index) {
    return index < array.length ? array : Arrays.copyOf(array, growLength(index));
  }

  static long[] ensureIndex(long[] array, int index) {
    return index < array.length ? array : Arrays.copyOf(array, growLength(index));
  }
}
