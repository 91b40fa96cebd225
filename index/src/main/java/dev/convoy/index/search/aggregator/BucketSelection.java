package dev.convoy.index.search.aggregator;

import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.stream.LongStream;
import org.apache.lucene.util.IntroSelector;
import org.apache.lucene.util.LongHeap;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * Which buckets below each parent a shard sends.
 *
 * @param maxCount the first ones in {@code order} are kept
 * @param order ties break on the ascending key
 * @param emptyKeys keys that have a bucket even without documents, in the order of empty buckets
 * @param reportsError whether the largest dropped count bounds an error of the result
 */
@SuppressWarnings("ArrayRecordComponent") // The record is never compared.
public record BucketSelection(
    int maxCount, List<Criterion> order, long[] emptyKeys, boolean reportsError) {
  /** All buckets with documents. */
  public static final BucketSelection ALL = withEmptyKeys(0);

  private static final Criterion BY_KEY = new Criterion(true, null, false);

  /** The key, or else the metric, or else the document count. */
  public record Criterion(boolean isKey, @Nullable MetricPath metric, boolean isDescending) {}

  /** Returns all buckets with documents, and those with keys below {@code keyCount}. */
  public static BucketSelection withEmptyKeys(int keyCount) {
    return new BucketSelection(
        Integer.MAX_VALUE, List.of(), LongStream.range(0, keyCount).toArray(), false);
  }

  boolean ordersByChild(int childIndex) {
    for (Criterion criterion : order) {
      if (criterion.metric != null && criterion.metric.childIndex() == childIndex) {
        return true;
      }
    }
    return false;
  }

  /**
   * Moves the first {@link #maxCount} of {@code buckets} to the front, in any order. Each criterion
   * decides only among the buckets that tie at the limit of the previous ones.
   */
  void partitionBuckets(int[] buckets, BucketTable table, KeySource keys, Siblings children) {
    long[] ranks = new long[buckets.length];
    int from = 0;
    int to = buckets.length;
    for (int index = 0; from < maxCount && to > maxCount; index++) {
      Criterion criterion = index < order.size() ? order.get(index) : BY_KEY;
      if (criterion.isKey && !keys.hasOrderedKeys()) {
        int sign = criterion.isDescending ? -1 : 1;
        selectFirst(
            buckets,
            from,
            to,
            (left, right) -> sign * keys.compareKeys(table.getKey(left), table.getKey(right)));
        return;
      }
      for (int i = from; i < to; i++) {
        ranks[i] = computeRank(criterion, buckets[i], table, children);
      }
      long limit = findRank(ranks, from, to, maxCount - from);
      to = moveToFront(buckets, ranks, from, to, limit);
      from = limit == Long.MIN_VALUE ? from : moveToFront(buckets, ranks, from, to, limit - 1);
    }
  }

  /** A bucket with a lower rank comes first. */
  private static long computeRank(
      Criterion criterion, int bucket, BucketTable table, Siblings children) {
    MetricPath path = criterion.metric;
    if (path == null) {
      long value = criterion.isKey ? table.getKey(bucket) : table.counts[bucket];
      return criterion.isDescending ? ~value : value;
    }
    double metric = children.getAggregator(path.childIndex()).getMetric(bucket, path);
    // The average of no values is NaN, which sorts last in both directions.
    return NumericUtils.doubleToSortableLong(criterion.isDescending ? -metric : metric);
  }

  /** Returns the highest of the {@code count} lowest ranks of a range. */
  private static long findRank(long[] ranks, int from, int to, int count) {
    // The heap keeps its largest elements, so it gets the complements.
    var heap = new LongHeap(count);
    for (int i = from; i < from + count; i++) {
      heap.push(~ranks[i]);
    }
    long limit = ~heap.top();
    for (int i = from + count; i < to; i++) {
      if (ranks[i] < limit) {
        limit = ~heap.updateTop(~ranks[i]);
      }
    }
    return limit;
  }

  /**
   * Moves the buckets of a range up to {@code maxRank} to its start, and returns where they end.
   */
  private static int moveToFront(int[] buckets, long[] ranks, int from, int to, long maxRank) {
    int end = from;
    for (int i = from; i < to; i++) {
      long rank = ranks[i];
      if (rank <= maxRank) {
        int bucket = buckets[i];
        buckets[i] = buckets[end];
        ranks[i] = ranks[end];
        buckets[end] = bucket;
        ranks[end++] = rank;
      }
    }
    return end;
  }

  private void selectFirst(int[] elements, int from, int to, IntBinaryOperator comparator) {
    new IntroSelector() {
      private int pivot;

      @Override
      protected void setPivot(int index) {
        pivot = elements[index];
      }

      @Override
      protected int comparePivot(int index) {
        return comparator.applyAsInt(pivot, elements[index]);
      }

      @Override
      protected void swap(int left, int right) {
        int element = elements[left];
        elements[left] = elements[right];
        elements[right] = element;
      }
    }.select(from, to, maxCount - 1);
  }
}
