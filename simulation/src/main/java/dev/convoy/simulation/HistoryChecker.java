package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.Branch;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ClusterState;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Knows every record and acknowledgement in true time, and checks the copies against them. */
final class HistoryChecker {
  private final Scheduler scheduler;
  private final List<History> allHistories = new ArrayList<>();

  private final Map<Position, History> committedRecords = new HashMap<>();

  /** By shard, branch and time: the longest history that had been acknowledged. */
  private final Map<ShardId, TreeMap<Branch, TreeMap<Long, History>>> acknowledgements =
      new TreeMap<>();

  /** The records that were first committed after a later epoch had acknowledged a write. */
  private final Set<Position> recordsCommittedLate = new HashSet<>();

  private long writableEpoch;

  private record Position(ShardId shardId, Branch branch, long seqNo) {}

  HistoryChecker(Scheduler scheduler) {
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
    Invariant.SINGLE_WRITABLE_REGION.check(
        !recordsCommittedLate.contains(getPosition(copy.shardId, history)),
        () ->
            "%s acknowledges %s after a write of epoch %d".formatted(copy, history, writableEpoch));
    writableEpoch = Math.max(writableEpoch, history.branch.epoch());
    acknowledgements
        .computeIfAbsent(copy.shardId, _ -> new TreeMap<>())
        .computeIfAbsent(history.branch, _ -> new TreeMap<>())
        .put(scheduler.getNowNanos(), history);
  }

  /** Requires {@code copy} to hold the writes of {@code minEpoch} or later from before a time. */
  void checkHoldsWrites(Invariant invariant, SimulatedCopy copy, long minEpoch, long beforeNanos) {
    History history = copy.getApplied();
    for (TreeMap<Long, History> byTime :
        acknowledgements
            .getOrDefault(copy.shardId, new TreeMap<>())
            .tailMap(new Branch(minEpoch, 0))
            .values()) {
      Map.Entry<Long, History> latest = byTime.lowerEntry(beforeNanos);
      if (latest != null) {
        invariant.check(
            history.containsWrites(latest.getValue()),
            () ->
                "%s has %s, which lacks %s, acknowledged at %.6f s (required before %.6f s)"
                    .formatted(
                        copy,
                        history,
                        latest.getValue(),
                        latest.getKey() / 1e9,
                        beforeNanos / 1e9));
      }
    }
  }

  /**
   * Requires {@code state} to list every shard that its epoch wrote to before {@code freshAtNanos}.
   */
  void checkCatalogFreshness(ClusterState state, long freshAtNanos) {
    acknowledgements.forEach(
        (shardId, byBranch) ->
            Invariant.NO_SILENT_GAP.check(
                state.shards().containsKey(shardId)
                    || byBranch.tailMap(new Branch(state.cluster().getEpoch(), 0)).values().stream()
                        .allMatch(byTime -> byTime.firstKey() >= freshAtNanos),
                () ->
                    "the catalog of %s is fresh at %.6f s but lacks %s"
                        .formatted(state.cluster().getName(), freshAtNanos / 1e9, shardId)));
  }

  boolean isCommitted(ShardId shardId, History history) {
    return history.getEnd() == 0
        || history.equals(committedRecords.get(getPosition(shardId, history)));
  }

  boolean hasAcknowledgedSince(ShardId shardId, long sinceNanos) {
    return acknowledgements.getOrDefault(shardId, new TreeMap<>()).values().stream()
        .anyMatch(byTime -> byTime.lastKey() >= sinceNanos);
  }

  long getAcknowledgedEnd(ShardId shardId, long epoch) {
    return acknowledgements
        .getOrDefault(shardId, new TreeMap<>())
        .subMap(new Branch(epoch, 0), new Branch(epoch + 1, 0))
        .values()
        .stream()
        .mapToLong(byTime -> byTime.lastEntry().getValue().getEnd())
        .max()
        .orElse(0);
  }

  Set<ShardId> getWrittenShards() {
    return acknowledgements.keySet();
  }

  private void recordCommitted(SimulatedCopy copy, History history) {
    history.committedRegions.add(copy.node.machine.region.name);
    if (history.branch.epoch() < writableEpoch && !isCommitted(copy.shardId, history)) {
      recordsCommittedLate.add(getPosition(copy.shardId, history));
    }
    History committed =
        requireNonNull(
            committedRecords.computeIfAbsent(getPosition(copy.shardId, history), _ -> history));
    Invariant.SINGLE_COMMITTED_HISTORY.check(
        committed.equals(history),
        () -> "%s commits %s where %s is committed".formatted(copy, history, committed));
  }

  private static Position getPosition(ShardId shardId, History history) {
    return new Position(shardId, history.branch, history.lastRecord.firstSeqNo());
  }
}
