package dev.convoy.index.search.aggregator;

import org.jspecify.annotations.Nullable;

/**
 * Splits doubles into multiples of two powers of two, which are summed exactly as longs. The loop
 * has no branch and no dependency between values, so the compiler vectorizes it.
 *
 * @param highUnit so large that the multiples of all values add up without overflow
 */
record FixedPoint(double highUnit, double lowUnit) {
  /** Adding this many units rounds to a whole unit, and leaves the multiple in the low bits. */
  private static final double ROUNDER = 0x1.8p52;

  private static final int MAX_WIDTH = 50;
  private static final int MAX_EXPONENT = 800;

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

  /** Writes the multiples of each number. Returns whether any has a {@link #getRemainder}. */
  boolean splitNumbers(double[] numbers, int count, long[] highs, long[] lows) {
    double highRounder = ROUNDER * highUnit;
    double lowRounder = ROUNDER * lowUnit;
    long highBits = Double.doubleToRawLongBits(highRounder);
    long lowBits = Double.doubleToRawLongBits(lowRounder);
    for (int i = 0; i < count; i++) {
      highs[i] = Double.doubleToRawLongBits(numbers[i] + highRounder) - highBits;
    }
    for (int i = 0; i < count; i++) {
      double rest = numbers[i] - ((numbers[i] + highRounder) - highRounder);
      lows[i] = Double.doubleToRawLongBits(rest + lowRounder) - lowBits;
    }
    long remainderBits = 0;
    for (int i = 0; i < count; i++) {
      double rest = numbers[i] - ((numbers[i] + highRounder) - highRounder);
      remainderBits |= Double.doubleToRawLongBits(rest - ((rest + lowRounder) - lowRounder));
    }
    return remainderBits << 1 != 0;
  }

  /** Returns the part of {@code number} that is below the low unit. */
  double getRemainder(double number) {
    double rest = number - ((number + ROUNDER * highUnit) - ROUNDER * highUnit);
    return rest - ((rest + ROUNDER * lowUnit) - ROUNDER * lowUnit);
  }
}
