package dev.convoy.server.read.paging;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.PartialResult;
import dev.convoy.index.search.RequiredClause;
import dev.convoy.index.search.SearchRequest;
import dev.convoy.index.search.hit.Hit;
import dev.convoy.index.search.hit.HitRequest;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.read.FrozenTimeRanges;
import dev.convoy.server.read.coordinator.CompletedRead;
import dev.convoy.server.read.local.PointInTime;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A position in the hits of a point in time.
 *
 * @param nextPage the search that returns the hits after the position
 * @param matchCount the total of the first page, or -1 before it
 */
public record Scroll(PointInTime pointInTime, SearchRequest nextPage, long matchCount) {

  /** The order of segments, in which a page costs time in proportion to its size. */
  private static final JsonNode SEGMENT_ORDER =
      Json.MAPPER.readTree("{\"@timestamp\":{\"order\":\"desc\",\"unmapped_type\":\"date\"}}");

  /** Returns the search for the first page of {@code body}, which it modifies. */
  public static SearchRequest parseFirstPage(ObjectNode body) {
    long nowMillis = System.currentTimeMillis();
    HitRequest hits = SearchRequest.parse(body, nowMillis, null).hits();
    if (hits.size() == 0 || hits.from() > 0 || body.has("search_after") || body.has("collapse")) {
      throw ConvoyException.illegalArgument(
          "a scroll does not support [from], [search_after], [collapse] or a [size] of 0");
    }
    boolean acceptsAnyOrder =
        body.has("sort")
            ? hits.sort().size() == 1 && hits.sort().getFirst().field().equals("_doc")
            : !body.has("query") || body.path("query").has("match_all");
    if (acceptsAnyOrder) {
      body.set("sort", SEGMENT_ORDER);
    }
    return SearchRequest.parse(body.put("track_total_hits", true), nowMillis, null);
  }

  /** Returns the position before {@code firstPage}, a result of {@link #parseFirstPage}. */
  public static Scroll start(CompletedRead<PointInTime> opened, SearchRequest firstPage) {
    PointInTime pointInTime = opened.getResult();
    if (!SEGMENT_ORDER.equals(firstPage.body().get("sort"))
        || pointInTime.listExistingIndices(opened.state()).stream()
            .allMatch(Scroll::hasSegmentOrder)) {
      return new Scroll(pointInTime, firstPage, -1);
    }
    ObjectNode body = ((ObjectNode) firstPage.body()).deepCopy().put("sort", "_doc");
    return new Scroll(pointInTime, SearchRequest.parse(body, firstPage.nowMillis(), null), -1);
  }

  /** Returns the UUIDs of the pinned generations that the time range of {@code search} excludes. */
  static Set<Long> listUnmatchedUuids(CompletedRead<PointInTime> opened, SearchRequest search) {
    RequiredClause range = RequiredClause.findTimeRange(search);
    if (range == null) {
      return Set.of();
    }
    Set<Long> uuids = new HashSet<>();
    Map<String, TimeBoundedQuery> boundsByMapping = new HashMap<>();
    for (IndexInfo index : opened.getResult().listExistingIndices(opened.state())) {
      long[] timestamps = FrozenTimeRanges.findBounds(index);
      TimeBoundedQuery bounds =
          timestamps == null
              ? null
              : boundsByMapping.computeIfAbsent(
                  index.getMappingJson(),
                  json -> range.compileBounds(Mapping.parse(json), search.nowMillis()));
      if (bounds != null
          && bounds.isBounded()
          && new FrozenTimeRanges(Collections.singletonList(timestamps))
              .selectShards(bounds.min(), bounds.max())
              .isEmpty()) {
        uuids.add(index.getUuid());
      }
    }
    return uuids;
  }

  private static boolean hasSegmentOrder(IndexInfo index) {
    MappedField field = Mapping.parse(index.getMappingJson()).findField(Mapping.TIMESTAMP_FIELD);
    return field == null || (field.type() == FieldType.DATE && field.hasDocValues());
  }

  static Scroll readFrom(ByteReader input) {
    return new Scroll(
        PointInTime.readFrom(input), SearchRequest.readFrom(input), input.readZigZag());
  }

  void writeTo(ByteWriter output) {
    pointInTime.writeTo(output);
    nextPage.writeTo(output);
    output.writeZigZag(matchCount);
  }

  public Scroll withNextPage(SearchRequest search) {
    return new Scroll(pointInTime, search, matchCount);
  }

  /** Returns the position after the hit {@code cursor}, with the same resolved search. */
  public Scroll moveTo(@Nullable Hit cursor) {
    return withNextPage(createPage(nextPage.body(), cursor));
  }

  /** Returns the position after {@code page}. Later pages neither count nor aggregate. */
  public Scroll advance(PartialResult page) {
    List<Hit> hits = page.hits().hits();
    Hit cursor = hits.isEmpty() ? nextPage.cursor() : hits.getLast().withDocument(null);
    ObjectNode body = ((ObjectNode) nextPage.body()).deepCopy();
    body.put("track_total_hits", false).remove(List.of("aggs", "aggregations"));
    return new Scroll(
        pointInTime, createPage(body, cursor), matchCount < 0 ? page.matchCount() : matchCount);
  }

  private SearchRequest createPage(JsonNode body, @Nullable Hit cursor) {
    return SearchRequest.parse(body, nextPage.nowMillis(), cursor)
        .withResolution(nextPage.targetFields(), nextPage.aliases());
  }
}
