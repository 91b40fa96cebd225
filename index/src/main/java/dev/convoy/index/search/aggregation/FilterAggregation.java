package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.query.MatchIterator;
import dev.convoy.index.search.query.QueryCompiler;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ScorerSupplier;
import tools.jackson.databind.JsonNode;

/** One bucket with the documents that match a query. */
final class FilterAggregation extends BucketAggregation {
  private static final Object KEY = 0L;

  private final JsonNode query;
  private final long nowMillis;

  FilterAggregation(JsonNode query, Aggregations children, long nowMillis) {
    super(children);
    this.query = query;
    this.nowMillis = nowMillis;
  }

  @Override
  public List<String> listMetricNames() {
    return List.of("doc_count");
  }

  @Override
  void resolveOwnFields(Mapping mapping, AggregatedFields fields) {
    QueryCompiler.compile(query, mapping, nowMillis);
  }

  @Override
  SegmentCollector openKeys(
      ShardContext shard, LeafReaderContext leaf, FieldSource.KeyCollector target)
      throws IOException {
    // A lead cost of 0 selects the implementation that suits checking single documents.
    ScorerSupplier supplier = shard.getFilterWeight(query, nowMillis).scorerSupplier(leaf);
    if (supplier == null) {
      return (_, _) -> {};
    }
    var matches = new MatchIterator(supplier.get(0), null, shard.budget);
    return (doc, state) -> {
      if (matches.contains(doc)) {
        target.collect(doc, KEY, state);
      }
    };
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    context.startResult("filter", name);
    buckets.getOrCreateBucket(KEY, context.budget).renderAndClose(context);
  }
}
