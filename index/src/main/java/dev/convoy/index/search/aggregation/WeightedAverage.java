package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.ExactSum;
import dev.convoy.index.search.common.Options;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** The result of {@code weighted_avg}. */
final class WeightedAverage implements Summary {
  private static final String TYPE = "weighted_avg";

  private final ExactSum products = new ExactSum();
  private final ExactSum weights = new ExactSum();

  static Aggregation parse(JsonNode body, long nowMillis) {
    Options options = Options.parse(TYPE, body, "value", "weight");
    return new SummaryAggregation(
        parseSource("value", options, nowMillis),
        parseSource("weight", options, nowMillis),
        List.of("value"),
        WeightedAverage::new);
  }

  @Override
  public void addValue(FieldType type, long stored, double weight) {
    products.addProduct(type.decodeDouble(stored), weight);
    weights.add(weight);
  }

  @Override
  public void writeTo(ByteWriter output) {
    products.writeTo(output);
    weights.writeTo(output);
  }

  @Override
  public void mergeFrom(ByteReader input) {
    products.mergeFrom(input);
    weights.mergeFrom(input);
  }

  @Override
  public double getMetric(String metricName) {
    return weights.toDouble() == 0 ? Double.NaN : products.toDouble() / weights.toDouble();
  }

  @Override
  public void render(String name, RenderContext context) {
    context.startResult(TYPE, name);
    context.writeFinite("value", getMetric("value"));
    context.json.writeEndObject();
  }

  private static FieldSource parseSource(String key, Options options, long nowMillis) {
    return new FieldSource(
        TYPE,
        Options.parse(key, options.require(key), "field", "missing"),
        nowMillis,
        FieldType.DOUBLE);
  }
}
