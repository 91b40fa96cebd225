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

/** The {@code percentiles} or the {@code percentile_ranks} of a {@link Distribution}. */
final class PercentilesAggregation implements Aggregation {
  private static final int RENDERED_VALUE_BYTES = 56;

  final FieldSource source;
  private final boolean computesRanks;

  /** For ranks, the values. */
  private final double[] percents;

  private final boolean keyed;

  PercentilesAggregation(String type, JsonNode body, long nowMillis) {
    computesRanks = type.equals("percentile_ranks");
    String key = computesRanks ? "values" : "percents";
    Options options =
        Options.parse(
            type,
            Options.removeDefaults(body, Map.of("tdigest", "{\"compression\":100.0}")),
            "field",
            key,
            "keyed",
            "missing",
            "format");
    source = new FieldSource(type, options, nowMillis, FieldType.DOUBLE);
    keyed = options.getBoolean("keyed", true);
    percents =
        options.has(key) || computesRanks
            ? options.getStrings(key).stream()
                .mapToDouble(text -> Options.parseDecimal(key, text).doubleValue())
                .sorted()
                .distinct()
                .toArray()
            : new double[] {1, 5, 25, 50, 75, 95, 99};
    if (computesRanks && percents.length == 0) {
      throw Options.createError("[percentile_ranks] requires [values]");
    }
    if (!computesRanks
        && (percents.length == 0 || percents[0] < 0 || percents[percents.length - 1] > 100)) {
      throw Options.createError("[percents] requires one or more values from 0 to 100");
    }
    SearchLimits.checkLimit("[" + key + "] length", percents.length, SearchLimits.MAX_CLAUSE_COUNT);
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
    return new PercentilesAggregator.Plan(source.openValues(shard), computesRanks);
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
      if (computesRanks) {
        return distribution.computeRank(Double.parseDouble(metricName));
      }
      if (cachedPercentile == null || !cachedPercentile.name.equals(metricName)) {
        cachedPercentile =
            new Percentile(
                metricName, distribution.computePercentile(Double.parseDouble(metricName)));
      }
      return cachedPercentile.value;
    }

    @Override
    public void render(String name, RenderContext context) {
      double[] results =
          computesRanks
              ? Arrays.stream(percents).map(distribution::computeRank).toArray()
              : distribution.computePercentiles(percents);
      context.budget.reserveBytes((long) results.length * RENDERED_VALUE_BYTES);
      context.startResult(computesRanks ? "tdigest_percentile_ranks" : "tdigest_percentiles", name);
      context.startContainer("values", keyed);
      for (int i = 0; i < percents.length; i++) {
        if (keyed) {
          renderValue(context, Double.toString(percents[i]), results[i]);
        } else {
          context.json.writeStartObject();
          context.json.writeNumberProperty("key", percents[i]);
          renderValue(context, "value", results[i]);
          context.json.writeEndObject();
        }
      }
      context.endContainerAndResult(keyed);
    }

    private void renderValue(RenderContext context, String property, double value) {
      if (computesRanks) {
        context.writeFinite(property, value);
      } else {
        source.renderMetric(context, property, value);
      }
    }
  }
}
