package dev.convoy.protocol.read;

import dev.convoy.model.TimeRanges;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.TimeRangeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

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

  /** {@code indices} has the index of the shard at each position. */
  public FrozenTimeRanges(List<IndexInfo> indices) {
    List<Interval> intervals = new ArrayList<>();
    for (int position = 0; position < indices.size(); position++) {
      TimeRangeSet ranges = indices.get(position).getTimeRanges();
      if (!hasFinalRanges(indices.get(position))) {
        unfrozenPositions.set(position);
        continue;
      }
      for (int bound = 0; bound < ranges.getBoundsCount(); bound += 2) {
        intervals.add(
            new Interval(
                ranges.getCenterMillis() + ranges.getBounds(bound),
                ranges.getCenterMillis() + ranges.getBounds(bound + 1),
                position));
      }
    }
    intervals.sort(Comparator.comparingLong(Interval::endMillis).reversed());
    endMillis = intervals.stream().mapToLong(Interval::endMillis).toArray();
    startMillis = intervals.stream().mapToLong(Interval::startMillis).toArray();
    positions = intervals.stream().mapToInt(Interval::position).toArray();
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
