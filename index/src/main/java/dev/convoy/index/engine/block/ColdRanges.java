package dev.convoy.index.engine.block;

import org.jspecify.annotations.Nullable;

/**
 * Limits the page cache that lookups in old data occupy. The range of a cache miss is released
 * after {@code capacity} further misses, unless it had missed before and so is worth keeping.
 * Thread-safe.
 */
final class ColdRanges {
  private static final int REMEMBERED_MISSES_PER_RANGE = 4;

  /** Whole pages of {@code file}. */
  record Range(ColdFile file, long start, long end) {}

  private final @Nullable Range[] ranges;
  private final int[] missHashes;
  private int nextIndex;

  ColdRanges(int capacity) {
    ranges = new Range[capacity];
    missHashes = new int[REMEMBERED_MISSES_PER_RANGE * capacity];
  }

  /** Returns the range to release now, if any. */
  synchronized @Nullable Range recordMiss(Range range) {
    int hash =
        (int) (((range.start + range.file.hashCode()) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
    int slot = Math.floorMod(hash, missHashes.length);
    if (missHashes[slot] == hash) {
      return null;
    }
    missHashes[slot] = hash;
    Range oldest = ranges[nextIndex];
    ranges[nextIndex] = range;
    nextIndex = (nextIndex + 1) % ranges.length;
    return oldest;
  }
}
