package dev.convoy.index.search;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.FieldDefinitions;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.hit.FieldFetcher;
import dev.convoy.index.search.hit.Highlighter;
import dev.convoy.index.search.hit.HitDecorator;
import dev.convoy.index.search.hit.HitPlan;
import dev.convoy.index.search.hit.NamedQueries;
import dev.convoy.index.search.match.MatchPlan;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.QuerySize;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.index.search.query.TimeBoundedQuery;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import dev.convoy.model.Wildcards;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A request compiled against one mapping. The indices that share the mapping share the plan.
 *
 * @param rejection why the mapping cannot run the request. The plan then only counts the documents
 *     that might match, because a shard without any cannot change the result.
 * @param postFilterPlan finds and counts the hits if the aggregations read further documents
 */
record SearchPlan(
    SearchRequest request,
    FieldLookup lookup,
    TimeBoundedQuery query,
    MatchPlan matches,
    HitPlan hits,
    HitDecorator decorator,
    long heapBytes,
    @Nullable ConvoyException rejection,
    @Nullable SearchPlan postFilterPlan) {
  private static final SearchRequest COUNT_REQUEST =
      SearchRequest.parse(Json.MAPPER.createObjectNode().put("size", 0), 0, null);

  /** The maximum score covers every match, so nothing may be skipped if hits have scores. */
  boolean canSkipHits() {
    return hits.isNewestFirst() && !request.hits().needsScores();
  }

  SnapshotSearcher openSearcher(ShardSnapshot snapshot, ShardLayout layout, SearchBudget budget) {
    return new SnapshotSearcher(
        snapshot, layout.index(), request.aliases().listAliases(layout.index()), budget);
  }

  /** Throws a 400 if the mapping cannot run {@code request}. */
  static SearchPlan compile(SearchRequest request, FieldLookup lookup, QuerySize size) {
    checkStoredFields(request, lookup.getMapping());
    request.aggregations().resolveFields(lookup);
    return create(
        request,
        lookup,
        QueryCompiler.compileWithNames(request.query(), lookup, request.nowMillis(), size),
        size,
        null);
  }

  /** Defers a rejection if the coordinator has found another mapping that runs {@code request}. */
  static SearchPlan compileForShards(SearchRequest request, Mapping mapping) {
    FieldDefinitions targetFields = request.targetFields();
    if (targetFields == null) {
      return compile(request, new FieldLookup(mapping, null), new QuerySize());
    }
    var lookup =
        new FieldLookup(mapping, targetFields::listDefinitions, targetFields.usesKeywordText());
    try {
      return compile(request, lookup, new QuerySize());
    } catch (ConvoyException rejection) {
      var size = new QuerySize();
      return create(
          COUNT_REQUEST.withResolution(null, request.aliases()),
          lookup,
          QueryCompiler.compileSuperset(request.query(), lookup, request.nowMillis(), size),
          size,
          rejection);
    }
  }

  private static SearchPlan create(
      SearchRequest request,
      FieldLookup lookup,
      Query compiled,
      QuerySize size,
      @Nullable ConvoyException rejection) {
    var query = TimeBoundedQuery.split(compiled);
    SearchRequest postFiltered = request.findPostFilterSearch();
    SearchPlan postFilterPlan = postFiltered == null ? null : compile(postFiltered, lookup, size);
    return new SearchPlan(
        request,
        lookup,
        query,
        new MatchPlan(query, request.hits().needsScores() || request.aggregations().needsScores()),
        new HitPlan(
            request.hits(), lookup, request.nowMillis(), request.searchAfter(), request.cursor()),
        new HitDecorator(
            new Highlighter(
                request.body().path("highlight"), lookup.getMapping(), query.remainder()),
            new FieldFetcher(request.body(), lookup.getMapping()),
            NamedQueries.create(lookup)),
        size.getByteCount(),
        rejection,
        postFilterPlan);
  }

  /**
   * Hits have no stored fields. A request may select some only by a wildcard, and beside the whole
   * source, which holds their values.
   */
  private static void checkStoredFields(SearchRequest request, Mapping mapping) {
    for (JsonNode pattern : Options.toList(request.body().path("stored_fields"))) {
      if (pattern.asString().contains("*") && request.hits().source().keepsEverything()) {
        continue;
      }
      for (MappedField field : mapping.listFields()) {
        if (Wildcards.matches(pattern.asString(), field.name())
            && mapping.getParameter(field, "store").asBoolean(false)) {
          throw Options.createError(
              "[stored_fields] cannot return field [" + field.name() + "]: use [_source] instead");
        }
      }
    }
  }
}
