package dev.convoy.protocol.controller.catalog;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.RunningTime;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RecordTimeRanges;
import dev.convoy.model.proto.RetryWindowInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.model.proto.TimeRangeSet;
import dev.convoy.protocol.controller.state.Interval;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Maintains each generation's {@link RetryWindow} and {@link TimeRanges} in the catalog.
 *
 * <p>Invariant: every generation that was created with a window is finished, adopted, or in the
 * window of its stream's write index, unless a former leader has finished it. Time ranges only
 * grow.
 */
public final class Generations {
  private static final long SHRINK_INTERVAL_MILLIS = 1_000;

  private final Interval shrinkInterval = new Interval(SHRINK_INTERVAL_MILLIS);

  public Generations() {}

  /** Returns whether the primary of {@code shard} must report its time ranges. */
  public static boolean isReportDue(IndexInfo index, int shard) {
    return RunningTime.isRolledOver(index) && !index.getFinishedShardsList().contains(shard);
  }

  /** Returns the command that must commit before {@code ranges} are written to a generation. */
  public static Command createWideningCommand(long indexUuid, TimeRangeSet ranges) {
    Command.Builder command = Command.newBuilder();
    command
        .getRecordTimeRangesBuilder()
        .addEntriesBuilder()
        .setIndexUuid(indexUuid)
        .setRanges(ranges);
    return command.build();
  }

  /** Records the window of the write index that was just appended to {@code streamName}. */
  static IndexInfo recordWindow(Transaction transaction, String streamName) {
    StreamInfo stream = requireNonNull(transaction.getState().streams().get(streamName));
    IndexInfo writeIndex = transaction.getWriteIndex(stream);
    List<Long> predecessors =
        stream.getIndexUuidsList().subList(0, stream.getIndexUuidsCount() - 1);
    Set<Long> recent = findRecentUuids(transaction, writeIndex, transaction.getRunningMillis());
    Set<Long> inherited =
        predecessors.isEmpty()
            ? Set.of()
            : findWindowUuids(transaction, transaction.getIndex(predecessors.getLast()));
    List<Long> window = new ArrayList<>();
    for (long uuid : predecessors) {
      // A frozen generation is finished.
      IndexInfo generation = transaction.getState().unfrozenIndices().get(uuid);
      // Generations of the first release that had left the window do not enter it again.
      if (recent.contains(uuid)
          || (generation != null
              && (generation.hasRetryWindow() || inherited.contains(uuid))
              && !RetryWindow.isFinished(generation))) {
        window.add(uuid);
      }
    }
    putWindow(transaction, writeIndex, window);
    return transaction.getWriteIndex(stream);
  }

  /**
   * Enters generations of a former leader into the windows that they would have had, had this
   * cluster known them at their rollover. Call it once {@code streamName} lists them.
   */
  public static void enterAdopted(
      Transaction transaction, String streamName, Collection<Long> adoptedUuids) {
    StreamInfo stream = requireNonNull(transaction.getState().streams().get(streamName));
    // A window has only predecessors, so the generations before the adopted ones do not change.
    for (long uuid :
        stream.getIndexUuidsList().stream()
            .dropWhile(earlier -> !adoptedUuids.contains(earlier))
            .toList()) {
      IndexInfo index = transaction.getIndex(uuid);
      if (index.hasRetryWindow() && !adoptedUuids.contains(uuid)) {
        Set<Long> window = findWindowUuids(transaction, index);
        Set<Long> added = findRecentUuids(transaction, index, RunningTime.getCreatedMillis(index));
        added.retainAll(adoptedUuids);
        if (window.addAll(added)) {
          IndexInfo.Builder widened = index.toBuilder();
          widened.getRetryWindowBuilder().addAllAdoptedUuids(added);
          putWindow(
              transaction,
              widened.build(),
              stream.getIndexUuidsList().stream().filter(window::contains).toList());
        }
      }
    }
  }

  /** Widens the local index by the ranges that another cluster's catalog has for it. */
  public static void mergeTimeRanges(Transaction transaction, IndexInfo remote) {
    IndexInfo local = transaction.getIndex(remote.getUuid());
    transaction.putIndex(widenRanges(local, remote.getTimeRanges()).build());
  }

  /**
   * Removes the generations that {@code source} has removed from the window of {@code remote}. It
   * may have stored new events under their ids, which must not count as duplicates.
   */
  public static void mergeWindow(Transaction transaction, ClusterState source, IndexInfo remote) {
    IndexInfo local = transaction.getIndex(remote.getUuid());
    RetryWindowInfo remoteWindow = remote.getRetryWindow();
    List<Long> window = new ArrayList<>(local.getRetryWindow().getIndexUuidsList());
    if (remote.hasRetryWindow()
        && window.removeIf(
            uuid ->
                !remoteWindow.getIndexUuidsList().contains(uuid)
                    && source.hasIndex(uuid)
                    // Its copy of the window may precede the adoption that entered the generation.
                    && (!local.getRetryWindow().getAdoptedUuidsList().contains(uuid)
                        || remoteWindow.getAdoptedUuidsList().contains(uuid)))) {
      putWindow(transaction, local, window);
    }
  }

  public static void recordTimeRanges(Transaction transaction, RecordTimeRanges request) {
    for (RecordTimeRanges.Entry entry : request.getEntriesList()) {
      if (transaction.getState().findIndex(entry.getIndexUuid()) != null) {
        IndexInfo index = Indices.getWritableIndex(transaction, entry.getIndexUuid());
        IndexInfo.Builder updated = widenRanges(index, entry.getRanges());
        if (entry.hasFinishedShard()
            && !index.getFinishedShardsList().contains(entry.getFinishedShard())) {
          updated.addFinishedShards(entry.getFinishedShard());
        }
        transaction.putIndex(updated.build());
      }
    }
  }

  /**
   * Removes the generations that live events need no longer check from the write indices' windows.
   */
  public void shrinkWindowsIfDue(Transaction transaction) {
    if (transaction.isCatalogBlocked() || !shrinkInterval.isDue(transaction.getRunningMillis())) {
      return;
    }
    for (StreamInfo stream : transaction.getState().streams().values()) {
      IndexInfo writeIndex = transaction.getWriteIndex(stream);
      Set<Long> window =
          writeIndex.hasFollow() ? Set.of() : findWindowUuids(transaction, writeIndex);
      if (!window.isEmpty()) {
        Set<Long> recent = findRecentUuids(transaction, writeIndex, transaction.getRunningMillis());
        if (window.removeIf(uuid -> !recent.contains(uuid) && mayLeaveWindow(transaction, uuid))) {
          putWindow(transaction, writeIndex, window);
        }
      }
    }
  }

  /** The duplicates that a tail brings are found through the window, so it stays until then. */
  private static boolean mayLeaveWindow(Transaction transaction, long uuid) {
    IndexInfo generation = transaction.getIndex(uuid);
    return RetryWindow.isFinished(generation)
        && transaction.listShards(generation).stream()
            .allMatch(shard -> shard.getTailSourcesCount() == 0);
  }

  private static IndexInfo.Builder widenRanges(IndexInfo index, TimeRangeSet ranges) {
    return TimeRanges.covers(index.getTimeRanges(), ranges)
        ? index.toBuilder()
        : index.toBuilder().setTimeRanges(TimeRanges.mergeSets(index.getTimeRanges(), ranges));
  }

  private static Set<Long> findWindowUuids(Transaction transaction, IndexInfo index) {
    return collectUuids(RetryWindow.listWindow(transaction.getState(), index));
  }

  private static Set<Long> findRecentUuids(
      Transaction transaction, IndexInfo index, long runningMillis) {
    return collectUuids(
        RetryWindow.listRecentPredecessors(transaction.getState(), index, runningMillis));
  }

  private static Set<Long> collectUuids(List<IndexInfo> indices) {
    return indices.stream()
        .map(IndexInfo::getUuid)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static void putWindow(Transaction transaction, IndexInfo index, Collection<Long> uuids) {
    transaction.putIndex(
        index.toBuilder()
            .setRetryWindow(
                index.getRetryWindow().toBuilder().clearIndexUuids().addAllIndexUuids(uuids))
            .build());
  }
}
