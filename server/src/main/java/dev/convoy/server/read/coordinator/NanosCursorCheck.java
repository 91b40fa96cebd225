package dev.convoy.server.read.coordinator;

import dev.convoy.index.mapping.Conversion;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.hit.SortKey;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.proto.IndexInfo;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A {@code search_after} value that seems to be in nanoseconds, for a date that sorts in
 * milliseconds. It is from before the target lost its last {@code date_nanos} generation, unless
 * the field holds such values, as it does if a shipper sends nanoseconds as {@code epoch_millis}.
 */
record NanosCursorCheck(String field, long value) {
  /** From 1973 to 2100. As milliseconds these lie millions of years ahead. */
  private static final long MIN_RECENT_NANOS = 100_000_000_000_000_000L;

  private static final long MAX_RECENT_NANOS = 4_102_444_800_000_000_000L;

  /** Returns null if {@code search} needs no check. {@code indices} supplies its target. */
  static @Nullable NanosCursorCheck findCheck(
      SearchRequest search, Supplier<List<IndexInfo>> indices) {
    for (int i = 0; i < search.searchAfter().size(); i++) {
      JsonNode value = search.searchAfter().get(i);
      SortKey key = search.hits().sort().get(i);
      if (value.isIntegralNumber()
          && value.canConvertToLong()
          && value.longValue() >= MIN_RECENT_NANOS
          && value.longValue() < MAX_RECENT_NANOS
          && !key.hasSubstitute()
          && isDateInMillis(key.field(), indices.get())) {
        return new NanosCursorCheck(key.field(), value.longValue());
      }
    }
    return null;
  }

  /** Returns the search for a document from which the value can have come. */
  SearchRequest createSearch(long nowMillis) {
    ObjectNode body = Json.MAPPER.createObjectNode().put("size", 0).put("track_total_hits", 1);
    body.putObject("query")
        .putObject("range")
        .putObject(field)
        .put("gte", MIN_RECENT_NANOS)
        .put("format", "epoch_millis");
    return SearchRequest.parse(body, nowMillis, null);
  }

  ConvoyException createError() {
    return ConvoyException.illegalArgument(
        "the sort on [%s] is in milliseconds, but [search_after] [%d] seems to be in nanoseconds; send it as a date string"
            .formatted(field, value));
  }

  private static boolean isDateInMillis(String name, List<IndexInfo> indices) {
    List<MappedField> definitions =
        indices.stream()
            .map(IndexInfo::getMappingJson)
            .distinct()
            .flatMap(json -> Stream.ofNullable(Mapping.parse(json).findField(name)))
            .toList();
    return !definitions.isEmpty()
        && definitions.stream()
            .allMatch(
                field ->
                    field.type() == FieldType.DATE
                        && !(field.conversion() instanceof Conversion.NanosDate));
  }
}
