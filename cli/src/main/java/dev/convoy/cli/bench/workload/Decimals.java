package dev.convoy.cli.bench.workload;

/** Number formatting for the generator's hot path, where {@link String#format} is too slow. */
final class Decimals {
  private Decimals() {}

  /** Appends a non-negative {@code value} with leading zeros up to {@code width} digits. */
  static void appendPadded(StringBuilder output, long value, int width) {
    long limit = 10;
    for (int digitCount = 1; digitCount < width; digitCount++, limit *= 10) {
      if (value < limit) {
        output.append('0');
      }
    }
    output.append(value);
  }

  /** Appends {@code unscaledValue / 10^scale} with exactly {@code scale} fraction digits. */
  static void appendScaled(StringBuilder output, int unscaledValue, int scale) {
    int divisor = Math.powExact(10, scale);
    int magnitude = Math.abs(unscaledValue);
    output.append(unscaledValue < 0 ? "-" : "").append(magnitude / divisor).append('.');
    appendPadded(output, magnitude % divisor, scale);
  }
}
