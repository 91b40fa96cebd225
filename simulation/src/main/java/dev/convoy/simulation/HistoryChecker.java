package dev.convoy.simulation;

import static java.util.Objects.requireNonNull;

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
  private final List<History> historiesByRequest = new ArrayList<>();
  private final Map<ShardId, Integer> writeCounts = new HashMap<>();
  private final Map<Position, History> committedRecords = new HashMap<>();

  /** By shard, epoch and time: the longest history that had been acknowledged. */
  private final Map<ShardId, TreeMap<Long, TreeMap<Long, History>>> acknowledgements =
      new TreeMap<>();

  /** The records that were first committed after a later epoch had acknowledged a write. */
  private final Set<Position> recordsCommittedLate = new HashSet<>();

  private long writableEpoch;

  private record Position(ShardId shardId, long epoch, long seqNo) {}

  HistoryChecker(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  int allocateWriteId(ShardId shardId) {
    return writeCounts.merge(shardId, 1, Integer::sum);
  }

  /** Returns {@code log} extended with a new, unique record. */
  History createRecord(History log, long epoch, long term, int writeId) {
    var body = new ByteWriter(8);
    body.writeLong(scheduler.random.nextLong());
    var requestId = new RequestId(0, historiesByRequest.size());
    int operationCount = scheduler.random.nextBoolean() ? 1 : scheduler.random.nextInt(1, 4);
    historiesByRequest.add(
        log.append(
            RecordBatch.ofRecord(log.getEnd(), operationCount, epoch, term, requestId, body),
            epoch,
            writeId));
    return historiesByRequest.getLast();
  }

  /**
   * Returns {@code prefix} extended with {@code batch}, which {@code copy} regards as committed.
   */
  History recordApplied(SimulatedCopy copy, History prefix, RecordBatch batch) {
    History result = prefix;
    for (RecordCursor cursor = batch.openCursor(); cursor.next(); ) {
      History previous = result;
      History next = historiesByRequest.get((int) cursor.requestId().number());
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
    writableEpoch = Math.max(writableEpoch, history.epoch);
    acknowledgements
        .computeIfAbsent(copy.shardId, _ -> new TreeMap<>())
        .computeIfAbsent(history.epoch, _ -> new TreeMap<>())
        .put(scheduler.getNowNanos(), history);
  }

  /** Requires {@code copy} to hold the writes of {@code minEpoch} or later from before a time. */
  void checkHoldsWrites(Invariant invariant, SimulatedCopy copy, long minEpoch, long beforeNanos) {
    History history = copy.getApplied();
    for (TreeMap<Long, History> byTime :
        acknowledgements.getOrDefault(copy.shardId, new TreeMap<>()).tailMap(minEpoch).values()) {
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
        (shardId, byEpoch) ->
            Invariant.NO_SILENT_GAP.check(
                state.shards().containsKey(shardId)
                    || byEpoch.tailMap(state.cluster().getEpoch()).values().stream()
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
    TreeMap<Long, History> byTime =
        acknowledgements.getOrDefault(shardId, new TreeMap<>()).get(epoch);
    return byTime == null ? 0 : byTime.lastEntry().getValue().getEnd();
  }

  Set<ShardId> getWrittenShards() {
    return acknowledgements.keySet();
  }

  private void recordCommitted(SimulatedCopy copy, History history) {
    if (history.epoch < writableEpoch && !isCommitted(copy.shardId, history)) {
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
    return new Position(shardId, history.epoch, history.lastRecord.firstSeqNo());
  }
}
