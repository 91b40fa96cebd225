package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;

/**
 * A sum of finite doubles that is rounded once, at the end, so the order of additions is
 * irrelevant. The exact value is {@code high + low + remainder}.
 */
public final class ExactSum {
  private static final byte[] ZERO_TEXT = {'0'};

  private double high;
  private double low;

  /** Non-zero only if the sum overflows a double or needs more than about 106 bits. */
  private BigDecimal remainder = BigDecimal.ZERO;

  public void add(double value) {
    double newHigh = high + value;
    double highError = computeRoundingError(high, value, newHigh);
    double newLow = low + highError;
    double lowError = computeRoundingError(low, highError, newLow);
    if (Double.isFinite(lowError)) {
      high = newHigh;
      low = newLow;
      if (lowError != 0) {
        remainder = remainder.add(new BigDecimal(lowError));
      }
    } else {
      remainder = remainder.add(new BigDecimal(value));
    }
  }

  /** Adds the rounded product, or the exact one if that overflows a double. */
  public void addProduct(double left, double right) {
    if (Double.isFinite(left * right)) {
      add(left * right);
    } else {
      remainder = remainder.add(new BigDecimal(left).multiply(new BigDecimal(right)));
    }
  }

  void addAll(ExactSum other) {
    add(other.high);
    add(other.low);
    remainder = remainder.add(other.remainder);
  }

  /** Adds {@code multiple * unit}, where {@code unit} is a power of two. */
  void addMultiple(long multiple, double unit) {
    long lowBits = multiple & 0xFFFF;
    add((double) (multiple - lowBits) * unit);
    add((double) lowBits * unit);
  }

  public double toDouble() {
    return remainder.signum() == 0
        ? high + low
        : remainder.add(new BigDecimal(high)).add(new BigDecimal(low)).doubleValue();
  }

  public void writeTo(ByteWriter output) {
    Values.writeDouble(output, high);
    Values.writeDouble(output, low);
    output.writeByteArray(
        remainder.signum() == 0
            ? ZERO_TEXT
            : remainder.toString().getBytes(StandardCharsets.UTF_8));
  }

  public void mergeFrom(ByteReader input) {
    add(Values.readDouble(input));
    add(Values.readDouble(input));
    int length = input.readCount();
    int start = input.skip(length);
    if (length != 1 || input.array()[start] != '0') {
      remainder =
          remainder.add(
              new BigDecimal(new String(input.array(), start, length, StandardCharsets.UTF_8)));
    }
  }

  /** Knuth's two-sum: returns {@code left + right - sum} exactly, unless the sum overflowed. */
  private static double computeRoundingError(double left, double right, double sum) {
    double rightPart = sum - left;
    return (left - (sum - rightPart)) + (right - rightPart);
  }
}
