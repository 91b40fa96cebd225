package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.ExactSum;
import dev.convoy.index.search.aggregator.Statistics;
import dev.convoy.index.search.common.Options;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The result of {@code extended_stats}. */
final class ExtendedStatistics implements Summary {
  private static final List<String> VALUE_METRICS = List.of("min", "max", "avg", "sum");
  private static final List<String> SPREAD_METRICS =
      List.of(
          "sum_of_squares",
          "variance",
          "variance_population",
          "variance_sampling",
          "std_deviation",
          "std_deviation_population",
          "std_deviation_sampling");
  private static final List<String> BOUNDS =
      List.of(
          "upper",
          "lower",
          "upper_population",
          "lower_population",
          "upper_sampling",
          "lower_sampling");

  private final FieldSource source;
  private final double sigma;
  private final Statistics values = new Statistics();
  private final ExactSum squares = new ExactSum();

  private ExtendedStatistics(FieldSource source, double sigma) {
    this.source = source;
    this.sigma = sigma;
  }

  static Aggregation parse(JsonNode body, long nowMillis) {
    Options options = Options.parse("extended_stats", body, "field", "missing", "format", "sigma");
    var source = new FieldSource("extended_stats", options, nowMillis, FieldType.DOUBLE);
    double sigma = options.getDouble("sigma", 2);
    if (sigma < 0) {
      throw ConvoyException.illegalArgument("[sigma] must not be negative but was " + sigma);
    }
    List<String> names = new ArrayList<>(List.of("count"));
    names.addAll(VALUE_METRICS);
    names.addAll(SPREAD_METRICS);
    BOUNDS.forEach(bound -> names.add("std_" + bound));
    return new SummaryAggregation(source, null, names, () -> new ExtendedStatistics(source, sigma));
  }

  @Override
  public void addValue(FieldType type, long stored, double weight) {
    double value = type.decodeDouble(stored);
    values.addValue(value);
    squares.addProduct(value, value);
  }

  @Override
  public void writeTo(ByteWriter output) {
    values.writeTo(output);
    squares.writeTo(output);
  }

  @Override
  public void mergeFrom(ByteReader input) {
    values.mergeFrom(input);
    squares.mergeFrom(input);
  }

  @Override
  public double getMetric(String name) {
    if (name.equals("sum_of_squares")) {
      return values.getCount() == 0 ? Double.NaN : squares.toDouble();
    }
    if (!name.startsWith("variance") && !name.startsWith("std_")) {
      return values.getMetric(name);
    }
    double sum = values.getMetric("sum");
    double count = (double) values.getCount();
    double variance =
        Math.max(0, squares.toDouble() - sum * sum / count)
            / (name.endsWith("_sampling") ? count - 1 : count);
    if (name.startsWith("variance")) {
      return variance;
    }
    double deviation = Math.sqrt(variance);
    return name.startsWith("std_deviation")
        ? deviation
        : sum / count + (name.startsWith("std_upper") ? sigma : -sigma) * deviation;
  }

  @Override
  public void render(String name, RenderContext context) {
    context.startResult("extended_stats", name);
    context.json.writeNumberProperty("count", values.getCount());
    for (String metric : VALUE_METRICS) {
      boolean hasValue = values.getCount() > 0 || metric.equals("sum");
      source.renderMetric(context, metric, hasValue ? getMetric(metric) : Double.NaN);
    }
    SPREAD_METRICS.forEach(metric -> context.writeFinite(metric, getMetric(metric)));
    context.json.writeObjectPropertyStart("std_deviation_bounds");
    BOUNDS.forEach(bound -> context.writeFinite(bound, getMetric("std_" + bound)));
    context.json.writeEndObject();
    context.json.writeEndObject();
  }
}
