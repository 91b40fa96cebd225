package dev.convoy.protocol.replication;

import dev.convoy.protocol.replication.log.LogSummary;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.message.FeedStart;
import dev.convoy.protocol.replication.message.ReplicationEvent;
import dev.convoy.protocol.replication.message.SourceTarget;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How one copy obtains what it lacks, from a {@link Subscription} or by a {@link Rebuild}, and
 * whether it has caught up.
 */
final class CopyIntake {
  private static final long UNKNOWN_END = Long.MAX_VALUE;
  private static final long MIN_REBUILD_BACKOFF_NANOS = Duration.ofMillis(250).toNanos();
  private static final long MAX_REBUILD_BACKOFF_NANOS = Duration.ofSeconds(8).toNanos();

  private final NodeContext node;
  private final ShardCopy copy;
  private @Nullable Subscription subscription;
  private @Nullable Rebuild rebuild;
  private long rebuildBackoffNanos;
  private boolean preferOwnZone = true;

  /**
   * The subscription of the follower primary that this copy has replaced. It renews the retention
   * lease while the backups download, because this copy subscribes only once it is active.
   */
  private @Nullable Subscription leaseSubscription;

  /** Whether the copy may have lost what it acknowledged. A search replica always abstains. */
  private boolean abstaining;

  /**
   * The copy holds only a download, which has replaced a voter's empty log of a restored shard. It
   * has acknowledged nothing, so it can have lost nothing.
   */
  private boolean isFirstDownload;

  /** The end of the source's log when it accepted the subscription. */
  private long catchUpEnd = UNKNOWN_END;

  CopyIntake(NodeContext node, ShardCopy copy, boolean abstaining) {
    this.node = node;
    this.copy = copy;
    this.abstaining = abstaining;
  }

  @Nullable Subscription findSubscription() {
    return subscription;
  }

  /** Without a term, a download that is longer than the stored commit has a replaced history. */
  boolean isAbstaining() {
    return abstaining
        && !(isFirstDownload && copy.log.getEnd() <= copy.getPlacement().getCommit().getEnd());
  }

  /**
   * Call it once this copy has been rebuilt in place of {@code previous}. Every voter of a restored
   * shard begins that way, and their abstention would make each election wait for all of them.
   */
  void inheritVote(ShardCopy previous) {
    LogSummary replaced = previous.summarizeLog();
    isFirstDownload =
        copy.getIndex().getSourceUuid() != 0
            && !replaced.abstaining()
            && replaced.getLastTerm() == 0
            && (replaced.end() == 0 || previous.intake.isFirstDownload);
  }

  boolean isFirstDownload() {
    return isFirstDownload;
  }

  boolean isRebuildingFromFormerUpstream() {
    return rebuild != null && rebuild.isFromFormerUpstream();
  }

  /**
   * Forgets the previous source. {@code involvesPrimary} tells whether the copy was or is the
   * primary.
   */
  void onRoleAssigned(boolean involvesPrimary) {
    catchUpEnd = UNKNOWN_END;
    preferOwnZone = true;
    rebuildBackoffNanos = 0;
    if (involvesPrimary || (rebuild != null && !rebuild.isUsefulInNextTerm())) {
      cancelRebuild();
    }
  }

  void maximizeRebuildBackoff() {
    rebuildBackoffNanos = MAX_REBUILD_BACKOFF_NANOS;
  }

  void onDurable() {
    if (abstaining && copy.getRole() == CopyRole.Passive.BACKUP && hasCaughtUp()) {
      abstaining = false;
      finishRepairIfDue();
    }
  }

  void tick(boolean maintenance) {
    if (rebuild != null) {
      rebuild.startIfDue();
    }
    if (maintenance && subscription != null) {
      subscription.reportProgress();
    }
  }

  void startSalvageIfDue() {
    if (rebuild == null
        && !copy.isElected()
        && node.damagedShards.isSalvageDue(copy.shardId, copy.getPlacement(), node.nodeName)) {
      closeSubscription();
      scheduleRebuild(null);
    }
  }

  boolean isRebuilding() {
    return rebuild != null;
  }

  boolean isBeingReplaced() {
    return rebuild != null && rebuild.isInstalling();
  }

  /** Returns whether the log is durable up to where its source's was when it subscribed. */
  boolean hasCaughtUp() {
    return copy.log.getDurableEnd() >= catchUpEnd;
  }

  void stopAbstaining() {
    abstaining = false;
    isFirstDownload = false;
  }

  /** Keeps the subscription that renewed the lease of a rebuild open when that rebuild finishes. */
  private void retainLeaseSubscription() {
    if (subscription != null && subscription.isAwaitingBootstrap()) {
      closeLeaseSubscription();
      leaseSubscription = subscription;
      subscription = null;
    }
  }

  @Nullable Subscription detachLeaseSubscription() {
    Subscription detached = leaseSubscription;
    leaseSubscription = null;
    return detached;
  }

  void adoptLeaseSubscription(@Nullable Subscription detached) {
    leaseSubscription = detached;
  }

  void closeLeaseSubscription() {
    if (leaseSubscription != null) {
      leaseSubscription.releaseLease();
      leaseSubscription = null;
    }
  }

  void updateSubscription() {
    if (copy.getRole().getKind() != CopyRole.Kind.ELECTED_PRIMARY
        || SourceTarget.findUpstream(copy.getIndex(), copy.getPlacement()) == null) {
      closeLeaseSubscription();
    }
    SourceTarget target = findTarget();
    if (subscription != null && !subscription.getTarget().equals(target)) {
      if (copy.freeze.hasFinalLog()) {
        // The upstream keeps a lease at this end.
        subscription.reportProgress();
      }
      closeSubscription();
    }
    if (subscription == null && target != null && (rebuild == null || rebuild.needsLease())) {
      subscription = new Subscription(node, copy, target);
    }
  }

  /** Unless the caller reopens it, the subscription is retried in the next maintenance tick. */
  void closeSubscription() {
    copy.checkActive();
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }

  /** Ends the renewal that {@code renewal} has attempted, since a repetition would fail too. */
  void stopRenewingLease(Subscription renewal) {
    if (renewal.equals(subscription) && rebuild != null) {
      rebuild.stopRenewingLease();
      closeSubscription();
    } else {
      renewal.releaseLease();
    }
  }

  void onSourceBehind() {
    // Only the primary can tell a lagging source from a diverged search replica.
    preferOwnZone = false;
    closeSubscription();
  }

  /** A follower's primary keeps its own terms, and its log is already known to be a prefix. */
  void adoptUpstreamLog(FeedStart start) {
    catchUpEnd = start.catchUpEnd();
    copy.status.recordUpstreamMatch(copy.getPlacement().getTerm(), node.state.cluster());
  }

  void adoptSourceLog(FeedStart start) {
    if (start.fromSeqNo() < copy.log.getEnd()) {
      copy.emitEvent(
          ReplicationEvent.Type.TRUNCATION,
          "from end " + copy.log.getEnd() + " to " + start.fromSeqNo());
    }
    abstaining = isAbstaining();
    isFirstDownload = false;
    // Without a last term, this log's vote would not show how recent its records are.
    if (start.history().findTerm(start.fromSeqNo()) == 0 && copy.log.getEnd() > 0 && !abstaining) {
      abstaining = true;
      copy.emitEvent(
          ReplicationEvent.Type.ABSTENTION, "the source knows no term at end " + start.fromSeqNo());
    }
    abstaining |= copy.getRole() == CopyRole.Passive.SEARCH_REPLICA;
    catchUpEnd = start.catchUpEnd();
    copy.status.allowReadsFrom(start.catchUpEnd());
    copy.log.reset(start.fromSeqNo(), start.history(), copy::onDurable);
    copy.recordAdoptedTerm();
  }

  void startRebuild(RebuildRequest request) {
    copy.status.setStale(true);
    // A follower's extra operations were acknowledged by a former leader, so they stay readable.
    if (request.diverged() && !copy.getIndex().hasFollow()) {
      copy.status.refuseReads();
    }
    scheduleRebuild(request);
  }

  /** Unless it is replaced, the copy subscribes again within a second. */
  void finishRebuild(boolean failed) {
    rebuild = null;
    rebuildBackoffNanos =
        failed
            ? Math.clamp(
                2 * rebuildBackoffNanos, MIN_REBUILD_BACKOFF_NANOS, MAX_REBUILD_BACKOFF_NANOS)
            : 0;
    if (!failed) {
      retainLeaseSubscription();
    }
    closeSubscription();
  }

  private @Nullable SourceTarget findTarget() {
    if (copy.isClosed() || node.damagedShards.isSettingAside(copy.shardId)) {
      return null;
    }
    if (copy.getRole() instanceof CopyRole.Passive) {
      return SourceTarget.findInCluster(
          node.state, copy.getPlacement(), node.nodeName, preferOwnZone);
    }
    return node.windowMemory.mayPull(copy, node.host.getNanoTime())
            && !copy.isHandoverPending()
            && copy.freeze.mayPull()
        ? SourceTarget.findUpstream(copy.getIndex(), copy.getPlacement())
        : null;
  }

  private void scheduleRebuild(@Nullable RebuildRequest request) {
    rebuild = new Rebuild(node, copy, request, node.host.getNanoTime() + rebuildBackoffNanos);
    rebuild.startIfDue();
  }

  void cancelRebuild() {
    if (rebuild != null && rebuild.tryCancel()) {
      finishRebuild(false);
    }
  }

  void finishRepairIfDue() {
    LostLog lostLog = node.damagedShards.findLostLog(copy.shardId);
    if (lostLog != null && CopyFailurePolicy.isRepaired(copy, lostLog)) {
      node.damagedShards.deleteDamage(copy.shardId);
      copy.emitEvent(
          ReplicationEvent.Type.REPAIR,
          "a log with end " + copy.log.getEnd() + " replaces one with " + lostLog);
    }
  }
}
