package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.Branch;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Knows every record and acknowledgement in true time, and checks the copies against them. */
final class HistoryChecker {
  private final Scheduler scheduler;
  private final DocumentChecker documents;
  private final List<History> allHistories = new ArrayList<>();

  private final Map<Position, History> committedRecords = new HashMap<>();
  private final Map<EpochPosition, History> recordsByEpochPosition = new HashMap<>();

  /** By shard, branch and time: the longest history that had been acknowledged. */
  private final Map<ShardId, TreeMap<Branch, TreeMap<Long, History>>> acknowledgements =
      new TreeMap<>();

  /** The records that were first committed after a later epoch had acknowledged a write. */
  private final Set<Position> recordsCommittedLate = new HashSet<>();

  private final Map<ShardId, History> restoredPrefixes = new HashMap<>();
  private long writableEpoch;

  private record EpochPosition(ShardId shardId, long epoch, long seqNo) {}

  private record Position(ShardId shardId, Branch branch, long seqNo) {}

  HistoryChecker(Scheduler scheduler, DocumentChecker documents) {
    this.documents = documents;
    this.scheduler = scheduler;
  }

  /** Returns {@code log} extended with a new record, whose body identifies the result. */
  History createRecord(History log, int operationCount, RequestId requestId, SimulatedRecord plan) {
    var body = new ByteWriter(8);
    body.writeLong(allHistories.size());
    RecordBatch record =
        RecordBatch.ofNextRecord(
            log.getLineage(), operationCount, plan.getBranch(), requestId, body);
    allHistories.add(new History(log, record, plan));
    return allHistories.getLast();
  }

  /** Returns the history that ends with each record of {@code batch}. */
  List<History> listRecords(RecordBatch batch) {
    var records = new ArrayList<History>();
    for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
      records.add(getHistory(cursor));
    }
    return records;
  }

  private History getHistory(RecordCursor record) {
    return allHistories.get(
        (int) new ByteReader(record.array(), record.bodyOffset(), record.bodyLength()).readLong());
  }

  /**
   * Returns {@code prefix} extended with {@code batch}, which {@code copy} regards as committed.
   */
  History recordApplied(SimulatedCopy copy, History prefix, RecordBatch batch) {
    History result = prefix;
    for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
      History previous = result;
      History next = getHistory(cursor);
      Invariant.GAP_FREE_PREFIX.check(
          next.getParent().equals(previous)
              && cursor.end() == next.getEnd()
              && cursor.extendDigest(previous.digest) == next.digest,
          () -> "%s applies %s after %s".formatted(copy, next, previous));
      recordCommitted(copy, next);
      result = next;
    }
    return result;
  }

  /**
   * An acknowledgement counts from its record's commit. A paused primary may send it after a
   * switchover has drained that record, which a client cannot tell from a delayed response.
   */
  void recordAcknowledged(SimulatedCopy copy, History history) {
    recordCommitted(copy, history);
    copy.node.world.exemptions.recordAcknowledged(copy, history);
    if (isInGroup(copy.node)) {
      checkSingleWriter(copy, history);
    }
    acknowledgements
        .computeIfAbsent(copy.shardId, _ -> new TreeMap<>())
        .computeIfAbsent(history.branch, _ -> new TreeMap<>())
        .put(scheduler.getNowNanos(), history);
  }

  /** Requires {@code copy} to hold the selected writes that were acknowledged before a time. */
  void checkHoldsWrites(
      Invariant invariant, SimulatedCopy copy, Predicate<History> isRequired, long beforeNanos) {
    checkHoldsWrites(invariant, copy, copy.shardId, copy.getApplied(), isRequired, beforeNanos);
  }

  private void checkHoldsWrites(
      Invariant invariant,
      Object holder,
      ShardId shardId,
      History contents,
      Predicate<History> isRequired,
      long beforeNanos) {
    for (TreeMap<Long, History> byTime :
        acknowledgements.getOrDefault(shardId, new TreeMap<>()).values()) {
      for (Map.Entry<Long, History> write :
          byTime.headMap(beforeNanos, false).reversed().entrySet()) {
        if (contents.containsWrites(write.getValue())) {
          documents.checkHoldsRecords(invariant, holder, contents, write.getValue());
          break;
        }
        invariant.check(
            !isRequired.test(write.getValue()),
            () ->
                "%s has %s, which lacks %s, acknowledged at %.6f s (required before %.6f s)"
                    .formatted(
                        holder,
                        contents,
                        write.getValue(),
                        write.getKey() / 1e9,
                        beforeNanos / 1e9));
      }
    }
  }

  /** Requires {@code state} to list the shard of each selected write from before a time. */
  void checkListsShards(
      Invariant invariant, ClusterState state, Predicate<History> isRequired, long beforeNanos) {
    for (ShardId shardId : acknowledgements.keySet()) {
      if (!state.shards().containsKey(shardId)) {
        checkHoldsWrites(
            invariant,
            state.cluster().getName() + " without " + shardId,
            shardId,
            History.EMPTY,
            isRequired,
            beforeNanos);
      }
    }
  }

  /**
   * Returns the last acknowledged write of the first branch that {@code contents} lacks, or null.
   */
  @Nullable History findMissingWrite(ShardId shardId, History contents) {
    for (TreeMap<Long, History> byTime :
        acknowledgements.getOrDefault(shardId, new TreeMap<>()).values()) {
      if (!contents.containsWrites(byTime.lastEntry().getValue())) {
        return byTime.lastEntry().getValue();
      }
    }
    return null;
  }

  /** Makes {@code prefix}, which another shard has committed, the start of {@code shardId}. */
  void recordRestored(ShardId shardId, History prefix) {
    restoredPrefixes.put(shardId, prefix);
    prefix
        .listRecordsFrom(0)
        .forEach(record -> committedRecords.put(getPosition(shardId, record), record));
  }

  History getRestoredPrefix(ShardId shardId) {
    return restoredPrefixes.getOrDefault(shardId, History.EMPTY);
  }

  boolean isCommitted(ShardId shardId, History history) {
    return history.getEnd() == 0
        || history.equals(committedRecords.get(getPosition(shardId, history)));
  }

  boolean hasAcknowledgedSince(ShardId shardId, long sinceNanos) {
    return acknowledgements.getOrDefault(shardId, new TreeMap<>()).values().stream()
        .anyMatch(byTime -> byTime.lastKey() >= sinceNanos);
  }

  long getAcknowledgedEnd(ShardId shardId, Predicate<History> isSelected) {
    return acknowledgements.getOrDefault(shardId, new TreeMap<>()).values().stream()
        .map(byTime -> byTime.lastEntry().getValue())
        .filter(isSelected)
        .mapToLong(History::getEnd)
        .max()
        .orElse(0);
  }

  Set<ShardId> getWrittenShards() {
    return acknowledgements.keySet();
  }

  /**
   * After a restore an earlier epoch can resume, but only once the later one has lost its lease.
   */
  private void checkSingleWriter(SimulatedCopy copy, History history) {
    World world = copy.node.world;
    Invariant.SINGLE_WRITABLE_REGION.check(
        !recordsCommittedLate.contains(getPosition(copy.shardId, history))
            || (world.exemptions.hasReplacedDisks()
                && world.regions.stream()
                    .filter(
                        region ->
                            !region.equals(copy.node.machine.region)
                                && !Leadership.isHandingOver(region.getState().cluster())
                                && Leadership.isLeader(region.getState().cluster()))
                    .flatMap(region -> region.machines.stream())
                    .map(Machine::getProcess)
                    .noneMatch(node -> node != null && isInGroup(node) && node.hasWriteLease())),
        () ->
            "%s acknowledges %s after a write of epoch %s"
                .formatted(copy, history, Epochs.format(writableEpoch)));
    writableEpoch = Math.max(writableEpoch, history.branch.epoch());
  }

  private static boolean isInGroup(NodeProcess node) {
    ClusterInfo cluster = node.getState().cluster();
    return Leadership.hasGroup(cluster) && node.world.hasJoined(cluster);
  }

  private void recordCommitted(SimulatedCopy copy, History history) {
    history.committedRegions.add(copy.node.machine.region.name);
    copy.node.machine.region.committedMarks.merge(
        copy.shardId, history.marks, HighWaterMarks::union);
    if (history.branch.epoch() < writableEpoch && !isCommitted(copy.shardId, history)) {
      recordsCommittedLate.add(getPosition(copy.shardId, history));
    }
    History committed =
        requireNonNull(
            committedRecords.computeIfAbsent(getPosition(copy.shardId, history), _ -> history));
    Invariant.SINGLE_COMMITTED_HISTORY.check(
        committed.equals(history),
        () -> "%s commits %s where %s is committed".formatted(copy, history, committed));
    // Only a restore, or the deletion of an index, makes a leader forget a committed record.
    if (!copy.node.world.exemptions.hasReplacedDisks()
        && acknowledgements.containsKey(copy.shardId)) {
      var position =
          new EpochPosition(copy.shardId, history.branch.epoch(), history.lastRecord.firstSeqNo());
      History first =
          requireNonNull(recordsByEpochPosition.computeIfAbsent(position, _ -> history));
      Invariant.SINGLE_COMMITTED_HISTORY.check(
          first.equals(history),
          () -> "%s commits %s where its epoch committed %s".formatted(copy, history, first));
    }
  }

  private static Position getPosition(ShardId shardId, History history) {
    return new Position(shardId, history.branch, history.lastRecord.firstSeqNo());
  }
}
