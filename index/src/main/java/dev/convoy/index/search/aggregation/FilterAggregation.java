package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.FilterKeys;
import dev.convoy.index.search.aggregator.MetricPath;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.QuerySize;
import java.io.IOException;
import java.util.List;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.JsonNode;

/** One bucket with the documents that match a query. */
final class FilterAggregation extends BucketAggregation {
  private static final Object KEY = 0L;

  final JsonNode query;
  final long nowMillis;

  FilterAggregation(JsonNode query, Aggregations children, long nowMillis) {
    super(children);
    this.query = query;
    this.nowMillis = nowMillis;
  }

  @Override
  public List<String> listMetricNames() {
    return List.of("doc_count");
  }

  /** Returns the accessor of an {@code order} path below this filter. */
  ToDoubleFunction<State> createChildAccessor(MetricPath path) {
    ToDoubleFunction<Bucket> metric = children.createAccessor(path);
    Bucket emptyBucket = children.createEmptyBucket();
    return state ->
        metric.applyAsDouble(((Buckets) state).bucketsByKey.getOrDefault(KEY, emptyBucket));
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    QueryCompiler.compile(query, lookup, nowMillis, new QuerySize());
  }

  @Override
  BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories)
      throws IOException {
    return new BucketPlan(
        shard,
        new FilterKeys(List.of(query), nowMillis, shard),
        BucketSelection.withEmptyKeys(readsUnmatchedDocuments() ? 1 : 0),
        childFactories);
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    context.startResult("filter", name);
    buckets.getOrCreateBucket(KEY, context.budget).renderAndClose(context);
  }
}
