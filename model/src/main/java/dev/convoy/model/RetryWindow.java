package dev.convoy.model;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads which generations of a data stream a create with an explicit id must check.
 *
 * <p>The create conflicts with any live document of its id in the write index or in that index's
 * retry window. In every other generation it conflicts only with one of its id and timestamp. A
 * generation is <em>finished</em> once every shard's end has committed and its {@link TimeRanges}
 * are in the catalog. Only then may it leave the window.
 */
public final class RetryWindow {
  /** The running time after its rollover for which a generation stays in the window. */
  public static final Duration DURATION = Duration.ofMinutes(10);

  /** Rollovers that tail recovery requested do not count. */
  public static final int MAX_ROLLOVER_COUNT = 9;

  private RetryWindow() {}

  public static boolean isFinished(IndexInfo index) {
    return index.getFinishedShardsCount() == index.getShardCount();
  }

  /** A rolled-over generation takes no create with an id, so an id that it lacks stays absent. */
  public static boolean isClosedTo(IndexInfo index, WriteItem item) {
    return isCheckedCreate(item) && RunningTime.isRolledOver(index);
  }

  public static boolean isCheckedCreate(WriteItem item) {
    return item.type() == WriteItem.Type.CREATE && item.id() != null;
  }

  /** Only a tail adds ids to a rolled-over generation. Its recovery then raises this round. */
  public static int getCheckRound(IndexInfo writeIndex) {
    return writeIndex.getRetryWindow().getCheckRound();
  }

  /** Returns false only if {@code index} is known to hold no document with this timestamp. */
  public static boolean mayHoldTimestamp(IndexInfo index, long millis) {
    return !isFinished(index) || TimeRanges.contains(index.getTimeRanges(), millis);
  }

  /** Returns whether one of two generations is in the other's retry window. */
  public static boolean areCheckedById(ClusterState state, IndexInfo first, IndexInfo second) {
    return isInWindow(state, first, second) || isInWindow(state, second, first);
  }

  /** Returns the existing generations in the retry window of {@code index}, oldest first. */
  public static List<IndexInfo> listWindow(ClusterState state, IndexInfo index) {
    if (!index.hasRetryWindow()) {
      // The first release records none.
      return listRecentPredecessors(state, index, RunningTime.getCreatedMillis(index));
    }
    List<IndexInfo> window = new ArrayList<>();
    for (long uuid : index.getRetryWindow().getIndexUuidsList()) {
      IndexInfo generation = state.indices().get(uuid);
      if (generation != null && generation.getStream().equals(index.getStream())) {
        window.add(generation);
      }
    }
    return window;
  }

  /**
   * Returns the generations before {@code index} that are within {@link #DURATION} and {@link
   * #MAX_ROLLOVER_COUNT} at {@code runningMillis}, oldest first.
   */
  public static List<IndexInfo> listRecentPredecessors(
      ClusterState state, IndexInfo index, long runningMillis) {
    List<Long> uuids =
        state
            .streams()
            .getOrDefault(index.getStream(), StreamInfo.getDefaultInstance())
            .getIndexUuidsList();
    List<IndexInfo> predecessors = new ArrayList<>();
    int rolloverCount = index.getCreatedByRecovery() ? 0 : 1;
    for (int position = uuids.lastIndexOf(index.getUuid()) - 1;
        position >= 0 && rolloverCount <= MAX_ROLLOVER_COUNT;
        position--) {
      IndexInfo generation = requireNonNull(state.indices().get(uuids.get(position)));
      if (runningMillis - RunningTime.getRolledOverMillis(generation) < DURATION.toMillis()) {
        predecessors.addFirst(generation);
      }
      rolloverCount += generation.getCreatedByRecovery() ? 0 : 1;
    }
    return predecessors;
  }

  /**
   * An unrecorded window may have closed while {@code later} took writes, so an equal id in it can
   * be a new event. Only across a failover is it taken for a retry, as in the first release.
   */
  private static boolean isInWindow(ClusterState state, IndexInfo earlier, IndexInfo later) {
    return (later.hasRetryWindow()
            || earlier.getOrigin().getEpoch() != later.getOrigin().getEpoch())
        && listWindow(state, later).stream()
            .anyMatch(index -> index.getUuid() == earlier.getUuid());
  }
}
