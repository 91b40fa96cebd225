package dev.convoy.index.engine;

import dev.convoy.index.engine.segment.Segment;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Chooses adjacent segments to merge, so that each segment keeps one range of sequence numbers and
 * a narrow range of time.
 */
final class MergeSelector {
  /** A merge multiplies the size of its largest source by this, which bounds the rewrites. */
  private static final int MIN_GROWTH_FACTOR = 5;

  /** Smaller segments count as this size, so tiny flushes do not form levels of their own. */
  private static final long FLOOR_BYTES = 512 << 10;

  static final int MIN_SOURCE_COUNT = 6;
  private static final int MAX_SOURCE_COUNT = 32;
  static final long MAX_SEGMENT_BYTES = 256 << 20;

  private final int maxValueCount;

  MergeSelector(int maxValueCount) {
    this.maxValueCount = maxValueCount;
  }

  record Candidate(long sizeBytes, int maxValueCount, boolean hasDeletions) {
    static Candidate of(Segment segment, SeqNoSet deletions) {
      long deletedCount =
          deletions.countRange(segment.getName().firstSeqNo(), segment.getName().end());
      return new Candidate(
          segment.getSizeBytes(),
          segment.getMaxValueCount(),
          deletedCount > segment.getPurgedCount());
    }
  }

  /** The candidates {@code from} to the exclusive {@code to}. */
  record Range(int from, int to) {}

  /**
   * Returns the oldest merge that grows all of its sources enough. A merge in the middle of a
   * backlog would leave runs that are too short to merge between its result and the previous one.
   */
  @Nullable Range selectMerge(List<Candidate> segments) {
    for (int from = 0; from < segments.size(); from++) {
      long totalBytes = 0;
      long largestBytes = 0;
      int limit = findLargestEnd(segments, from, MAX_SOURCE_COUNT);
      for (int to = from + 1; to <= limit; to++) {
        long sizeBytes = Math.max(FLOOR_BYTES, segments.get(to - 1).sizeBytes);
        totalBytes += sizeBytes;
        largestBytes = Math.max(largestBytes, sizeBytes);
        if (to - from >= MIN_SOURCE_COUNT && totalBytes >= MIN_GROWTH_FACTOR * largestBytes) {
          return new Range(from, to);
        }
      }
    }
    return null;
  }

  /** Like {@link #selectMerge}, but waits until a merge could take no further source. */
  @Nullable Range selectWideMerge(List<Candidate> segments) {
    for (int from = 0; from < segments.size(); from++) {
      int to = findLargestEnd(segments, from, MAX_SOURCE_COUNT);
      if (to - from == MAX_SOURCE_COUNT || to < segments.size()) {
        LongSummaryStatistics sizes =
            segments.subList(from, to).stream()
                .mapToLong(segment -> Math.max(FLOOR_BYTES, segment.sizeBytes))
                .summaryStatistics();
        if (to - from >= MIN_SOURCE_COUNT && sizes.getSum() >= MIN_GROWTH_FACTOR * sizes.getMax()) {
          return new Range(from, to);
        }
      }
    }
    return null;
  }

  /** Approaches {@code maxSegmentCount} as far as the size limits allow, then purges deletions. */
  @Nullable Range selectForcedMerge(List<Candidate> segments, int maxSegmentCount) {
    int excessCount = segments.size() - Math.max(1, maxSegmentCount);
    for (int from = 0; from < segments.size() && excessCount > 0; from++) {
      int to = findLargestEnd(segments, from, excessCount + 1);
      if (to - from > 1) {
        return new Range(from, to);
      }
    }
    for (int index = 0; index < segments.size(); index++) {
      if (segments.get(index).hasDeletions) {
        return new Range(index, index + 1);
      }
    }
    return null;
  }

  /** Returns the end of the longest range from {@code from} that fits one file. */
  int findLargestEnd(List<Candidate> segments, int from, int maxCount) {
    return findLargestEnd(segments, from, maxCount, MAX_SEGMENT_BYTES);
  }

  int findLargestEnd(List<Candidate> segments, int from, int maxCount, long maxBytes) {
    long sizeBytes = 0;
    long valueCount = 0;
    int to = from;
    for (; to < segments.size() && to - from < maxCount; to++) {
      sizeBytes += segments.get(to).sizeBytes;
      valueCount += segments.get(to).maxValueCount;
      if (sizeBytes > maxBytes || valueCount > maxValueCount) {
        break;
      }
    }
    return to;
  }
}
