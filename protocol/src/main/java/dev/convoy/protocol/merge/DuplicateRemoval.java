package dev.convoy.protocol.merge;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.TimeRanges;
import dev.convoy.model.format.Capability;
import dev.convoy.model.merge.DocumentRecord;
import dev.convoy.model.merge.IdPage;
import dev.convoy.model.merge.Lifetime;
import dev.convoy.model.merge.RecordSnapshot;
import dev.convoy.model.merge.ShardContents;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RecordRequest;
import dev.convoy.model.proto.RecordResponse;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.Rollover;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.model.proto.TimeRangeSet;
import dev.convoy.protocol.controller.catalog.Generations;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one copy of an event that a merged tail holds and that its client also sent to another
 * leader, which stored it in another generation. The later copy stays.
 *
 * <p>A cluster can receive a removal without the later copy, which is in another shard. If its
 * leader lacks that copy, it stores the removed one again. A tail that brings the copy repeats the
 * removal. If no cluster has either copy, the loss is reported.
 */
final class DuplicateRemoval {
  private static final System.Logger LOGGER = System.getLogger(DuplicateRemoval.class.getName());

  /** Pages with fewer client ids than this share a round of lookups. */
  private static final int MIN_LOOKUP_IDS = 32;

  private final MergeHost host;
  private final TailTask task;
  private RemoteShard source;
  private @Nullable Scope scope;

  /** The operations before this position have no duplicates. */
  private long checkedEnd;

  /** The duplicates of the operations before this position are in {@link #pendingDuplicates}. */
  private long scannedEnd;

  private long fencedEnd;

  /** The start of the first page with a pair of copies that awaits a former leader, if any. */
  private long undecidedStart = Long.MAX_VALUE;

  /** Whether a page from {@link #undecidedStart} on has an orphan that cannot be undone. */
  private boolean hasUndecidedLoss;

  /** Kept across attempts, because no follower would reach the current end of a busy shard. */
  private final List<Duplicate> pendingDuplicates = new ArrayList<>();

  /** Whose creates may have missed an event of this shard. */
  private enum Scope {
    NO_LEADER,
    FORMER_LEADERS,
    ALL_LEADERS
  }

  /** {@code laterEnd} is an end of the log that holds {@code later}. */
  private record Duplicate(EventCopy earlier, EventCopy later, long laterEnd) {
    int computeSize() {
      return earlier.record().toMessage().getSerializedSize()
          + later.record().toMessage().getSerializedSize();
    }
  }

  /** Checks the operations from the recovery start of {@code source} on. */
  DuplicateRemoval(MergeHost host, TailTask task, RemoteShard source) {
    this.host = host;
    this.task = task;
    this.source = source;
    this.checkedEnd = source.getRecoveryStart();
    this.scannedEnd = checkedEnd;
  }

  RemoteShard getSource() {
    return source;
  }

  /** Continues where an earlier attempt failed. */
  void removeDuplicates(MergeHost.Continuation next) throws IOException {
    MergeHost.Continuation repeat = () -> removeDuplicates(next);
    ShardContents contents = host.openPrimary(task.shardId(), task.term());
    if (scope == null) {
      scope = source.hasRecoveryStart() ? Scope.ALL_LEADERS : deriveScope(contents);
    }
    if (scope == Scope.ALL_LEADERS && !source.hasRecoveryStart()) {
      recordRecoveryStart(repeat);
      return;
    }
    long end = scope == Scope.NO_LEADER ? 0 : contents.getLineage().getEnd();
    // Many pages share one wait for a follower.
    while (scannedEnd < end
        && pendingDuplicates.stream().mapToLong(Duplicate::computeSize).sum()
            < TailExport.DECODED_PAGE_BYTES) {
      var events = new ArrayList<DocumentRecord>();
      long batchEnd = scannedEnd;
      while (batchEnd < end && events.size() < MIN_LOOKUP_IDS) {
        batchEnd = readClientEvents(contents, batchEnd, events::add);
      }
      if (events.isEmpty()) {
        finishPage(batchEnd);

      } else if (scope == Scope.ALL_LEADERS && fencedEnd < batchEnd) {
        widenAndFence(contents, end, repeat);
        return;
      } else {
        findDuplicates(events.stream().distinct().toList(), batchEnd, repeat);
        return;
      }
    }
    if (!pendingDuplicates.isEmpty()) {
      removeOnceReplicated(repeat);
    } else if (undecidedStart == Long.MAX_VALUE) {
      next.run();
    } else if (hasUndecidedLoss
        && OrphanedRemovals.awaitsTail(host.getState(), task.getIndex(host.getState()))) {
      throw ConvoyException.shardUnavailable(
          "whether a removed duplicate has a remaining copy depends on a member's tail");
    } else if (!awaitsProof(host.getState())) {
      hasUndecidedLoss = false;
      checkedEnd = undecidedStart;
      scannedEnd = undecidedStart;
      undecidedStart = Long.MAX_VALUE;
      repeat.run();
    } else {
      throw ConvoyException.shardUnavailable(
          "whether two copies of an id are one event depends on a former leader's tail");
    }
  }

  /** Another {@code accept_loss} clears the index's flag, and so ends the wait for a late proof. */
  private boolean awaitsProof(ClusterState state) {
    return !EpochProofs.listUnproven(state.cluster()).isEmpty()
        || (task.getIndex(state).getIncomplete()
            && EpochProofs.isLateProofExpected(state.cluster()));
  }

  private void finishPage(long pageEnd) {
    scannedEnd = pageEnd;
    checkedEnd = pendingDuplicates.isEmpty() ? pageEnd : checkedEnd;
  }

  /**
   * Decides from the log and the catalog alone, because it is unknown what former leaders merged.
   *
   * <p>Two copies of an event have different branches, and a joiner's documents leave the mark of a
   * branch of their own. No operation precedes its generation, so one of the two shards has a
   * branch other than the one that created the other generation.
   */
  private Scope deriveScope(ShardContents contents) throws IOException {
    ClusterState state = host.getState();
    IndexInfo index = task.getIndex(state);
    List<Branch> formerBranches =
        contents.getLineage().getMarks().getEnds().keySet().stream()
            .filter(branch -> branch.epoch() != task.epoch())
            .toList();
    List<IndexInfo> candidates =
        EventCopy.listOtherGenerations(state, index).stream()
            .filter(other -> other.getOrigin().getEpoch() != task.epoch())
            .filter(
                other ->
                    !formerBranches.stream().allMatch(EventCopy.getOriginBranch(other)::equals))
            .toList();
    if (!candidates.isEmpty()
        && index.getFinishedShardsList().contains(task.shardId().shard())
        && contents.scanTimeRanges(index.getTimeRanges()).getBoundsCount() > 0) {
      // A former leader recorded the ranges without a tail that this cluster held.
      return Scope.ALL_LEADERS;
    }
    // Such a leader's removals may have outlasted the later copies.
    boolean hasLostLeader =
        formerBranches.stream()
            .anyMatch(
                branch ->
                    branch.epoch() > index.getOrigin().getEpoch()
                        && Completeness.isTracked(state.cluster())
                        && !EpochProofs.isAccountedFor(state.cluster(), branch.epoch()));
    return hasLostLeader
            || candidates.stream().anyMatch(other -> mayShareEvents(state, index, other))
        ? Scope.FORMER_LEADERS
        : Scope.NO_LEADER;
  }

  /** Once the ranges are widened, a later primary could not derive the same scope. */
  private void recordRecoveryStart(MergeHost.Continuation next) {
    RemoteShard started = source.toBuilder().setRecoveryStart(0).build();
    host.submitCommand(
        task.createReport(ShardReport.newBuilder().setTailRecoveryStarted(started)),
        () -> {
          source = started;
          next.run();
        });
  }

  private static boolean mayShareEvents(ClusterState state, IndexInfo first, IndexInfo second) {
    return !RetryWindow.isFinished(first)
        || !RetryWindow.isFinished(second)
        || TimeRanges.intersects(first.getTimeRanges(), second.getTimeRanges())
        || RetryWindow.areCheckedById(state, first, second);
  }

  /** Passes one page of events, without sources, to {@code consumer}. Returns the page's end. */
  private long readClientEvents(
      ShardContents contents, long fromSeqNo, Consumer<DocumentRecord> consumer)
      throws IOException {
    try (RecordSnapshot snapshot = contents.acquireRecords()) {
      IdPage page = snapshot.listIds(fromSeqNo, TailExport.DECODED_PAGE_BYTES);
      page.idsBySeqNo().values().stream()
          .filter(EventCopy.createSharedIdFilter(host.getState(), task.shardId()))
          .map(snapshot::findRecord)
          .filter(record -> record.origins().event().isPresent())
          .map(
              record ->
                  new DocumentRecord(
                      record.id(), record.origins(), record.version(), ByteString.EMPTY))
          .forEach(consumer);
      return page.end();
    }
  }

  /** The ranges that an earlier leader recorded lack a tail that this cluster held itself. */
  private void widenAndFence(ShardContents contents, long end, MergeHost.Continuation next)
      throws IOException {
    var builder = new TimeRanges.Builder();
    for (long seqNo = scannedEnd; seqNo < end; ) {
      seqNo =
          readClientEvents(
              contents, seqNo, record -> builder.add(record.origins().event().timestampMillis()));
    }
    TimeRangeSet ranges = builder.build();
    IndexInfo index = task.getIndex(host.getState());
    if (!TimeRanges.covers(index.getTimeRanges(), ranges)) {
      host.submitCommand(
          Generations.createWideningCommand(index.getUuid(), ranges),
          () -> fenceCreates(end, next));
    } else {
      fenceCreates(end, next);
    }
  }

  /**
   * A create that checked this shard before the tail arrived may still be on its way to the write
   * index. After the fence it is either visible there, or refused and checked again.
   */
  private void fenceCreates(long end, MergeHost.Continuation next) {
    MergeHost.Continuation recordFence =
        () -> {
          fencedEnd = end;
          next.run();
        };
    ClusterState state = host.getState();
    if (Capability.CHECK_ROUNDS.isActive(state.cluster())) {
      host.submitCommand(
          Command.newBuilder().setFenceCreates(task.getIndex(state).getStream()).build(),
          recordFence);
    } else {
      // After this read barrier, whichever rollover replaces the write index follows the import.
      host.submitCommand(
          Command.newBuilder().setReportShards(ShardReports.getDefaultInstance()).build(),
          () -> rollOverStream(recordFence));
    }
  }

  private void rollOverStream(MergeHost.Continuation next) throws IOException {
    ClusterState state = host.getState();
    StreamInfo stream = EventCopy.getStream(state, task.getIndex(state));
    if (stream.getIndexUuidsCount() == 0) {
      // The stream is being deleted, so it takes no creates.
      next.run();
      return;
    }
    var rollover =
        Rollover.newBuilder()
            .setStream(stream.getName())
            .setExpectedWriteIndex(stream.getIndexUuidsList().getLast())
            .setForRecovery(true);
    host.submitCommand(Command.newBuilder().setRollover(rollover).build(), next);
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
            || event.origins().lifetime().survivorUuid() == other.getUuid()
            || OrphanedRemovals.isLegacyRemoval(index, event)
            || RetryWindow.mayHoldTimestamp(other, event.origins().event().timestampMillis())) {
          RecordLookup.addId(requests, other, event.id());
        }
      }
    }
    RecordLookup.sendRequests(
        host,
        requests,
        responses -> {
          List<DocumentRecord> orphans =
              OrphanedRemovals.selectOrphans(state, index, events, responses);
          List<DocumentRecord> restorable = readSources(state, orphans);
          if (restorable.isEmpty()) {
            reportLoss(
                state,
                orphans,
                responses,
                () -> {
                  pendingDuplicates.addAll(matchCopies(state, responses));
                  finishPage(pageEnd);
                  next.run();
                });
          } else if (scope == Scope.ALL_LEADERS) {
            // The page is checked again afterwards, and so are the operations that this logs.
            OrphanedRemovals.undoRemovals(host, task, restorable, next);
          } else {
            // The creates of this leader have missed these events too.
            scope = Scope.ALL_LEADERS;
            next.run();
          }
        });
  }

  /** Returns, with their sources, some of the {@code orphans} that can be undone. */
  private List<DocumentRecord> readSources(ClusterState state, List<DocumentRecord> orphans)
      throws IOException {
    List<DocumentRecord> restorable = new ArrayList<>();
    long sourceBytes = 0;
    for (DocumentRecord event : orphans) {
      if (sourceBytes >= TailExport.PAGE_SOURCE_BYTES) {
        break;
      }
      if (OrphanedRemovals.mayUndo(state, task.getIndex(state), event)) {
        try (RecordSnapshot snapshot =
            host.openPrimary(task.shardId(), task.term()).acquireRecords()) {
          ByteString removedSource = snapshot.findRemovedSource(event);
          if (!removedSource.isEmpty()
              && snapshot.findRecord(event.id()).origins().equals(event.origins())) {
            sourceBytes += removedSource.size();
            restorable.add(
                new DocumentRecord(event.id(), event.origins(), event.version(), removedSource));
          }
        }
      }
    }
    return restorable;
  }

  /** Reports the {@code orphans} that are still missing once no member can bring a copy. */
  private void reportLoss(
      ClusterState state,
      List<DocumentRecord> orphans,
      Map<ShardId, RecordResponse> responses,
      MergeHost.Continuation next)
      throws IOException {
    List<String> lostIds = OrphanedRemovals.listLostIds(state, task.shardId(), orphans, responses);
    if (lostIds.isEmpty()) {
      next.run();
    } else if (awaitsProof(state) || OrphanedRemovals.awaitsTail(state, task.getIndex(state))) {
      undecidedStart = Math.min(undecidedStart, scannedEnd);
      hasUndecidedLoss = true;
      next.run();
    } else {
      OrphanedRemovals.reportLoss(host, task, lostIds, next);
    }
  }

  private List<Duplicate> matchCopies(ClusterState state, Map<ShardId, RecordResponse> responses) {
    var duplicates = new ArrayList<Duplicate>();
    boolean awaitsProof = awaitsProof(state);
    for (List<EventCopy> copies : EventCopy.groupById(state, responses).values()) {
      for (EventCopy later : copies) {
        long laterEnd = requireNonNull(responses.get(later.shardId())).getEnd();
        for (EventCopy earlier : copies) {
          switch (later.judgeDuplicate(state, earlier, copies, awaitsProof)) {
            case DUPLICATE -> duplicates.add(new Duplicate(earlier, later, laterEnd));
            case UNDECIDED -> undecidedStart = Math.min(undecidedStart, scannedEnd);
            case UNDECIDABLE ->
                LOGGER.log(
                    System.Logger.Level.WARNING,
                    "event [{0}] stays in [{1}], but may be a retry of the one in [{2}]; only a lost leader could tell",
                    earlier.record().id(),
                    earlier.index().getName(),
                    later.index().getName());
            case DISTINCT -> {}
          }
        }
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
          pendingDuplicates.removeIf(
              duplicate -> !responses.containsKey(duplicate.later.shardId()));
          for (Duplicate duplicate : pendingDuplicates) {
            if (requireNonNull(responses.get(duplicate.later.shardId())).getFollowerEnd()
                < duplicate.laterEnd) {
              throw ConvoyException.shardUnavailable(
                  "no follower holds the later copy in ["
                      + duplicate.later.index().getName()
                      + "]");
            }
          }
          removeEarlierCopies(next);
        });
  }

  private void removeEarlierCopies(MergeHost.Continuation next) throws IOException {
    Map<ShardId, RecordRequest.Builder> requests = new TreeMap<>();

    for (Duplicate duplicate : pendingDuplicates) {
      ByteString laterHash = duplicate.later.record().source();
      DocumentRecord earlier = duplicate.earlier.record();
      if (duplicate.later.record().isLive() || duplicate.later.isRemovedDuplicate()) {
        Lifetime lifetime =
            earlier
                .origins()
                .lifetime()
                .withSurvivor(
                    duplicate.later.index().getUuid(), duplicate.later.index().getOrigin());
        earlier = earlier.withOrigins(earlier.origins().withLifetime(lifetime));
      }
      RecordRequest.Builder request =
          requests
              .computeIfAbsent(duplicate.earlier.shardId(), _ -> RecordRequest.newBuilder())
              .addRemovals(earlier.toMessage().toBuilder().setSource(laterHash));
      if (!duplicate.later.index().getCreatedOutsideCatalog()
          && new ForgottenBranches(host.getState().cluster(), duplicate.earlier.index())
              .followsTombstone(earlier, duplicate.later.record())) {
        request.addReorderedIds(earlier.id());
      }
    }
    RecordLookup.sendRequests(
        host,
        requests,
        _ -> {
          pendingDuplicates.clear();
          scannedEnd = checkedEnd;
          next.run();
        });
  }
}
