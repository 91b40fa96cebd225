package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.aggregator.KeySource;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.aggregator.ValueSource;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ConvoyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One element of the {@code sources} of a {@code composite} aggregation. */
final class CompositeSource {
  final String name;
  final FieldSource field;
  final HistogramAggregation.@Nullable Intervals intervals;
  private final boolean isDescending;
  final OrderedKeys.Missing missing;
  private final boolean hasFormat;

  CompositeSource(JsonNode node, long nowMillis) {
    Map.Entry<String, JsonNode> named = Options.getSingleEntry("sources", node);
    name = named.getKey();
    Map.Entry<String, JsonNode> definition = Options.getSingleEntry(name, named.getValue());
    String type = definition.getKey();
    List<String> keys =
        new ArrayList<>(List.of("field", "order", "missing_bucket", "missing_order", "format"));
    FieldType unmappedType =
        switch (type) {
          case "terms" -> FieldType.KEYWORD;
          case "histogram" -> {
            keys.add("interval");
            yield FieldType.DOUBLE;
          }
          case "date_histogram" -> {
            keys.add("offset");
            keys.addAll(DateIntervals.OPTIONS);
            yield FieldType.DATE;
          }
          default -> throw Options.createError("[sources] does not support [" + type + "]");
        };
    Options options = Options.parse(type, definition.getValue(), keys.toArray(String[]::new));
    field = new FieldSource("composite", options, nowMillis, unmappedType);
    intervals = type.equals("terms") ? null : HistogramAggregation.parseIntervals(type, options);
    isDescending = options.getChoice("order", "asc", "desc").equals("desc");
    hasFormat = options.has("format");
    String missingOrder = options.getChoice("missing_order", "default", "first", "last");
    if (options.getBoolean("missing_bucket", false)) {
      boolean isLast = missingOrder.equals("default") ? isDescending : missingOrder.equals("last");
      missing = isLast ? OrderedKeys.Missing.LAST : OrderedKeys.Missing.FIRST;
    } else if (missingOrder.equals("default")) {
      missing = OrderedKeys.Missing.NOWHERE;
    } else {
      throw ConvoyException.illegalArgument("[missing_order] requires [missing_bucket]");
    }
  }

  /**
   * Returns whether a {@link ValueWindow} can follow {@code start}, the value in {@code after} if
   * any.
   */
  boolean canStartWindow(ShardContext shard, JsonNode start) {
    return intervals == null
        && !isDescending
        && !field.mayConvertKeys(shard)
        && (!start.isMissingNode() || missing != OrderedKeys.Missing.FIRST)
        && ValueWindow.supports(field.openValues(shard), start);
  }

  boolean isTimestamp(ShardContext shard) {
    return field.openValues(shard).field().equals(Mapping.TIMESTAMP_FIELD);
  }

  OrderedKeys openKeys(ShardContext shard) throws IOException {
    if (field.mayConvertKeys(shard)) {
      throw ConvoyException.illegalArgument(
          "source [%s] has no order: its field has incompatible types in the searched indices"
              .formatted(name));
    }
    ValueSource values = field.openValues(shard);
    KeySource keys =
        intervals == null
            ? shard.openValueKeys(values)
            : intervals.openKeys(values, values.findBounds(shard));
    return OrderedKeys.openField(shard, keys, isDescending, missing);
  }

  /** Reads the value that {@link #openKeys} wrote, or null for the bucket of missing values. */
  @Nullable Object readValue(ByteReader input) {
    Object key = Values.read(input);
    return key == null || intervals == null ? key : intervals.getKey((Long) key);
  }

  /** Parses the value of this source in {@code after}, as {@link #readValue} would return it. */
  @Nullable Object parseValue(ShardContext shard, JsonNode value) {
    MappedField definition = field.getField(shard);
    if (value.isNull()) {
      if (missing == OrderedKeys.Missing.NOWHERE) {
        throw ConvoyException.illegalArgument(
            "[after] has null for source [%s], which has no [missing_bucket]".formatted(name));
      }
      return null;
    }
    boolean isEpochMillis = definition.type() == FieldType.DATE && value.isNumber();
    return field.parseKey(
        isEpochMillis ? Fields.createField(name, FieldType.LONG) : definition,
        Options.toText("after", value),
        shard);
  }

  int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      int order = Boolean.compare(left == null, right == null);
      return missing == OrderedKeys.Missing.FIRST ? -order : order;
    }
    return isDescending ? Values.compare(right, left) : Values.compare(left, right);
  }

  void renderValue(RenderContext context, @Nullable Object value) {
    context.json.writeName(name);
    FieldType type = field.getField(context).type();
    if (value != null && type == FieldType.DATE && hasFormat) {
      context.json.writeString(field.formatValue(context, value));
    } else if (value instanceof Long number && type == FieldType.BOOLEAN && intervals == null) {
      context.json.writeBoolean(number != 0);
    } else {
      Values.render(
          context.json,
          value == null || intervals != null ? value : TermsAggregation.widenKey(type, value));
    }
  }

  /** Throws a 400 if the next page would start elsewhere than after {@code value}. */
  void checkFormat(RenderContext context, @Nullable Object value) {
    MappedField definition = field.getField(context);
    if (value == null || !hasFormat || definition.type() != FieldType.DATE) {
      return;
    }
    String text = Objects.requireNonNull(field.formatValue(context, value));
    if (Values.compare(field.parseDate(definition, text), value) != 0) {
      throw ConvoyException.illegalArgument(
          "the [format] of source [%s] loses precision, so [%s] cannot be an [after_key]"
              .formatted(name, text));
    }
  }
}
