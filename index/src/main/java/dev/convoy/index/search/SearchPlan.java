package dev.convoy.index.search;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.aggregation.AggregatedFields;
import dev.convoy.index.search.hit.Highlighter;
import dev.convoy.index.search.hit.HitPlan;
import dev.convoy.index.search.match.MatchPlan;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.TimeBoundedQuery;

/** A request compiled against one mapping. The indices that share the mapping share the plan. */
record SearchPlan(
    Mapping mapping,
    TimeBoundedQuery query,
    MatchPlan matches,
    HitPlan hits,
    Highlighter highlighter) {
  static SearchPlan compile(SearchRequest request, Mapping mapping, AggregatedFields fields) {
    long nowMillis = request.nowMillis();
    request.aggregations().resolveFields(mapping, fields);
    var query = TimeBoundedQuery.split(QueryCompiler.compile(request.query(), mapping, nowMillis));
    return new SearchPlan(
        mapping,
        query,
        new MatchPlan(query, request.hits().needsScores() || request.aggregations().needsScores()),
        new HitPlan(request.hits(), mapping, nowMillis, request.searchAfter(), request.cursor()),
        new Highlighter(request.body().path("highlight"), mapping, query.remainder()));
  }
}
