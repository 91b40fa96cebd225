package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.model.ByteWriter;
import java.io.IOException;

/**
 * The state of one aggregation for every bucket of its parent, on one shard and one thread.
 *
 * <p>The calls come in this order: {@link #openSegment} for each segment, {@link #mergeSlice} for
 * each other thread, {@link #finishBuckets}, and {@link #writeTo} for each bucket that is kept.
 * {@link #growTo} precedes the first use of a bucket.
 */
public interface Aggregator {
  /** Makes the buckets below {@code bucketCount} exist. */
  void growTo(int bucketCount);

  SegmentCollector openSegment(DocumentSet matches) throws IOException;

  /**
   * Adds {@code matches} to bucket 0 from their segment's metadata, in place of {@link
   * #openSegment}. Returns false if it has to read them.
   */
  default boolean tryCollectMatches(DocumentSet matches) {
    return false;
  }

  /**
   * Follows the last segment on the slice's own thread, for work that need not wait for the merge.
   */
  default void finishSlice() {}

  /**
   * Adds the state of an aggregator of the same factory.
   *
   * @param buckets the own bucket for each bucket of {@code slice}, or -1 for one without documents
   */
  void mergeSlice(Aggregator slice, int[] buckets);

  /** Returns a value by which the parent orders its buckets. It precedes {@link #finishBuckets}. */
  default double getMetric(int bucket, MetricPath path) {
    throw new IllegalStateException("no metric " + path.metricName());
  }

  /** Prepares to write {@code buckets}. {@code route} lets it read their documents again. */
  default void finishBuckets(int[] buckets, Route route) throws IOException {}

  /** Writes what the coordinator's state of this aggregation merges. */
  void writeTo(int bucket, ByteWriter output);

  /** Receives the documents of one segment. */
  @FunctionalInterface
  interface SegmentCollector {
    void collectBatch(DocumentBatch batch) throws IOException;

    default void finishSegment() {}
  }

  /** Assigns a shard's matches to buckets, as the ancestors of an aggregator did. Thread-safe. */
  @FunctionalInterface
  interface Route {
    Route ROOT = (_, target, _) -> target;

    /** Returns a collector of matches that passes each to {@code target} in all of its buckets. */
    SegmentCollector openSegment(DocumentSet matches, SegmentCollector target, SearchBudget budget)
        throws IOException;
  }

  /**
   * What an aggregator is sized for.
   *
   * @param bucketCount no parent bucket is this high; {@link Integer#MAX_VALUE} if it is unknown
   * @param documentCount about how many documents all slices receive together
   * @param providesMetrics whether the parent will call {@link #getMetric}
   */
  record Scope(int bucketCount, long documentCount, boolean providesMetrics, SearchBudget budget) {}

  /** An aggregation that is prepared for one shard. Thread-safe. */
  @FunctionalInterface
  interface Factory {
    Aggregator createAggregator(Scope scope);

    /** Returns whether a bucket's state is a few numbers, so that dropping it wastes little. */
    default boolean isCheap() {
      return false;
    }

    /** Returns whether the heap of an aggregator would grow with the number of its documents. */
    default boolean growsWithDocuments(int bucketCount, long documentCount) {
      return false;
    }
  }
}
