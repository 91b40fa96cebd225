package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.BootInfo;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.catalog.Revocations;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.List;

/**
 * A cluster's boots. After one, the cluster may have forgotten writes, votes and grants, because
 * its disks can be a backup or empty. It therefore waits until its earlier grants have expired, and
 * as the leader it needs new {@link MemberReports}.
 */
public final class Boots {

  /** A member that has missed more boots than this cannot tell whether they follow its last one. */
  private static final int MAX_REMEMBERED_IDS = 4;

  private Boots() {}

  /**
   * Records a boot.
   *
   * @param first whether the cluster was empty. Nobody else can have granted in its new lineage.
   */
  public static void beginBoot(Transaction transaction, boolean first) {
    ClusterInfo before = transaction.getCluster();
    List<Long> ids = new ArrayList<>(before.getBoot().getIdsList());
    ids.add(transaction.getRandom().nextLong());
    BootPositions.recordBootEnd(transaction);
    if (!before.getBoot().getKeepsIncarnations()) {
      transaction.updateCluster(cluster -> cluster.getBootBuilder().clearIncarnations());
    }
    transaction.updateCluster(
        cluster ->
            cluster
                .getBootBuilder()
                .setCount(before.getBoot().getCount() + 1)
                .clearIds()
                .addAllIds(ids.subList(Math.max(0, ids.size() - MAX_REMEMBERED_IDS), ids.size()))
                .setWait(BootInfo.Wait.ALL_LEASES)
                .setFirst(first)
                .setWaivedLineage(first ? before.getCatalog().getLineage() : ""));
    MetadataRollbacks.beginBranch(transaction, ids.getLast());
    if (first) {
      return;
    }
    // A follower in a group has no index of its own, so it writes nothing.
    if (Leadership.isLeader(before) || !Leadership.hasGroup(before)) {
      Incarnations.beginAbove(transaction, 0);
    }
    Completeness.markCatalogUnverified(transaction);
    MemberReports.restartAll(transaction);
  }

  /**
   * Returns a stamp that cluster {@code clusterUuid} cannot remember, to tell it of its restore.
   */
  public static BootStamp createRestoreEvidence(String clusterUuid) {
    return BootStamp.newBuilder().setClusterUuid(clusterUuid).setCount(Long.MAX_VALUE).build();
  }

  /**
   * Call it after {@link #beginBoot} if a majority of the controllers runs on file copies. Nothing
   * shows whether the originals ran on after they were copied.
   */
  public static void markCopied(Transaction transaction) {
    markRestored(transaction);
    if (!Leadership.isLeader(transaction.getCluster())) {
      // A session must reach a controller before it can vote for another write. A leader's
      // promotion has the same effect.
      Following.startLocalTerms(transaction);
    }
    transaction.updateCluster(
        cluster ->
            cluster
                .getBootBuilder()
                .setLastCopiedSessionId(cluster.getLastSessionId())
                .clearSurvivingSessionIds());
  }

  /**
   * Returns whether session {@code sessionId} ended before the latest {@link #markCopied}, whose
   * restore therefore accounts for all its writes.
   */
  public static boolean isCoveredByRestore(ClusterInfo cluster, long sessionId) {
    BootInfo boot = cluster.getBoot();
    return sessionId <= boot.getLastCopiedSessionId()
        && !boot.getSurvivingSessionIdsList().contains(sessionId);
  }

  /** Records that {@code sessionId} still runs, and so can acknowledge writes after the restore. */
  public static void recordSurvivingSession(Transaction transaction, long sessionId) {
    if (isCoveredByRestore(transaction.getCluster(), sessionId)) {
      transaction.updateCluster(
          cluster -> cluster.getBootBuilder().addSurvivingSessionIds(sessionId));
    }
  }

  /** Takes a boot that a member, the object store or an operator knows as evidence of a restore. */
  public static void checkBoot(Transaction transaction, BootStamp stamp) {
    ClusterInfo cluster = transaction.getCluster();
    if (isForgotten(cluster.getUuid(), cluster.getBoot(), stamp)) {
      markRestored(transaction);
    } else if (stamp.hasLeaderRecord()) {
      LeaderRecords.applyRecord(transaction, stamp);
    } else if (stamp.hasStoredPosition()) {
      BootPositions.checkPosition(transaction, stamp.getStoredPosition());
    }
  }

  /**
   * Gives a cluster that has lost part of its past a new UUID, so that it neither proves nor
   * resumes its earlier epochs. A leader resigns, and can lead again only through a promotion.
   */
  public static void markRestored(Transaction transaction) {
    ClusterInfo before = transaction.getCluster();
    String uuid = ShardId.formatUuid(transaction.getRandom().nextLong());
    transaction.updateCluster(
        cluster -> cluster.setUuid(uuid).getBootBuilder().setOriginalUuid(getOriginalUuid(before)));
    BootPositions.cancelChecks(transaction);
    Revocations.setMayLackRevocation(transaction, true);
    if (Leadership.isLeader(before)) {
      Leadership.resign(transaction, EpochProofs.getLowestEpochAbove(before.getEpoch()));
      Completeness.markIncomplete(transaction);
    }
  }

  /** Returns the UUID that the cluster's own disks carry. A restore does not change it. */
  public static String getOriginalUuid(ClusterInfo cluster) {
    String original = cluster.getBoot().getOriginalUuid();
    return original.isEmpty() ? cluster.getUuid() : original;
  }

  /** Returns 0 if the cluster has not booted since it reached {@link FeatureLevel#BRANCHES}. */
  public static long getId(BootInfo boot) {
    return boot.getIdsCount() == 0 ? 0 : boot.getIdsList().getLast();
  }

  public static BootStamp createStamp(String clusterUuid, BootInfo boot) {
    return BootStamp.newBuilder()
        .setClusterUuid(clusterUuid)
        .setCount(boot.getCount())
        .setId(getId(boot))
        .build();
  }

  /** Returns whether {@code cluster} must not yet vote, report or acknowledge. */
  public static boolean isWaiting(ClusterInfo cluster) {
    return isWaiting(cluster, Leadership.hasGroup(cluster));
  }

  /**
   * Returns whether a grant from before the boot may still be in force.
   *
   * @param inGroup whether write leases count, and not only the shorter read leases
   */
  public static boolean isWaiting(ClusterInfo cluster, boolean inGroup) {
    BootInfo boot = cluster.getBoot();
    return (boot.getWait() == BootInfo.Wait.ALL_LEASES
            || (inGroup && boot.getWait() == BootInfo.Wait.WRITE_LEASES))
        && (Leadership.isJoining(cluster)
            || !boot.getWaivedLineage().equals(cluster.getCatalog().getLineage()));
  }

  /**
   * Returns whether {@code stamp} names a boot of {@code clusterUuid} that {@code boot} does not
   * follow.
   */
  public static boolean isForgotten(String clusterUuid, BootInfo boot, BootStamp stamp) {
    long age = boot.getCount() - stamp.getCount();
    return stamp.getClusterUuid().equals(clusterUuid)
        && (age < 0
            || (age < boot.getIdsCount()
                && boot.getIds(boot.getIdsCount() - 1 - (int) age) != stamp.getId()));
  }
}
