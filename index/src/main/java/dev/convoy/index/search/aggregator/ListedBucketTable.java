package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.SearchBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * A table for counts only, with too many pairs for an array. It lists each document's pair, and at
 * the end counts one parent after another in an array over the keys. Unlike a hash table, both
 * steps stay in the CPU cache, and slices are merged by appending.
 */
final class ListedBucketTable extends BucketTable {
  private static final int PAGE_SIZE = 1 << 14;

  private final long minKey;
  private final int keyCount;
  private final SearchBudget budget;

  /** A parent above its key's offset from {@link #minKey}. */
  private final List<LongsRef> pages = new ArrayList<>();

  private int[] keysByBucket = IntsRef.EMPTY_INTS;
  private int size;

  ListedBucketTable(long minKey, int keyCount, SearchBudget budget) {
    this.minKey = minKey;
    this.keyCount = keyCount;
    this.budget = budget;
  }

  /** Counts one document for each key. The arguments are those of {@link #addBuckets}. */
  void addDocuments(int @Nullable [] parents, int commonParent, long[] keys, int count) {
    if (pages.isEmpty() || pages.getLast().length + count > pages.getLast().longs.length) {
      int capacity = Math.max(count, Math.min(PAGE_SIZE, count << Math.min(pages.size(), 4)));
      budget.reserveBytes((long) Long.BYTES * capacity);
      pages.add(new LongsRef(capacity));
    }
    LongsRef page = pages.getLast();
    long[] pairs = page.longs;
    for (int i = 0, offset = page.length; i < count; i++) {
      pairs[offset + i] =
          ((long) (parents == null ? commonParent : parents[i]) << Integer.SIZE)
              | (keys[i] - minKey);
    }
    page.length += count;
  }

  @Override
  int getSize() {
    return size;
  }

  @Override
  int addBucket(int parent, long key) {
    throw new UnsupportedOperationException("buckets exist only after groupBuckets");
  }

  @Override
  void addBuckets(
      int @Nullable [] parents, int commonParent, long[] keys, int count, int[] buckets) {
    throw new UnsupportedOperationException("buckets exist only after groupBuckets");
  }

  @Override
  void findBuckets(
      int @Nullable [] parents, int commonParent, long[] keys, int count, int[] buckets) {
    throw new UnsupportedOperationException("a table without children has no later pass");
  }

  @Override
  long getKey(int bucket) {
    return minKey + keysByBucket[bucket];
  }

  /** The result must be called at most once per parent. */
  @Override
  IntFunction<int[]> groupBuckets(int[] parents) {
    int parentLimit = Arrays.stream(parents).max().orElse(0) + 1;
    int[] ends = new int[parentLimit + 2];
    for (LongsRef page : pages) {
      for (int i = 0; i < page.length; i++) {
        ends[Math.min((int) (page.longs[i] >>> Integer.SIZE), parentLimit) + 1]++;
      }
    }
    for (int parent = 0; parent <= parentLimit; parent++) {
      ends[parent + 1] = Math.addExact(ends[parent + 1], ends[parent]);
    }
    int pairCount = ends[parentLimit + 1];
    budget.reserveBytes(Integer.BYTES * (2L * pairCount + keyCount + parentLimit));
    // A parent has no more buckets than pairs, so its distinct keys replace its pairs' keys.
    int[] keys = new int[pairCount];
    for (LongsRef page : pages) {
      budget.checkDeadline();
      for (int i = 0; i < page.length; i++) {
        keys[ends[Math.min((int) (page.longs[i] >>> Integer.SIZE), parentLimit)]++] =
            (int) page.longs[i];
      }
    }
    pages.clear();
    keysByBucket = keys;
    counts = new int[pairCount];
    size = pairCount;
    int[] countsByKey = new int[keyCount];
    return index ->
        countKeys(
            parents[index] == 0 ? 0 : ends[parents[index] - 1], ends[parents[index]], countsByKey);
  }

  @Override
  int[] addCounts(BucketTable other, int[] parents, boolean needsBuckets) {
    for (LongsRef page : ((ListedBucketTable) other).pages) {
      long[] pairs = page.longs;
      for (int i = 0; i < page.length; i++) {
        pairs[i] =
            ((long) parents[(int) (pairs[i] >>> Integer.SIZE)] << Integer.SIZE) | (int) pairs[i];
      }
      budget.reserveBytes((long) Long.BYTES * pairs.length);
      pages.add(page);
    }
    return IntsRef.EMPTY_INTS;
  }

  /** Leaves {@code countsByKey} cleared. */
  private int[] countKeys(int from, int to, int[] countsByKey) {
    int[] keys = keysByBucket;
    int end = from;
    for (int i = from; i < to; i++) {
      int key = keys[i];
      keys[end] = key;
      end += (countsByKey[key]++ - 1) >>> 31;
    }
    int[] buckets = new int[end - from];
    for (int bucket = from; bucket < end; bucket++) {
      counts[bucket] = countsByKey[keys[bucket]];
      countsByKey[keys[bucket]] = 0;
      buckets[bucket - from] = bucket;
    }
    return buckets;
  }
}
