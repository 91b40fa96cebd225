package dev.convoy.index.engine.tail;

import java.util.Arrays;

/** Grows arrays by doubling. Lucene's {@code ArrayUtil} adds an eighth and so copies far more. */
final class GrowableArrays {
  private static final int MIN_LENGTH = 16;

  private GrowableArrays() {}

  static int[] ensureIndex(int[] array, int index) {
    return index < array.length ? array : Arrays.copyOf(array, Math.max(MIN_LENGTH, index * 2));
  }

  static long[] ensureIndex(long[] array, int index) {
    return index < array.length ? array : Arrays.copyOf(array, Math.max(MIN_LENGTH, index * 2));
  }
}
