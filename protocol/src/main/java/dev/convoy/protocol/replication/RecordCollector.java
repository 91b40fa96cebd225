package dev.convoy.protocol.replication;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.RecordBatch;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.replication.log.Quorum;
import dev.convoy.protocol.replication.message.ReplicationEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Continues a candidate's log with the committed records that other copies hold, before an election
 * gives up writes. Learners and search replicas have no vote, and would be reset to a shorter log.
 *
 * <p>Every request names the digest at the candidate's committed end, so a copy of a history that
 * forked earlier contributes nothing.
 */
final class RecordCollector {
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final NodeContext node;
  private final ShardCopy copy;
  private final Candidate candidate;

  /** The nodes that have no record at the current committed end. */
  private final Set<String> exhaustedHolders = new HashSet<>();

  /** The committed end of each node whose last answer was that it has compacted the records. */
  private final Map<String, Long> compactedEnds = new HashMap<>();

  private final Set<String> reportedHolders = new HashSet<>();
  private boolean isFetching;
  private boolean isThrottled;
  private long retryAtNanos;

  RecordCollector(NodeContext node, ShardCopy copy, Candidate candidate) {
    this.node = node;
    this.copy = copy;
    this.candidate = candidate;
    this.retryAtNanos = node.host.getNanoTime();
  }

  /** Returns whether the last {@link #collectRecords} waited for the index or the disk. */
  boolean isThrottled() {
    return isThrottled;
  }

  /**
   * Takes the next step, and returns whether no copy has a further record.
   *
   * @param waitsForDeadNodes whether a node that is down counts until it is removed
   */
  boolean collectRecords(boolean waitsForDeadNodes) {
    isThrottled = false;
    for (String holder : Quorum.listHolders(copy.getPlacement())) {
      NodeInfo info = node.state.nodes().get(holder);
      if (info == null || exhaustedHolders.contains(holder)) {
        continue;
      }
      if (info.getAlive()) {
        fetchRecordsIfDue(info, /* isOptional= */ false);
        return false;
      }
      if (waitsForDeadNodes) {
        reportDelay(holder, "it is down; start it or remove it");
        return false;
      }
    }
    return !isFetching;
  }

  /**
   * As {@link #collectRecords}, for an election that is not known to lose anything. It asks only
   * the live copies without a vote, and neither their failure nor a full disk delays it.
   */
  boolean collectAvailableRecords() {
    isThrottled = false;
    if (node.host.isDiskFull()) {
      return true;
    }
    for (String holder : Quorum.listHolders(copy.getPlacement())) {
      NodeInfo info = node.state.nodes().get(holder);
      if (info != null
          && info.getAlive()
          && !Quorum.isVoter(copy.getPlacement(), holder)
          && !exhaustedHolders.contains(holder)) {
        fetchRecordsIfDue(info, /* isOptional= */ true);
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the committed ends, by node, of the copies without a vote that hold operations which
   * this log lacks and cannot fetch. Call it once {@link #collectRecords} has returned true.
   *
   * <p>Uncommitted records count as present unless a loss is accepted, as in {@link
   * #tryAppendRecords}.
   */
  Map<String, Long> findCompactedCopiesAhead() {
    ShardPlacement placement = copy.getPlacement();
    long ownEnd = placement.getAcceptsDataLoss() ? copy.log.getCommittedEnd() : copy.log.getEnd();
    Map<String, Long> ends = new TreeMap<>();
    for (String holder : Quorum.listHolders(placement)) {
      long end = compactedEnds.getOrDefault(holder, 0L);
      if (end > ownEnd
          && !Quorum.isVoter(placement, holder)
          && node.state.nodes().containsKey(holder)) {
        ends.put(holder, end);
      }
    }
    return ends;
  }

  /** With {@code isOptional}, a failure or a compacted history counts as no further record. */
  private void fetchRecordsIfDue(NodeInfo holder, boolean isOptional) {
    isThrottled = node.host.isCongested() || node.host.isDiskFull() || hasApplyBacklog();
    if (isFetching || isThrottled || node.host.getNanoTime() - retryAtNanos < 0) {
      return;
    }
    isFetching = true;
    long start = findFetchStart();
    var request =
        new RecordRequest(
            copy.shardId, start, requireNonNull(copy.log.getWindow().findDigest(start)));
    node.host.fetchCommittedRecords(
        holder.getTransportAddress(),
        request,
        new RebuildHost.Callback<>() {
          @Override
          public void onSuccess(RecordBatch records) {
            finishFetch(
                () -> {
                  if (!isOptional && records.operationCount() == 0 && records.end() > start) {
                    compactedEnds.put(holder.getName(), records.end());
                  } else {
                    compactedEnds.remove(holder.getName());
                  }
                  if (records.operationCount() == 0 || !tryAppendRecords(request, records)) {
                    exhaustedHolders.add(holder.getName());
                  } else {
                    // A damaged copy may have the records after a gap that these have filled.
                    exhaustedHolders.clear();
                  }
                });
          }

          @Override
          public void onFailure(String cause) {
            if (isOptional) {
              finishFetch(() -> exhaustedHolders.add(holder.getName()));
              return;
            }
            retryAtNanos = node.host.getNanoTime() + RETRY_DELAY_NANOS;
            finishFetch(() -> reportDelay(holder.getName(), cause));
          }
        });
  }

  /**
   * A crash can hide the commit of records that the other copies have since compacted. The stored
   * commit's digest proves that they are committed.
   */
  private long findFetchStart() {
    StoredCommit commit = copy.getPlacement().getCommit();
    long committedEnd = copy.log.getCommittedEnd();
    return commit.getEnd() > committedEnd
            && commit.getEnd() <= copy.log.getEnd()
            && Objects.equals(copy.log.getWindow().findDigest(commit.getEnd()), commit.getDigest())
        ? commit.getEnd()
        : committedEnd;
  }

  private boolean hasApplyBacklog() {
    return copy.log.getWindow().getByteCount() > node.settings.maxBufferedBytes()
        && copy.host.getAppliedEnd() < copy.log.getCommittedEnd();
  }

  @SuppressWarnings("ReferenceEquality")
  private void finishFetch(Runnable step) {
    isFetching = false;
    if (copy.getRole() == candidate && !copy.intake.isRebuilding()) {
      node.runGuarded(
          () ->
              copy.handleEvent(
                  () -> {
                    step.run();
                    copy.reconcileRole();
                  }));
    }
  }

  /**
   * Uncommitted records stay if they equal {@code records}. Otherwise a later term replaced them.
   * They may also be acknowledged ones whose commit a crash has hidden, so they are dropped only if
   * a loss is accepted.
   *
   * @return false if {@code records} were ignored for that reason
   */
  private boolean tryAppendRecords(RecordRequest request, RecordBatch records) {
    long start = request.fromSeqNo();
    long sharedEnd = Math.min(records.end(), copy.log.getEnd());
    Long ownDigest = copy.log.getWindow().findDigest(sharedEnd);
    boolean isConsistent =
        ownDigest != null
            && records.findOffset(sharedEnd) >= 0
            && ownDigest == records.slice(start, sharedEnd).extendDigest(request.digest());
    if (!isConsistent && !copy.getPlacement().getAcceptsDataLoss()) {
      return false;
    }
    long end = isConsistent ? copy.log.getEnd() : start;
    if (end < records.end()) {
      // The terms of the new records are unknown, and the log must not claim a later one.
      copy.log.reset(end, copy.log.getHistory().limitTo(end), copy::onDurable);
      copy.append(records.slice(end, records.end()));
    }
    copy.commit(records.end());
    return true;
  }

  private void reportDelay(String holder, String cause) {
    if (reportedHolders.add(holder)) {
      copy.emitEvent(
          ReplicationEvent.Type.REBUILD_FAILURE,
          "the repair waits for the records of node [" + holder + "]: " + cause);
    }
  }
}
