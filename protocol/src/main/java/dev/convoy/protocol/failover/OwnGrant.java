package dev.convoy.protocol.failover;

import dev.convoy.model.proto.BootInfo;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.Grant;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The lease that this cluster has granted, to another leader or to itself. It has one holder at a
 * time. Two majorities intersect, so two leaders never hold a write lease at once.
 *
 * <p>Only the holder and the duration are persisted, and a new controller counts that duration from
 * its own start. Once the renewals have stopped, the stored duration is what remains of the grant,
 * so that changes of the controller do not prolong it. The next renewal then needs a commit.
 *
 * <p>Thread-safe, because a {@link FallbackRenewer} extends the grant beside the agent.
 */
final class OwnGrant {
  /** Exceeds the pause in renewals that a change of the holder's controller causes. */
  private static final long RENEWAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long REMAINDER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Within this time, an agent that runs handles a renewal. */
  private static final long MAX_TICK_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long expiresAtNanos;
  private long lastTickNanos;

  /** The end of the last longer gap between ticks, as a slow commit causes. */
  private long resumedAtNanos;

  /** The grant that this controller has last made, until the agent counts on its end. */
  private @Nullable Grant renewableGrant;

  private long fallbackRenewalNanos = Long.MIN_VALUE;

  OwnGrant(ClusterInfo cluster, long nowNanos) {
    expiresAtNanos = nowNanos + cluster.getLeadership().getGrant().getDurationNanos();
    lastTickNanos = nowNanos;
    resumedAtNanos = nowNanos;
  }

  /** Describes a grant of {@code grantor} to the sender of {@code message} in its epoch. */
  static Grant describeGrant(ClusterInfo grantor, FailoverMessage message) {
    return describeGrant(
        grantor,
        message.getCluster(),
        message.getBoot(),
        message.getEpoch(),
        message.getGroupCount() > 0);
  }

  /** Describes the grant of {@code leader} to itself. */
  static Grant describeGrant(ClusterInfo leader) {
    return describeGrant(
        leader, leader.getName(), leader.getBoot(), leader.getEpoch(), Leadership.hasGroup(leader));
  }

  private static Grant describeGrant(
      ClusterInfo grantor, String holder, BootInfo boot, long epoch, boolean inGroup) {
    return Grant.newBuilder()
        .setHolder(holder)
        .setHolderBootId(Boots.getId(boot))
        .setEpoch(epoch)
        .setDurationNanos(WriteLease.getDurationNanos(grantor, inGroup))
        .build();
  }

  /** Returns whether the leader of {@code grantor} sent {@code request} in the current epoch. */
  static boolean isFromLeader(ClusterInfo grantor, FailoverMessage request) {
    return request.getEpoch() == grantor.getEpoch()
        && request.getCluster().equals(grantor.getLeader());
  }

  /**
   * Returns for how long the holder may count on {@code grant}. The next controller starts after
   * {@code confirmedAtNanos}, so a grant dated from then expires before that one assumes it to.
   */
  static long getGrantedNanos(Grant grant, long confirmedAtNanos, long nowNanos) {
    return Math.max(nowNanos, Math.min(nowNanos, confirmedAtNanos) + grant.getDurationNanos())
        - nowNanos;
  }

  synchronized boolean isRenewable(Grant grant, long nowNanos) {
    return grant.equals(renewableGrant) && nowNanos < expiresAtNanos;
  }

  /**
   * Renews {@code grant} without a transaction, if the committed state has it. That state is read
   * under the lock, so that no remainder can have been stored since.
   */
  synchronized boolean tryRenew(
      Supplier<ClusterInfo> committedCluster, Grant grant, long nowNanos) {
    if (!isRenewable(grant, nowNanos)
        || !grant.equals(committedCluster.get().getLeadership().getGrant())) {
      return false;
    }
    expiresAtNanos = Math.max(expiresAtNanos, nowNanos + grant.getDurationNanos());
    fallbackRenewalNanos = Math.max(fallbackRenewalNanos, nowNanos);
    return true;
  }

  /**
   * Returns the time of the last successful {@link #tryRenew}. Call it before any decision at
   * {@code nowNanos}: a grant that has expired by then is no longer renewed with an earlier time.
   */
  synchronized long collectRenewals(long nowNanos) {
    if (nowNanos >= expiresAtNanos) {
      stopRenewals();
    }
    return fallbackRenewalNanos;
  }

  /** Makes {@link #tryRenew} fail until the next {@link #tryGrant}. */
  synchronized void stopRenewals() {
    renewableGrant = null;
  }

  /** Returns whether a cluster other than {@code holder} may count on this one's grant. */
  synchronized boolean isHeldByOther(ClusterInfo cluster, String holder, long nowNanos) {
    return nowNanos < expiresAtNanos
        && cluster.getLeadership().hasGrant()
        && !cluster.getLeadership().getGrant().getHolder().equals(holder);
  }

  /** Makes or renews {@code grant} from now on, unless another one may be in force. */
  synchronized boolean tryGrant(Transaction transaction, Grant grant, long nowNanos) {
    ClusterInfo current = transaction.getCluster();
    boolean inGroup =
        Leadership.hasGroup(current) || grant.getDurationNanos() > WriteLease.READ_DURATION_NANOS;
    if (Boots.isWaiting(current, inGroup) || isHeldByOther(current, grant.getHolder(), nowNanos)) {
      return false;
    }
    expiresAtNanos = Math.max(expiresAtNanos, nowNanos + grant.getDurationNanos());
    renewableGrant = grant;
    // A write lease can outlast the read lease that renews it.
    Grant stored =
        expiresAtNanos - nowNanos > grant.getDurationNanos()
            ? grant.toBuilder().setDurationNanos(WriteLease.DURATION_NANOS).build()
            : grant;
    if (Completeness.isTracked(current) && !stored.equals(current.getLeadership().getGrant())) {
      transaction.updateCluster(cluster -> cluster.getLeadershipBuilder().setGrant(stored));
    }
    return true;
  }

  /**
   * Replaces the grant by a write lease for the current leader, which lasts until {@code
   * untilNanos}.
   */
  synchronized void assumeGrantToLeader(Transaction transaction, long untilNanos) {
    ClusterInfo current = transaction.getCluster();
    Grant grant =
        Grant.newBuilder()
            .setHolder(current.getLeader())
            .setHolderBootId(
                Leadership.isLeader(current)
                    ? Boots.getId(current.getBoot())
                    : Members.getMember(current, current.getLeader()).getBoot().getId())
            .setEpoch(current.getEpoch())
            .setDurationNanos(WriteLease.DURATION_NANOS)
            .build();
    expiresAtNanos = Math.max(expiresAtNanos, untilNanos);
    transaction.updateCluster(cluster -> cluster.getLeadershipBuilder().setGrant(grant));
  }

  /**
   * Ends the grant if it went to the boot and the epoch in which its holder gave up {@code
   * released}.
   */
  synchronized void releaseGrant(Transaction transaction, Grant released, long nowNanos) {
    Grant grant = transaction.getCluster().getLeadership().getGrant();
    if (grant.getHolder().equals(released.getHolder())
        && grant.getHolderBootId() == released.getHolderBootId()
        && grant.getEpoch() == released.getEpoch()) {
      expiresAtNanos = nowNanos;
      stopRenewals();
      removeIfExpired(transaction, nowNanos);
    }
  }

  /**
   * Removes an expired grant, and stores the remainder of one that is no longer renewed. The
   * agent's own absence does not count: on a slow disk, each stored remainder would cause the next.
   */
  synchronized void tick(Transaction transaction, long nowNanos) {
    removeIfExpired(transaction, nowNanos);
    ClusterInfo current = transaction.getCluster();
    long remainingNanos = expiresAtNanos - nowNanos;
    if (nowNanos - lastTickNanos > MAX_TICK_GAP_NANOS) {
      resumedAtNanos = nowNanos;
    }
    lastTickNanos = nowNanos;
    if (Leadership.hasGroup(current)
        && nowNanos - resumedAtNanos >= MAX_TICK_GAP_NANOS
        && current.getLeadership().hasGrant()
        && current.getLeadership().getGrant().getDurationNanos() - remainingNanos
            >= (renewableGrant != null ? RENEWAL_TIMEOUT_NANOS : REMAINDER_INTERVAL_NANOS)) {
      stopRenewals();
      transaction.updateCluster(
          cluster ->
              cluster.getLeadershipBuilder().getGrantBuilder().setDurationNanos(remainingNanos));
    }
  }

  private void removeIfExpired(Transaction transaction, long nowNanos) {
    if (nowNanos >= expiresAtNanos && transaction.getCluster().getLeadership().hasGrant()) {
      transaction.updateCluster(cluster -> cluster.getLeadershipBuilder().clearGrant());
    }
  }
}
