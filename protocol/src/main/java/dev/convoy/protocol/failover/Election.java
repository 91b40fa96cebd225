package dev.convoy.protocol.failover;

import dev.convoy.model.Epochs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to win {@code proposedEpoch}. A pre-vote round comes first, so that a cluster that is
 * merely cut off makes nobody refuse the leader. The candidate casts its own vote last, by
 * promoting itself.
 */
final class Election {

  private final long proposedEpoch;

  /** By cluster, when the request was sent that it granted in this round. */
  private final Map<String, Long> supporters = new HashMap<>();

  private FailoverMessage.Kind round = FailoverMessage.Kind.PRE_VOTE;
  private @Nullable FailoverMessage leaderVote;

  Election(long proposedEpoch) {
    this.proposedEpoch = proposedEpoch;
  }

  /** Returns the lowest epoch whose number exceeds that of every known epoch and vote. */
  static long proposeEpoch(ClusterInfo cluster, long highestVotedEpoch) {
    long highest =
        Math.max(
            Math.max(cluster.getEpoch(), EpochProofs.getHighestEpoch(cluster)),
            Math.max(cluster.getFailover().getVotedEpoch(), highestVotedEpoch));
    return Epochs.pack(Epochs.getNumber(highest) + 1, 0);
  }

  /** Gives {@code proposedEpoch} its random id. Votes are cast for the number alone. */
  static long drawEpoch(Transaction transaction, long proposedEpoch) {
    return Epochs.pack(Epochs.getNumber(proposedEpoch), transaction.getRandom().nextInt());
  }

  long getProposedEpoch() {
    return proposedEpoch;
  }

  /** Returns the response in which the current leader voted, which ended its lease early. */
  @Nullable FailoverMessage getLeaderVote() {
    return leaderVote;
  }

  void recordResponse(ClusterInfo cluster, PeerRequest sent, FailoverMessage response) {
    FailoverMessage request = sent.message();
    if (response.getGranted()
        && request.getKind() == round
        && request.getProposedEpoch() == proposedEpoch
        && request.getEpoch() == cluster.getEpoch()) {
      supporters.put(response.getCluster(), sent.sentAtNanos());
      if (round == FailoverMessage.Kind.VOTE && response.getCluster().equals(cluster.getLeader())) {
        leaderVote = response;
      }
    }
  }

  /** A voter that is restored forgets its vote, but then waits for one lease duration. */
  void removeExpiredVotes(ClusterInfo cluster, long nowNanos) {
    long lifetimeNanos =
        WriteLease.discountClockDrift(
            WriteLease.getDurationNanos(cluster, Leadership.hasGroup(cluster)));
    supporters.values().removeIf(sentAtNanos -> nowNanos - sentAtNanos >= lifetimeNanos);
    if (!supporters.containsKey(cluster.getLeader())) {
      leaderVote = null;
    }
  }

  /**
   * Requests the missing votes and returns whether the election is won.
   *
   * @param mayVoteForSelf this cluster's own grant to the leader does not forbid its vote
   * @param addFields completes each request
   */
  boolean advance(
      ClusterInfo cluster,
      Peers peers,
      boolean mayVoteForSelf,
      long nowNanos,
      UnaryOperator<FailoverMessage.Builder> addFields) {

    boolean leaseReleased = leaderVote != null;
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
        && ((hasMajority && mayVoteForSelf) || supporters.containsKey(cluster.getLeader()))) {
      round = FailoverMessage.Kind.VOTE;
      supporters.clear();
    }
    for (String voter : voters) {
      // A vote whose response is lost would only keep the voter from granting.
      if (!voter.equals(cluster.getName())
          && !supporters.containsKey(voter)
          && (round == FailoverMessage.Kind.PRE_VOTE || peers.hasAnsweredLastRequest(voter))) {
        peers.sendIfDue(
            cluster,
            voter,
            round,
            nowNanos,
            request ->
                addFields
                    .apply(request)
                    .setProposedEpoch(proposedEpoch)
                    .setLeaseReleased(leaseReleased));
      }
    }
    return false;
  }
}
