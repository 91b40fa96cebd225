package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.ClusterSettings;
import dev.convoy.protocol.controller.Incarnations;
import dev.convoy.protocol.controller.Leadership;
import dev.convoy.protocol.controller.RoleChanges;
import dev.convoy.protocol.controller.Transaction;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's part in leases, elections and switchovers. It lives as long as one controller leads
 * the cluster. The caller commits each call's transaction before it sends the messages that the
 * call returned. Times come from one monotonic clock. Not thread-safe.
 */
public final class FailoverAgent {
  private static final long STATUS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long SWITCHOVER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long LEADER_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1_000);

  /** Each cluster waits this much longer than the one before it in priority order. */
  private static final long RANK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long a candidate that got a vote has to finish before others compete. */
  private static final long CANDIDATE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Leases leases;
  private final Peers peers;
  private final WriteFence fence = new WriteFence();
  private @Nullable ManualPromotion promotion;
  private @Nullable Election election;
  private long highestVotedEpoch;
  private long electionsDeferredUntilNanos;

  public FailoverAgent(long nowNanos) {
    leases = new Leases(nowNanos);
    peers = new Peers(nowNanos);
    electionsDeferredUntilNanos = nowNanos;
  }

  /** Returns the majority's lease. It is void while {@link Leadership#isFenced} holds. */
  public WriteLease getLease() {
    return leases.getHeldLease();
  }

  public WriteFence getFence() {
    return fence;
  }

  /** Returns the promotion in progress, or null once it has succeeded or timed out. */
  public @Nullable ManualPromotion getPromotion() {
    return promotion;
  }

  /** Starts a manual promotion. With {@code force} it leaves the group and needs no vote. */
  public void requestPromotion(boolean force, long nowNanos) {
    if (promotion == null || force) {
      promotion = new ManualPromotion(force, nowNanos);
    }
  }

  /**
   * Answers another cluster.
   *
   * @param confirmedAtNanos when this controller was last known to lead its cluster
   */
  public FailoverMessage handleRequest(
      Transaction transaction, FailoverMessage request, long nowNanos, long confirmedAtNanos) {
    FailoverMessage.Builder response = FailoverMessage.newBuilder();
    if (observeMessage(transaction, request, nowNanos)) {
      switch (request.getKind()) {
        case LEASE ->
            response.setLeaseNanos(
                leases.grantLease(transaction.getCluster(), request, nowNanos, confirmedAtNanos));
        case PRE_VOTE -> response.setGranted(mayVote(transaction.getCluster(), request, nowNanos));
        case VOTE -> response.setGranted(castVote(transaction, request, nowNanos));
        case SWITCHOVER -> fence.handleRequest(transaction, request, response, nowNanos);
        case STATUS, UNRECOGNIZED -> {}
      }
    }
    ClusterInfo cluster = transaction.getCluster();
    return response
        .mergeFrom(Peers.createMessage(cluster, request.getKind()).build())
        .setSwitchoverVersion(cluster.getFailover().getSwitchoverVersion())
        .build();
  }

  /** Completes {@code request}. {@code response} is null after a failure or a timeout. */
  public void handleResponse(
      Transaction transaction,
      PeerRequest request,
      @Nullable FailoverMessage response,
      long nowNanos) {
    // A wrong seed address must not let one cluster answer for two.
    boolean answered =
        response != null
            && response.getCluster().equals(request.cluster())
            && observeMessage(transaction, response, nowNanos);
    peers.completeRequest(request, answered, nowNanos);
    if (response == null || !answered) {
      return;
    }
    ClusterInfo cluster = transaction.getCluster();
    if (response.getLeaseNanos() > 0) {
      leases.recordGrant(cluster, request, response.getLeaseNanos(), nowNanos);
    }
    if (promotion != null && response.getEpoch() == cluster.getEpoch()) {
      promotion.recordResponse(response);
    }
    if (election != null) {
      election.recordResponse(cluster, request.message(), response);
      if (!response.getGranted()
          && request.message().getProposedEpoch() == election.getProposedEpoch()
          && response.getVotedEpoch() >= election.getProposedEpoch()) {
        election = null;
      }
    }
  }

  /**
   * Advances timers and returns the requests to send. Call it after every event and several times a
   * second.
   *
   * @param isBehind whether following is paused or stale here, which ranks this cluster last
   */
  public List<PeerRequest> tick(Transaction transaction, long nowNanos, BooleanSupplier isBehind) {
    if (transaction.getCluster().getIncarnation() == 0) {
      Incarnations.beginAbove(transaction, 0);
    }
    RoleChanges.applyBatch(transaction);
    fence.tick(transaction, nowNanos);
    if (promotion != null) {
      advancePromotion(transaction, promotion, nowNanos);
    } else if (isElectionDue(transaction.getCluster(), nowNanos, isBehind)) {
      advanceElection(transaction, nowNanos);
    } else {
      election = null;
    }
    ClusterInfo cluster = transaction.getCluster();
    for (String peer : ClusterSettings.getRemoteSeeds(cluster).keySet()) {
      // Grants whose responses are lost would keep the peer from voting and give no lease.
      boolean requestsLease =
          Leadership.isLeader(cluster)
              && cluster.getFailover().getGroupList().contains(peer)
              && cluster.getFailover().getVotedEpoch() <= cluster.getEpoch()
              && peers.hasAnsweredLastRequest(peer);
      peers.sendIfDue(
          peer,
          Peers.createMessage(
              cluster, requestsLease ? FailoverMessage.Kind.LEASE : FailoverMessage.Kind.STATUS),
          nowNanos,
          STATUS_INTERVAL_NANOS);
    }
    return peers.takeRequests();
  }

  private boolean observeMessage(Transaction transaction, FailoverMessage message, long nowNanos) {
    ClusterInfo before = transaction.getCluster();
    if (!LeaderDiscovery.observeMessage(transaction, message)) {
      return false;
    }
    ClusterInfo after = transaction.getCluster();
    if (after.getEpoch() != before.getEpoch()
        || after.getFailover().getGroupConfirmed() != before.getFailover().getGroupConfirmed()) {
      restartTimers(nowNanos);
    }
    recordVotedEpoch(message.getVotedEpoch(), nowNanos);
    return true;
  }

  private void restartTimers(long nowNanos) {
    leases.extendGrant(nowNanos);
    peers.resetIntervals();
    election = null;
    if (promotion != null) {
      promotion.forgetFinalEnds();
    }
  }

  private void recordVotedEpoch(long votedEpoch, long nowNanos) {
    if (votedEpoch > highestVotedEpoch
        && (election == null || election.getProposedEpoch() < votedEpoch)) {
      electionsDeferredUntilNanos = nowNanos + CANDIDATE_TIMEOUT_NANOS;
      election = null;
    }
    highestVotedEpoch = Math.max(highestVotedEpoch, votedEpoch);
  }

  private boolean mayVote(ClusterInfo cluster, FailoverMessage request, long nowNanos) {
    FailoverInfo failover = cluster.getFailover();
    String candidate = request.getCluster();
    if (request.getEpoch() != cluster.getEpoch()
        || request.getProposedEpoch() <= cluster.getEpoch()) {
      return false;
    }
    if (request.getProposedEpoch() <= failover.getVotedEpoch()) {
      return request.getProposedEpoch() == failover.getVotedEpoch()
          && failover.getVotedFor().equals(candidate);
    }
    if (fence.isConfirmedFor(failover, candidate, nowNanos)) {
      return true;
    }
    return failover.getGroupList().contains(candidate)
        && (nowNanos >= leases.getGrantedUntilNanos()
            || request.getLeaseReleased()
            || candidate.equals(cluster.getLeader()));
  }

  private boolean castVote(Transaction transaction, FailoverMessage request, long nowNanos) {
    if (!mayVote(transaction.getCluster(), request, nowNanos)) {
      return false;
    }
    transaction.updateCluster(
        cluster ->
            cluster
                .getFailoverBuilder()
                .setVotedEpoch(request.getProposedEpoch())
                .setVotedFor(request.getCluster()));
    election = null;
    recordVotedEpoch(request.getProposedEpoch(), nowNanos);
    return true;
  }

  private boolean isElectionDue(ClusterInfo cluster, long nowNanos, BooleanSupplier isBehind) {
    List<String> group = cluster.getFailover().getGroupList();
    if (Leadership.isLeader(cluster)) {
      // Votes for a candidate that never took over block this epoch's lease.
      return !group.isEmpty()
          && getNextEpoch(cluster) > cluster.getEpoch() + 1
          // At the same time as the first follower, each would vote for the other and withdraw.
          && nowNanos >= electionsDeferredUntilNanos + RANK_DELAY_NANOS / 2;
    }
    long overdueNanos =
        nowNanos - Math.max(leases.getGrantedUntilNanos(), electionsDeferredUntilNanos);
    long rank =
        group.stream()
            .takeWhile(member -> !member.equals(cluster.getName()))
            .filter(member -> !member.equals(cluster.getLeader()))
            .count();
    return cluster.getFailover().getGroupConfirmed()
        && overdueNanos >= rank * RANK_DELAY_NANOS
        && (election != null
            || overdueNanos >= (rank + group.size() - 1) * RANK_DELAY_NANOS
            || !isBehind.getAsBoolean());
  }

  private void advancePromotion(Transaction transaction, ManualPromotion request, long nowNanos) {
    ClusterInfo cluster = transaction.getCluster();
    boolean isLeader = Leadership.isLeader(cluster);
    if (request.isExpired(nowNanos)
        || (isLeader
            && !Leadership.isFenced(cluster)
            && !(request.isForced() && Leadership.hasGroup(cluster)))) {
      promotion = null;
      return;
    }
    boolean isLeaderReachable =
        !isLeader
            && !Leadership.isJoining(cluster)
            && nowNanos - peers.getAnsweredAtNanos(cluster.getLeader()) < LEADER_SILENCE_NANOS;
    if (!isLeader) {
      peers.sendIfDue(
          cluster.getLeader(),
          Peers.createMessage(cluster, FailoverMessage.Kind.SWITCHOVER)
              .setSwitchoverVersion(request.getSwitchoverVersion()),
          nowNanos,
          SWITCHOVER_INTERVAL_NANOS);
    }
    if (isLeaderReachable) {
      if (!request.isDraining(cluster, nowNanos)) {
        advanceElection(transaction, nowNanos);
      }
    } else if (Leadership.hasGroup(cluster) && !request.isForced()) {
      advanceElection(transaction, nowNanos);
    } else if (!Leadership.hasGroup(cluster)
        || isLeader
        || nowNanos >= leases.getGrantedUntilNanos()) {
      transaction.updateCluster(updated -> updated.getFailoverBuilder().clearGroup());
      Leadership.promote(transaction, getNextEpoch(cluster), false);
      restartTimers(nowNanos);
    }
  }

  private void advanceElection(Transaction transaction, long nowNanos) {
    ClusterInfo cluster = transaction.getCluster();
    if (election == null) {
      election = new Election(getNextEpoch(cluster));
    }
    boolean mayVoteForSelf =
        Leadership.isLeader(cluster) || nowNanos >= leases.getGrantedUntilNanos();
    if (election.advance(cluster, peers, mayVoteForSelf, nowNanos)) {
      boolean drained =
          promotion != null
              && promotion.isDrained(cluster)
              && election.isLeaseReleased()
              && election.getReleasedSwitchoverVersion() == promotion.getSwitchoverVersion();
      Leadership.promote(transaction, election.getProposedEpoch(), drained);
      restartTimers(nowNanos);
    }
  }

  private long getNextEpoch(ClusterInfo cluster) {
    return Math.max(
            cluster.getEpoch(), Math.max(cluster.getFailover().getVotedEpoch(), highestVotedEpoch))
        + 1;
  }
}
