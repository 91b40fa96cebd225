package dev.convoy.index.engine.column;

import java.util.Arrays;

/** A stable least-significant-digit radix sort of 64-bit keys with 32-bit payloads. */
public final class RadixSort {
  private static final int MAX_DIGIT_BITS = 11;

  private RadixSort() {}

  /**
   * Sorts {@code keys.length} payloads, starting at {@code offset}, by their unsigned keys.
   * Overwrites {@code keys}. Returns sorted keys that are equal exactly where the originals were.
   */
  public static long[] sortByKey(long[] keys, int[] payloads, int offset) {
    int count = keys.length;
    long varyingBits = 0;
    for (long key : keys) {
      varyingBits |= key ^ keys[0];
    }
    // Dropping the constant bits preserves the order, and halves the passes for decimal digits.
    for (int index = 0; index < count; index++) {
      keys[index] = Long.compress(keys[index], varyingBits);
    }
    int keyBits = Long.bitCount(varyingBits);
    int maxDigitBits =
        Math.clamp(Integer.SIZE - Integer.numberOfLeadingZeros(count), 4, MAX_DIGIT_BITS);
    int digitBits = Math.ceilDiv(keyBits, Math.max(1, Math.ceilDiv(keyBits, maxDigitBits)));
    var source = new Entries(keys, Arrays.copyOfRange(payloads, offset, offset + count));
    var target = new Entries(new long[count], new int[count]);
    for (int shift = 0; shift < keyBits; shift += digitBits) {
      sortByDigit(source, target, shift, (1 << digitBits) - 1);
      Entries sorted = target;
      target = source;
      source = sorted;
    }
    System.arraycopy(source.payloads, 0, payloads, offset, count);
    return source.keys;
  }

  public static int[] invertPermutation(int[] permutation) {
    int[] inverse = new int[permutation.length];
    for (int index = 0; index < permutation.length; index++) {
      inverse[permutation[index]] = index;
    }
    return inverse;
  }

  /** Replaces each count by the sum of the counts before it. */
  public static void convertCountsToOffsets(int[] counts) {
    int sum = 0;
    for (int index = 0; index < counts.length; index++) {
      int count = counts[index];
      counts[index] = sum;
      sum += count;
    }
  }

  private static void sortByDigit(Entries source, Entries target, int shift, int mask) {
    int[] offsets = new int[mask + 1];
    for (long key : source.keys) {
      offsets[(int) (key >>> shift) & mask]++;
    }
    convertCountsToOffsets(offsets);
    for (int index = 0; index < source.keys.length; index++) {
      long key = source.keys[index];
      int targetIndex = offsets[(int) (key >>> shift) & mask]++;
      target.keys[targetIndex] = key;
      target.payloads[targetIndex] = source.payloads[index];
    }
  }

  private record Entries(long[] keys, int[] payloads) {}
}
