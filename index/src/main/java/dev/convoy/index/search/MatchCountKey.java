package dev.convoy.index.search;

/**
 * The cache key of the match count of a filter in a segment without deletions. The best hits come
 * from a few documents, but {@code track_total_hits} has to test every candidate.
 *
 * @param endDoc the documents below it are counted
 */
record MatchCountKey(Object segment, int endDoc, Object filter) {
  /** Prefixes end at multiples of this, so that a sliding time window finds the same entry. */
  static final int PREFIX_ALIGNMENT = 1 << 15;

  /** Testing fewer candidates costs less than caching their count. */
  static final int MIN_CANDIDATE_COUNT = 100;

  /** Unless it is exact, {@code value} is a lower bound, at which a search stopped counting. */
  record Count(long value, boolean isExact) {}
}
