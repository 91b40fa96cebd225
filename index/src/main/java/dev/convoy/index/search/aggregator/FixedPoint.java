package dev.convoy.index.search.aggregator;

import org.jspecify.annotations.Nullable;

/**
 * Splits doubles into multiples of two powers of two, which are summed exactly as longs. The loops
 * have no branch and no dependency between values, so the compiler vectorizes them.
 *
 * @param highUnit so large that the multiples of all values add up without overflow
 */
record FixedPoint(double highUnit, double lowUnit) {
  private static final int MAX_WIDTH = 52;
  private static final int MAX_EXPONENT = 800;

  /** Multiplying by this twice makes any double but zero at least 1. */
  private static final double MAGNIFIER = 0x1p600;

  /**
   * Returns units for {@code count} values of up to {@code magnitude}, or null if it is extreme.
   */
  static @Nullable FixedPoint create(double magnitude, long count) {
    int exponent = magnitude == 0 ? 0 : Math.getExponent(magnitude) + 1;
    int width = Math.min(MAX_WIDTH, Long.numberOfLeadingZeros(count) - 2);
    return Math.abs(exponent) > MAX_EXPONENT
        ? null
        : new FixedPoint(Math.scalb(1.0, exponent - width), Math.scalb(1.0, exponent - 2 * width));
  }

  /**
   * Writes the multiples, and leaves the remainders in {@code numbers}. Returns whether there is
   * one.
   */
  boolean splitNumbers(double[] numbers, int count, long[] highs, long[] lows) {
    extractMultiples(numbers, count, highUnit, highs);
    extractMultiples(numbers, count, lowUnit, lows);
    long remainderBits = 0;
    for (int i = 0; i < count; i++) {
      remainderBits |= (long) (numbers[i] * MAGNIFIER * MAGNIFIER);
    }
    return remainderBits != 0;
  }

  /** The subtraction only clears the high bits of a number, so it is exact. */
  private static void extractMultiples(double[] numbers, int count, double unit, long[] multiples) {
    double inverse = 1 / unit;
    for (int i = 0; i < count; i++) {
      long multiple = (long) (numbers[i] * inverse);
      multiples[i] = multiple;
      numbers[i] -= (double) multiple * unit;
    }
  }
}
