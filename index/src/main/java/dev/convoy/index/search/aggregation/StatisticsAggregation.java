package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Scores;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import tools.jackson.databind.JsonNode;

/** The {@code stats} aggregation, and those that return one of its five metrics. */
final class StatisticsAggregation implements Aggregation {
  private static final String STATS = "stats";
  private static final String VALUE_COUNT = "value_count";
  private static final List<String> METRIC_NAMES = List.of("count", "min", "max", "avg", "sum");

  private final String type;
  private final FieldSource source;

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
    return new Statistics();
  }

  @Override
  public SegmentCollector openSegment(ShardContext shard, LeafReaderContext leaf, Scores scores)
      throws IOException {
    if (source.getField(shard).type().isStoredAsTerm()) {
      ColumnValues column = source.openColumn(shard, leaf);
      return (docs, states, count) -> {
        for (int i = column.readBatch(docs, count) - 1; i >= 0; i--) {
          ((Statistics) states[column.getRows()[i]]).count++;
        }
      };
    }
    return source.openNumbers(shard, leaf, (value, state) -> ((Statistics) state).addValue(value));
  }

  private final class Statistics implements State {
    private final ExactSum sum = new ExactSum();
    private long count;
    private double min = Double.POSITIVE_INFINITY;
    private double max = Double.NEGATIVE_INFINITY;

    void addValue(double value) {
      count++;
      min = Math.min(min, value);
      max = Math.max(max, value);
      sum.add(value);
    }

    @Override
    public void writeTo(ByteWriter output, ShardContext shard) {
      output.writeVarLong(count);
      Values.writeDouble(output, min);
      Values.writeDouble(output, max);
      sum.writeTo(output);
    }

    @Override
    public void mergeFrom(ByteReader input, RenderContext context) {
      count += input.readVarLong();
      min = Math.min(min, Values.readDouble(input));
      max = Math.max(max, Values.readDouble(input));
      sum.mergeFrom(input);
    }

    @Override
    public double getMetric(String metricName) {
      return switch (metricName.equals("value") ? type : metricName) {
        case "min" -> min;
        case "max" -> max;
        case "avg" -> sum.toDouble() / count;
        case "sum" -> sum.toDouble();
        default -> (double) count;
      };
    }

    @Override
    public void render(String name, RenderContext context) {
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
