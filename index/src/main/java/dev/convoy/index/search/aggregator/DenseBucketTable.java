package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.SearchBudget;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A table in which a bucket is {@code parent * keyCount + key - minKey}. */
final class DenseBucketTable extends BucketTable {
  private final long minKey;
  private final int keyCount;

  DenseBucketTable(int parentCount, long minKey, int keyCount, SearchBudget budget) {
    this.minKey = minKey;
    this.keyCount = keyCount;
    budget.reserveBytes((long) Integer.BYTES * parentCount * keyCount);
    counts = new int[parentCount * keyCount];
  }

  @Override
  int getSize() {
    return counts.length;
  }

  @Override
  int addBucket(int parent, long key) {
    return parent * keyCount + (int) (key - minKey);
  }

  @Override
  void addBuckets(
      int @Nullable [] parents, int commonParent, long[] keys, int count, int[] buckets) {
    findBuckets(parents, commonParent, keys, count, buckets);
  }

  @Override
  void findBuckets(
      int @Nullable [] parents, int commonParent, long[] keys, int count, int[] buckets) {
    int stride = keyCount;
    int offset = (parents == null ? commonParent * stride : 0) - (int) minKey;
    for (int i = 0; i < count; i++) {
      buckets[i] = (int) keys[i] + offset;
    }
    if (parents != null) {
      for (int i = 0; i < count; i++) {
        buckets[i] += parents[i] * stride;
      }
    }
  }

  @Override
  long getKey(int bucket) {
    return minKey + bucket % keyCount;
  }

  @Override
  IntFunction<int[]> groupBuckets(int[] parents) {
    int[] buckets = new int[keyCount];
    return index -> {
      int first = parents[index] * keyCount;
      int[] documentCounts = counts;
      int count = 0;
      for (int bucket = first, end = first + keyCount; bucket < end; bucket++) {
        buckets[count] = bucket;
        count += -documentCounts[bucket] >>> 31;
      }
      return Arrays.copyOf(buckets, count);
    };
  }

  /** The parent of a dense table is dense too, so both tables number their buckets alike. */
  @Override
  int[] addCounts(BucketTable other, int[] parents, boolean needsBuckets) {
    int[] own = counts;
    int[] added = other.counts;
    for (int bucket = 0; bucket < own.length; bucket++) {
      own[bucket] += added[bucket];
    }
    int[] buckets = new int[needsBuckets ? own.length : 0];
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      buckets[bucket] = added[bucket] == 0 ? -1 : bucket;
    }
    return buckets;
  }
}
