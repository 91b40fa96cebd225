package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.RangeKeys;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One bucket per listed range. {@code from} is inclusive and {@code to} is exclusive. */
final class RangeAggregation extends BucketAggregation {
  private final String type;
  final FieldSource source;
  private final List<Options> definitions;
  private final boolean keyed;

  /** {@code index} is the range's position in the request, and the key of its bucket. */
  record Range(long index, @Nullable String label, Bound from, Bound to) {}

  /** {@code exactValue} is set for an integer field, if {@code value} may have been rounded. */
  record Bound(double value, @Nullable BigDecimal exactValue) {
    /** The bound is rounded like the field's values, so that 0.1 is in a range from 0.1. */
    boolean isReachedBy(FieldType fieldType, long storedValue) {
      double decoded = fieldType.decodeDouble(storedValue);
      // Rounding preserves the order, so it can only make different numbers equal.
      if (exactValue != null && decoded == value) {
        return BigDecimal.valueOf(storedValue).compareTo(exactValue) >= 0;
      }
      return decoded >= (fieldType == FieldType.FLOAT ? (float) value : value);
    }
  }

  RangeAggregation(String type, JsonNode body, Aggregations children, long nowMillis) {
    super(children);
    Options options =
        Options.parse(type, body, "field", "ranges", "keyed", "missing", "format", "time_zone");
    this.type = type;
    source =
        new FieldSource(
            type, options, nowMillis, type.equals("range") ? FieldType.DOUBLE : FieldType.DATE);
    definitions =
        Options.toList(options.get("ranges")).stream()
            .map(range -> Options.parse("ranges", range, "from", "to", "key"))
            .toList();
    if (definitions.isEmpty()) {
      throw Options.createError("[" + type + "] requires at least one element in [ranges]");
    }
    SearchLimits.checkLimit("[ranges] length", definitions.size(), SearchLimits.MAX_CLAUSE_COUNT);
    keyed = options.getBoolean("keyed", false);
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  @Override
  BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories) {
    MappedField field = source.getField(shard);
    List<LongPredicate> starts = new ArrayList<>();
    List<LongPredicate> ends = new ArrayList<>();
    for (Options range : definitions) {
      Bound from = parseBound(field, range, "from", Double.NEGATIVE_INFINITY);
      Bound to = parseBound(field, range, "to", Double.POSITIVE_INFINITY);
      starts.add(stored -> from.isReachedBy(field.type(), stored));
      ends.add(stored -> to.isReachedBy(field.type(), stored));
    }
    return new BucketPlan(
        shard,
        new RangeKeys(source.openValues(shard), starts, ends, shard),
        BucketSelection.withEmptyKeys(readsUnmatchedDocuments() ? definitions.size() : 0),
        childFactories);
  }

  @Override
  List<Map.Entry<Object, Bucket>> selectBuckets(Buckets buckets, RenderContext context) {
    return buckets.listEntries(
        resolveRanges(source.getField(context)).stream().mapToLong(Range::index), context);
  }

  @Override
  Comparator<Object> getShownKeyOrder(RenderContext context) {
    return Comparator.comparing(key -> formatKey(key, context));
  }

  @Override
  String formatKey(Object key, RenderContext context) {
    return formatRange(parseRange(source.getField(context), ((Long) key).intValue()), context);
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    context.startResult(type, name);
    context.startContainer("buckets", keyed);
    for (Map.Entry<Object, Bucket> entry : buckets.listShown(context)) {
      Range range = parseRange(source.getField(context), ((Long) entry.getKey()).intValue());
      String key = formatRange(range, context);
      context.startBucket(keyed ? key : null);
      if (!keyed) {
        context.json.writeStringProperty("key", key);
      }
      if (Double.isFinite(range.from.value)) {
        source.renderMetric(context, "from", range.from.value);
      }
      if (Double.isFinite(range.to.value)) {
        source.renderMetric(context, "to", range.to.value);
      }
      entry.getValue().renderAndClose(context);
    }
    context.endContainerAndResult(keyed);
  }

  private String formatRange(Range range, RenderContext context) {
    return range.label != null
        ? range.label
        : formatBound(context, range.from.value) + "-" + formatBound(context, range.to.value);
  }

  private String formatBound(RenderContext context, double bound) {
    return Double.isFinite(bound)
        ? Objects.toString(source.formatValue(context, bound), Double.toString(bound))
        : "*";
  }

  List<Range> resolveRanges(MappedField field) {
    return IntStream.range(0, definitions.size())
        .mapToObj(index -> parseRange(field, index))
        .sorted(
            Comparator.<Range>comparingDouble(range -> range.from.value)
                .thenComparingDouble(range -> range.to.value))
        .toList();
  }

  private Range parseRange(MappedField field, int index) {
    Options range = definitions.get(index);
    return new Range(
        index,
        range.findString("key"),
        parseBound(field, range, "from", Double.NEGATIVE_INFINITY),
        parseBound(field, range, "to", Double.POSITIVE_INFINITY));
  }

  private Bound parseBound(MappedField field, Options range, String key, double defaultValue) {
    if (!range.has(key)) {
      return new Bound(defaultValue, null);
    }
    double value = source.parseBound(field, range.get(key));
    boolean mayBeRounded =
        field.type().isIntegral() && Math.abs(value) >= 0x1p53 && Math.abs(value) <= 0x1p63;
    return new Bound(value, mayBeRounded ? Options.parseDecimal(key, range.getString(key)) : null);
  }
}
