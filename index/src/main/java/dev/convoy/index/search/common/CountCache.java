package dev.convoy.index.search.common;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.jspecify.annotations.Nullable;

/**
 * The match counts of recent filters in segments without deletions. The best hits come from a few
 * documents, but {@code track_total_hits} has to test every candidate. Segments are immutable, so
 * no entry is ever invalidated.
 */
public final class CountCache {
  /** Prefixes end at multiples of this, so that a sliding time window finds the same entry. */
  public static final int PREFIX_ALIGNMENT = 1 << 15;

  /** Testing fewer candidates costs less than caching their count. */
  public static final int MIN_CANDIDATE_COUNT = 100;

  /** An entry usually takes 300 bytes, and at most about this. */
  private static final int MAX_ENTRY_BYTES = 2 << 10;

  private static final int MAX_ENTRY_COUNT = 1 << 20;

  private final Cache<Key, Count> counts;

  public CountCache(long heapBytes) {
    counts =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(Math.min(MAX_ENTRY_COUNT, heapBytes / MAX_ENTRY_BYTES))
            .build();
  }

  /** The documents below {@code endDoc} of one segment that match one filter. */
  public record Key(Object segment, int endDoc, Object filter) {}

  /** Unless it is exact, {@code value} is a lower bound, at which a search stopped counting. */
  public record Count(long value, boolean isExact) {}

  public @Nullable Count findCount(Key key) {
    return counts.getIfPresent(key);
  }

  public void putCount(Key key, Count count) {
    counts.put(key, count);
  }
}
