package dev.convoy.index.search.hit;

import java.util.Arrays;
import org.apache.lucene.util.LongsRef;

/**
 * What each of some queues has refused so far, in terms of {@link HitRanks}. A queue's threshold
 * only improves, so a document that ranks no better than a refused one is refused without a hit.
 */
public final class RankLimits {
  public static final int BYTES_PER_QUEUE = 3 * Long.BYTES;

  /** The first key refuses this rank and higher ones. */
  long[] firstLimits = LongsRef.EMPTY_LONGS;

  /** With this first rank, the second rank decides. */
  long[] tiedRanks = LongsRef.EMPTY_LONGS;

  long[] secondLimits = LongsRef.EMPTY_LONGS;

  public void growTo(int queueCount) {
    int previousCount = firstLimits.length;
    firstLimits = Arrays.copyOf(firstLimits, queueCount);
    tiedRanks = Arrays.copyOf(tiedRanks, queueCount);
    secondLimits = Arrays.copyOf(secondLimits, queueCount);
    Arrays.fill(firstLimits, previousCount, queueCount, HitRanks.NO_LIMIT);
    Arrays.fill(tiedRanks, previousCount, queueCount, HitRanks.NO_LIMIT);
  }

  void startSegment(boolean keepsFirstLimits) {
    if (!keepsFirstLimits) {
      Arrays.fill(firstLimits, HitRanks.NO_LIMIT);
    }
    Arrays.fill(tiedRanks, HitRanks.NO_LIMIT);
  }
}
