package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.Distribution;
import dev.convoy.index.search.aggregator.PercentilesAggregator;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ByteReader;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Percentiles of a {@link Distribution}. */
final class PercentilesAggregation implements Aggregation {
  private static final int RENDERED_VALUE_BYTES = 56;

  final FieldSource source;
  private final double[] percents;
  private final boolean keyed;

  PercentilesAggregation(JsonNode body, long nowMillis) {
    Options options =
        Options.parse(
            "percentiles",
            Options.removeDefaults(body, Map.of("tdigest", "{\"compression\":100.0}")),
            "field",
            "percents",
            "keyed",
            "missing",
            "format");
    source = new FieldSource("percentiles", options, nowMillis, FieldType.DOUBLE);
    keyed = options.getBoolean("keyed", true);
    percents =
        options.has("percents")
            ? options.getStrings("percents").stream()
                .mapToDouble(text -> Options.parseDecimal("percents", text).doubleValue())
                .sorted()
                .distinct()
                .toArray()
            : new double[] {1, 5, 25, 50, 75, 95, 99};
    if (percents.length == 0 || percents[0] < 0 || percents[percents.length - 1] > 100) {
      throw Options.createError("[percents] requires one or more values from 0 to 100");
    }
    SearchLimits.checkLimit("[percents] length", percents.length, SearchLimits.MAX_CLAUSE_COUNT);
  }

  @Override
  public void resolveFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  /** A metric is one of {@link #percents}, in any notation. */
  @Override
  public @Nullable String resolveMetricName(@Nullable String metricName) {
    int index =
        metricName == null
            ? (percents.length == 1 ? 0 : -1)
            : Arrays.binarySearch(
                percents, Options.parseDecimal("order", metricName).doubleValue());
    return index < 0 ? null : Double.toString(percents[index]);
  }

  @Override
  public State createState() {
    return new Result();
  }

  @Override
  public Aggregator.Factory planShard(
      ShardContext shard, Map<Object, Aggregator.Factory> siblings) {
    return new PercentilesAggregator.Plan(source.openValues(shard));
  }

  private final class Result implements State {
    private final Distribution distribution = new Distribution();

    /** The last result of {@link #getMetric}, which sorting asks for in each comparison. */
    private @Nullable Percentile cachedPercentile;

    private record Percentile(String name, double value) {}

    @Override
    public void mergeFrom(ByteReader input, RenderContext context) {
      distribution.mergeFrom(input, context.budget);
      cachedPercentile = null;
    }

    @Override
    public double getMetric(String metricName) {
      if (cachedPercentile == null || !cachedPercentile.name.equals(metricName)) {
        cachedPercentile =
            new Percentile(
                metricName, distribution.computePercentile(Double.parseDouble(metricName)));
      }
      return cachedPercentile.value;
    }

    @Override
    public void render(String name, RenderContext context) {
      double[] results = distribution.computePercentiles(percents);
      context.budget.reserveBytes((long) results.length * RENDERED_VALUE_BYTES);
      context.startResult("tdigest_percentiles", name);
      context.startContainer("values", keyed);
      for (int i = 0; i < percents.length; i++) {
        if (keyed) {
          source.renderMetric(context, Double.toString(percents[i]), results[i]);
        } else {
          context.json.writeStartObject();
          context.json.writeNumberProperty("key", percents[i]);
          source.renderMetric(context, "value", results[i]);
          context.json.writeEndObject();
        }
      }
      context.endContainerAndResult(keyed);
    }
  }
}
