package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.aggregator.Statistics;
import dev.convoy.index.search.aggregator.StatisticsAggregator;
import dev.convoy.index.search.aggregator.ValueSource;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The {@code stats} aggregation, and those that return one of its five metrics. */
final class StatisticsAggregation implements Aggregation {
  private static final String STATS = "stats";
  private static final String VALUE_COUNT = "value_count";
  private static final List<String> METRIC_NAMES = List.of("count", "min", "max", "avg", "sum");

  private final String type;
  final FieldSource source;

  StatisticsAggregation(String type, JsonNode body, long nowMillis) {
    Options options = Options.parse(type, body, "field", "missing", "format");
    FieldType unmappedType = type.equals(VALUE_COUNT) ? FieldType.KEYWORD : FieldType.DOUBLE;
    this.type = type;
    this.source = new FieldSource(type, options, nowMillis, unmappedType);
  }

  @Override
  public void resolveFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  @Override
  public List<String> listMetricNames() {
    return type.equals(STATS) ? METRIC_NAMES : List.of("value");
  }

  @Override
  public State createState() {
    return new Result();
  }

  @Override
  public @Nullable String resolveMetricName(@Nullable String metricName) {
    String name = Aggregation.super.resolveMetricName(metricName);
    return "value".equals(name) ? type : name;
  }

  @Override
  public Aggregator.Factory planShard(
      ShardContext shard, Map<Object, Aggregator.Factory> siblings) {
    ValueSource values = source.openValues(shard);
    var plan =
        (StatisticsAggregator.Plan)
            siblings.computeIfAbsent(values, _ -> new StatisticsAggregator.Plan(values, shard));
    (type.equals(STATS) ? METRIC_NAMES : List.of(type)).forEach(plan::addMetric);
    return plan;
  }

  private final class Result implements State {
    private final Statistics statistics = new Statistics();

    @Override
    public void mergeFrom(ByteReader input, RenderContext context) {
      statistics.mergeFrom(input);
    }

    @Override
    public double getMetric(String metricName) {
      return statistics.getMetric(metricName.equals("value") ? type : metricName);
    }

    @Override
    public void render(String name, RenderContext context) {
      long count = statistics.getCount();
      context.startResult(type, name);
      for (String metricName : listMetricNames()) {
        if (metricName.equals("count") || type.equals(VALUE_COUNT)) {
          context.json.writeNumberProperty(metricName, count);
        } else if (count == 0) {
          context.json.writeName(metricName);
          Values.render(context.json, getMetric(metricName) == 0 ? 0.0 : null);
        } else {
          source.renderMetric(context, metricName, getMetric(metricName));
        }
      }
      context.json.writeEndObject();
    }
  }
}
