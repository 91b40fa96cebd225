package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.CardinalityAggregator;
import dev.convoy.index.search.aggregator.HashSample;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.model.ByteReader;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/** Counts distinct values by a {@link HashSample} of their hashes. */
final class CardinalityAggregation implements Aggregation {
  private static final int MIN_CAPACITY = 8_192;
  private static final int MAX_CAPACITY = 40_000;

  final FieldSource source;
  final int capacity;

  CardinalityAggregation(JsonNode body, long nowMillis) {
    Options options = Options.parse("cardinality", body, "field", "missing", "precision_threshold");
    source = new FieldSource("cardinality", options, nowMillis, FieldType.KEYWORD);
    capacity = Math.clamp(options.getCount("precision_threshold", 0), MIN_CAPACITY, MAX_CAPACITY);
  }

  @Override
  public List<String> listMetricNames() {
    return List.of("value");
  }

  @Override
  public void resolveFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  @Override
  public State createState() {
    return new Sample();
  }

  @Override
  public Aggregator.Factory planShard(
      ShardContext shard, Map<Object, Aggregator.Factory> siblings) {
    return new CardinalityAggregator.Plan(
        source.openValues(shard), capacity, source.findKeyConverter(shard), shard);
  }

  private final class Sample implements State {
    private final HashSample hashes = new HashSample(capacity);

    @Override
    public void mergeFrom(ByteReader input, RenderContext context) {
      hashes.mergeFrom(input, context.budget);
    }

    @Override
    public double getMetric(String metricName) {
      return hashes.estimateCount();
    }

    @Override
    public void render(String name, RenderContext context) {
      context.startResult("cardinality", name);
      context.json.writeNumberProperty("value", (long) getMetric("value"));
      context.json.writeEndObject();
    }
  }
}
