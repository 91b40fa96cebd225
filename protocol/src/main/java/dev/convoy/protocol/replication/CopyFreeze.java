package dev.convoy.protocol.replication;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.LogEnd;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.UnfreezeReason;
import java.util.List;

/**
 * One copy's part in {@link FrozenLogs freezing}. A copy that holds its index's final log needs no
 * upstream and no vouch: a write would first have changed the catalog, so the copy is as fresh as
 * the node's state.
 */
final class CopyFreeze {
  private final NodeContext node;
  private final ShardCopy copy;
  private boolean isWriterRequested;
  private boolean hasWonWithOtherLog;

  /** The term in which the log was last reported at once. Maintenance ticks repeat the report. */
  private long reportedTerm;

  CopyFreeze(NodeContext node, ShardCopy copy) {
    this.node = node;
    this.copy = copy;
  }

  /**
   * Returns whether the copy has committed the final log, and takes its freshness from the state.
   */
  boolean hasFinalLog() {
    IndexInfo index = copy.getIndex();
    return FrozenLogs.isFinal(index)
        && !index.getFollow().getPaused()
        && copy.log.getCommittedEnd() == copy.log.getEnd()
        && matchesRecord();
  }

  boolean hasFrozenLog() {
    return FrozenLogs.isFrozen(copy.getIndex()) && matchesRecord();
  }

  /**
   * Returns whether a follower's election can lose nothing with this log, whatever the votes are.
   */
  boolean isSafeFollowerLog() {
    return copy.getIndex().hasFollow() && isConfirmed() && matchesRecord();
  }

  /**
   * Call it when this copy has won an election. It must not lead with a log that contradicts the
   * catalog.
   */
  boolean admitWinner() {
    hasWonWithOtherLog = isConfirmed() && !matchesRecord();
    return !hasWonWithOtherLog;
  }

  /** A follower's primary deletes its lost log only once it has caught up with its upstream. */
  boolean mayPull() {
    return !hasFinalLog()
        || node.damagedShards.findLostLog(copy.shardId) != null
        || mustAnnounceLog();
  }

  /**
   * Returns whether a follower's primary has yet to subscribe in this term before it confirms. Only
   * that tells the leader that it has the final log, and advances its retention lease.
   */
  boolean mustAnnounceLog() {
    long term = copy.getPlacement().getTerm();
    return copy.getIndex().hasFollow()
        && !isConfirmed()
        && reportedTerm != term
        && !copy.status.isPrefixOfUpstream(term, node.state.cluster());
  }

  /**
   * Returns whether a follower's primary has confirmed a record in this term that no longer holds.
   * It must not pull in this term, because the report may still arrive.
   */
  boolean hasObsoleteConfirmation() {
    return reportedTerm == copy.getPlacement().getTerm()
        && copy.getIndex().hasFollow()
        && !(FrozenLogs.isFinal(copy.getIndex()) && matchesRecord());
  }

  void onNewTerm() {
    isWriterRequested = false;
    hasWonWithOtherLog = false;
  }

  void requestWriter() {
    isWriterRequested = FrozenLogs.isClosed(copy.getIndex());
  }

  /**
   * Adds the primary's reports. They follow those of its role, which record the followers' leases.
   */
  void collectReports(boolean repeat, List<ShardReport> reports) {
    if (!FrozenLogs.isClosed(copy.getIndex()) || copy.getRole() instanceof CopyRole.Passive) {
      return;
    }
    if (isWriterRequested) {
      isWriterRequested = false;
      reports.add(copy.createReport().setUnfreeze(UnfreezeReason.WRITE).build());
    } else if (isConfirmed()) {
      if (repeat && (hasWonWithOtherLog || needsUpstream())) {
        reports.add(copy.createReport().setUnfreeze(UnfreezeReason.LOSS).build());
      }
    } else if ((repeat || reportedTerm != copy.getPlacement().getTerm()) && mayConfirm()) {
      reportedTerm = copy.getPlacement().getTerm();
      reports.add(copy.createReport().setFrozenLog(getLogEnd()).build());
    }
  }

  /** A follower repairs its primary from the leader, whose address a frozen shard lacks. */
  private boolean needsUpstream() {
    return copy.getIndex().hasFollow() && (!matchesRecord() || isDamaged());
  }

  private boolean mayConfirm() {
    return copy.findActivePrimary() != null
        && copy.log.getCommittedEnd() == copy.log.getEnd()
        && !isDamaged()
        && copy.intake.findSubscription() == null
        && !mustAnnounceLog()
        && (!copy.getIndex().hasFollow() || (hasFinalLog() && copy.getPlacement().hasUpstream()));
  }

  private boolean isDamaged() {
    return copy.intake.isRebuilding()
        || node.damagedShards.findLostLog(copy.shardId) != null
        || node.damagedShards.findDegradation(copy.shardId) != null;
  }

  private boolean isConfirmed() {
    return FrozenLogs.isConfirmed(copy.getIndex(), copy.shardId.shard());
  }

  private boolean matchesRecord() {
    return getLogEnd().equals(FrozenLogs.getLogEnd(copy.getIndex(), copy.shardId.shard()));
  }

  private LogEnd getLogEnd() {
    long end = copy.log.getEnd();
    return LogEnd.newBuilder()
        .setEnd(end)
        .setDigest(requireNonNull(copy.log.getWindow().findDigest(end)))
        .build();
  }
}
