package dev.convoy.protocol.write;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.model.proto.TimeRangeSet;
import dev.convoy.protocol.controller.leadership.Upgrades;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Selects the earlier generations of one stream that a create must check. Immutable. */
final class StreamGenerations {
  private final List<IndexInfo> window;
  private final List<IndexInfo> olderGenerations = new ArrayList<>();
  private final TimeRangeSet olderRanges;

  /**
   * Those outside the window whose ranges are unknown, or can lack an updated event's original
   * timestamp.
   */
  private final List<IndexInfo> unfinishedGenerations = new ArrayList<>();

  StreamGenerations(ClusterState state, StreamInfo stream) {
    List<Long> uuids = stream.getIndexUuidsList();
    window = RetryWindow.listWindow(state, requireNonNull(state.indices().get(uuids.getLast())));
    Set<Long> windowUuids = window.stream().map(IndexInfo::getUuid).collect(Collectors.toSet());

    for (long uuid : uuids.subList(0, uuids.size() - 1)) {
      if (!windowUuids.contains(uuid)) {
        IndexInfo generation = requireNonNull(state.indices().get(uuid));
        boolean isAlwaysChecked =
            !RetryWindow.isFinished(generation) || Upgrades.isLegacyIndex(generation);
        (isAlwaysChecked ? unfinishedGenerations : olderGenerations).add(generation);
      }
    }
    olderRanges =
        TimeRanges.computeUnion(olderGenerations.stream().map(IndexInfo::getTimeRanges).toList());
  }

  /** Returns the generations in which any live document of the id conflicts. */
  List<IndexInfo> getWindow() {
    return window;
  }

  /** Returns whether {@link #listByTimestamp} can find anything. */
  boolean hasOlderEvents() {
    return olderRanges.getBoundsCount() > 0 || !unfinishedGenerations.isEmpty();
  }

  /** Returns the generations outside the window that may hold an event of this time. */
  List<IndexInfo> listByTimestamp(long millis) {
    if (!TimeRanges.contains(olderRanges, millis)) {
      return unfinishedGenerations;
    }
    List<IndexInfo> matching = new ArrayList<>(unfinishedGenerations);
    for (IndexInfo generation : olderGenerations) {
      if (TimeRanges.contains(generation.getTimeRanges(), millis)) {
        matching.add(generation);
      }
    }
    return matching;
  }
}
