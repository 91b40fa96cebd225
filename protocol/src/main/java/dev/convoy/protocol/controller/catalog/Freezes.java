package dev.convoy.protocol.controller.catalog;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.RunningTime;
import dev.convoy.model.format.Capability;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.LogEnd;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.UnfreezeReason;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.controller.placement.ShardReconciler;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Collection;
import java.util.List;

/**
 * Freezes and unfreezes generations; see {@link FrozenLogs} for the stages.
 *
 * <p>Invariant: a frozen index has committed exactly its recorded logs in this cluster, and takes
 * no record before it is unfrozen. Two clusters with equal records therefore have no tail for each
 * other, and a promotion or a report need not touch the index. Unfreezing starts a new term, which
 * voids the earlier confirmations, and makes up for what the promotions have skipped.
 *
 * <p>No other rule needs to know of this: {@link #checkChangedIndices} unfreezes each index that a
 * change has left in a state which {@link #isFreezable} excludes.
 */
public final class Freezes {
  private Freezes() {}

  /** Records a primary's confirmation. {@code shard} is in the term of that report. */
  public static void confirmLog(Transaction transaction, ShardPlacement shard, LogEnd log) {
    IndexInfo index = transaction.getIndex(shard.getKey().getIndexUuid());
    int number = shard.getKey().getShard();
    if (!index.getUnconfirmedShardsList().contains(number)
        || RoleChanges.isPending(transaction.getCluster())
        || !isFreezable(transaction, index)
        || !(index.hasFollow()
            ? mayConfirmOnFollower(index, shard, log)
            : mayFreezeOnLeader(transaction))) {
      return;
    }
    IndexInfo.Builder confirmed = FrozenLogs.confirmShard(index.toBuilder(), number, log);
    if (confirmed.getUnconfirmedShardsCount() == 0) {
      if (!index.hasFollow()) {
        confirmed
            .setFreezeId(drawFreezeId(transaction))
            .setHasCompleteRanges(hasOneHistory(transaction.getCluster(), index));
        // Frozen placements share their outlines, which a value per shard would prevent.
        transaction
            .listShards(index)
            .forEach(
                placement -> transaction.putShard(placement.toBuilder().clearAcknowledgedEnd()));
      } else {
        // A former leader's leases would count again if it returned to the lead, and no feed would
        // renew them.
        transaction
            .listShards(index)
            .forEach(
                placement ->
                    transaction.putShard(placement.toBuilder().clearUpstream().clearLeases()));
      }
    }
    transaction.putIndex(confirmed.build());
  }

  /** Handles a primary's request. {@code shard} is in the term of that report. */
  public static void applyUnfreezeRequest(
      Transaction transaction, ShardPlacement shard, UnfreezeReason reason) {
    IndexInfo index = transaction.getIndex(shard.getKey().getIndexUuid());
    if (reason == UnfreezeReason.WRITE) {
      // No write succeeds during a switchover, and each would make it start again.
      if (FrozenLogs.isClosed(index)
          && !index.hasFollow()
          && !Leadership.isHandingOver(transaction.getCluster())) {
        unfreezeIndex(transaction, index);
        transaction.getUnfreezeTimes().put(index.getUuid(), transaction.getRunningMillis());
      }
    } else if (FrozenLogs.isConfirmed(index, shard.getKey().getShard())) {
      if (index.hasFollow()) {
        revokeConfirmations(transaction, index);
      } else {
        // The members' reports have skipped this index, and they may hold what it has lost.
        MemberReports.requestAfterLoss(transaction);
        unfreezeIndex(transaction, index);
      }
    }
  }

  /** Removes the record of the closed {@code index}. */
  public static void unfreezeIndex(Transaction transaction, IndexInfo index) {
    ClusterInfo cluster = transaction.getCluster();
    IndexInfo.Builder updated = FrozenLogs.clearRecord(index.toBuilder());
    boolean wasFrozen = FrozenLogs.isFrozen(index);
    boolean hasSkippedPromotion =
        wasFrozen && !index.hasFollow() && RoleChanges.precedesEpoch(cluster, index);
    if (wasFrozen) {
      updated.setRoleEpoch(cluster.getEpoch());
    }
    List<String> holders =
        hasSkippedPromotion && !ClusterState.isDeleted(index)
            ? cluster.getFailover().getUnadoptedClustersList()
            : List.of();
    if (!holders.isEmpty()) {
      List<String> formerLeaders =
          EpochProofs.listUnproven(cluster).stream()
              .map(EpochRecord::getLeader)
              .filter(holders::contains)
              .toList();
      TailSources.setIncomplete(
              updated, Lists.computeUnion(index.getIncompleteClustersList(), formerLeaders))
          .setMayHaveDuplicates(true);
    }
    transaction.putIndex(updated.build());
    for (ShardPlacement shard : transaction.listShards(index)) {
      ShardPlacement.Builder placement =
          ShardReconciler.startTerm(shard.toBuilder(), shard.getPrimary());
      placement.addAllTailSources(
          TailSources.create(
              holders.stream()
                  .filter(holder -> TailSources.findSource(shard, holder) < 0)
                  .toList()));
      if (hasSkippedPromotion) {
        addLeases(
            cluster, placement, FrozenLogs.getLogEnd(index, shard.getKey().getShard()).getEnd());
      }
      transaction.putShard(placement);
    }
    if (wasFrozen && !cluster.getFailover().getSwitchoverTarget().isEmpty()) {
      // The final ends that the successor has omit this index.
      transaction.updateCluster(
          changed ->
              changed.getFailoverBuilder().setSwitchoverVersion(transaction.getPendingVersion()));
    }
  }

  /**
   * Call it on a follower that has replaced the record of {@code former} with its leader's. An
   * unconfirmed shard keeps its term, since a new one would cancel the rebuild that it may need in
   * order to confirm. If its confirmation is still in flight, its primary resigns.
   */
  public static void startTermsOfConfirmedShards(Transaction transaction, IndexInfo former) {
    for (ShardPlacement shard : transaction.listShards(former)) {
      if (FrozenLogs.isConfirmed(former, shard.getKey().getShard())) {
        transaction.putShard(ShardReconciler.startTerm(shard.toBuilder(), shard.getPrimary()));
      }
    }
  }

  /** Makes every closed index depend on its copies again, instead of on its record. */
  public static void unfreezeAll(Transaction transaction) {
    for (IndexInfo index : transaction.getState().indices().values()) {
      if (FrozenLogs.isClosed(index)) {
        cancelFreeze(transaction, index);
      }
    }
  }

  /**
   * Restores the invariant for the indices {@code uuids}, whose entries or shards have changed
   * since {@code before}. Call it at the end of every atomic change.
   */
  public static void checkChangedIndices(
      Transaction transaction, ClusterState before, Collection<Long> uuids) {
    for (long uuid : uuids) {
      IndexInfo index = transaction.getState().indices().get(uuid);
      if (index == null || !FrozenLogs.isClosed(index)) {
        continue;
      }
      if (!isFreezable(transaction, index)) {
        cancelFreeze(transaction, index);
      } else if (!index.hasFollow() && FrozenLogs.isFinal(index)) {
        IndexInfo previous = before.indices().getOrDefault(uuid, index);
        if (previous.getFreezeId() == index.getFreezeId() && !previous.equals(index)) {
          transaction.putIndex(index.toBuilder().setFreezeId(drawFreezeId(transaction)).build());
        }
      }
    }
  }

  /** Returns whether {@code index} is a finished generation of the catalog that awaits nothing. */
  static boolean isFreezable(Transaction transaction, IndexInfo index) {
    return RetryWindow.isFinished(index)
        && RunningTime.isRolledOver(index)
        && ClusterState.isVisible(index)
        && !index.getStream().isEmpty()
        && index.getOrigin().getIncarnation() != 0
        && !index.getWasLocal()
        && !index.getCreatedOutsideCatalog()
        && (!index.getStreamWasLocal()
            || Capability.FROZEN_JOINED_STREAMS.isActive(transaction.getCluster()))
        && !index.getFromJoiner()
        && !index.getIncomplete()
        && !index.getMayHaveDuplicates()
        && !index.hasPendingDeletion()
        && !index.getFollow().getPaused()
        && transaction.listShards(index).stream()
            .allMatch(shard -> shard.getTailSourcesCount() == 0 && shard.getRepairTerm() == 0);
  }

  /**
   * A removal of duplicates anywhere can need any other generation, and a follower's copy of it.
   */
  static boolean mayFreezeOnLeader(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    return Capability.FROZEN_GENERATIONS.isActive(cluster)
        && Leadership.isLeader(cluster)
        && !transaction.isCatalogBlocked()
        && !RoleChanges.isPending(cluster)
        && !Completeness.mayLackWrites(cluster)
        && transaction.getCounts().getTailSourceCount(cluster.getName()) == 0;
  }

  /**
   * Another leader may have recorded the time ranges of a shorter log than the one that remains.
   */
  private static boolean hasOneHistory(ClusterInfo cluster, IndexInfo index) {
    return index.getOrigin().getEpoch() == cluster.getEpoch()
        && index.getOrigin().getIncarnation() == cluster.getIncarnation()
        && index.getSourceUuid() == 0;
  }

  /** The upstream shows that the leader awaits no tail of {@code shard}. */
  private static boolean mayConfirmOnFollower(IndexInfo index, ShardPlacement shard, LogEnd log) {
    return shard.hasUpstream()
        && log.equals(FrozenLogs.getLogEnd(index, shard.getKey().getShard()));
  }

  /** A follower keeps the record, which is its leader's. */
  private static void cancelFreeze(Transaction transaction, IndexInfo index) {
    if (!index.hasFollow()) {
      unfreezeIndex(transaction, index);
    } else if (index.getUnconfirmedShardsCount() < index.getShardCount()) {
      revokeConfirmations(transaction, index);
    }
  }

  /** Requests a snapshot too, since only that lists the upstreams again. */
  private static void revokeConfirmations(Transaction transaction, IndexInfo index) {
    transaction.putIndex(FrozenLogs.clearConfirmations(index.toBuilder()).build());
    ShardReconciler.startTerms(transaction, index);
    transaction.updateCluster(cluster -> cluster.getCatalogBuilder().clearAppliedEpoch());
  }

  /**
   * No follower has subscribed to a frozen shard since the promotion. Without a lease, a compaction
   * could precede its subscription, and it would have to copy the whole shard.
   */
  private static void addLeases(ClusterInfo cluster, ShardPlacement.Builder shard, long end) {
    cluster
        .getLeadership()
        .getMembersMap()
        .forEach(
            (name, member) -> {
              String uuid = member.getBoot().getClusterUuid();
              if (!uuid.isEmpty()
                  && !cluster.getFailover().getUnadoptedClustersList().contains(name)
                  && !cluster.getCatalog().containsMergedPartialMarks(name)
                  && !MemberReports.isExcluded(cluster, name)
                  && shard.getLeasesList().stream()
                      .noneMatch(lease -> lease.getClusterUuid().equals(uuid))) {
                shard.addLeasesBuilder().setClusterUuid(uuid).setRetainedFrom(end);
              }
            });
  }

  private static long drawFreezeId(Transaction transaction) {
    return transaction.getRandom().nextLong() | 1;
  }
}
