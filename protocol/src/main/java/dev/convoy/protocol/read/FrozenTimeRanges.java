package dev.convoy.protocol.read;

import dev.convoy.model.TimeRanges;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.TimeRangeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shards that the catalog alone excludes from a time range, so that a search need not ask
 * their nodes. A write to a frozen generation first changes its entry, so the exclusion is exactly
 * as fresh as the catalog. Immutable.
 */
public final class FrozenTimeRanges {
  private final BitSet unfrozenPositions = new BitSet();

  // The intervals of the frozen shards' timestamps, by descending end.
  private final long[] endMillis;
  private final long[] startMillis;
  private final int[] positions;

  private record Interval(long startMillis, long endMillis, int position) {}

  /** {@code boundsByPosition} has a result of {@link #findBounds} for each shard. */
  public FrozenTimeRanges(List<long @Nullable []> boundsByPosition) {
    List<Interval> intervals = new ArrayList<>();
    for (int position = 0; position < boundsByPosition.size(); position++) {
      long[] bounds = boundsByPosition.get(position);
      if (bounds == null) {
        unfrozenPositions.set(position);
        continue;
      }
      for (int bound = 0; bound < bounds.length; bound += 2) {
        intervals.add(new Interval(bounds[bound], bounds[bound + 1], position));
      }
    }
    intervals.sort(Comparator.comparingLong(Interval::endMillis).reversed());
    endMillis = intervals.stream().mapToLong(Interval::endMillis).toArray();
    startMillis = intervals.stream().mapToLong(Interval::startMillis).toArray();
    positions = intervals.stream().mapToInt(Interval::position).toArray();
  }

  /** Returns the start and end of each interval of timestamps, or null unless they are final. */
  public static long @Nullable [] findBounds(IndexInfo index) {
    TimeRangeSet ranges = index.getTimeRanges();
    return hasFinalRanges(index)
        ? ranges.getBoundsList().stream()
            .mapToLong(bound -> ranges.getCenterMillis() + bound)
            .toArray()
        : null;
  }

  /** Returns the positions of the shards that may have a timestamp in the inclusive range. */
  public BitSet selectShards(long minMillis, long maxMillis) {
    long min = TimeRanges.saturateMillis(minMillis);
    long max = TimeRanges.saturateMillis(maxMillis);
    var selected = (BitSet) unfrozenPositions.clone();
    for (int index = 0; index < endMillis.length && endMillis[index] >= min; index++) {
      if (startMillis[index] <= max) {
        selected.set(positions[index]);
      }
    }
    return selected;
  }

  /** A flag would change the freshness that the generation's copies report. */
  private static boolean hasFinalRanges(IndexInfo index) {
    return FrozenLogs.isFrozen(index)
        && index.getHasCompleteRanges()
        && !index.getIncomplete()
        && !index.getMayHaveDuplicates();
  }
}
