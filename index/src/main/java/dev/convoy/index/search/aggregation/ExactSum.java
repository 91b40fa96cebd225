package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.math.BigDecimal;

/**
 * A sum of finite doubles that is rounded once, at the end, so the order of additions is
 * irrelevant. The exact value is {@code high + low + remainder}.
 */
final class ExactSum {
  private double high;
  private double low;

  /** Non-zero only if the sum overflows a double or needs more than about 106 bits. */
  private BigDecimal remainder = BigDecimal.ZERO;

  void add(double value) {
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

  double toDouble() {
    return remainder.signum() == 0
        ? high + low
        : remainder.add(new BigDecimal(high)).add(new BigDecimal(low)).doubleValue();
  }

  void writeTo(ByteWriter output) {
    Values.writeDouble(output, high);
    Values.writeDouble(output, low);
    output.writeString(remainder.toString());
  }

  void mergeFrom(ByteReader input) {
    add(Values.readDouble(input));
    add(Values.readDouble(input));
    remainder = remainder.add(new BigDecimal(input.readString()));
  }

  /** Knuth's two-sum: returns {@code left + right - sum} exactly, unless the sum overflowed. */
  private static double computeRoundingError(double left, double right, double sum) {
    double rightPart = sum - left;
    return (left - (sum - rightPart)) + (right - rightPart);
  }
}
