package dev.convoy.protocol.failover;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Set;

/** Updates this cluster's view of leadership from the view in another cluster's message. */
final class LeaderDiscovery {
  private LeaderDiscovery() {}

  /**
   * Joins the lineage of the sender of {@code response}, if this cluster should. Only a response
   * does that, because its sender has then recorded this cluster as a member.
   */
  static void joinLineage(Transaction transaction, FailoverMessage response) {
    if (isRebuiltGroupMember(transaction.getState(), response)) {
      Following.join(transaction, response.getCluster());
    }
    if (completesJoin(transaction.getState(), response)) {
      if (response.getEpoch() != transaction.getCluster().getEpoch()) {
        Following.startLocalTerms(transaction);
      }
      transaction.updateCluster(
          cluster ->
              cluster
                  .setEpoch(response.getEpoch())
                  .setLeader(response.getLeader())
                  .getCatalogBuilder()
                  .setLineage(response.getLineage())
                  .setJoinedEpoch(response.getEpoch()));
    }
    Completeness.trackLineage(transaction);
    ClusterInfo current = transaction.getCluster();
    if (Leadership.isJoining(current) && response.getCluster().equals(current.getLeader())) {
      boolean isBlocked = isIgnored(response) && response.getEpoch() < current.getEpoch();
      if (isBlocked != current.getCatalog().getIsJoinBlocked()) {
        transaction.updateCluster(
            cluster -> cluster.getCatalogBuilder().setIsJoinBlocked(isBlocked));
      }
    } else if (current.getCatalog().getHasLimitedScope()) {
      recordRestoredLeader(transaction, response);
    }
  }

  /**
   * A leader ignores the epoch of a restricted follower, and so never begins a higher one for it. A
   * former leader that is merely cut off also leads a lower epoch, but has neither a new UUID nor
   * an incarnation from after this cluster's catalog.
   */
  private static void recordRestoredLeader(Transaction transaction, FailoverMessage response) {
    ClusterInfo current = transaction.getCluster();
    String sender = response.getCluster();
    String recorded = current.getCatalog().getRestoredLeader();
    boolean isFromLeader = sender.equals(current.getLeader());
    boolean isRestored =
        response.getLeader().equals(sender)
            && response.getEpoch() < current.getEpoch()
            && (isFromLeader
                || (response.getLineage().equals(current.getCatalog().getLineage())
                    && response.getIncarnation()
                        > current.getCatalog().getLatestBranch().getIncarnation()
                    && !response
                        .getClusterUuid()
                        .equals(Members.getMember(current, sender).getFirstUuid())));
    String name = isRestored ? sender : isFromLeader || sender.equals(recorded) ? "" : recorded;
    if (!name.equals(recorded)) {
      transaction.updateCluster(cluster -> cluster.getCatalogBuilder().setRestoredLeader(name));
    }
  }

  /** Returns whether the sender holds a copy of this cluster's catalog, and its message counts. */
  static boolean observeMessage(
      Transaction transaction, FailoverMessage message, boolean isResponse) {
    if (Leadership.isJoining(transaction.getCluster())
        || !message.getLineage().equals(transaction.getCluster().getCatalog().getLineage())) {
      MemberDiscovery.observeOutsider(transaction, message);
      return false;
    }
    if (!MemberDiscovery.compareBoots(transaction, message)) {
      return false;
    }
    EpochProofs.mergeRecords(transaction, message.getEpochsList());
    ClusterInfo current = transaction.getCluster();
    if (message.getEpoch() > current.getEpoch() && !message.getLeader().equals(current.getName())) {
      Leadership.followLeader(transaction, message.getEpoch(), message.getLeader());
    } else if (message.getEpoch() > current.getEpoch()) {
      // This cluster's disks predate its own promotion, so that epoch has no leader.
      Leadership.resign(transaction, message.getEpoch());
    } else if (Leadership.isLeader(current)
        && EpochProofs.getHighestEpoch(current) > current.getEpoch()) {
      // A later epoch has no member left, but it may have closed this one's record.
      Leadership.resign(transaction, EpochProofs.getHighestEpoch(current));
    } else if (winsTie(current, message)) {
      Leadership.promote(
          transaction,
          Election.drawEpoch(transaction, Election.proposeEpoch(current, 0)),
          Leadership.Handover.DRAINED);
    }
    confirmGroup(transaction, message);
    MemberDiscovery.observeMember(transaction, message, isResponse);
    return true;
  }

  /**
   * Returns whether the sender of {@code message} waits to join until the leader {@code cluster}
   * has reached its epoch. See {@link #completesJoin}.
   */
  static boolean isJoinerAhead(ClusterInfo cluster, FailoverMessage message) {
    return message.getLineage().isEmpty()
        && message.getEpoch() > cluster.getEpoch()
        && Leadership.isLeader(cluster)
        && Members.acceptsSender(cluster, message.getCluster())
        && (message.getLeader().equals(cluster.getName())
            || cluster.getLeadership().containsMembers(message.getLeader())
            || (Leadership.hasGroup(cluster) && hasSameMembers(cluster, message)));
  }

  static boolean hasSameMembers(ClusterInfo cluster, FailoverMessage message) {
    return Set.copyOf(message.getGroupList())
        .equals(Set.copyOf(cluster.getFailover().getGroupList()));
  }

  /** A rebuilt first member leads, unless the other members have an earlier catalog. */
  private static boolean isRebuiltGroupMember(ClusterState state, FailoverMessage message) {
    ClusterInfo cluster = state.cluster();
    return message.getEpoch() > Epochs.FIRST
        && Leadership.isLeader(cluster)
        && Leadership.hasGroup(cluster)
        && hasSameMembers(cluster, message)
        && !message.getLineage().equals(cluster.getCatalog().getLineage())
        && Leadership.mayJoin(state)
        // Of two such leaders that are both past the first epoch, only one gives way.
        && (cluster.getEpoch() == Epochs.FIRST
            || !message.getCluster().equals(message.getLeader())
            || cluster.getName().equals(cluster.getFailover().getGroup(0)));
  }

  /**
   * A rebuilt cluster waits while the sender still takes its name for the leader's. If it led that
   * catalog, the followers would mirror its emptiness. A cluster also waits while its own epoch is
   * higher, because the origins of its local indices must keep ascending. Without an index, it does
   * not wait for a leader that ignores it.
   */
  private static boolean completesJoin(ClusterState state, FailoverMessage message) {
    ClusterInfo cluster = state.cluster();
    return Leadership.isJoining(cluster)
        && (message.getCluster().equals(cluster.getLeader())
            || (message.getEpoch() > Epochs.FIRST
                && Leadership.hasGroup(cluster)
                && hasSameMembers(cluster, message)))
        && (message.getEpoch() >= cluster.getEpoch()
            || (isIgnored(message) && state.indices().isEmpty()))
        && !message.getLineage().isEmpty()
        && (!message.getLeader().equals(cluster.getName())
            || message.getLineage().startsWith(cluster.getUuid()));
  }

  /** Returns whether the sender does not record this cluster, and so begins no epoch for it. */
  private static boolean isIgnored(FailoverMessage message) {
    return message.getReceiverIsUnlisted() && message.getReceiverBoot().getClusterUuid().isEmpty();
  }

  /** Operators can promote two clusters to one epoch that has no id. One of them moves on. */
  private static boolean winsTie(ClusterInfo cluster, FailoverMessage message) {
    return message.getEpoch() == cluster.getEpoch()
        && message.getCluster().equals(message.getLeader())
        && Leadership.isLeader(cluster)
        && !Leadership.hasGroup(cluster)
        && (message.getGroupCount() > 0 || cluster.getName().compareTo(message.getCluster()) < 0);
  }

  private static void confirmGroup(Transaction transaction, FailoverMessage message) {
    ClusterInfo current = transaction.getCluster();
    if (message.getEpoch() == current.getEpoch()
        && message.getCluster().equals(current.getLeader())) {
      boolean confirmed = Leadership.hasGroup(current) && hasSameMembers(current, message);
      transaction.updateCluster(
          cluster -> {
            if (cluster.getFailover().getGroupConfirmed() != confirmed) {
              cluster.getFailoverBuilder().setGroupConfirmed(confirmed);
            }
          });
    }
  }
}
