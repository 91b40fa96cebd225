package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.Branch;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.LeadershipInfo;
import dev.convoy.protocol.controller.catalog.Revocations;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;

/**
 * What the leader may lack. The leader records it in its state and followers copy it with the
 * catalog, so the predicates hold on any node of any cluster.
 */
public final class Completeness {
  /**
   * The completion id of a lineage whose leader has never had to take writes from another cluster.
   */
  public static final long INITIAL_COMPLETION_ID = 1;

  private Completeness() {}

  /** Returns false while the cluster is joining. */
  public static boolean isTracked(ClusterInfo cluster) {
    return !cluster.getLeadership().getLineage().isEmpty();
  }

  /** Returns the id of the leader's current period of completeness, or 0 outside one. */
  public static long getCompletionId(ClusterInfo cluster) {
    return isTracked(cluster) ? cluster.getLeadership().getCompletionId() : INITIAL_COMPLETION_ID;
  }

  /**
   * Returns whether another cluster may hold acknowledged writes, to any index, that the leader
   * lacks.
   */
  public static boolean mayLackWrites(ClusterInfo cluster) {
    return getCompletionId(cluster) == 0;
  }

  /** Returns whether reads of {@code index} are {@code incomplete}. */
  public static boolean mayLackWrites(ClusterInfo cluster, IndexInfo index) {
    return index.getIncomplete() || mayLackWrites(cluster);
  }

  /** Returns whether reads of {@code index} wait for a tail even if it is corrupt. */
  public static boolean awaitsCorruptTail(ClusterInfo cluster, IndexInfo index) {
    return index.getIncomplete()
        || (mayLackWrites(cluster) && !cluster.getLeadership().getLossAccepted());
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

  /** Starts over if the cluster has changed its lineage since the last call. */
  public static void trackLineage(Transaction transaction) {
    ClusterInfo current = transaction.getCluster();
    String lineage = current.getCatalog().getLineage();
    if (lineage.equals(current.getLeadership().getLineage())) {
      return;
    }
    // A cluster that has just joined has none of the lineage's indices.
    boolean lacksCatalog =
        !Leadership.isLeader(current) && CatalogMirror.getAppliedVersion(current) == 0;
    transaction.updateCluster(
        cluster ->
            cluster.setLeadership(
                LeadershipInfo.newBuilder()
                    .setLineage(lineage)
                    .setCompletionId(lacksCatalog ? 0 : INITIAL_COMPLETION_ID)));
    if (!lineage.isEmpty() && Leadership.isLeader(current)) {
      Incarnations.beginAbove(transaction, Branch.getLocalIncarnation(transaction.getCluster()));
      EpochProofs.recordCurrent(transaction, current.getUuid());
    }
  }

  /** Call it in the transaction that applies the catalog of {@code leader} on a follower. */
  public static void copyFromLeader(Transaction transaction, ClusterInfo leader) {
    Revocations.copyFromLeader(transaction, leader);
    Incarnations.observeIncarnation(transaction, leader.getIncarnation());
    if (!isTracked(leader)) {
      return;
    }
    trackLineage(transaction);
    LeadershipInfo source = leader.getLeadership();
    EpochProofs.mergeRecords(transaction, source.getEpochsList());
    ClusterInfo follower = transaction.getCluster();
    if (follower.getCatalog().hasDiscardingBranch()
        && source.getCompletionId() != follower.getLeadership().getCompletionId()) {
      // The leader may have lost more. With a wrong clock, its new branch is not above the last.
      transaction.updateCluster(cluster -> cluster.getCatalogBuilder().clearDiscardingBranch());
    }
    transaction.updateCluster(
        cluster ->
            cluster
                .getLeadershipBuilder()
                .setCompletionId(source.getCompletionId())
                .setBaseIncarnation(source.getBaseIncarnation())
                .setCatalogUnverifiedSince(source.getCatalogUnverifiedSince())
                .clearUnindexedValues()
                .addAllUnindexedValues(source.getUnindexedValuesList())
                .clearExcludedMembers()
                .addAllExcludedMembers(
                    Lists.copyWithout(source.getExcludedMembersList(), cluster.getName())));
    Members.copyFromLeader(transaction, leader);
  }

  public static void markIncomplete(Transaction transaction) {
    if (isTracked(transaction.getCluster())) {
      transaction.updateCluster(
          cluster -> cluster.getLeadershipBuilder().clearCompletionId().clearLossAccepted());
    }
  }

  /**
   * Returns whether the leader is incomplete whatever grants it holds: an epoch lacks its proof, or
   * what was merged has not taken full effect.
   */
  public static boolean isMergeOutstanding(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    boolean removesDuplicates =
        mayLackWrites(cluster)
            && !cluster.getLeadership().getLossAccepted()
            && transaction.getCounts().getTailSourceCount(cluster.getName()) > 0;
    return removesDuplicates
        || cluster.getCatalog().getPendingIndexCount() > 0
        || !EpochProofs.listUnproven(cluster).isEmpty();
  }

  /** Begins a new period of completeness. */
  public static void markComplete(Transaction transaction) {
    long id = transaction.getRandom().nextLong(INITIAL_COMPLETION_ID + 1, Long.MAX_VALUE);
    transaction.updateCluster(cluster -> cluster.getLeadershipBuilder().setCompletionId(id));
  }

  /** On the leader, ends the doubt about its catalog once every member has reported. */
  public static void verifyCatalog(Transaction transaction) {
    Revocations.verifyCredentials(transaction);
    ClusterInfo current = transaction.getCluster();
    if (mayLackCatalogChange(current)
        && MemberReports.haveAllReported(current, current.getLeadership().getBaseRound())) {
      transaction.updateCluster(
          cluster -> cluster.getLeadershipBuilder().clearCatalogUnverifiedSince());
    }
  }

  static void markCatalogUnverified(Transaction transaction) {
    transaction.updateCluster(
        cluster ->
            cluster.getLeadershipBuilder().setCatalogUnverifiedSince(cluster.getIncarnation()));
  }

  /**
   * Call it in the transaction that made this cluster the leader of a new epoch.
   *
   * @param before the cluster before its promotion
   */
  static void beginEpoch(
      Transaction transaction, ClusterInfo before, Leadership.Handover handover) {
    if (!isTracked(transaction.getCluster())) {
      return;
    }
    // A restored leader that succeeds itself may still be below an epoch that it has forgotten.
    if (!Leadership.isLeader(before)) {
      LeaderRecords.endWait(transaction);
    }
    EpochProofs.recordCurrent(transaction, before.getUuid());
    Members.addUnseenMembers(transaction);
    MemberReports.restartAll(transaction);
    if (handover == Leadership.Handover.COMPLETE) {
      MemberReports.inheritFrom(transaction, before.getLeader());
      transaction.updateCluster(
          cluster -> cluster.getLeadershipBuilder().setCompletionId(getCompletionId(before)));
    }
    // In a group, a majority holds every acknowledged change, and a grant counts only with them.
    if (mayLackCatalogChange(before)
        || (handover == Leadership.Handover.NONE && !Leadership.hasGroup(before))) {
      markCatalogUnverified(transaction);
    }
  }

  /**
   * Stops waiting for catalog changes, and for writes as {@link MemberReports#acceptLoss} defines.
   * Those that arrive later are still merged.
   */
  public static void acceptLoss(Transaction transaction) {
    Revocations.setMayLackRevocation(transaction, false);
    LeaderRecords.waiveWait(transaction);
    if (isTracked(transaction.getCluster())) {
      EpochProofs.acceptLoss(transaction);
      MemberReports.acceptLoss(transaction);
      transaction.updateCluster(
          cluster ->
              cluster.getLeadershipBuilder().clearCatalogUnverifiedSince().setLossAccepted(true));
    }
  }
}
