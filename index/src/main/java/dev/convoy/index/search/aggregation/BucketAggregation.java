package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Scores;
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
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.LongObjectHashMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** An aggregation that assigns documents to keyed buckets, each with its own sub-aggregations. */
abstract class BucketAggregation implements Aggregation {
  final Aggregations children;

  BucketAggregation(Aggregations children) {
    this.children = children;
  }

  abstract void resolveOwnFields(FieldLookup lookup);

  /** Returns a collector that passes each distinct key of a document to {@code target}. */
  abstract SegmentCollector openKeys(
      ShardContext shard, LeafReaderContext leaf, SegmentBuckets target) throws IOException;

  abstract void renderBuckets(String name, Buckets buckets, RenderContext context);

  /** Adds the empty buckets that a shard must send, and drops those that it need not. */
  void finishShardBuckets(Buckets buckets, ShardContext shard) {}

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
  public final SegmentCollector openSegment(
      ShardContext shard, LeafReaderContext leaf, Scores scores) throws IOException {
    BucketBatch batch = children.openSegment(shard, leaf, scores);
    SegmentCollector keys = openKeys(shard, leaf, new SegmentBuckets(batch, shard.budget));
    return (docs, states, count) -> {
      keys.collect(docs, states, count);
      batch.flush();
    };
  }

  /** Parses an {@code order} option. Ties break on the ascending key. */
  final Comparator<Map.Entry<Object, Bucket>> parseOrder(JsonNode order) {
    List<JsonNode> criteria = Options.toList(order);
    SearchLimits.checkLimit("[order] length", criteria.size(), SearchLimits.MAX_SORT_KEY_COUNT);
    Comparator<Map.Entry<Object, Bucket>> comparator = Map.Entry.comparingByKey(Values::compare);
    for (JsonNode criterion : criteria.reversed()) {
      comparator = parseCriterion(criterion).thenComparing(comparator);
    }
    return comparator;
  }

  private Comparator<Map.Entry<Object, Bucket>> parseCriterion(JsonNode criterion) {
    String path = Options.getSingleEntry("order", criterion).getKey();
    int sign =
        Options.wrap("order", criterion).getChoice(path, "asc", "desc").equals("asc") ? 1 : -1;
    if (path.equals("_key")) {
      return (left, right) -> sign * Values.compare(left.getKey(), right.getKey());
    }
    ToDoubleFunction<Bucket> metric =
        path.equals("_count")
            ? bucket -> (double) bucket.getDocumentCount()
            : children.resolveMetric(path);
    // The average of no values is NaN, which sorts last in both directions.
    return Comparator.comparingDouble(entry -> sign * metric.applyAsDouble(entry.getValue()));
  }

  /** Assigns the documents of one segment to buckets. */
  record SegmentBuckets(BucketBatch batch, SearchBudget budget) {
    void add(int doc, Object key, State parent) throws IOException {
      batch.add(doc, ((Buckets) parent).getOrCreateBucket(key, budget));
    }

    /**
     * Adds each document to the bucket of each of its values, once. Values with equal keys must be
     * adjacent. {@code toKey} runs once per parent bucket and distinct value.
     */
    void addValues(
        int[] docs,
        State[] parents,
        ColumnValues column,
        int valueCount,
        LongFunction<Object> toKey)
        throws IOException {
      long[] values = column.getValues();
      int[] rows = column.getRows();
      Bucket previous = null;
      for (int i = 0; i < valueCount; i++) {
        // Documents in time order fill a histogram's buckets one after another.
        Bucket bucket =
            previous != null
                    && values[i] == values[i - 1]
                    && parents[rows[i]].equals(parents[rows[i - 1]])
                ? previous
                : ((Buckets) parents[rows[i]]).getBucketOfValue(values[i], toKey, budget);
        if (i == 0 || rows[i] != rows[i - 1] || !bucket.equals(previous)) {
          batch.add(docs[rows[i]], bucket);
        }
        previous = bucket;
      }
    }
  }

  /** The buckets below one parent bucket. */
  final class Buckets implements State {
    final Map<Object, Bucket> bucketsByKey = new HashMap<>();

    /** The documents in buckets that shards dropped. */
    long droppedDocumentCount;

    /** How many documents a bucket may lack because shards dropped it. */
    long countErrorBound;

    int shardCount;

    // Term ids differ between segments, so the map is valid for one decoder.
    private @Nullable LongFunction<Object> valueDecoder;
    private @Nullable LongObjectHashMap<Bucket> bucketsByValue;

    private Bucket getBucketOfValue(long value, LongFunction<Object> toKey, SearchBudget budget) {
      if (bucketsByValue == null || !toKey.equals(valueDecoder)) {
        bucketsByValue = new LongObjectHashMap<>();
        valueDecoder = toKey;
      }
      Bucket bucket = bucketsByValue.get(value);
      if (bucket == null) {
        bucket = getOrCreateBucket(toKey.apply(value), budget);
        bucketsByValue.put(value, bucket);
      }
      return bucket;
    }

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
    public void writeTo(ByteWriter output, ShardContext shard) {
      finishShardBuckets(this, shard);
      output.writeVarLong(droppedDocumentCount);
      output.writeVarLong(countErrorBound);
      output.writeVarLong(bucketsByKey.size());
      for (Map.Entry<Object, Bucket> entry : bucketsByKey.entrySet()) {
        Values.write(output, entry.getKey());
        entry.getValue().writeTo(output, shard);
      }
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
