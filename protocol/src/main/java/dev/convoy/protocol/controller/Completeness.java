package dev.convoy.protocol.controller;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;

/**
 * What the leader may lack. The leader records it in its state and followers copy it with the
 * catalog, so the predicates hold on any node of any cluster.
 */
public final class Completeness {
  private Completeness() {}

  /**
   * Returns whether another cluster may hold acknowledged writes, to any index, that the leader
   * lacks.
   */
  public static boolean mayLackWrites(ClusterInfo cluster) {
    return !cluster.getLeadership().getLineage().isEmpty()
        && cluster.getLeadership().getCompletionId() == 0;
  }

  /** Returns whether reads of {@code index} are {@code incomplete}. */
  public static boolean mayLackWrites(ClusterInfo cluster, IndexInfo index) {
    return index.getIncomplete() || mayLackWrites(cluster);
  }

  /**
   * Returns whether another cluster may hold an acknowledged catalog change that the leader lacks.
   */
  public static boolean mayLackCatalogChange(ClusterInfo cluster) {
    return cluster.getLeadership().getCatalogUnverifiedSince() != 0;
  }

  /** Returns whether such a change could be later than one that was made in {@code incarnation}. */
  public static boolean mayLackCatalogChangeAfter(ClusterInfo cluster, long incarnation) {
    return incarnation < cluster.getLeadership().getCatalogUnverifiedSince();
  }

  /** Call it in the transaction that applies the catalog of {@code leader} on a follower. */
  public static void copyFromLeader(Transaction transaction, ClusterInfo leader) {
    Incarnations.observeIncarnation(transaction, leader.getIncarnation());
  }
}
