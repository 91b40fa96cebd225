package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.Leadership;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * One attempt to win {@code proposedEpoch}. A pre-vote round comes first, so that a cluster that is
 * merely cut off makes nobody refuse the leader. The candidate casts its own vote last, by
 * promoting itself.
 */
final class Election {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final long proposedEpoch;
  private final Set<String> supporters = new HashSet<>();
  private FailoverMessage.Kind round = FailoverMessage.Kind.PRE_VOTE;
  private boolean leaseReleased;
  private long releasedSwitchoverVersion;

  Election(long proposedEpoch) {
    this.proposedEpoch = proposedEpoch;
  }

  long getProposedEpoch() {
    return proposedEpoch;
  }

  /** Returns whether the current leader has voted, which ends its lease early. */
  boolean isLeaseReleased() {
    return leaseReleased;
  }

  long getReleasedSwitchoverVersion() {
    return releasedSwitchoverVersion;
  }

  void recordResponse(ClusterInfo cluster, FailoverMessage request, FailoverMessage response) {
    if (response.getGranted()
        && request.getKind() == round
        && request.getProposedEpoch() == proposedEpoch
        && request.getEpoch() == cluster.getEpoch()) {
      supporters.add(response.getCluster());
      if (round == FailoverMessage.Kind.VOTE && response.getCluster().equals(cluster.getLeader())) {
        leaseReleased = true;
        releasedSwitchoverVersion = response.getSwitchoverVersion();
      }
    }
  }

  /**
   * Requests the missing votes and returns whether the election is won.
   *
   * @param mayVoteForSelf this cluster's own grant to the leader does not forbid its vote
   */
  boolean advance(ClusterInfo cluster, Peers peers, boolean mayVoteForSelf, long nowNanos) {
    List<String> voters =
        Leadership.hasGroup(cluster)
            ? cluster.getFailover().getGroupList()
            : List.of(cluster.getName(), cluster.getLeader());
    boolean hasMajority = supporters.size() >= voters.size() / 2;
    if (round == FailoverMessage.Kind.VOTE && hasMajority && (mayVoteForSelf || leaseReleased)) {
      return true;
    }
    // The leader's vote releases the lease, after which every other cluster can vote too.
    if (round == FailoverMessage.Kind.PRE_VOTE
        && ((hasMajority && mayVoteForSelf) || supporters.contains(cluster.getLeader()))) {
      round = FailoverMessage.Kind.VOTE;
      supporters.clear();
    }
    for (String voter : voters) {
      if (!voter.equals(cluster.getName()) && !supporters.contains(voter)) {
        peers.sendIfDue(
            voter,
            Peers.createMessage(cluster, round)
                .setProposedEpoch(proposedEpoch)
                .setLeaseReleased(leaseReleased),
            nowNanos,
            RETRY_INTERVAL_NANOS);
      }
    }
    return false;
  }
}
