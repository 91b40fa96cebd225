package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.MetadataHistory;
import dev.convoy.model.proto.MetadataPosition;
import dev.convoy.model.proto.RecordOrphanedIndices;
import dev.convoy.protocol.controller.catalog.Freezes;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;

/**
 * Detects that the controllers have lost committed metadata, after which they reuse its versions.
 *
 * <p>Metadata can be lost only at one of the cluster's {@link Boots}, so each boot begins a branch
 * with a random id. Within a branch, a version identifies a state.
 */
public final class MetadataRollbacks {
  static final int MAX_ENDED_BRANCHES = 32;
  private static final int MAX_DELETED_INDICES = 256;

  /** How a state relates to an earlier {@link MetadataPosition}. */
  public enum Ancestry {
    /** The state holds every change up to the position. */
    FOLLOWED,
    /** The state lacks a change up to the position. It is outdated, or was rolled back. */
    FORGOTTEN,
    /** The position is absent, or older than the branches that the state lists. */
    UNKNOWN
  }

  private MetadataRollbacks() {}

  public static MetadataPosition getPosition(ClusterState state) {
    MetadataHistory history = state.cluster().getHistory();
    return MetadataPosition.newBuilder()
        .setClusterUuid(Boots.getOriginalUuid(state.cluster()))
        .setBranchNumber(history.getBranchNumber())
        .setBranchId(history.getBranchId())
        .setVersion(state.version())
        .setAcceptanceNumber(history.getAcceptanceNumber())
        .build();
  }

  public static Ancestry findAncestry(ClusterState state, MetadataPosition position) {
    if (position.getVersion() == 0) {
      return Ancestry.UNKNOWN;
    }
    MetadataHistory history = state.cluster().getHistory();
    long age = history.getBranchNumber() - position.getBranchNumber();
    if (age < 0
        || position.getVersion() > state.version()
        || !position.getClusterUuid().equals(Boots.getOriginalUuid(state.cluster()))) {
      return Ancestry.FORGOTTEN;
    }
    if (age > history.getEndedBranchesCount()) {
      return Ancestry.UNKNOWN;
    }
    if (age == 0) {
      return position.getBranchId() == history.getBranchId()
          ? Ancestry.FOLLOWED
          : Ancestry.FORGOTTEN;
    }
    MetadataHistory.EndedBranch branch =
        history.getEndedBranches(history.getEndedBranchesCount() - (int) age);
    return position.getBranchId() == branch.getId()
            && position.getVersion() <= branch.getLastVersion()
        ? Ancestry.FOLLOWED
        : Ancestry.FORGOTTEN;
  }

  /**
   * Returns whether a running node at {@code position} may get leases and deltas from a controller
   * with {@code state}. A node without a state, or of an earlier release, sends no position.
   */
  public static boolean mayContinue(ClusterState state, MetadataPosition position) {
    return position.getVersion() == 0 || findAncestry(state, position) == Ancestry.FOLLOWED;
  }

  /** Returns whether a node's {@code clusterUuid} is known and is not that of {@code state}. */
  public static boolean isOtherCluster(ClusterState state, String clusterUuid) {
    return !clusterUuid.isEmpty() && !clusterUuid.equals(Boots.getOriginalUuid(state.cluster()));
  }

  /** Returns whether an operator has accepted a rollback since {@code position}. */
  public static boolean isAcceptedSince(ClusterState state, MetadataPosition position) {
    return state.cluster().getHistory().getAcceptanceNumber() > position.getAcceptanceNumber();
  }

  /** Call it in the first transaction after a boot. */
  static void beginBranch(Transaction transaction, long branchId) {
    transaction.updateCluster(
        cluster -> {
          MetadataHistory.Builder history = cluster.getHistoryBuilder();
          history
              .addEndedBranches(
                  MetadataHistory.EndedBranch.newBuilder()
                      .setId(history.getBranchId())
                      .setLastVersion(transaction.getPendingVersion() - 1))
              .setBranchNumber(history.getBranchNumber() + 1)
              .setBranchId(branchId);
          // A new cluster's objects have a prefix of their own.
          if (!history.hasUnsweptBootVersion() && transaction.getPendingVersion() > 1) {
            history.setUnsweptBootVersion(transaction.getPendingVersion() - 1);
          }
          if (history.getEndedBranchesCount() > MAX_ENDED_BRANCHES) {
            history.removeEndedBranches(0);
          }
        });
  }

  /**
   * Returns whether the objects of an index that {@code state} lacks must be kept, because it may
   * have been forgotten and not deleted.
   *
   * @param maxGeneration the highest generation among its objects, a state version of the uploader
   */
  public static boolean isOrphaned(ClusterState state, long indexUuid, long maxGeneration) {
    MetadataHistory history = state.cluster().getHistory();
    return history.getOrphanedIndicesList().contains(indexUuid)
        || (history.hasUnsweptBootVersion()
            && maxGeneration > history.getUnsweptBootVersion()
            && !history.getDeletedIndicesList().contains(indexUuid));
  }

  /**
   * Keeps a sweep from taking a deleted index for a forgotten one. A follower can have followed an
   * orphaned index again.
   */
  public static void recordDeletion(Transaction transaction, long indexUuid) {
    MetadataHistory history = transaction.getCluster().getHistory();
    if (history.hasUnsweptBootVersion()
        || history.getOrphanedIndicesList().contains(indexUuid)
        || mayHaveLeadingGenerations(transaction.getCluster())) {
      List<Long> orphanUuids =
          history.getOrphanedIndicesList().stream().filter(uuid -> uuid != indexUuid).toList();
      int count = history.getDeletedIndicesCount();
      List<Long> retainedUuids =
          history
              .getDeletedIndicesList()
              .subList(Math.max(0, count + 1 - MAX_DELETED_INDICES), count);
      transaction.updateCluster(
          cluster ->
              cluster
                  .getHistoryBuilder()
                  .clearDeletedIndices()
                  .addAllDeletedIndices(retainedUuids)
                  .addDeletedIndices(indexUuid)
                  .clearOrphanedIndices()
                  .addAllOrphanedIndices(orphanUuids));
    }
  }

  /**
   * Returns whether generations can exceed the state version, because shards continue those of
   * forgotten objects after a restore or an accepted rollback. Only the list of deletions then
   * identifies a deleted index.
   */
  private static boolean mayHaveLeadingGenerations(ClusterInfo cluster) {
    return (!cluster.getBoot().getOriginalUuid().isEmpty()
        || cluster.getHistory().getAcceptanceNumber() != 0);
  }

  public static void recordOrphans(Transaction transaction, RecordOrphanedIndices sweep) {
    if (sweep.getBranchId() == transaction.getCluster().getHistory().getBranchId()) {
      List<Long> deletedUuids = transaction.getCluster().getHistory().getDeletedIndicesList();
      List<Long> orphanUuids =
          sweep.getIndexUuidsList().stream().filter(uuid -> !deletedUuids.contains(uuid)).toList();
      List<Long> retainedUuids =
          mayHaveLeadingGenerations(transaction.getCluster()) ? deletedUuids : List.of();
      transaction.updateCluster(
          cluster ->
              cluster
                  .getHistoryBuilder()
                  .clearUnsweptBootVersion()
                  .clearDeletedIndices()
                  .addAllDeletedIndices(retainedUuids)
                  .clearOrphanedIndices()
                  .addAllOrphanedIndices(orphanUuids));
    }
  }

  /** The wall clock orders this acceptance after those that the rollback has undone. */
  public static void acceptRollback(Transaction transaction) {
    long number =
        Math.max(
            transaction.getCluster().getHistory().getAcceptanceNumber() + 1,
            transaction.getNowMillis());
    transaction.updateCluster(cluster -> cluster.getHistoryBuilder().setAcceptanceNumber(number));
    // The disks may hold writes from after an unfreeze that the controllers have lost.
    Freezes.unfreezeAll(transaction);
    BootPositions.cancelChecks(transaction);
  }
}
