package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Decides when this cluster regards the leader as gone, and when it is its turn to be a candidate.
 */
final class ElectionTimer {
  /** Each cluster waits this much longer than the one before it in priority order. */
  private static final long RANK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long a candidate that got a vote has to finish before others compete. */
  private static final long CANDIDATE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The time for a leader to find a new controller. */
  private static final long DISCOVERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private long leaseEndNanos;
  private long deferredUntilNanos;
  private long votedAtNanos;

  /** The last vote has expired, and its candidate has since answered from the unchanged epoch. */
  private boolean isVoteUnused;

  /**
   * A new controller assumes that its predecessor has just voted. On a follower, it waits for the
   * rest of the stored grant. A leader's timer also bounds the leases of its nodes, and a boot may
   * have lost the grant, so both wait for a whole lease.
   */
  ElectionTimer(ClusterInfo cluster, boolean isBoot, long nowNanos) {
    leaseEndNanos =
        nowNanos
            + (isBoot || Leadership.isLeader(cluster)
                ? WriteLease.DURATION_NANOS
                : Math.max(
                    DISCOVERY_TIMEOUT_NANOS,
                    cluster.getLeadership().getGrant().getDurationNanos()));
    deferredUntilNanos = nowNanos;
    votedAtNanos = nowNanos;
  }

  /** Call it for every granted vote, also a repeated one. */
  void recordVote(long nowNanos) {
    votedAtNanos = nowNanos;
    isVoteUnused = false;
  }

  /** Call it if {@code request} was answered from the epoch of {@code cluster}. */
  void recordAnswerInEpoch(ClusterInfo cluster, PeerRequest request) {
    // The candidate counts a vote for at most one lease from before it was cast.
    isVoteUnused |=
        Leadership.hasResigned(cluster)
            && request.cluster().equals(cluster.getFailover().getVotedFor())
            && request.sentAtNanos() - votedAtNanos >= WriteLease.READ_DURATION_NANOS;
  }

  /** Gives the leader one lease duration from {@code nanos}. */
  void restartLease(long nanos) {
    leaseEndNanos = Math.max(leaseEndNanos, nanos + WriteLease.DURATION_NANOS);
  }

  /** Gives another candidate the time to finish. */
  void deferElection(long nowNanos) {
    deferredUntilNanos = nowNanos + CANDIDATE_TIMEOUT_NANOS;
  }

  boolean hasLeaseEnded(long nowNanos) {
    return nowNanos >= leaseEndNanos;
  }

  /**
   * Returns whether a cluster without a group must promote itself, because no election would
   * replace its epoch: it was restored, or a candidate that got a vote never took over.
   */
  boolean isTakeoverDue(ClusterInfo cluster, long highestVotedEpoch, long nowNanos) {
    // A candidate that does not answer may lead, so only an operator then promotes its voter.
    boolean isAbandoned =
        Leadership.hasResigned(cluster)
            ? cluster.getFailover().getVotedFor().isEmpty()
                || (Leadership.isLeader(cluster) && isVoteUnused)
            : Leadership.isLeader(cluster) && highestVotedEpoch > cluster.getEpoch();
    return isAbandoned && !Leadership.hasGroup(cluster) && nowNanos >= deferredUntilNanos;
  }

  /**
   * Returns whether this cluster should be a candidate.
   *
   * @param highestVotedEpoch the highest epoch in which any member is known to have voted
   * @param skippedRounds how many turns every other member should get first
   */
  boolean isElectionDue(
      ClusterInfo cluster, long highestVotedEpoch, IntSupplier skippedRounds, long nowNanos) {
    List<String> group = cluster.getFailover().getGroupList();
    if (Leadership.isLeader(cluster)) {
      // Votes for a candidate that never took over block this epoch's lease.
      return !group.isEmpty()
          && (highestVotedEpoch > cluster.getEpoch() || Leadership.hasResigned(cluster))
          // At the same time as the first follower, each would vote for the other and withdraw.
          && nowNanos >= deferredUntilNanos + RANK_DELAY_NANOS / 2;
    }
    long overdueNanos = nowNanos - Math.max(leaseEndNanos, deferredUntilNanos);
    if (overdueNanos < 0 || !cluster.getFailover().getGroupConfirmed()) {
      return false;
    }
    long rank =
        group.stream()
            .takeWhile(member -> !member.equals(cluster.getName()))
            .filter(member -> !member.equals(cluster.getLeader()))
            .count();
    return overdueNanos
        >= (rank + (group.size() - 1L) * skippedRounds.getAsInt()) * RANK_DELAY_NANOS;
  }
}
