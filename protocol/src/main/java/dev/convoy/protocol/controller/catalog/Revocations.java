package dev.convoy.protocol.controller.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Sha256;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.ForwardedCredential;
import dev.convoy.model.proto.Member;
import dev.convoy.model.proto.Resource;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.state.Transaction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restore, a partition or a follower's lag from undoing the revocation of a credential. A
 * cluster that knows of its restore accepts no API key until it has the changes of every cluster
 * that may hold the revocation. A majority does not suffice, because the restored cluster may have
 * been part of the acknowledging one.
 */
public final class Revocations {
  private Revocations() {}

  /** Returns null unless the key called {@code name} belongs to the leader's catalog. */
  public static @Nullable ForwardedCredential findForwardedCredential(
      ClusterState state, String name) {
    Resource key = state.findResource(Resource.Kind.CREDENTIAL, name);
    return key == null || !(key.getFollowed() || Leadership.isLeader(state.cluster()))
        ? null
        : ForwardedCredential.newBuilder()
            .setName(name)
            .setFingerprint(Sha256.computeHex(key.getJson().getBytes(UTF_8)))
            .build();
  }

  /**
   * Throws unless {@code leader} still has the key of a forwarded write: a 401, or a 503 while
   * another member may hold a change of that key.
   */
  public static void checkForwardedCredential(ClusterState leader, ForwardedCredential credential) {
    boolean isKnown = credential.equals(findForwardedCredential(leader, credential.getName()));
    if (mayBeOutdated(leader.cluster(), null) || (!isKnown && awaitsChanges(leader.cluster()))) {
      throw new ConvoyException(
          ErrorCode.CREDENTIALS_NOT_LOADED,
          "the leader cluster cannot confirm the credential until the other clusters have reported");
    }
    if (!isKnown) {
      throw new ConvoyException(
          ErrorCode.UNAUTHENTICATED, "the leader cluster has revoked the credential");
    }
  }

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

  public static void setMayLackRevocation(Transaction transaction, boolean mayLack) {
    if (transaction.getCluster().getBoot().getMayLackRevocation() != mayLack) {
      transaction.updateCluster(cluster -> cluster.getBootBuilder().setMayLackRevocation(mayLack));
    }
  }

  /** Call it on a follower that applies the catalog of {@code leader}. */
  public static void copyFromLeader(Transaction transaction, ClusterInfo leader) {
    if (!leader.getBoot().getMayLackRevocation()) {
      setMayLackRevocation(transaction, false);
    }
  }

  /**
   * Call it on the leader after it has merged the changes of {@code member}. A new leader relies on
   * them for what its predecessor acknowledged, unless it has that member's earlier report.
   */
  public static void inheritFromMember(Transaction transaction, ClusterInfo member) {
    ClusterInfo cluster = transaction.getCluster();
    if (member.getBoot().getMayLackRevocation()
        && Members.getMember(cluster, member.getName()).getReportedRound()
            < cluster.getLeadership().getBaseRound()
        && awaitsChanges(cluster)) {
      setMayLackRevocation(transaction, true);
    }
  }

  /** On the leader, accepts keys again once no member's changes are outstanding. */
  public static void verifyCredentials(Transaction transaction) {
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
