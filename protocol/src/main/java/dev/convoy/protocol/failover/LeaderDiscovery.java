package dev.convoy.protocol.failover;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.CatalogAdoption;
import dev.convoy.protocol.controller.Following;
import dev.convoy.protocol.controller.Leadership;
import dev.convoy.protocol.controller.TailSources;
import dev.convoy.protocol.controller.Transaction;
import java.util.Set;

/** Updates this cluster's view of leadership from the view in another cluster's message. */
final class LeaderDiscovery {
  private LeaderDiscovery() {}

  /** Returns whether the sender holds a copy of this cluster's catalog. */
  static boolean observeMessage(Transaction transaction, FailoverMessage message) {
    String sender = message.getCluster();
    if (isRebuiltGroupMember(transaction.getState(), message)) {
      Following.join(transaction, sender);
    }
    if (completesJoin(transaction.getCluster(), message)) {
      transaction.updateCluster(
          cluster ->
              cluster
                  .setEpoch(message.getEpoch())
                  .setLeader(message.getLeader())
                  .getCatalogBuilder()
                  .setLineage(message.getLineage())
                  .setJoinedEpoch(message.getEpoch()));
    }
    ClusterInfo current = transaction.getCluster();
    if (Leadership.isJoining(current)
        || !message.getLineage().equals(current.getCatalog().getLineage())) {
      if (TailSources.isPending(transaction, sender)) {
        CatalogAdoption.forgetSource(transaction, sender);
      }
      return false;
    }
    if (message.getEpoch() > current.getEpoch() && !message.getLeader().equals(current.getName())) {
      Leadership.followLeader(transaction, message.getEpoch(), message.getLeader());
    } else if (message.getEpoch() > current.getEpoch() && !Leadership.hasGroup(current)) {
      // This cluster's disks predate its own promotion. A group would elect a successor instead.
      Leadership.promote(transaction, message.getEpoch() + 1, false);
    } else if (winsTie(current, message)) {
      Leadership.promote(transaction, current.getEpoch() + 1, true);
    }
    confirmGroup(transaction, message);
    return true;
  }

  static boolean hasSameMembers(ClusterInfo cluster, FailoverMessage message) {
    return Set.copyOf(message.getGroupList())
        .equals(Set.copyOf(cluster.getFailover().getGroupList()));
  }

  /** An empty first member leads epoch 1, unless the other members have an earlier catalog. */
  private static boolean isRebuiltGroupMember(ClusterState state, FailoverMessage message) {
    ClusterInfo cluster = state.cluster();
    return cluster.getEpoch() == 1
        && message.getEpoch() > 1
        && Leadership.isLeader(cluster)
        && Leadership.hasGroup(cluster)
        && hasSameMembers(cluster, message)
        && !message.getLineage().equals(cluster.getCatalog().getLineage())
        && state.indices().isEmpty();
  }

  /**
   * A rebuilt cluster waits while the sender still takes its name for the leader's. If it led that
   * catalog, the followers would mirror its emptiness.
   */
  private static boolean completesJoin(ClusterInfo cluster, FailoverMessage message) {
    return Leadership.isJoining(cluster)
        && message.getCluster().equals(cluster.getLeader())
        && !message.getLineage().isEmpty()
        && (!message.getLeader().equals(cluster.getName())
            || message.getLineage().startsWith(cluster.getUuid()));
  }

  /** Without a majority, operators can promote two clusters to one epoch. One of them moves on. */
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
