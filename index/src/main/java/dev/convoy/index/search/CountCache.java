package dev.convoy.index.search;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.jspecify.annotations.Nullable;

/**
 * The match counts of recent filters in segments without deletions. The best hits come from a few
 * documents, but {@code track_total_hits} has to test every candidate. Segments are immutable, so
 * no entry is ever invalidated.
 */
final class CountCache {
  /** Prefixes end at multiples of this, so that a sliding time window finds the same entry. */
  static final int PREFIX_ALIGNMENT = 1 << 15;

  /** Testing fewer candidates costs less than caching their count. */
  static final int MIN_CANDIDATE_COUNT = 100;

  /** An entry takes at most about 2 KB and usually 300 bytes: 1-6% of the heap in all. */
  private static final Cache<Key, Count> COUNTS =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(Runtime.getRuntime().maxMemory() >> 15)
          .build();

  private CountCache() {}

  /** The documents below {@code endDoc} of one segment that match one filter. */
  record Key(Object segment, int endDoc, Object filter) {}

  /** Unless it is exact, {@code value} is a lower bound, at which a search stopped counting. */
  record Count(long value, boolean isExact) {}

  static @Nullable Count findCount(Key key) {
    return COUNTS.getIfPresent(key);
  }

  static void putCount(Key key, Count count) {
    COUNTS.put(key, count);
  }
}
