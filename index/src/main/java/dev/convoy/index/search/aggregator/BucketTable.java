package dev.convoy.index.search.aggregator;

import java.util.function.IntFunction;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Numbers the pairs of a parent bucket and a key, and counts the documents of each. */
abstract sealed class BucketTable permits DenseBucketTable, HashedBucketTable, ListedBucketTable {
  /** The document count of each bucket below {@link #getSize}. */
  int[] counts = IntsRef.EMPTY_INTS;

  /** Returns a limit of the buckets so far. Not every bucket below it has documents. */
  abstract int getSize();

  abstract int addBucket(int parent, long key);

  /**
   * Writes the bucket of each key, and adds those that are new.
   *
   * @param parents the parent of each key, or null if {@code commonParent} is that of all
   */
  abstract void addBuckets(
      int @Nullable [] parents, int commonParent, long[] keys, int count, int[] buckets);

  /** Like {@link #addBuckets}, for pairs that were added. Thread-safe while nothing is added. */
  abstract void findBuckets(
      int @Nullable [] parents, int commonParent, long[] keys, int count, int[] buckets);

  abstract long getKey(int bucket);

  /**
   * Returns the buckets with documents below each of {@code parents}, by the index of the parent.
   */
  abstract IntFunction<int[]> groupBuckets(int[] parents);

  /**
   * Adds the counts of a table of the same kind, whose parent buckets {@code parents} translates.
   * If {@code needsBuckets}, returns the own bucket for each of its buckets, or -1.
   */
  abstract int[] addCounts(BucketTable other, int[] parents, boolean needsBuckets);
}
