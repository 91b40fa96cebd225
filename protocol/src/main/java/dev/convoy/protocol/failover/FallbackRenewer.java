package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.Grant;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group's leadership as it is while a long transaction keeps the {@link FailoverAgent} from
 * running. On a follower it renews the grant, on the leader the write lease, and on the winner of
 * an election it keeps the voters from electing another member.
 *
 * <p>It reads only the committed state and changes none. It can extend only a grant that the agent
 * has made and not yet given up; see {@link OwnGrant#tryRenew}. It vouches for no read.
 * Thread-safe.
 */
public final class FallbackRenewer {
  /** Exceeds the interval of the agent's ticks, and is well below the timeout of a request. */
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A leader whose controller is stuck for longer is replaced. */
  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** With the voters' own timeouts, a winner that never commits delays writes by under a minute. */
  private static final long MAX_PROMOTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final OwnGrant ownGrant;
  private final Peers peers;
  private final Leases leases = new Leases();
  private volatile WriteLease lease = WriteLease.NONE;
  private volatile long tickedAtNanos;
  private volatile long commitDelayedAtNanos;
  private volatile boolean requestsLeases;
  private volatile Victory victory = new Victory(0, 0);
  private long resumedAtNanos = Long.MIN_VALUE;

  private record Victory(long epoch, long wonAtNanos) {}

  FallbackRenewer(OwnGrant ownGrant, long nowNanos) {
    this.ownGrant = ownGrant;
    peers = new Peers(nowNanos);
    tickedAtNanos = nowNanos;
    commitDelayedAtNanos = nowNanos;
  }

  void recordAgentTick(boolean requestsLeases, long nowNanos) {
    this.requestsLeases = requestsLeases;
    tickedAtNanos = nowNanos;
  }

  /** Returns for how long the agent has not run. */
  long getStallNanos(long nowNanos) {
    return nowNanos - tickedAtNanos;
  }

  /** Call it before the promotion, which can be the long transaction. */
  void recordVictory(long proposedEpoch, long nowNanos) {
    if (proposedEpoch != victory.epoch) {
      victory = new Victory(proposedEpoch, nowNanos);
    }
  }

  /**
   * Call it several times a second while a commit is delayed. The lease is not renewed then, so
   * that a leader with hung disks is replaced.
   */
  public void recordCommitDelay(long nowNanos) {
    commitDelayedAtNanos = nowNanos;
  }

  /** As {@link FailoverAgent#recordResumption}. */
  synchronized void recordResumption(long nanos) {
    if (nanos > resumedAtNanos) {
      resumedAtNanos = nanos;
      leases.discardGrants();
      lease = WriteLease.NONE;
    }
  }

  /** Returns {@code authority} with the later of its own write lease and the renewed one. */
  public LeaderAuthority extendAuthority(LeaderAuthority authority) {
    WriteLease renewed = lease;
    WriteLease held = authority.writeLease();
    return renewed.epoch() == held.epoch() && renewed.expiresAtNanos() > held.expiresAtNanos()
        ? authority.withWriteLease(renewed)
        : authority;
  }

  /**
   * Returns the response to {@code request}, or null if the agent must handle it.
   *
   * @param confirmedAtNanos from {@link LeadershipConfirmation}
   */
  public @Nullable FailoverMessage tryAnswer(
      Supplier<ClusterInfo> committedCluster,
      FailoverMessage request,
      long nowNanos,
      long confirmedAtNanos) {
    if (getStallNanos(nowNanos) < MIN_STALL_NANOS || !RenewalPipeline.isRenewal(request)) {
      return null;
    }
    ClusterInfo cluster = committedCluster.get();
    Grant grant = OwnGrant.describeGrant(cluster, request);
    boolean isLease = request.getKind() == FailoverMessage.Kind.LEASE;
    if (!isSettled(cluster)
        || !OwnGrant.isFromLeader(cluster, request)
        || !request.getLineage().equals(cluster.getCatalog().getLineage())
        || !(isLease
            ? ownGrant.tryRenew(committedCluster, grant, nowNanos)
            : ownGrant.isRenewable(grant, nowNanos))) {
      return null;
    }
    return Peers.addEpochs(cluster, request, Peers.createResponse(cluster, request))
        .setLeaseNanos(isLease ? OwnGrant.getGrantedNanos(grant, confirmedAtNanos, nowNanos) : 0)
        .build();
  }

  /** Returns the requests to send. Call it several times a second. */
  public synchronized List<PeerRequest> tick(ClusterInfo committedCluster, long nowNanos) {
    long stallNanos = getStallNanos(nowNanos);
    Victory won = victory;
    boolean isPromoting =
        won.epoch > committedCluster.getEpoch() && nowNanos - won.wonAtNanos < MAX_PROMOTION_NANOS;
    boolean isRenewing =
        requestsLeases
            && stallNanos < MAX_STALL_NANOS
            && nowNanos - commitDelayedAtNanos >= MIN_STALL_NANOS
            && Leadership.isLeader(committedCluster)
            && isSettled(committedCluster);
    if (stallNanos >= MIN_STALL_NANOS && (isPromoting || isRenewing)) {
      for (String member : committedCluster.getFailover().getGroupList()) {
        if (!member.equals(committedCluster.getName())) {
          peers.sendIfDue(
              committedCluster,
              member,
              isRenewing && peers.hasAnsweredLastRequest(member)
                  ? FailoverMessage.Kind.LEASE
                  : FailoverMessage.Kind.STATUS,
              nowNanos,
              request -> request.setWonEpoch(isPromoting ? won.epoch : 0));
        }
      }
    }
    return peers.takeRequests();
  }

  /**
   * Completes a request of {@link #tick}. {@code response} is null after a failure or a timeout.
   */
  public synchronized void handleResponse(
      Supplier<ClusterInfo> committedCluster,
      PeerRequest request,
      @Nullable FailoverMessage response,
      long nowNanos) {
    ClusterInfo cluster = committedCluster.get();
    boolean answered = response != null && isFromKnownBoot(cluster, request, response);
    peers.completeRequest(request, answered);
    if (response != null
        && answered
        && response.getLeaseNanos() > 0
        && request.sentAtNanos() >= resumedAtNanos
        && Leadership.isLeader(cluster)
        && isSettled(cluster)) {
      leases.recordGrant(request, response);
      leases.renewLease(
          cluster, grant -> ownGrant.tryRenew(committedCluster, grant, nowNanos), nowNanos);
      lease = leases.getHeldLease();
    }
  }

  /** A member's boot or evidence of this cluster's restore needs a transaction first. */
  static boolean isFromKnownBoot(
      ClusterInfo cluster, PeerRequest request, FailoverMessage response) {
    return response.getCluster().equals(request.cluster())
        && response.getLineage().equals(cluster.getCatalog().getLineage())
        && MemberDiscovery.getSenderBoot(response)
            .equals(Members.getMember(cluster, request.cluster()).getBoot())
        && !Boots.isForgotten(cluster.getUuid(), cluster.getBoot(), response.getReceiverBoot());
  }

  private static boolean isSettled(ClusterInfo cluster) {
    return Leadership.hasGroup(cluster)
        && !Leadership.isHandingOver(cluster)
        && !Boots.isWaiting(cluster);
  }
}
