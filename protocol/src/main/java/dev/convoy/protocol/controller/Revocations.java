package dev.convoy.protocol.controller;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Member;
import dev.convoy.model.proto.Resource;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restore from undoing the revocation of a credential. A cluster that knows of its restore
 * accepts no API key until it has the changes of every cluster that may hold the revocation. A
 * majority does not suffice, because the restored cluster may have been part of the acknowledging
 * one.
 */
public final class Revocations {

  private Revocations() {}

  /**
   * Returns whether {@code cluster} can neither accept nor reject a key. No other cluster knows a
   * follower's local credential.
   *
   * @param credential null if the catalog has none of the key's name
   */
  public static boolean mayBeOutdated(ClusterInfo cluster, @Nullable Resource credential) {
    return cluster.getBoot().getMayLackRevocation()
        && (credential == null || credential.getFollowed() || Leadership.isLeader(cluster));
  }

  static void setMayLackRevocation(Transaction transaction, boolean mayLack) {
    if (transaction.getCluster().getBoot().getMayLackRevocation() != mayLack) {
      transaction.updateCluster(cluster -> cluster.getBootBuilder().setMayLackRevocation(mayLack));
    }
  }

  /** Call it on a follower that applies the catalog of {@code leader}. */
  static void copyFromLeader(Transaction transaction, ClusterInfo leader) {
    if (!leader.getBoot().getMayLackRevocation()) {
      setMayLackRevocation(transaction, false);
    }
  }

  /**
   * Call it on the leader after it has merged the changes of {@code member}. A new leader relies on
   * them for what its predecessor acknowledged, unless it has that member's earlier report.
   */
  static void inheritFromMember(Transaction transaction, ClusterInfo member) {
    ClusterInfo cluster = transaction.getCluster();
    if (member.getBoot().getMayLackRevocation()
        && Members.getMember(cluster, member.getName()).getReportedRound()
            < cluster.getLeadership().getBaseRound()
        && awaitsChanges(cluster)) {
      setMayLackRevocation(transaction, true);
    }
  }

  /** On the leader, accepts keys again once no member's changes are outstanding. */
  static void verifyCredentials(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    if (cluster.getBoot().getMayLackRevocation()
        && !Leadership.hasResigned(cluster)
        && !awaitsChanges(cluster)) {
      setMayLackRevocation(transaction, false);
    }
  }

  private static boolean awaitsChanges(ClusterInfo leader) {
    for (String name : leader.getFailover().getUnadoptedClustersList()) {
      Member member = Members.getMember(leader, name);
      // A request from below the feature level BRANCHES has no round, and no step for changes.
      if ((member.getChangesUnmerged() || member.getRequestedRound() == 0)
          && !MemberReports.isExcluded(leader, name)) {
        return true;
      }
    }
    return false;
  }
}
