package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.FilterKeys;
import dev.convoy.index.search.aggregator.FinishedAggregator;
import dev.convoy.index.search.aggregator.MetricPath;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** An aggregation that assigns documents to keyed buckets, each with its own sub-aggregations. */
abstract class BucketAggregation implements Aggregation {
  final Aggregations children;

  BucketAggregation(Aggregations children) {
    this.children = children;
  }

  abstract void resolveOwnFields(FieldLookup lookup);

  /** Returns the keys of the shard's documents, and which buckets the shard sends. */
  abstract Aggregator.Factory planBuckets(
      ShardContext shard, List<Aggregator.Factory> childFactories) throws IOException;

  /** Returns the buckets of the result in their order, before pipelines change them. */
  abstract List<Map.Entry<Object, Bucket>> selectBuckets(Buckets buckets, RenderContext context);

  abstract void renderBuckets(String name, Buckets buckets, RenderContext context);

  /** Reads a shard's key, in the type of the response. */
  Object readKey(ByteReader input, RenderContext context) {
    return Objects.requireNonNull(Values.read(input));
  }

  int compareKeys(Object left, Object right) {
    return Values.compare(left, right);
  }

  /** Returns the ascending order of the keys as a response shows them. */
  Comparator<Object> getShownKeyOrder(RenderContext context) {
    return this::compareKeys;
  }

  /** Returns the first value of each key's interval, or null unless this is a histogram. */
  @Nullable LongFunction<Number> findKeyScale() {
    return null;
  }

  /** Returns the text by which a pipeline names a bucket. */
  String formatKey(Object key, RenderContext context) {
    return key.toString();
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
  public Aggregator.Factory planShard(ShardContext shard, Map<Object, Aggregator.Factory> siblings)
      throws IOException {
    return planBuckets(shard, children.planShard(shard));
  }

  /**
   * Aggregates the matches of each of {@code queries} by themselves, so no other document is read.
   * Returns what {@link #planRoot} does for buckets whose keys are the queries' indexes.
   */
  final Aggregator.Factory aggregateQueries(
      ShardContext shard, List<JsonNode> queries, long nowMillis) throws IOException {
    var keys = new FilterKeys(queries, nowMillis, shard);
    var output = new ByteWriter(256);
    int[] indexes =
        IntStream.range(0, queries.size())
            .filter(index -> readsUnmatchedDocuments() || !keys.listMatches(index).isEmpty())
            .toArray();
    BucketPlan.writeHeader(indexes.length, output);
    for (int index : indexes) {
      keys.writeKey(index, output);
      byte[] result;
      try (SearchBudget budget = shard.getBudget().createChild()) {
        result = children.aggregateShard(shard.withMatches(keys.listMatches(index), budget));
      }
      shard.getBudget().reserveBytes(2L * result.length);
      output.writeBytes(result, 0, result.length);
    }
    return new FinishedAggregator(new ByteReader(output.array(), 0, output.length()));
  }

  final List<BucketSelection.Criterion> parseOrder(JsonNode order) {
    List<JsonNode> criteria = Options.toList(order);
    SearchLimits.checkLimit("[order] length", criteria.size(), SearchLimits.MAX_SORT_KEY_COUNT);
    return criteria.stream().map(this::parseCriterion).toList();
  }

  /** Ties break on the ascending key. */
  final Comparator<Map.Entry<Object, Bucket>> createComparator(
      List<BucketSelection.Criterion> order) {
    Comparator<Map.Entry<Object, Bucket>> comparator = Map.Entry.comparingByKey(this::compareKeys);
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
      return (left, right) -> sign * compareKeys(left.getKey(), right.getKey());
    }
    MetricPath path = criterion.metric();
    ToDoubleFunction<Bucket> metric =
        path == null ? bucket -> (double) bucket.getDocumentCount() : children.createAccessor(path);
    // The average of no values is NaN, which sorts last in both directions.
    return Comparator.comparingDouble(entry -> sign * metric.applyAsDouble(entry.getValue()));
  }

  private static long estimateKeyBytes(@Nullable Object key) {
    if (key instanceof List<?> tuple) {
      return tuple.stream().mapToLong(value -> Long.SIZE + estimateKeyBytes(value)).sum();
    }
    return key instanceof String text ? 2L * text.length() : 0;
  }

  /** The buckets below one parent bucket. */
  final class Buckets implements State {
    final Map<Object, Bucket> bucketsByKey = new HashMap<>();

    /** The documents in buckets that shards dropped. */
    long droppedDocumentCount;

    /** How many documents a bucket may lack because shards dropped it. */
    long countErrorBound;

    int shardCount;
    private @Nullable List<Map.Entry<Object, Bucket>> selected;
    private @Nullable List<Map.Entry<Object, Bucket>> shown;

    /** Returns the result of {@link #selectBuckets}. It follows the last merge. */
    List<Map.Entry<Object, Bucket>> listSelected(RenderContext context) {
      if (selected == null) {
        selected = selectBuckets(this, context);
      }
      return selected;
    }

    /** Returns the buckets that the pipelines have left, with their results. */
    List<Map.Entry<Object, Bucket>> listShown(RenderContext context) {
      if (shown == null) {
        shown = children.pipelines.applySteps(listSelected(context), context);
      }
      return shown;
    }

    /** Returns a bucket for each of {@code keys}, even if it has no documents. */
    List<Map.Entry<Object, Bucket>> listEntries(LongStream keys, RenderContext context) {
      return keys.mapToObj(
              key -> Map.<Object, Bucket>entry(key, getOrCreateBucket(key, context.budget)))
          .toList();
    }

    Bucket getOrCreateBucket(Object key, SearchBudget budget) {
      Bucket bucket = bucketsByKey.get(key);
      if (bucket == null) {
        budget.reserveBytes(estimateKeyBytes(key));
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

    /** Returns the first {@code maxCount} of {@link #sortEntries}, without sorting the others. */
    List<Map.Entry<Object, Bucket>> selectEntries(
        Comparator<Map.Entry<Object, Bucket>> order, int maxCount) {
      if (bucketsByKey.size() / 2 <= maxCount) {
        return sortEntries(order).subList(0, Math.min(maxCount, bucketsByKey.size()));
      }
      var kept = new PriorityQueue<>(maxCount, order.reversed());
      for (Map.Entry<Object, Bucket> entry : bucketsByKey.entrySet()) {
        if (kept.size() < maxCount) {
          kept.add(entry);
        } else if (order.compare(entry, kept.element()) < 0) {
          kept.remove();
          kept.add(entry);
        }
      }
      return kept.stream().sorted(order).toList();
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
        getOrCreateBucket(readKey(input, context), context.budget).mergeFrom(input, context);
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
