package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.KeySource;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.aggregator.ValueSource;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ConvoyException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** One bucket per interval of numbers ({@code histogram}) or time ({@code date_histogram}). */
final class HistogramAggregation extends BucketAggregation {
  private static final List<String> COMMON_OPTIONS =
      List.of("field", "missing", "offset", "min_doc_count", "extended_bounds", "order", "keyed");

  private final String type;
  final FieldSource source;
  final Intervals intervals;
  private final int minDocumentCount;
  private final boolean keyed;
  private final JsonNode extendedBounds;
  private final Comparator<Map.Entry<Object, Bucket>> order;

  /** A partition of values into consecutive intervals, each identified by an ascending long. */
  interface Intervals {
    long findInterval(double value);

    /** Returns the interval of one of the {@code extended_bounds}. */
    default long findBoundInterval(double bound) {
      return findInterval(bound);
    }

    long findNextInterval(long interval);

    /** Returns keys that write the interval of each value within {@code bounds}. */
    KeySource openKeys(ValueSource values, ValueSource.Bounds bounds);

    /** Returns the first value of {@code interval}. */
    Number getKey(long interval);
  }

  HistogramAggregation(String type, JsonNode body, Aggregations children, long nowMillis) {
    super(children);
    boolean isDate = type.equals("date_histogram");
    List<String> supported = new ArrayList<>(COMMON_OPTIONS);
    supported.addAll(isDate ? DateIntervals.OPTIONS : List.of("interval"));
    Options options = Options.parse(type, body, supported.toArray(String[]::new));
    this.type = type;
    source = new FieldSource(type, options, nowMillis, isDate ? FieldType.DATE : FieldType.DOUBLE);
    intervals = parseIntervals(type, options);
    minDocumentCount = options.getCount("min_doc_count", 0);
    keyed = options.getBoolean("keyed", false);
    extendedBounds = options.get("extended_bounds");
    order = createComparator(parseOrder(options.get("order")));
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  @Override
  BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories) {
    ValueSource values = source.openValues(shard);
    return new BucketPlan(
        shard,
        intervals.openKeys(values, values.findBounds(shard)),
        BucketSelection.ALL,
        childFactories);
  }

  @Override
  List<Map.Entry<Object, Bucket>> selectBuckets(Buckets buckets, RenderContext context) {
    if (minDocumentCount == 0) {
      addEmptyBuckets(buckets, context);
    }
    List<Map.Entry<Object, Bucket>> entries = buckets.sortEntries(order);
    entries.removeIf(entry -> entry.getValue().getDocumentCount() < minDocumentCount);
    // The empty buckets stop at the limit, so a pipeline must not hide that it is exceeded.
    RenderContext.checkBucketCount(entries.size());
    return entries;
  }

  @Override
  LongFunction<Number> findKeyScale() {
    return intervals::getKey;
  }

  @Override
  String formatKey(Object interval, RenderContext context) {
    Number key = intervals.getKey((Long) interval);
    return Objects.toString(source.formatValue(context, key), key.toString());
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    context.startResult(type, name);
    context.startContainer("buckets", keyed);
    for (Map.Entry<Object, Bucket> entry : buckets.listShown(context)) {
      Number key = intervals.getKey((Long) entry.getKey());
      context.startBucket(keyed ? formatKey(entry.getKey(), context) : null);
      source.renderText(context, "key", key);
      context.json.writeName("key");
      Values.render(context.json, key);
      entry.getValue().renderAndClose(context);
    }
    context.endContainerAndResult(keyed);
  }

  static Intervals parseIntervals(String type, Options options) {
    return type.equals("date_histogram")
        ? DateIntervals.parse(options)
        : new NumericIntervals(options.getDouble("interval"), options.getDouble("offset", 0));
  }

  private void addEmptyBuckets(Buckets buckets, RenderContext context) {
    var span = new LongSummaryStatistics();
    buckets.bucketsByKey.keySet().forEach(interval -> span.accept((Long) interval));
    if (!extendedBounds.isMissingNode()) {
      Options bounds = Options.parse("extended_bounds", extendedBounds, "min", "max");
      MappedField field = source.getField(context);
      double[] values =
          Stream.of("min", "max")
              .filter(bounds::has)
              .mapToDouble(key -> source.parseBound(field, bounds.get(key)))
              .toArray();
      if (values.length == 2 && values[0] > values[1]) {
        throw ConvoyException.illegalArgument("[extended_bounds] has a [min] above its [max]");
      }
      for (double bound : values) {
        span.accept(intervals.findBoundInterval(bound));
      }
    }
    // One bucket past the limit is enough for rendering to refuse the response.
    long interval = span.getMin();
    for (int i = 0; i <= SearchLimits.MAX_BUCKET_COUNT && interval <= span.getMax(); i++) {
      buckets.getOrCreateBucket(interval, context.budget);
      interval = intervals.findNextInterval(interval);
    }
  }

  private record NumericIntervals(double width, double offset) implements Intervals {
    private static final double MAX_INTERVAL_NUMBER = 0x1p62;

    NumericIntervals {
      if (width <= 0) {
        throw Options.createError("[interval] must be greater than 0 but was [" + width + "]");
      }
    }

    @Override
    public long findInterval(double value) {
      double interval = Math.floor((value - offset) / width);
      if (Math.abs(interval) > MAX_INTERVAL_NUMBER) {
        throw ConvoyException.illegalArgument(
            "[interval] [%s] is too small for the value [%s]".formatted(width, value));
      }
      return (long) interval;
    }

    @Override
    public long findNextInterval(long interval) {
      return interval + 1;
    }

    @Override
    public KeySource openKeys(ValueSource values, ValueSource.Bounds bounds) {
      return HistogramKeys.openUniform(values, bounds, offset, width, 0, 1, this);
    }

    @Override
    public Number getKey(long interval) {
      return interval * width + offset;
    }
  }
}
