package dev.convoy.model;

import dev.convoy.model.proto.TimeRangeSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Summarizes the timestamps of a generation as at most {@link #MAX_RANGE_COUNT} intervals. The
 * summary contains every timestamp that was added, and may contain others.
 *
 * <p>One minimum and maximum would let a single event from the year 2099 cover every live event.
 * The intervals therefore leave out the gaps that are widest on a logarithmic scale around the
 * median. The gap between the regular events and the nearest outlier is then kept, however many
 * outliers lie beyond it.
 */
public final class TimeRanges {
  static final int MAX_RANGE_COUNT = 16;

  /** Timestamps saturate here, so that their differences cannot overflow. */
  private static final long MAX_MILLIS = 1L << 61;

  private static final long MIN_GAP_MILLIS = 1_000;
  private static final double SCALE_MILLIS = Duration.ofHours(1).toMillis();

  /** Live events pass through every gap after the median. Only late ones reach the other gaps. */
  private static final int FUTURE_GAP_WEIGHT = 8;

  private static final int BUFFER_SIZE = 8_192;

  private record Range(long start, long end) {}

  private TimeRanges() {}

  public static boolean contains(TimeRangeSet ranges, long millis) {
    return containsRange(ranges, new Range(saturateMillis(millis), saturateMillis(millis)));
  }

  /** Returns whether {@code outer} contains every timestamp that {@code inner} contains. */
  public static boolean covers(TimeRangeSet outer, TimeRangeSet inner) {
    return listRanges(inner).stream().allMatch(range -> containsRange(outer, range));
  }

  public static boolean intersects(TimeRangeSet first, TimeRangeSet second) {
    return listRanges(first).stream().anyMatch(range -> contains(second, range.start))
        || listRanges(second).stream().anyMatch(range -> contains(first, range.start));
  }

  /** Returns a summary of both sets. It keeps the center of {@code first}, unless that is empty. */
  public static TimeRangeSet mergeSets(TimeRangeSet first, TimeRangeSet second) {
    List<Range> ranges = listRanges(first);
    ranges.addAll(listRanges(second));
    return summarizeRanges((first.getBoundsCount() > 0 ? first : second).getCenterMillis(), ranges);
  }

  /** Returns the union of {@code sets}, with no limit on the number of intervals. */
  public static TimeRangeSet computeUnion(List<TimeRangeSet> sets) {
    List<Range> ranges = new ArrayList<>();
    sets.forEach(set -> ranges.addAll(listRanges(set)));
    List<Range> disjoint = joinOverlapping(ranges);
    return encodeRanges(0, disjoint, _ -> true);
  }

  private static boolean containsRange(TimeRangeSet ranges, Range range) {
    long center = ranges.getCenterMillis();
    int low = 0;
    int high = ranges.getBoundsCount() / 2;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (center + ranges.getBounds(2 * middle) <= range.start) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low > 0 && range.end <= center + ranges.getBounds(2 * low - 1);
  }

  private static List<Range> listRanges(TimeRangeSet set) {
    long center = set.getCenterMillis();
    List<Range> ranges = new ArrayList<>();
    for (int i = 0; i < set.getBoundsCount(); i += 2) {
      ranges.add(new Range(center + set.getBounds(i), center + set.getBounds(i + 1)));
    }
    return ranges;
  }

  private static List<Range> joinOverlapping(List<Range> ranges) {
    ranges.sort(Comparator.comparingLong(Range::start));
    List<Range> joined = new ArrayList<>();
    for (Range range : ranges) {
      if (!joined.isEmpty() && range.start - joined.getLast().end < MIN_GAP_MILLIS) {
        Range previous = joined.removeLast();
        joined.add(new Range(previous.start, Math.max(previous.end, range.end)));
      } else {
        joined.add(range);
      }
    }
    return joined;
  }

  private static TimeRangeSet summarizeRanges(long center, List<Range> ranges) {
    List<Range> disjoint = joinOverlapping(ranges);
    var gapWidths = new double[disjoint.size()];
    for (int i = 1; i < gapWidths.length; i++) {
      gapWidths[i] =
          scaleOffset(disjoint.get(i).start - center)
              - scaleOffset(disjoint.get(i - 1).end - center);
    }
    Set<Integer> keptGaps =
        IntStream.range(1, gapWidths.length)
            .boxed()
            .sorted(Comparator.comparingDouble(i -> -gapWidths[i]))
            .limit(MAX_RANGE_COUNT - 1)
            .collect(Collectors.toSet());
    return encodeRanges(center, disjoint, keptGaps::contains);
  }

  /** {@code keepsGapBefore} takes an index of {@code disjoint}. */
  private static TimeRangeSet encodeRanges(
      long center, List<Range> disjoint, IntPredicate keepsGapBefore) {
    TimeRangeSet.Builder set = TimeRangeSet.newBuilder().setCenterMillis(center);
    for (int i = 0; i < disjoint.size(); i++) {
      if (i == 0 || keepsGapBefore.test(i)) {
        set.addBounds(disjoint.get(i).start - center);
      }
      if (i + 1 == disjoint.size() || keepsGapBefore.test(i + 1)) {
        set.addBounds(disjoint.get(i).end - center);
      }
    }
    return set.build();
  }

  private static double scaleOffset(long offsetMillis) {
    double magnitude = Math.log1p((double) Math.abs(offsetMillis) / SCALE_MILLIS);
    return offsetMillis > 0 ? FUTURE_GAP_WEIGHT * magnitude : -magnitude;
  }

  /** Returns the value by which a summary represents {@code millis}. */
  public static long saturateMillis(long millis) {
    return Math.clamp(millis, -MAX_MILLIS, MAX_MILLIS);
  }

  /** Summarizes any number of timestamps in constant memory. Not thread-safe. */
  public static final class Builder {
    private final List<Range> buffer = new ArrayList<>();
    private TimeRangeSet summary = TimeRangeSet.getDefaultInstance();

    public void add(long millis) {
      if (!contains(summary, millis)) {
        buffer.add(new Range(saturateMillis(millis), saturateMillis(millis)));
        if (buffer.size() == BUFFER_SIZE) {
          flushBuffer();
        }
      }
    }

    public TimeRangeSet build() {
      if (!buffer.isEmpty()) {
        flushBuffer();
      }
      return summary;
    }

    private void flushBuffer() {
      buffer.sort(Comparator.comparingLong(Range::start));
      long center =
          summary.getBoundsCount() > 0
              ? summary.getCenterMillis()
              : buffer.get((buffer.size() - 1) / 2).start;
      buffer.addAll(listRanges(summary));
      summary = summarizeRanges(center, buffer);
      buffer.clear();
    }
  }
}
