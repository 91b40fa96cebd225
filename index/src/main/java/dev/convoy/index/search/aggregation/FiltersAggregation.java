package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.FilterKeys;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.query.QueryCompiler;
import dev.convoy.index.search.query.QuerySize;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/** One bucket per query, and optionally one for the documents that match none. */
final class FiltersAggregation extends BucketAggregation {
  private final List<String> names = new ArrayList<>();
  private final List<JsonNode> queries = new ArrayList<>();
  private final boolean keyed;
  private final long nowMillis;

  FiltersAggregation(JsonNode body, Aggregations children, long nowMillis) {
    super(children);
    Options options = Options.parse("filters", body, "filters", "other_bucket", "other_bucket_key");
    JsonNode filters = options.require("filters");
    SearchLimits.checkLimit("[filters] length", filters.size(), SearchLimits.MAX_CLAUSE_COUNT);
    if (filters.isEmpty()) {
      throw Options.createError("[filters] requires at least one query");
    }
    this.nowMillis = nowMillis;
    keyed = filters.isObject();
    if (keyed) {
      filters.propertyNames().stream().sorted().forEach(names::add);
      names.forEach(name -> queries.add(filters.get(name)));
    } else {
      queries.addAll(filters.values());
      IntStream.range(0, queries.size()).forEach(index -> names.add(Integer.toString(index)));
    }
    if (options.getBoolean("other_bucket", options.has("other_bucket_key"))) {
      String otherName = options.getString("other_bucket_key", "_other_");
      if (keyed && names.contains(otherName)) {
        throw Options.createError("[other_bucket_key] [" + otherName + "] also names a filter");
      }
      names.add(otherName);
      queries.add(FilterAggregation.negateQueries(queries));
    }
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    queries.forEach(query -> QueryCompiler.compile(query, lookup, nowMillis, new QuerySize()));
  }

  @Override
  public Aggregator.Factory planRoot(ShardContext shard, Map<Object, Aggregator.Factory> siblings)
      throws IOException {
    return needsScores() ? planShard(shard, siblings) : aggregateQueries(shard, queries, nowMillis);
  }

  @Override
  BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories)
      throws IOException {
    return new BucketPlan(
        shard,
        new FilterKeys(queries, nowMillis, shard),
        BucketSelection.withEmptyKeys(readsUnmatchedDocuments() ? queries.size() : 0),
        childFactories);
  }

  @Override
  List<Map.Entry<Object, Bucket>> selectBuckets(Buckets buckets, RenderContext context) {
    return buckets.listEntries(LongStream.range(0, queries.size()), context);
  }

  @Override
  Comparator<Object> getShownKeyOrder(RenderContext context) {
    return Comparator.comparing(key -> formatKey(key, context));
  }

  @Override
  String formatKey(Object key, RenderContext context) {
    return names.get(((Long) key).intValue());
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    context.startResult("filters", name);
    context.startContainer("buckets", keyed);
    for (Map.Entry<Object, Bucket> entry : buckets.listShown(context)) {
      context.startBucket(keyed ? formatKey(entry.getKey(), context) : null);
      entry.getValue().renderAndClose(context);
    }
    context.endContainerAndResult(keyed);
  }
}
