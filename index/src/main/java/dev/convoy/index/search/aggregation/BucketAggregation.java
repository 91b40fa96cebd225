package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.MetricPath;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import tools.jackson.databind.JsonNode;

/** An aggregation that assigns documents to keyed buckets, each with its own sub-aggregations. */
abstract class BucketAggregation implements Aggregation {
  final Aggregations children;

  BucketAggregation(Aggregations children) {
    this.children = children;
  }

  abstract void resolveOwnFields(FieldLookup lookup);

  /** Returns the keys of the shard's documents, and which buckets the shard sends. */
  abstract BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories)
      throws IOException;

  abstract void renderBuckets(String name, Buckets buckets, RenderContext context);

  /** Converts a shard's key to the type of the response. */
  Object convertKey(Object key, RenderContext context) {
    return key;
  }

  @Override
  public boolean readsUnmatchedDocuments() {
    return children.readsUnmatchedDocuments();
  }

  @Override
  public final void resolveFields(FieldLookup lookup) {
    resolveOwnFields(lookup);
    children.resolveFields(lookup);
  }

  @Override
  public final boolean needsScores() {
    return children.needsScores();
  }

  @Override
  public final State createState() {
    return new Buckets();
  }

  @Override
  public final Aggregator.Factory planShard(
      ShardContext shard, Map<Object, Aggregator.Factory> siblings) throws IOException {
    return planBuckets(shard, children.planShard(shard));
  }

  final List<BucketSelection.Criterion> parseOrder(JsonNode order) {
    List<JsonNode> criteria = Options.toList(order);
    SearchLimits.checkLimit("[order] length", criteria.size(), SearchLimits.MAX_SORT_KEY_COUNT);
    return criteria.stream().map(this::parseCriterion).toList();
  }

  /** Ties break on the ascending key. */
  final Comparator<Map.Entry<Object, Bucket>> createComparator(
      List<BucketSelection.Criterion> order) {
    Comparator<Map.Entry<Object, Bucket>> comparator = Map.Entry.comparingByKey(Values::compare);
    for (BucketSelection.Criterion criterion : order.reversed()) {
      comparator = createComparator(criterion).thenComparing(comparator);
    }
    return comparator;
  }

  private BucketSelection.Criterion parseCriterion(JsonNode criterion) {
    String path = Options.getSingleEntry("order", criterion).getKey();
    boolean isDescending =
        Options.wrap("order", criterion).getChoice(path, "asc", "desc").equals("desc");
    boolean isKey = path.equals("_key");
    return new BucketSelection.Criterion(
        isKey, isKey || path.equals("_count") ? null : children.resolvePath(path), isDescending);
  }

  private Comparator<Map.Entry<Object, Bucket>> createComparator(
      BucketSelection.Criterion criterion) {
    int sign = criterion.isDescending() ? -1 : 1;
    if (criterion.isKey()) {
      return (left, right) -> sign * Values.compare(left.getKey(), right.getKey());
    }
    MetricPath path = criterion.metric();
    ToDoubleFunction<Bucket> metric =
        path == null ? bucket -> (double) bucket.getDocumentCount() : children.createAccessor(path);
    // The average of no values is NaN, which sorts last in both directions.
    return Comparator.comparingDouble(entry -> sign * metric.applyAsDouble(entry.getValue()));
  }

  /** The buckets below one parent bucket. */
  final class Buckets implements State {
    final Map<Object, Bucket> bucketsByKey = new HashMap<>();

    /** The documents in buckets that shards dropped. */
    long droppedDocumentCount;

    /** How many documents a bucket may lack because shards dropped it. */
    long countErrorBound;

    int shardCount;

    Bucket getOrCreateBucket(Object key, SearchBudget budget) {
      Bucket bucket = bucketsByKey.get(key);
      if (bucket == null) {
        if (key instanceof String text) {
          budget.reserveBytes(2L * text.length());
        }
        bucket = children.createBucket(budget);
        bucketsByKey.put(key, bucket);
      }
      return bucket;
    }

    List<Map.Entry<Object, Bucket>> sortEntries(Comparator<Map.Entry<Object, Bucket>> order) {
      List<Map.Entry<Object, Bucket>> entries = new ArrayList<>(bucketsByKey.entrySet());
      entries.sort(order);
      return entries;
    }

    long sumDocumentCounts() {
      return bucketsByKey.values().stream().mapToLong(Bucket::getDocumentCount).sum();
    }

    @Override
    public void mergeFrom(ByteReader input, RenderContext context) {
      droppedDocumentCount += input.readVarLong();
      countErrorBound += input.readVarLong();
      shardCount++;
      for (int remaining = input.readCount(); remaining > 0; remaining--) {
        getOrCreateBucket(
                convertKey(Objects.requireNonNull(Values.read(input)), context), context.budget)
            .mergeFrom(input, context);
      }
    }

    @Override
    public void render(String name, RenderContext context) {
      renderBuckets(name, this, context);
    }

    @Override
    public double getMetric(String metricName) {
      return (double) sumDocumentCounts();
    }
  }
}
