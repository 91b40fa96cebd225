package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.SnapshotSearcher;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.search.Weight;
import tools.jackson.databind.JsonNode;

/** What the aggregations of one request share on one shard. */
final class ShardContext {
  final SnapshotSearcher searcher;
  final Mapping mapping;
  final SearchBudget budget;
  private final Map<JsonNode, Weight> weightsByQuery = new HashMap<>();

  ShardContext(SnapshotSearcher searcher, Mapping mapping, SearchBudget budget) {
    this.searcher = searcher;
    this.mapping = mapping;
    this.budget = budget;
  }

  Weight getFilterWeight(JsonNode query, long nowMillis) throws IOException {
    Weight weight = weightsByQuery.get(query);
    if (weight == null) {
      weight = searcher.prepareWeight(QueryCompiler.compile(query, mapping, nowMillis), false);
      weightsByQuery.put(query, weight);
    }
    return weight;
  }
}
