package dev.convoy.protocol.controller;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Member;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The leader's record of its members' reports. A member reports by entering the leader's epoch and
 * handing over first its catalog and then the tails of its shards.
 *
 * <p>Each request has a new round number. A catalog or a tail counts only if it was fetched under
 * the member's current round, so a report holds everything that the member had at the request.
 */
public final class MemberReports {
  private MemberReports() {}

  /** Returns the round of the latest request to {@code member}, or 0. */
  public static long getRound(ClusterInfo cluster, String member) {
    return getMember(cluster, member).getRequestedRound();
  }

  /** Requests a new report from {@code member}, which outdates one that is in progress. */
  public static void requestReport(Transaction transaction, String member) {
    ClusterInfo current = transaction.getCluster();
    if (!current.getFailover().getUnadoptedClustersList().contains(member)) {
      transaction.updateCluster(
          cluster -> cluster.getFailoverBuilder().addUnadoptedClusters(member));
    }
    if (FeatureLevel.BRANCHES.isActive(current)) {
      long round = current.getLeadership().getLastRound() + 1;
      transaction.updateCluster(cluster -> cluster.getLeadershipBuilder().setLastRound(round));
      updateMember(transaction, member, updated -> updated.setRequestedRound(round));
    }
  }

  /**
   * Begins an incarnation and requests every report again. Call it before a shard election that may
   * lose committed operations, which followers may still hold.
   */
  public static void requestAfterLoss(Transaction transaction) {
    Incarnations.beginAbove(transaction, 0);
  }

  /** Records that the templates, policies and tombstones of {@code source} are merged. */
  public static void onChangesMerged(Transaction transaction, ClusterInfo source) {
    if (getMember(transaction.getCluster(), source.getName()).getChangesUnmerged()) {
      updateMember(transaction, source.getName(), Member.Builder::clearChangesUnmerged);
    }
  }

  /** Records that the indices of {@code source} are adopted, and its shards are tail sources. */
  public static void onCatalogMerged(Transaction transaction, ClusterInfo source) {
    onChangesMerged(transaction, source);
    Incarnations.observeIncarnation(transaction, source.getIncarnation());
    List<String> remaining =
        Lists.copyWithout(
            transaction.getCluster().getFailover().getUnadoptedClustersList(), source.getName());
    transaction.updateCluster(
        cluster ->
            cluster
                .getFailoverBuilder()
                .clearUnadoptedClusters()
                .addAllUnadoptedClusters(remaining));
  }

  static Member getMember(ClusterInfo cluster, String name) {
    return cluster.getLeadership().getMembersOrDefault(name, Member.getDefaultInstance());
  }

  static void updateMember(
      Transaction transaction, String name, UnaryOperator<Member.Builder> change) {
    Member member = change.apply(getMember(transaction.getCluster(), name).toBuilder()).build();
    transaction.updateCluster(cluster -> cluster.getLeadershipBuilder().putMembers(name, member));
  }
}
