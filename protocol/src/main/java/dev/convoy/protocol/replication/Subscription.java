package dev.convoy.protocol.replication;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.replication.log.LogSummary;
import dev.convoy.protocol.replication.message.FeedStart;
import dev.convoy.protocol.replication.message.SourceTarget;
import dev.convoy.protocol.replication.message.Wire;
import org.jspecify.annotations.Nullable;

/** One copy's intake of history from its source. The counterpart is {@link Feed}. */
final class Subscription {
  private final NodeContext node;
  private final ShardCopy copy;
  private final SourceTarget target;
  private final ReceiverSession session;
  private final long handle;

  /** It was opened during a rebuild, and takes no records. Its answer can follow the rebuild. */
  private final boolean isForLeaseOnly;

  private boolean started;
  private boolean vouched;
  private long sourceCommittedEnd;
  private long reportedEnd;

  Subscription(NodeContext node, ShardCopy copy, SourceTarget target) {
    this.node = node;
    this.copy = copy;
    this.target = target;
    this.isForLeaseOnly = copy.intake.isRebuilding();
    this.reportedEnd = copy.log.getCommittedEnd();
    this.session =
        node.receiverSessions.computeIfAbsent(
            target.address(),
            address -> new ReceiverSession(node, address, target.mode() == Wire.Mode.FOLLOWER));
    LogSummary summary = copy.summarizeLog();
    if (isFollower()) {
      summary =
          summary.withEndDigest(requireNonNull(copy.log.getWindow().findDigest(summary.end())));
    }
    if (target.mode() != Wire.Mode.VOTER) {
      summary = summary.withoutLostLog();
    }
    this.handle = session.subscribe(this, copy.shardId, target, summary);
  }

  SourceTarget getTarget() {
    return target;
  }

  ReceiverSession getSession() {
    return session;
  }

  /** Returns whether each further VOUCH holds for this copy until the source says otherwise. */
  boolean isIdle() {
    return vouched && sourceCommittedEnd <= copy.host.getAppliedEnd();
  }

  /** Null stands for an active copy. */
  void setIdleGroup(@Nullable IdleGroup group) {
    if (group == null) {
      session.activate(this);
    } else {
      session.deactivate(this, started && group.key instanceof IdleGroup.Frozen);
    }
  }

  void handleEvent(Runnable event) {
    copy.handleEvent(event);
  }

  long getLogEnd() {
    return copy.log.getEnd();
  }

  long getCommittedEnd() {
    return copy.log.getCommittedEnd();
  }

  void close() {
    node.pacer.cancelTask(this);
    session.unsubscribe(handle);
    copy.status.discardPendingFreshness(copy.host.getAppliedEnd());
    copy.status.setKnownCommittedEnd(copy.log.getCommittedEnd());
  }

  /** Returns whether the upstream sends no records, and may hold a lease for a download. */
  boolean isAwaitingBootstrap() {
    return isFollower() && !started;
  }

  /** Ends the subscription of a copy that has been replaced. */
  void releaseLease() {
    session.unsubscribe(handle);
  }

  /** Until the restart, the ended session delivers nothing and sends nothing. */
  void onSessionEnded() {
    node.pacer.runOrDefer(copy, this, this::restart);
  }

  void restart() {
    copy.handleEvent(
        () -> {
          copy.intake.closeSubscription();
          copy.intake.updateSubscription();
        });
  }

  void onStart(FeedStart start) {
    if (isForLeaseOnly) {
      copy.intake.stopRenewingLease(this);
      return;
    }
    Long digest = copy.log.getWindow().findDigest(start.fromSeqNo());
    if (digest == null || digest != start.digest()) {
      onRefusal(Wire.Refusal.DIVERGED, start.commit());
      return;
    }
    started = true;
    copy.status.setStale(false);
    if (isFollower()) {
      copy.intake.adoptUpstreamLog(start);
    } else {
      copy.intake.adoptSourceLog(start);
    }
  }

  void onAppend(int operationCount, byte[] records, long committedOffset) {
    if (!started) {
      throw new CorruptDataException("shard " + copy.shardId + ": APPEND precedes START");
    }
    copy.append(new RecordBatch(copy.log.getEnd(), operationCount, records));
    onCommit(committedOffset);
    if (isFollower() && !node.windowMemory.mayPull(copy, node.host.getNanoTime())) {
      copy.intake.closeSubscription();
    }
  }

  /** Takes the source's committed end, which is given relative to the end of this log. */
  void onCommit(long committedOffset) {
    sourceCommittedEnd = copy.log.getEnd() + committedOffset;
    copy.raiseKnownCommittedEnd(sourceCommittedEnd);
    // A follower primary commits on its own majority.
    if (!isFollower()) {
      copy.commit(Math.min(sourceCommittedEnd, copy.log.getEnd()));
    }
  }

  void onCoverage(Wire.Coverage coverage) {
    vouched = coverage == Wire.Coverage.VOUCHED;
    copy.status.setStale(coverage == Wire.Coverage.STALE);
  }

  void onVouch(long freshAtNanos) {
    if (vouched) {
      copy.status.recordFreshness(freshAtNanos, sourceCommittedEnd, copy.host.getAppliedEnd());
    }
  }

  void onRefusal(Wire.Refusal refusal, StoredCommit commit) {
    if (isForLeaseOnly && refusal != Wire.Refusal.RESUBSCRIBE) {
      if (refusal != Wire.Refusal.HISTORY_GONE) {
        copy.intake.stopRenewingLease(this);
      }
      return;
    }
    String remoteCluster = isFollower() ? copy.getPlacement().getUpstream().getCluster() : null;
    switch (refusal) {
      case RESUBSCRIBE -> restart();
      case SOURCE_BEHIND -> copy.intake.onSourceBehind();
      // The subscription stays open, which renews the retention lease during the download.
      case HISTORY_GONE -> {
        if (isFollower()) {
          // No other message tells a stale follower how far it lags.
          copy.raiseKnownCommittedEnd(commit.getEnd());
        }
        copy.intake.startRebuild(
            new RebuildRequest(target.term(), false, target.address(), remoteCluster, commit));
      }
      case DIVERGED -> {
        copy.status.clearUpstreamMatch();
        copy.intake.closeSubscription();
        copy.intake.startRebuild(
            new RebuildRequest(target.term(), true, target.address(), remoteCluster, commit));
      }
    }
  }

  void reportProgress() {
    if (started && isFollower() && copy.log.getCommittedEnd() > reportedEnd) {
      reportedEnd = copy.log.getCommittedEnd();
      session.reportProgress(handle, reportedEnd);
    }
  }

  private boolean isFollower() {
    return target.mode() == Wire.Mode.FOLLOWER;
  }
}
