package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.QuerySize;
import dev.convoy.index.search.query.SnapshotSearcher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.search.Query;
import tools.jackson.databind.JsonNode;

/** What the aggregations of one request share on one shard. */
final class ShardContext {
  final SnapshotSearcher searcher;
  final FieldLookup lookup;
  final SearchBudget budget;
  final Map<FieldSource, List<TermCounts>> termCounts = new HashMap<>();
  final Map<TermsAggregation, List<Object>> liveKeys = new HashMap<>();
  private final Map<JsonNode, Query> compiledQueries = new HashMap<>();

  ShardContext(SnapshotSearcher searcher, FieldLookup lookup, SearchBudget budget) {
    this.searcher = searcher;
    this.lookup = lookup;
    this.budget = budget;
  }

  Query compileQuery(JsonNode query, long nowMillis) {
    return compiledQueries.computeIfAbsent(
        query,
        _ -> {
          var size = new QuerySize();
          Query compiled = QueryCompiler.compile(query, lookup, nowMillis, size);
          budget.reserveBytes(size.getByteCount());
          return compiled;
        });
  }
}
