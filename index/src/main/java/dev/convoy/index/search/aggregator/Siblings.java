package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.match.DocumentSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The aggregators below one parent. A factory that occurs several times gets one aggregator. */
final class Siblings {
  private static final int AGGREGATOR_BYTES = 256;

  /** A preemption must not wait for a batch of hundreds of aggregations. */
  private static final int AGGREGATORS_PER_DEADLINE_CHECK = 8;

  private final @Nullable Aggregator[] byIndex;
  private final List<Aggregator> distinct = new ArrayList<>();
  private final SearchBudget budget;
  private int bucketCount;

  /** Creates the aggregators for which {@code scopes} returns a scope. */
  Siblings(
      List<Aggregator.Factory> factories,
      IntFunction<Aggregator.@Nullable Scope> scopes,
      SearchBudget budget) {
    this.budget = budget;
    byIndex = new Aggregator[factories.size()];
    for (int index = 0; index < byIndex.length; index++) {
      int firstIndex = factories.indexOf(factories.get(index));
      Aggregator.Scope scope = firstIndex == index ? scopes.apply(index) : null;
      if (scope != null) {
        budget.reserveBytes(AGGREGATOR_BYTES);
        distinct.add(factories.get(index).createAggregator(scope));
      }
      byIndex[index] = scope == null ? byIndex[firstIndex] : distinct.getLast();
    }
  }

  boolean isEmpty() {
    return distinct.isEmpty();
  }

  boolean hasAggregator(int index) {
    return byIndex[index] != null;
  }

  Aggregator getAggregator(int index) {
    return Objects.requireNonNull(byIndex[index]);
  }

  void growTo(int newBucketCount) {
    if (newBucketCount > bucketCount) {
      bucketCount = newBucketCount;
      distinct.forEach(aggregator -> aggregator.growTo(newBucketCount));
    }
  }

  /**
   * Returns the aggregators, by their position, that have to read the documents of {@code matches}.
   */
  BitSet collectFromMetadata(DocumentSet matches, boolean isRoot) {
    var remaining = new BitSet();
    for (int position = 0; position < distinct.size(); position++) {
      remaining.set(position, !(isRoot && distinct.get(position).tryCollectMatches(matches)));
    }
    return remaining;
  }

  Aggregator.SegmentCollector openSegment(DocumentSet matches, IntPredicate selectsPosition)
      throws IOException {
    List<Aggregator.SegmentCollector> collectors = new ArrayList<>();
    for (int position = 0; position < distinct.size(); position++) {
      if (selectsPosition.test(position)) {
        collectors.add(distinct.get(position).openSegment(matches));
      }
    }
    return new Aggregator.SegmentCollector() {
      @Override
      public void collectBatch(DocumentBatch batch) throws IOException {
        for (int position = 0; position < collectors.size(); position++) {
          if ((position + 1) % AGGREGATORS_PER_DEADLINE_CHECK == 0) {
            budget.checkDeadline();
          }
          collectors.get(position).collectBatch(batch);
        }
      }

      @Override
      public void finishSegment() {
        collectors.forEach(Aggregator.SegmentCollector::finishSegment);
      }
    };
  }

  void finishSlice() {
    distinct.forEach(Aggregator::finishSlice);
  }

  void mergeSlice(Siblings slice, int[] buckets) {
    for (int position = 0; position < distinct.size(); position++) {
      budget.checkDeadline();
      distinct.get(position).mergeSlice(slice.distinct.get(position), buckets);
    }
  }

  void finishBuckets(int[] buckets, Aggregator.Route route) throws IOException {
    for (Aggregator aggregator : distinct) {
      aggregator.finishBuckets(buckets, route);
    }
  }
}
