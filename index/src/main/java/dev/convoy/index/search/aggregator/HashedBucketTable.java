package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/** A table that numbers its buckets in the order of their first documents. */
final class HashedBucketTable extends BucketTable {
  private static final int FIRST_CAPACITY = 32;

  /** Two slots, a key, a parent and a count. */
  private static final int BUCKET_BYTES = 2 * Long.BYTES + Long.BYTES + 2 * Integer.BYTES;

  private static final int MAX_CAPACITY = 1 << 29;

  private final SearchBudget budget;

  /**
   * Linear probing, at most half full. A slot has the high half of the hash above one more than the
   * bucket, so a probe rarely reads another bucket's key, and growing reads no key at all.
   */
  private long[] slots = LongsRef.EMPTY_LONGS;

  private int shift;
  private long[] keysByBucket = LongsRef.EMPTY_LONGS;
  private int[] parentsByBucket = IntsRef.EMPTY_INTS;
  private int size;

  HashedBucketTable(SearchBudget budget) {
    this.budget = budget;
    growTo(FIRST_CAPACITY);
  }

  @Override
  int getSize() {
    return size;
  }

  @Override
  int addBucket(int parent, long key) {
    long hash = computeHash(parent, key);
    int slot = findSlot(hash, parent, key);
    if (slots[slot] != 0) {
      return (int) slots[slot] - 1;
    }
    slots[slot] = hash | (size + 1);
    keysByBucket[size] = key;
    parentsByBucket[size] = parent;
    if (++size == counts.length) {
      growTo(2 * size);
    }
    return size - 1;
  }

  @Override
  void addBuckets(
      int @Nullable [] parents, int commonParent, long[] keys, int count, int[] buckets) {
    for (int i = 0; i < count; i++) {
      buckets[i] = addBucket(parents == null ? commonParent : parents[i], keys[i]);
    }
  }

  @Override
  void findBuckets(
      int @Nullable [] parents, int commonParent, long[] keys, int count, int[] buckets) {
    for (int i = 0; i < count; i++) {
      int parent = parents == null ? commonParent : parents[i];
      buckets[i] = (int) slots[findSlot(computeHash(parent, keys[i]), parent, keys[i])] - 1;
    }
  }

  @Override
  long getKey(int bucket) {
    return keysByBucket[bucket];
  }

  @Override
  IntFunction<int[]> groupBuckets(int[] parents) {
    int parentLimit = Arrays.stream(parents).max().orElse(0) + 1;
    budget.reserveBytes((long) Integer.BYTES * (size + parentLimit));
    int[] ends = new int[parentLimit + 1];
    for (int bucket = 0; bucket < size; bucket++) {
      if (parentsByBucket[bucket] < parentLimit && counts[bucket] > 0) {
        ends[parentsByBucket[bucket] + 1]++;
      }
    }
    for (int parent = 0; parent < parentLimit; parent++) {
      ends[parent + 1] += ends[parent];
    }
    int[] sorted = new int[ends[parentLimit]];
    for (int bucket = 0; bucket < size; bucket++) {
      if (parentsByBucket[bucket] < parentLimit && counts[bucket] > 0) {
        sorted[ends[parentsByBucket[bucket]]++] = bucket;
      }
    }
    return index ->
        Arrays.copyOfRange(
            sorted, parents[index] == 0 ? 0 : ends[parents[index] - 1], ends[parents[index]]);
  }

  @Override
  int[] addCounts(BucketTable other, int[] parents, boolean needsBuckets) {
    var added = (HashedBucketTable) other;
    int[] buckets = new int[added.size];
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      buckets[bucket] =
          addBucket(parents[added.parentsByBucket[bucket]], added.keysByBucket[bucket]);
      counts[buckets[bucket]] += added.counts[bucket];
    }
    return buckets;
  }

  /** Returns a hash in the high half. */
  private static long computeHash(int parent, long key) {
    long mixed = (key ^ (key >>> 29)) * 0x9E3779B97F4A7C15L + parent * 0xD6E8FEB86659FD93L;
    return ((mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L) & (-1L << Integer.SIZE);
  }

  /** Returns the slot of the pair, or the empty one where it belongs. */
  private int findSlot(long hash, int parent, long key) {
    long[] table = slots;
    for (int slot = (int) (hash >>> shift); ; slot = (slot + 1) & (table.length - 1)) {
      long entry = table[slot];
      if (entry == 0
          || ((entry ^ hash) >>> Integer.SIZE == 0
              && keysByBucket[(int) entry - 1] == key
              && parentsByBucket[(int) entry - 1] == parent)) {
        return slot;
      }
    }
  }

  private void growTo(int capacity) {
    SearchLimits.checkLimit("the number of buckets of a shard", capacity, MAX_CAPACITY);
    budget.reserveBytes((long) BUCKET_BYTES * (capacity - counts.length));
    counts = Arrays.copyOf(counts, capacity);
    keysByBucket = Arrays.copyOf(keysByBucket, capacity);
    parentsByBucket = Arrays.copyOf(parentsByBucket, capacity);
    long[] table = new long[2 * capacity];
    shift = Long.numberOfLeadingZeros(table.length - 1);
    for (long entry : slots) {
      if (entry != 0) {
        int slot = (int) (entry >>> shift);
        while (table[slot] != 0) {
          slot = (slot + 1) & (table.length - 1);
        }
        table[slot] = entry;
      }
    }
    slots = table;
  }
}
