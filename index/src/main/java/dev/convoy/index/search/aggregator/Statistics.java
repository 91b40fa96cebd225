package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;

/** The count, the extremes and the exact sum of some numbers. */
public final class Statistics {
  final ExactSum sum = new ExactSum();
  long count;
  double min = Double.POSITIVE_INFINITY;
  double max = Double.NEGATIVE_INFINITY;

  public long getCount() {
    return count;
  }

  /** Returns the {@code min}, {@code max}, {@code avg} or {@code sum}, or else the count. */
  public double getMetric(String name) {
    return switch (name) {
      case "min" -> min;
      case "max" -> max;
      case "avg" -> sum.toDouble() / (double) count;
      case "sum" -> sum.toDouble();
      default -> (double) count;
    };
  }

  public void addValue(double value) {
    count++;
    min = Math.min(min, value);
    max = Math.max(max, value);
    sum.add(value);
  }

  public void writeTo(ByteWriter output) {
    output.writeVarLong(count);
    Values.writeDouble(output, min);
    Values.writeDouble(output, max);
    sum.writeTo(output);
  }

  public void mergeFrom(ByteReader input) {
    count += input.readVarLong();
    min = Math.min(min, Values.readDouble(input));
    max = Math.max(max, Values.readDouble(input));
    sum.mergeFrom(input);
  }
}
