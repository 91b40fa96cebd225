package dev.convoy.protocol.merge;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.GeneratedId;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.model.proto.TimeRangeSet;
import dev.convoy.protocol.controller.Generations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Keeps one copy of an event that a merged tail holds and that its client also sent to another
 * leader, which stored it in another generation. The later copy stays.
 */
final class DuplicateRemoval {
  private final MergeHost host;
  private final TailTask task;
  private final RemoteShard source;
  private long checkedEnd;
  private long fencedEnd;

  /** Kept across attempts, because no follower would reach the current end of a busy shard. */
  private List<Duplicate> pendingDuplicates = List.of();

  /** {@code laterEnd} is an end of the log that holds {@code later}. */
  private record Duplicate(EventCopy earlier, EventCopy later, long laterEnd) {}

  /** Checks the operations from the recovery start of {@code source} on. */
  DuplicateRemoval(MergeHost host, TailTask task, RemoteShard source) {
    this.host = host;
    this.task = task;
    this.source = source;
    this.checkedEnd = source.getRecoveryStart();
  }

  RemoteShard getSource() {
    return source;
  }

  /** Continues where an earlier attempt failed. */
  void removeDuplicates(MergeHost.Continuation next) throws IOException {
    MergeHost.Continuation repeat = () -> removeDuplicates(next);
    if (!pendingDuplicates.isEmpty()) {
      removeOnceReplicated(repeat);
      return;
    }
    ShardContents contents = host.openPrimary(task.shardId(), task.term());
    long end = mayHoldTail(host.getState()) ? contents.getLineage().getEnd() : 0;
    while (checkedEnd < end) {
      RecordBatch page = contents.readPage(checkedEnd, TailExport.DECODED_PAGE_BYTES).batch();
      List<DocumentRecord> events = listClientEvents(contents, page);
      if (events.isEmpty()) {
        checkedEnd = page.end();
      } else if (!FeatureLevel.BRANCHES.isActive(host.getState().cluster())) {
        throw TailImport.createUpgradeError();
      } else if (fencedEnd < page.end()) {
        widenAndFence(contents, end, repeat);
        return;
      } else {
        findDuplicates(events, page.end(), repeat);
        return;
      }
    }
    next.run();
  }

  /**
   * Without a recovery start, an earlier leader may have merged a tail and left its duplicates.
   * Their other copies are in a generation that another earlier leader created.
   */
  private boolean mayHoldTail(ClusterState state) {
    IndexInfo index = task.getIndex(state);
    return source.hasRecoveryStart()
        || EventCopy.listOtherGenerations(state, index).stream()
            .anyMatch(
                other ->
                    other.getOrigin().getEpoch() != task.epoch()
                        && !getOriginBranch(other).equals(getOriginBranch(index))
                        && mayShareEvents(state, index, other));
  }

  private static Branch getOriginBranch(IndexInfo index) {
    return new Branch(index.getOrigin().getEpoch(), index.getOrigin().getIncarnation());
  }

  private static boolean mayShareEvents(ClusterState state, IndexInfo first, IndexInfo second) {
    return !RetryWindow.isFinished(first)
        || !RetryWindow.isFinished(second)
        || TimeRanges.intersects(first.getTimeRanges(), second.getTimeRanges())
        || RetryWindow.areCheckedById(state, first, second);
  }

  private List<DocumentRecord> listClientEvents(ShardContents contents, RecordBatch page)
      throws IOException {
    try (RecordSnapshot snapshot = contents.acquireRecords()) {
      return snapshot.listIds(page).stream()
          .filter(id -> GeneratedId.parse(id, task.shardId().indexUuid()) == null)
          .map(snapshot::findRecord)
          .filter(record -> record.origins().event().isPresent())
          .toList();
    }
  }

  /** The ranges that an earlier leader recorded lack a tail that this cluster held itself. */
  private void widenAndFence(ShardContents contents, long end, MergeHost.Continuation next)
      throws IOException {
    var builder = new TimeRanges.Builder();
    for (long seqNo = checkedEnd; seqNo < end; ) {
      RecordBatch page = contents.readPage(seqNo, TailExport.DECODED_PAGE_BYTES).batch();
      listClientEvents(contents, page)
          .forEach(record -> builder.add(record.origins().event().timestampMillis()));
      seqNo = page.end();
    }
    TimeRangeSet ranges = builder.build();
    IndexInfo index = task.getIndex(host.getState());
    if (index.getFinishedShardsList().contains(task.shardId().shard())
        && !TimeRanges.covers(index.getTimeRanges(), ranges)) {
      host.submitCommand(
          Generations.createWideningCommand(index.getUuid(), ranges),
          () -> fenceCreates(end, next));
    } else if (source.hasRecoveryStart()) {
      fenceCreates(end, next);
    } else {
      fencedEnd = end;
      next.run();
    }
  }

  /**
   * A create that checked this shard before the tail arrived may still be on its way to the write
   * index. After a rollover it is either visible there, or refused and checked again.
   */
  private void fenceCreates(long end, MergeHost.Continuation next) {
    // After this read barrier, whichever rollover replaces the write index follows the import.
    // Shards that recover together therefore share one.
    host.submitCommand(
        Command.newBuilder().setReportShards(ShardReports.getDefaultInstance()).build(),
        () -> {
          ClusterState state = host.getState();
          StreamInfo stream = EventCopy.getStream(state, task.getIndex(state));
          if (stream.getIndexUuidsCount() == 0) {
            // The stream is being deleted, so it takes no creates.
            fencedEnd = end;
            next.run();
            return;
          }
          var rollover =
              Rollover.newBuilder()
                  .setStream(stream.getName())
                  .setExpectedWriteIndex(stream.getIndexUuidsList().getLast())
                  .setForRecovery(true);
          host.submitCommand(
              Command.newBuilder().setRollover(rollover).build(),
              () -> {
                fencedEnd = end;
                next.run();
              });
        });
  }

  /** A page is checked again after its removals, since a changed document is not removed. */
  private void findDuplicates(
      List<DocumentRecord> events, long pageEnd, MergeHost.Continuation next) throws IOException {
    ClusterState state = host.getState();
    IndexInfo index = task.getIndex(state);
    Map<ShardId, RecordRequest.Builder> requests = new TreeMap<>();
    requests.put(
        task.shardId(),
        RecordRequest.newBuilder().addAllIds(events.stream().map(DocumentRecord::id).toList()));
    for (IndexInfo other : EventCopy.listOtherGenerations(state, index)) {
      boolean isInWindow = RetryWindow.areCheckedById(state, index, other);
      for (DocumentRecord event : events) {
        if (isInWindow
            || RetryWindow.mayHoldTimestamp(other, event.origins().event().timestampMillis())) {
          RecordLookup.addId(requests, other, event.id());
        }
      }
    }
    RecordLookup.sendRequests(
        host,
        requests,
        responses -> {
          pendingDuplicates = matchCopies(state, responses);
          checkedEnd = pendingDuplicates.isEmpty() ? pageEnd : checkedEnd;
          next.run();
        });
  }

  private static List<Duplicate> matchCopies(
      ClusterState state, Map<ShardId, RecordResponse> responses) {
    var duplicates = new ArrayList<Duplicate>();
    for (List<EventCopy> copies : EventCopy.groupById(state, responses).values()) {
      for (EventCopy later : copies) {
        long laterEnd = requireNonNull(responses.get(later.shardId())).getEnd();
        copies.stream()
            .filter(earlier -> later.supersedes(state, earlier))
            .forEach(earlier -> duplicates.add(new Duplicate(earlier, later, laterEnd)));
      }
    }
    return duplicates;
  }

  /** Were the later copy in this cluster alone, losing its disks would lose both. */
  private void removeOnceReplicated(MergeHost.Continuation next) throws IOException {
    Map<ShardId, RecordRequest.Builder> requests = new TreeMap<>();
    pendingDuplicates.forEach(
        duplicate -> requests.put(duplicate.later.shardId(), RecordRequest.newBuilder()));
    RecordLookup.sendRequests(
        host,
        requests,
        responses -> {
          pendingDuplicates =
              pendingDuplicates.stream()
                  .filter(duplicate -> responses.containsKey(duplicate.later.shardId()))
                  .toList();
          for (Duplicate duplicate : pendingDuplicates) {
            if (requireNonNull(responses.get(duplicate.later.shardId())).getFollowerEnd()
                < duplicate.laterEnd) {
              throw ConvoyException.shardUnavailable(
                  "no follower holds the later copy in ["
                      + duplicate.later.index().getName()
                      + "]");
            }
          }
          host.recordConflicts(listConflicts(), () -> removeEarlierCopies(next));
        });
  }

  /** A retry with the same source loses nothing, and a deleted event must leave no source. */
  private List<Conflict> listConflicts() {
    var conflicts = new ArrayList<Conflict>();
    for (Duplicate duplicate : pendingDuplicates) {
      DocumentRecord earlier = duplicate.earlier.record();
      DocumentRecord later = duplicate.later.record();
      if (later.isLive() && !later.source().equals(earlier.source())) {
        conflicts.add(
            Conflict.create(
                duplicate.earlier.shardId(),
                earlier,
                earlier.origins(),
                "a later backing index holds another document with this id"));
      }
    }
    return conflicts;
  }

  private void removeEarlierCopies(MergeHost.Continuation next) throws IOException {
    Map<ShardId, RecordRequest.Builder> requests = new TreeMap<>();
    pendingDuplicates.stream()
        .map(Duplicate::earlier)
        .distinct()
        .forEach(
            copy ->
                requests
                    .computeIfAbsent(copy.shardId(), _ -> RecordRequest.newBuilder())
                    .addRemovals(copy.record().toMessage().toBuilder().clearSource()));
    RecordLookup.sendRequests(
        host,
        requests,
        _ -> {
          pendingDuplicates = List.of();
          next.run();
        });
  }
}
