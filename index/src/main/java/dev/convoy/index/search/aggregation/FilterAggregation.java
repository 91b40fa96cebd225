package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.match.ScorerCursor;
import dev.convoy.index.search.match.SegmentRange;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.QuerySize;
import java.io.IOException;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Scorer;
import org.jspecify.annotations.Nullable;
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

  /** Returns the accessor of an {@code order} path below this filter, or null. */
  @Nullable ToDoubleFunction<State> findChildMetric(String path) {
    ToDoubleFunction<Bucket> metric = children.findMetric(path);
    if (metric == null) {
      return null;
    }
    Bucket emptyBucket = children.createEmptyBucket();
    return state ->
        metric.applyAsDouble(((Buckets) state).bucketsByKey.getOrDefault(KEY, emptyBucket));
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    QueryCompiler.compile(query, lookup, nowMillis, new QuerySize());
  }

  @Override
  void finishShardBuckets(Buckets buckets, ShardContext shard) {
    if (readsUnmatchedDocuments()) {
      buckets.getOrCreateBucket(KEY, shard.budget);
    }
  }

  @Override
  SegmentCollector openKeys(ShardContext shard, LeafReaderContext leaf, SegmentBuckets target)
      throws IOException {
    // A lead cost of 0 selects the implementation that suits checking single documents.
    Scorer scorer =
        shard.searcher.openScorerSupplier(shard.compileQuery(query, nowMillis), false, leaf).get(0);
    var matches =
        new ScorerCursor(
            scorer, new SegmentRange(leaf, 0, leaf.reader().maxDoc(), shard.budget), false);
    return (docs, states, count) -> {
      for (int i = 0; i < count; i++) {
        if (matches.contains(docs[i])) {
          target.add(docs[i], KEY, states[i]);
        }
      }
    };
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    context.startResult("filter", name);
    buckets.getOrCreateBucket(KEY, context.budget).renderAndClose(context);
  }
}
