package dev.convoy.index.search.aggregator;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.lucene.util.IntroSelector;
import org.apache.lucene.util.LongHeap;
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

  /** Moves the first {@link #maxCount} of {@code buckets} to the front, in any order. */
  void partitionBuckets(int[] buckets, BucketTable table, KeySource keys, Siblings children) {
    int count = buckets.length;
    Criterion first = order.getFirst();
    if (!first.isKey && first.metric == null && first.isDescending) {
      count = retainLargest(buckets, table.counts);
      if (order.size() == 1 && keys.hasOrderedKeys()) {
        selectSmallestKeys(buckets, count, table);
        return;
      }
    }
    // A metric can take long to compute, so each is computed once.
    double[][] metrics = new double[order.size()][];
    for (int index = 0; index < metrics.length; index++) {
      Criterion criterion = order.get(index);
      MetricPath path = criterion.metric;
      metrics[index] = new double[criterion.isKey ? 0 : count];
      for (int i = 0; i < metrics[index].length; i++) {
        double value =
            path == null
                ? table.counts[buckets[i]]
                : children.getAggregator(path.childIndex()).getMetric(buckets[i], path);
        // The average of no values is NaN, which sorts last in both directions.
        metrics[index][i] = criterion.isDescending ? -value : value;
      }
    }
    int[] candidates = Arrays.copyOf(buckets, count);
    long[] candidateKeys = new long[count];
    Arrays.setAll(candidateKeys, i -> table.getKey(candidates[i]));
    int[] positions = IntStream.range(0, count).toArray();
    selectFirst(
        positions,
        (left, right) -> {
          for (int index = 0; index < metrics.length; index++) {
            if (order.get(index).isKey) {
              int keyOrder = keys.compareKeys(candidateKeys[left], candidateKeys[right]);
              return order.get(index).isDescending ? -keyOrder : keyOrder;
            }
            int metricOrder = Double.compare(metrics[index][left], metrics[index][right]);
            if (metricOrder != 0) {
              return metricOrder;
            }
          }
          return keys.compareKeys(candidateKeys[left], candidateKeys[right]);
        });
    for (int i = 0; i < count; i++) {
      buckets[i] = candidates[positions[i]];
    }
  }

  /** Moves the buckets whose count can be among the largest to the front. Returns their number. */
  private int retainLargest(int[] buckets, int[] counts) {
    var heap = new LongHeap(maxCount);
    int threshold = -1;
    for (int bucket : buckets) {
      if (counts[bucket] > threshold) {
        heap.insertWithOverflow(counts[bucket]);
        threshold = heap.size() < maxCount ? -1 : (int) heap.top();
      }
    }
    int count = 0;
    for (int i = 0; i < buckets.length; i++) {
      int bucket = buckets[i];
      if (counts[bucket] >= threshold) {
        buckets[i] = buckets[count];
        buckets[count++] = bucket;
      }
    }
    return count;
  }

  /**
   * Of the first {@code count} buckets, only those with the smallest count compete, by their keys.
   */
  private void selectSmallestKeys(int[] buckets, int count, BucketTable table) {
    int threshold = Integer.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      threshold = Math.min(threshold, table.counts[buckets[i]]);
    }
    int minCount = threshold;
    int largerCount = moveToFront(buckets, 0, count, bucket -> table.counts[bucket] > minCount);
    // The heap keeps its largest elements, so it gets the complements of the keys.
    var heap = new LongHeap(maxCount - largerCount);
    for (int i = largerCount; i < count; i++) {
      heap.insertWithOverflow(~table.getKey(buckets[i]));
    }
    long maxKey = ~heap.top();
    var _ = moveToFront(buckets, largerCount, count, bucket -> table.getKey(bucket) <= maxKey);
  }

  /** Moves the selected buckets of a range to its start, and returns where they end. */
  private static int moveToFront(int[] buckets, int from, int to, IntPredicate isSelected) {
    int end = from;
    for (int i = from; i < to; i++) {
      int bucket = buckets[i];
      if (isSelected.test(bucket)) {
        buckets[i] = buckets[end];
        buckets[end++] = bucket;
      }
    }
    return end;
  }

  private void selectFirst(int[] elements, IntBinaryOperator comparator) {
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
    }.select(0, elements.length, maxCount - 1);
  }
}
