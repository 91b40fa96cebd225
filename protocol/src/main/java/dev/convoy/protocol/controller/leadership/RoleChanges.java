package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.format.Capability;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RoleChange;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.HiddenBranches;
import dev.convoy.protocol.controller.merge.IndexMerges;
import dev.convoy.protocol.controller.merge.MergedRetention;
import dev.convoy.protocol.controller.merge.SkippedChanges;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.controller.merge.UnfollowedCopies;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives each index its role in a new epoch. The indices that creates go to, and local ones, change
 * with the epoch. The older generations of streams follow in bounded batches, so that their number
 * does not delay writes. No catalog is exchanged until the last batch. Frozen generations do not
 * change: they share one role, which the cluster stores.
 */
public final class RoleChanges {
  private static final int MAX_SHARDS_PER_BATCH = 500;

  private RoleChanges() {}

  public static boolean isPending(ClusterInfo cluster) {
    return cluster.getFailover().hasRoleChange();
  }

  /** Applies the next batch, if there is one. */
  public static void applyBatch(Transaction transaction) {
    if (!isPending(transaction.getCluster())) {
      return;
    }
    RoleChange change = transaction.getCluster().getFailover().getRoleChange();
    int shardCount = 0;
    for (IndexInfo index :
        transaction.getState().unfrozenIndices().tailMap(change.getNextIndexUuid()).values()) {
      if (shardCount >= MAX_SHARDS_PER_BATCH) {
        recordProgress(transaction, change, index.getUuid());
        return;
      }
      if (needsChange(transaction.getCluster(), change, index)) {
        changeRole(transaction, change, index);
        shardCount += index.getShardCount();
      }
    }
    transaction.updateCluster(cluster -> cluster.getFailoverBuilder().clearRoleChange());
  }

  /** Applies every remaining batch. Call it before the epoch changes again. */
  public static void finishChange(Transaction transaction) {
    while (isPending(transaction.getCluster())) {
      applyBatch(transaction);
    }
  }

  /** Call it in the transaction that has changed the epoch. */
  static void startChange(Transaction transaction, RoleChange change) {
    boolean admitsLocalData =
        Leadership.isLeader(transaction.getCluster()) && !change.getWasLeader();
    if (admitsLocalData) {
      CatalogChanges.recordLocalResources(transaction);
      SkippedChanges.setAsideAliases(transaction, transaction.getState());
      Aliases.removeLocalTargets(transaction);
      MergedRetention.protectFollowedIndices(transaction);
    }
    changeFrozenRole(transaction);
    ClusterState state = transaction.getState();
    List<IndexInfo> writeTargets = new ArrayList<>();
    state.unfrozenIndices().values().stream()
        .filter(index -> index.getStream().isEmpty())
        .forEach(writeTargets::add);
    for (StreamInfo stream : state.streams().values()) {
      IndexInfo writeIndex = transaction.getWriteIndex(stream);
      if (admitsLocalData && !writeIndex.hasFollow()) {
        // They need their origins in the stream's order, and before any tombstone is merged.
        stream.getIndexUuidsList().forEach(uuid -> writeTargets.add(transaction.getIndex(uuid)));
      } else {
        writeTargets.addAll(RetryWindow.listWindow(state, writeIndex));
        writeTargets.add(writeIndex);
      }
    }
    writeTargets.removeIf(FrozenLogs::isFrozen);
    for (IndexInfo index : writeTargets) {
      if (needsChange(state.cluster(), change, index)) {
        changeRole(transaction, change, index);
      }
    }
    if (writeTargets.size() < state.unfrozenIndices().size()) {
      recordProgress(transaction, change, Long.MIN_VALUE);
    }
  }

  /** Returns whether {@code index} has yet to be given its role in the current epoch. */
  public static boolean precedesEpoch(ClusterInfo cluster, IndexInfo index) {
    return Math.max(index.getRoleEpoch(), index.getOrigin().getEpoch()) < cluster.getEpoch();
  }

  private static void changeFrozenRole(Transaction transaction) {
    ClusterInfo current = transaction.getCluster();
    if (Leadership.isLeader(current)) {
      transaction.updateCluster(cluster -> cluster.getFailoverBuilder().clearFrozenFollow());
    } else if (Capability.FROZEN_GENERATIONS.isActive(current)) {
      transaction.updateCluster(
          cluster ->
              cluster
                  .getFailoverBuilder()
                  .getFrozenFollowBuilder()
                  .setRemoteCluster(current.getLeader()));
    }
  }

  private static void recordProgress(Transaction transaction, RoleChange change, long nextUuid) {
    transaction.updateCluster(
        cluster ->
            cluster
                .getFailoverBuilder()
                .setRoleChange(change.toBuilder().setNextIndexUuid(nextUuid)));
  }

  /** A local index of a cluster that remains a follower keeps its role. */
  private static boolean needsChange(ClusterInfo cluster, RoleChange change, IndexInfo index) {
    return precedesEpoch(cluster, index)
        && (index.hasFollow() || change.getWasLeader() || Leadership.isLeader(cluster));
  }

  private static void changeRole(Transaction transaction, RoleChange change, IndexInfo index) {
    ClusterInfo cluster = transaction.getCluster();
    IndexInfo.Builder updated = index.toBuilder().setRoleEpoch(cluster.getEpoch());
    if (!Leadership.isLeader(cluster)) {
      updated.getFollowBuilder().setRemoteCluster(cluster.getLeader());
      Following.changeRole(transaction, updated.build(), List.of());
      return;
    }
    if (ClusterState.isDeleted(index)) {
      // It gets tail sources only if a member's catalog revives it.
      Following.changeRole(transaction, updated.clearFollow().build(), List.of());
      return;
    }
    if (!index.hasFollow() && !change.getWasLeader()) {
      // A local index enters the shared catalog only now.
      updated.setOrigin(transaction.createOrigin()).clearStreamOrigin().setWasLocal(true);
      updated.setCreatedOutsideCatalog(true);
    }
    UnfollowedCopies.recordOwnSettings(transaction, updated);
    IndexMerges.endJoinIfVisible(updated);
    HiddenBranches.recordEpoch(cluster, updated, 0);
    List<String> formerLeaders =
        Lists.computeUnion(
            index.getIncompleteClustersList(),
            index.hasFollow() ? change.getIncompleteClustersList() : List.of());
    // An earlier leader may have imported a tail without removing its duplicates.
    List<String> localSource =
        index.getIncomplete() || index.getMayHaveDuplicates()
            ? List.of(cluster.getName())
            : List.of();
    if (!index.getStream().isEmpty() && cluster.getFailover().getUnadoptedClustersCount() > 0) {
      updated.setMayHaveDuplicates(true);
    }
    TailSources.setIncomplete(updated, Lists.computeUnion(formerLeaders, localSource));
    Following.changeRole(
        transaction,
        updated.clearFollow().build(),
        TailSources.create(
            Lists.computeUnion(localSource, cluster.getFailover().getUnadoptedClustersList())));
  }
}
