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
import dev.convoy.model.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One bucket with the documents that match a query, or in which a field is {@code missing}. */
final class FilterAggregation extends BucketAggregation {
  private static final Object KEY = 0L;

  private final String type;
  final JsonNode query;
  final long nowMillis;

  FilterAggregation(String type, JsonNode body, Aggregations children, long nowMillis) {
    super(children);
    this.type = type;
    this.query =
        type.equals("missing")
            ? negateQueries(List.of(Json.MAPPER.createObjectNode().set("exists", body)))
            : body;
    this.nowMillis = nowMillis;
  }

  /** Returns the query for the documents that match none of {@code queries}. */
  static JsonNode negateQueries(List<JsonNode> queries) {
    ObjectNode negation = Json.MAPPER.createObjectNode();
    negation.putObject("bool").putArray("must_not").addAll(queries);
    return negation;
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
  public Aggregator.Factory planRoot(ShardContext shard, Map<Object, Aggregator.Factory> siblings)
      throws IOException {
    return needsScores()
        ? planShard(shard, siblings)
        : aggregateQueries(shard, List.of(query), nowMillis);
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
  List<Map.Entry<Object, Bucket>> selectBuckets(Buckets buckets, RenderContext context) {
    return List.of(Map.entry(KEY, buckets.getOrCreateBucket(KEY, context.budget)));
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    context.startResult(type, name);
    buckets.listShown(context).getFirst().getValue().renderAndClose(context);
  }
}
