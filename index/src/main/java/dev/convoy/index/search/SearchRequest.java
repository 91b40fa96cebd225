package dev.convoy.index.search;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.aggregation.Aggregations;
import dev.convoy.index.search.common.FieldDefinitions;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.hit.Hit;
import dev.convoy.index.search.hit.HitRequest;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.QuerySize;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A parsed search body. The query is compiled later, against each distinct mapping.
 *
 * @param body the JSON from which another node parses an equal request
 * @param nowMillis the value of {@code now} on every shard
 * @param cursor the last hit of a scroll's previous page
 * @param countLimit matches are counted exactly up to this number; negative if not at all
 * @param targetFields the result of {@link FieldResolver} for a target with several mappings
 * @param usesCache whether shards may reuse and keep counts and aggregations
 */
public record SearchRequest(
    JsonNode body,
    long nowMillis,
    @Nullable Hit cursor,
    JsonNode query,
    HitRequest hits,
    List<JsonNode> searchAfter,
    long countLimit,
    Aggregations aggregations,
    @Nullable FieldDefinitions targetFields,
    IndexAliases aliases,
    boolean usesCache,
    TrialPlan trialPlan) {
  private static final int CURSOR_FLAG = 1;
  private static final int TARGET_FIELDS_FLAG = 2;
  private static final int ALIASES_FLAG = 4;
  private static final int KEYWORD_TEXT_FLAG = 8;
  private static final int NO_CACHE_FLAG = 16;
  private static final int DEFAULT_COUNT_LIMIT = 10_000;

  /** Throws a 400 for an invalid or unsupported option. */
  public static SearchRequest parse(JsonNode body, long nowMillis, @Nullable Hit cursor) {
    Options options =
        Options.parse(
            "search",
            Options.removeDefaults(body, Map.of("explain", "false")),
            "query",
            "size",
            "sort",
            "aggs",
            "aggregations",
            "from",
            "_source",
            "track_total_hits",
            "search_after",
            "collapse",
            "post_filter",
            "slice",
            "highlight",
            "track_scores",
            "version",
            "seq_no_primary_term",
            "stored_fields",
            "fields",
            "docvalue_fields",
            "script_fields");
    if (options.has("script_fields")
        && !(options.get("script_fields").isContainer()
            && options.get("script_fields").isEmpty())) {
      throw Options.createError("[script_fields] must be empty, because there are no scripts");
    }
    SearchLimits.checkLimit(
        "[stored_fields] length",
        options.getStrings("stored_fields").size(),
        SearchLimits.MAX_CLAUSE_COUNT);
    HitRequest hits = HitRequest.parse(options, 10, SearchLimits.MAX_RESULT_WINDOW);
    List<JsonNode> searchAfter = Options.toList(options.get("search_after"));
    if (options.has("search_after")
        && (!options.has("sort") || searchAfter.size() != hits.sort().size() || hits.from() > 0)) {
      throw ConvoyException.illegalArgument(
          "[search_after] requires one value per element of [sort], and [from] to be 0");
    }
    if (hits.collapseField() != null
        && !searchAfter.isEmpty()
        && (!hits.sortsByGroup() || hits.sort().getFirst().hasSubstitute())) {
      throw ConvoyException.illegalArgument(
          "[collapse] supports [search_after] only if its field is the only element of [sort], with [_first] or [_last] as [missing]");
    }
    Aggregations aggregations = Aggregations.parse(body, nowMillis);
    return new SearchRequest(
        body,
        nowMillis,
        cursor,
        combineFilters(options, aggregations.isEmpty()),
        hits,
        searchAfter,
        parseCountLimit(options),
        aggregations,
        null,
        IndexAliases.NONE,
        true,
        new TrialPlan());
  }

  /** Returns whether any clause has a {@code _name}, as opposed to a field of that name. */
  public boolean hasNamedQuery() {
    var lookup = new FieldLookup(Mapping.EMPTY, _ -> List.of());
    for (JsonNode clause : List.of(query, body.path("post_filter"))) {
      // A wrapper's text can hold a name too.
      if (clause.findValue("_name") != null || clause.findValue("wrapper") != null) {
        var _ = QueryCompiler.compileWithNames(clause, lookup, nowMillis, new QuerySize());
      }
    }
    return !lookup.getNamedQueries().isEmpty();
  }

  public static SearchRequest readFrom(ByteReader input) {
    JsonNode body = Json.MAPPER.readTree(input.readByteArray());
    long nowMillis = input.readZigZag();
    int flags = input.readByte();
    SearchRequest request =
        parse(body, nowMillis, (flags & CURSOR_FLAG) != 0 ? Hit.readFrom(input) : null);
    return request
        .withCache((flags & NO_CACHE_FLAG) == 0)
        .withResolution(
            (flags & TARGET_FIELDS_FLAG) != 0
                ? FieldDefinitions.readFrom(input, (flags & KEYWORD_TEXT_FLAG) != 0)
                : null,
            (flags & ALIASES_FLAG) != 0 ? IndexAliases.readFrom(input) : IndexAliases.NONE);
  }

  public void writeTo(ByteWriter output) {
    output.writeByteArray(Json.MAPPER.writeValueAsBytes(body));
    output.writeZigZag(nowMillis);
    output.writeByte(
        (cursor != null ? CURSOR_FLAG : 0)
            | (targetFields != null ? TARGET_FIELDS_FLAG : 0)
            | (targetFields != null && targetFields.usesKeywordText() ? KEYWORD_TEXT_FLAG : 0)
            | (aliases.isEmpty() ? 0 : ALIASES_FLAG)
            | (usesCache ? 0 : NO_CACHE_FLAG));
    if (cursor != null) {
      cursor.writeTo(output);
    }
    if (targetFields != null) {
      targetFields.writeTo(output);
    }
    if (!aliases.isEmpty()) {
      aliases.writeTo(output);
    }
  }

  /** Returns a request whose response reports the match count as exact. */
  public SearchRequest withExactCount() {
    return new SearchRequest(
        body,
        nowMillis,
        cursor,
        query,
        hits,
        searchAfter,
        Long.MAX_VALUE,
        aggregations,
        targetFields,
        aliases,
        usesCache,
        new TrialPlan());
  }

  /** Returns this request with the value of the {@code request_cache} parameter. */
  public SearchRequest withCache(boolean isEnabled) {
    return isEnabled == usesCache
        ? this
        : new SearchRequest(
            body,
            nowMillis,
            cursor,
            query,
            hits,
            searchAfter,
            countLimit,
            aggregations,
            targetFields,
            aliases,
            isEnabled,
            new TrialPlan());
  }

  /** Returns this request with what its coordinator has resolved. */
  public SearchRequest withResolution(@Nullable FieldDefinitions fields, IndexAliases newAliases) {
    return new SearchRequest(
        body,
        nowMillis,
        cursor,
        query,
        hits,
        searchAfter,
        countLimit,
        aggregations,
        fields,
        newAliases,
        usesCache,
        new TrialPlan());
  }

  /** Returns the search for the hits and their count, if they are not the aggregated documents. */
  @Nullable SearchRequest findPostFilterSearch() {
    if (aggregations.isEmpty() || !body.hasNonNull("post_filter")) {
      return null;
    }
    JsonNode withoutAggregations =
        ((ObjectNode) body).deepCopy().without(List.of("aggs", "aggregations"));
    return parse(withoutAggregations, nowMillis, cursor)
        .withCache(usesCache)
        .withResolution(targetFields, aliases);
  }

  /** Returns the query, within the {@code slice} and optionally the {@code post_filter}. */
  private static JsonNode combineFilters(Options options, boolean includesPostFilter) {
    boolean hasPostFilter = includesPostFilter && options.has("post_filter");
    if (!hasPostFilter && !options.has("slice")) {
      return options.get("query");
    }
    ObjectNode query = Json.MAPPER.createObjectNode();
    ObjectNode bool = query.putObject("bool");
    if (hasPostFilter) {
      bool.withArrayProperty("filter").add(options.get("post_filter"));
    }
    if (options.has("slice")) {
      bool.withArrayProperty("filter").addObject().set("slice", options.get("slice"));
    }
    if (options.has("query")) {
      bool.set("must", options.get("query"));
    } else {
      bool.putObject("must").putObject("match_all");
    }
    return query;
  }

  private static long parseCountLimit(Options options) {
    return switch (options.getString("track_total_hits", "")) {
      case "true" -> Long.MAX_VALUE;
      case "false", "-1" -> -1;
      default -> options.getCount("track_total_hits", DEFAULT_COUNT_LIMIT);
    };
  }
}
