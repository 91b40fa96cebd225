package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ByteWriter;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A bucket aggregation on one shard: where its keys come from, which buckets it sends, and its
 * sub-aggregations. It decides the kind of table, and which children wait for a later pass.
 */
public final class BucketPlan implements Aggregator.Factory {
  private static final int MIN_DENSE_SIZE = 1_024;
  private static final int MAX_DENSE_SIZE = 1 << 28;

  /** Up to this many counters per document, an array is smaller and faster than a hash table. */
  private static final int MAX_COUNTERS_PER_DOCUMENT = 4;

  /** With this many documents per bucket, cheap children cost less than a second pass. */
  private static final int MIN_EAGER_BUCKET_SIZE = 32;

  /** About what a document adds to an aggregator that grows with its documents, in all slices. */
  private static final int DOCUMENT_BYTES = 64;

  /** One pass may fill this fraction of the heap for searches. */
  private static final int MAX_HEAP_DIVISOR = 4;

  final ShardContext shard;
  final KeySource keys;
  final BucketSelection selection;
  final List<Aggregator.Factory> children;

  /** At most {@link Integer#MAX_VALUE}, which stands for any larger number too. */
  private final int keyCount;

  public BucketPlan(
      ShardContext shard,
      KeySource keys,
      BucketSelection selection,
      List<Aggregator.Factory> children) {
    this.shard = shard;
    this.keys = keys;
    this.selection = selection;
    this.children = children;
    long span = keys.getMaxKey() - keys.getMinKey();
    keyCount =
        keys.getMinKey() > keys.getMaxKey()
            ? 1
            : span < 0 || span >= Integer.MAX_VALUE ? Integer.MAX_VALUE : (int) span + 1;
  }

  @Override
  public Aggregator createAggregator(Aggregator.Scope scope) {
    SearchBudget budget = scope.budget();

    int bucketCount = countBuckets(scope.bucketCount(), scope.documentCount());
    IntFunction<Aggregator.@Nullable Scope> scopes =
        index -> {
          boolean providesMetrics = scope.providesMetrics() || providesMetrics(children.get(index));
          return providesMetrics
                  || !defersChild(children.get(index), bucketCount, scope.documentCount())
              ? new Aggregator.Scope(bucketCount, scope.documentCount(), providesMetrics, budget)
              : null;
        };
    return new BucketAggregator(
        this, createTable(scope), new Siblings(children, scopes, budget), budget);
  }

  @Override
  public boolean growsWithDocuments(int parentCount, long documentCount) {
    if (!isDense(parentCount, documentCount)
        || (long) parentCount * keyCount > getMaxPassDocumentCount()) {
      return true;
    }
    int bucketCount = countBuckets(parentCount, documentCount);
    for (Aggregator.Factory child : children) {
      if (providesMetrics(child) && child.growsWithDocuments(bucketCount, documentCount)) {
        return true;
      }
    }
    return false;
  }

  /** Writes what precedes {@code bucketCount} keys and buckets, if no others were dropped. */
  public static void writeHeader(int bucketCount, ByteWriter output) {
    output.writeVarLong(0);
    output.writeVarLong(0);
    output.writeVarLong(bucketCount);
  }

  /** Returns how many documents one pass may give to children that grow with their documents. */
  long getMaxPassDocumentCount() {
    return shard.getBudget().getLimitBytes() / MAX_HEAP_DIVISOR / DOCUMENT_BYTES;
  }

  private BucketTable createTable(Aggregator.Scope scope) {
    if (isDense(scope.bucketCount(), scope.documentCount())) {
      return new DenseBucketTable(scope.bucketCount(), keys.getMinKey(), keyCount, scope.budget());
    }
    // With few keys, pairs repeat so often that a hash table is smaller.
    boolean lists =
        children.isEmpty()
            && !scope.providesMetrics()
            && selection.emptyKeys().length == 0
            && keyCount >= MIN_DENSE_SIZE
            && isDense(1, scope.documentCount())
            && scope.documentCount() <= getMaxPassDocumentCount();
    return lists
        ? new ListedBucketTable(keys.getMinKey(), keyCount, scope.budget())
        : new HashedBucketTable(scope.budget());
  }

  private boolean providesMetrics(Aggregator.Factory child) {
    for (int index = 0; index < children.size(); index++) {
      if (children.get(index).equals(child) && selection.ordersByChild(index)) {
        return true;
      }
    }
    return false;
  }

  private boolean isDense(int parentCount, long documentCount) {
    long maxSize =
        MIN_DENSE_SIZE + documentCount * (children.isEmpty() ? MAX_COUNTERS_PER_DOCUMENT : 1);
    return (long) parentCount * keyCount <= Math.min(maxSize, MAX_DENSE_SIZE);
  }

  private int countBuckets(int parentCount, long documentCount) {
    return isDense(parentCount, documentCount) ? parentCount * keyCount : Integer.MAX_VALUE;
  }

  /**
   * A later pass reads only the documents of the buckets that are kept, a few buckets at a time.
   */
  private boolean defersChild(Aggregator.Factory child, int bucketCount, long documentCount) {
    if (keyCount > selection.maxCount()) {
      return !child.isCheap() || bucketCount > documentCount / MIN_EAGER_BUCKET_SIZE;
    }
    return documentCount > getMaxPassDocumentCount()
        && child.growsWithDocuments(bucketCount, documentCount);
  }
}
