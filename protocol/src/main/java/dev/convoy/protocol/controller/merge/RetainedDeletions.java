package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.Capability;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RetainedDeletion;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.Indices;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.lifecycle.UnreplicatedGenerations;
import dev.convoy.protocol.controller.restore.DeletedIndices;
import dev.convoy.protocol.controller.state.RunningClock;
import dev.convoy.protocol.controller.state.ShardLeases;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps the copies of a deleted index for as long as a successor could void the deletion and would
 * then need their tail. That holds in every cluster that may have operations which no other one
 * retains: the leader that decides or merges the deletion, and a follower whose tail that leader
 * has not merged. Such an index is {@link ClusterState#isDeleted deleted} for clients and
 * followers. Its holder reports it to the next leader, and then mirrors that leader's entry or
 * removes it once {@link #areDeletionsFinal}.
 *
 * <p>The copies also stay while a snapshot needs them; see {@link DeletedIndices}.
 *
 * <p>A holder that leads again keeps the copies until every member has reported. If it adopts the
 * index from one of them, the entry is {@link #mayBeRevived revived} with those copies.
 */
public final class RetainedDeletions {
  /** On a full disk, the last upload of a deleted index gets this long. */
  private static final long FULL_DISK_UPLOAD_MILLIS = 5_000;

  private final Set<Long> retainedUuids = new TreeSet<>();

  public RetainedDeletions(ClusterState state) {
    state.listDeletedIndices().forEach(index -> retainedUuids.add(index.getUuid()));
  }

  /** Call it with every delta. */
  public void trackChanges(MetadataDelta delta) {
    delta.getIndicesList().stream()
        .filter(ClusterState::isDeleted)
        .forEach(index -> retainedUuids.add(index.getUuid()));
  }

  /** Removes the retained indices whose tails are no longer needed, or no longer affordable. */
  public void releaseIfDue(Transaction transaction) {
    ClusterState state = transaction.getState();
    retainedUuids.removeIf(
        uuid ->
            !ClusterState.isDeleted(
                state.indices().getOrDefault(uuid, IndexInfo.getDefaultInstance())));
    boolean isDiskFull = !retainedUuids.isEmpty() && hasFullDisk(state);
    boolean hasVoidableDeletion = false;
    for (long uuid : retainedUuids) {
      IndexInfo index = transaction.getIndex(uuid);
      RetainedDeletion deletion = index.getRetainedDeletion();
      boolean isVoidable = isNeededBySuccessor(transaction, index);
      hasVoidableDeletion |= isVoidable;
      if (DeletedSnapshot.needsCopies(state, uuid)
          && (!isDiskFull
              || transaction.getRunningMillis() - deletion.getRunningMillis()
                  < FULL_DISK_UPLOAD_MILLIS)) {
        continue;
      }
      if (!isVoidable || isDiskFull) {
        transaction.removeIndex(index);
      }
    }
    markFinalIfDue(transaction, hasVoidableDeletion);
  }

  /**
   * Returns whether {@code leader} tells {@code follower} that no member can void the deletion of
   * an index that it does not list.
   */
  private static boolean areDeletionsFinal(ClusterInfo leader, String follower) {
    return !Capability.RETAINED_TAILS.isActive(leader)
        || leader.getCatalog().getHasLimitedScope()
        || listPossibleSuccessors(leader).isEmpty()
        || (leader.getCatalog().getFinalDeletionsEpoch() == leader.getEpoch()
            && leader.getFailover().getUnadoptedClustersList().stream()
                .allMatch(
                    member -> member.equals(follower) || MemberReports.isExcluded(leader, member)));
  }

  /** Returns whether a follower keeps {@code retained}, which {@code leader} does not list. */
  public static boolean isNeededByFollower(
      ClusterState state, IndexInfo retained, ClusterInfo leader) {
    return DeletedSnapshot.needsCopies(state, retained.getUuid())
        || (!retained.getRetainedDeletion().getIsForUploadOnly()
            && !areDeletionsFinal(leader, state.cluster().getName()));
  }

  /**
   * Removes the followed {@code index}, which {@code leader} has deleted, or retains it if it may
   * have a tail. The caller updates its stream and its target.
   */
  public static void mirrorDeletion(Transaction transaction, IndexInfo index, ClusterInfo leader) {
    boolean isPrefixOfLeader =
        index.getFollow().getListedEpoch() == leader.getEpoch()
            && (FrozenLogs.isFrozen(index)
                || transaction.listShards(index).stream()
                    .allMatch(shard -> shard.getImportedEpoch() == leader.getEpoch()));
    if (isPrefixOfLeader || areDeletionsFinal(leader, transaction.getCluster().getName())) {
      transaction.removeIndex(index);
      return;
    }
    Optional<IndexOrigin> tombstone = PendingDeletions.findTombstone(transaction.getState(), index);
    IndexOrigin origin =
        tombstone
            .or(() -> CatalogMarks.findLastChange(leader))
            .orElse(CatalogMarks.getBranchStart(leader));
    retainIndex(
        transaction,
        index.getUuid(),
        createDeletion(transaction, origin).setIsExpiry(tombstone.isEmpty()).build());
  }

  /** Deletes {@code index}, whose {@link PendingDeletions merged deletion} stands so far. */
  static void applyMergedDeletion(Transaction transaction, IndexInfo index) {
    ClusterInfo cluster = transaction.getCluster();
    if (Capability.RETAINED_TAILS.isActive(cluster) && !listPossibleSuccessors(cluster).isEmpty()) {
      retainWithMergedIndices(
          transaction,
          index,
          createDeletion(transaction, index.getPendingDeletion().getOrigin()).build());
    } else {
      Indices.remove(transaction, index);
    }
  }

  /**
   * Deletes {@code index} and the indices that are merged into it, by this cluster's own decision.
   * It is visible, and no write index of an existing stream.
   *
   * @param isExpiry whether retention decided it
   */
  public static void deleteIndex(Transaction transaction, IndexInfo index, boolean isExpiry) {
    if (!isExpiry) {
      UnfollowedCopies.checkDeletable(transaction, index);
    }
    boolean mayHoldTail = isRetainable(transaction, index, isExpiry);
    if (!mayHoldTail && !DeletedSnapshot.needsCopies(transaction.getState(), index.getUuid())) {
      Indices.remove(transaction, index);
      return;
    }
    retainWithMergedIndices(
        transaction,
        index,
        createDeletion(transaction, transaction.createOrigin())
            .setIsExpiry(isExpiry)
            .setIsForUploadOnly(!mayHoldTail)
            .build());
  }

  /**
   * Makes room at a limit of the catalog: removes the retained indices that only a snapshot needs.
   * Those that a successor may need stay, so the caller must refuse its request for them.
   */
  public static void releaseAtLimit(Transaction transaction) {
    transaction.getState().listDeletedIndices().stream()
        .filter(index -> !isNeededBySuccessor(transaction, index))
        .toList()
        .forEach(transaction::removeIndex);
  }

  /** Returns the shard count of the retained indices that {@link #releaseAtLimit} leaves. */
  public static int countSuccessorShards(Transaction transaction) {
    return transaction.getState().listDeletedIndices().stream()
        .filter(index -> isNeededBySuccessor(transaction, index))
        .mapToInt(IndexInfo::getShardCount)
        .sum();
  }

  public static void releaseAll(Transaction transaction) {
    transaction.getState().listDeletedIndices().forEach(transaction::removeIndex);
  }

  /**
   * Returns whether {@code retained} is a deleted index whose deletion does not apply to {@code
   * entry}, the leader's entry of that UUID. That is another copy of an unfollowed index, and must
   * not get the deleted documents as a tail.
   */
  public static boolean isOtherCopy(IndexInfo retained, IndexInfo entry) {
    IndexOrigin origin = PendingDeletions.getFirstOrigin(entry);
    boolean isEarlierCopy =
        CatalogChanges.wasOutsideCatalog(retained)
            && origin.getEpoch() < PendingDeletions.getFirstOrigin(retained).getEpoch();
    boolean isLaterCopy =
        CatalogMarks.ORIGIN_ORDER.compare(origin, retained.getRetainedDeletion().getOrigin()) > 0;
    return ClusterState.isDeleted(retained) && (isEarlierCopy || isLaterCopy);
  }

  /** Removes the retained indices for which {@code update} lists another copy of their UUID. */
  static void releaseReplacedIndices(Transaction transaction, MetadataDelta update) {
    for (IndexInfo remote : update.getIndicesList()) {
      IndexInfo local = transaction.getState().indices().get(remote.getUuid());
      if (local != null
          && ClusterState.isDeleted(local)
          && mayOutliveDeletion(update.getCluster(), remote, local)
          && !mayBeRevived(transaction.getCluster(), update.getCluster(), remote, local)) {
        transaction.removeIndex(local);
      }
    }
  }

  /**
   * Returns whether {@code local} is a deleted index, and {@code remote} an entry of the same copy
   * in which {@code member} may have a later write. The adoption of {@code remote} then keeps the
   * files, and the merged deletion removes them if it stands.
   */
  static boolean mayBeRevived(
      ClusterInfo leader, ClusterInfo member, IndexInfo remote, IndexInfo local) {
    return ClusterState.isDeleted(local)
        && Capability.RETAINED_TAILS.isActive(leader)
        && mayOutliveDeletion(member, remote, local)
        && !isOtherCopy(local, remote)
        && !IndexAdoption.isOffered(remote)
        && !UnfollowedCopies.hasUnknownCopy(remote, local)
        && !UnfollowedCopies.hasUnknownCopy(local, remote);
  }

  /** Returns false if {@code member} has merely not mirrored the deletion of {@code deleted}. */
  private static boolean mayOutliveDeletion(
      ClusterInfo member, IndexInfo remote, IndexInfo deleted) {
    return !remote.getOrigin().equals(deleted.getOrigin())
        || remote.hasPendingDeletion()
        || UnfollowedCopies.hasUnknownCopy(remote, deleted)
        || CatalogMarks.BRANCH_ORDER.compare(
                member.getCatalog().getLatestBranch(), deleted.getRetainedDeletion().getOrigin())
            > 0;
  }

  /** Returns a member's catalog without the indices that are {@link #isOtherCopy other copies}. */
  static ClusterState omitOtherCopies(ClusterState reported, ClusterState leader) {
    MetadataDelta.Builder delta = MetadataDelta.newBuilder().setVersion(reported.version());
    for (IndexInfo retained : reported.listDeletedIndices()) {
      if (isOtherCopy(retained, leader.indices().getOrDefault(retained.getUuid(), retained))) {
        delta.addRemovedIndices(retained.getUuid());
      }
    }
    return reported.apply(delta.build());
  }

  private static RetainedDeletion.Builder createDeletion(
      Transaction transaction, IndexOrigin origin) {
    RunningClock.storeTime(transaction);
    return RetainedDeletion.newBuilder()
        .setOrigin(origin)
        .setRunningMillis(transaction.getRunningMillis());
  }

  private static void retainWithMergedIndices(
      Transaction transaction, IndexInfo index, RetainedDeletion deletion) {
    retainIndex(transaction, index.getUuid(), deletion);
    index.getMergedUuidsList().forEach(uuid -> retainIndex(transaction, uuid, deletion));
    if (ClusterState.isVisible(index)) {
      Aliases.removeDeletedTarget(transaction, index.getName());
    }
    Streams.pruneIndices(transaction, index.getStream());
    if (!deletion.getIsForUploadOnly()) {
      transaction.updateCluster(cluster -> cluster.getCatalogBuilder().clearFinalDeletionsEpoch());
    }
  }

  /**
   * The leader has no entry of a deleted index that it never had, or has removed as a follower. A
   * member that has mirrored any change of the current branch knows of those deletions, so the
   * branch needs one. A catalog without marks has no deletions, and stays unchanged: a mark from
   * before a joiner's incarnation would give every backing index a suffix.
   */
  private static void markFinalIfDue(Transaction transaction, boolean hasVoidableDeletion) {
    ClusterInfo cluster = transaction.getCluster();
    if (!Leadership.isLeader(cluster)
        || !Capability.RETAINED_TAILS.isActive(cluster)
        || cluster.getCatalog().getFinalDeletionsEpoch() == cluster.getEpoch()
        || (cluster.getCatalog().getSeenVersionsCount() == 0 && !hasVoidableDeletion)
        || listPossibleSuccessors(cluster).isEmpty()) {
      return;
    }
    if (CatalogMarks.findLastChange(cluster).isEmpty() && !transaction.isCatalogBlocked()) {
      CatalogMarks.createOrigin(transaction);
    }
    if (!hasVoidableDeletion && isMirroredByAll(transaction, getFirstChange(cluster))) {
      transaction.updateCluster(
          updated -> updated.getCatalogBuilder().setFinalDeletionsEpoch(cluster.getEpoch()));
    }
  }

  /** A retained index stands alone: it is in no stream and in no merge. */
  private static void retainIndex(Transaction transaction, long uuid, RetainedDeletion deletion) {
    IndexInfo index = transaction.getIndex(uuid);
    transaction.putIndex(
        TailSources.setIncomplete(index.toBuilder(), List.of())
            .clearPendingDeletion()
            .clearStream()
            .clearMergedInto()
            .clearMergedUuids()
            .clearMergePending()
            .clearIsJoinDeferred()
            .setRetainedDeletion(deletion)
            .build());
    transaction
        .listShards(index)
        .forEach(
            shard -> transaction.putShard(shard.toBuilder().clearTailSources().clearUpstream()));
    transaction.recordDeletion(index);
  }

  private static boolean isRetainable(Transaction transaction, IndexInfo index, boolean isExpiry) {
    ClusterInfo cluster = transaction.getCluster();
    if (!Leadership.isLeader(cluster)
        || listPossibleSuccessors(cluster).isEmpty()
        || !ClusterState.isVisible(index)) {
      return false;
    }
    if (!Capability.RETAINED_TAILS.isActive(cluster)) {
      return index.getStream().isEmpty()
          && index.getMergedUuidsCount() == 0
          && !CatalogChanges.wasOutsideCatalog(index);
    }
    // Generations expire all the time, and one dark follower must not make each of them stay.
    return !isExpiry
        || index.getStream().isEmpty()
        || UnreplicatedGenerations.hasLaggingFollower(transaction, index);
  }

  private static boolean isNeededBySuccessor(Transaction transaction, IndexInfo index) {
    return !index.getRetainedDeletion().getIsForUploadOnly()
        && mayBeVoided(transaction, index)
        && !hasTimedOut(transaction, index);
  }

  /**
   * Any member can be promoted with {@code force}, and then consults no other one. A majority is
   * enough only on a low disk: an elected leader merges its tombstones before the first write. An
   * expiry has no tombstone.
   */
  private static boolean mayBeVoided(Transaction transaction, IndexInfo index) {
    ClusterInfo cluster = transaction.getCluster();
    if (!Leadership.isLeader(cluster)) {
      return index.hasFollow();
    }
    RetainedDeletion deletion = index.getRetainedDeletion();
    // A member may have led, and written in the index, between the deletion and this epoch.
    if (deletion.getOrigin().getEpoch() < cluster.getEpoch()
        && cluster.getFailover().getUnadoptedClustersList().stream()
            .anyMatch(member -> !MemberReports.isExcluded(cluster, member))) {
      return true;
    }
    // A holder that has since mirrored another leader can lack the mark of its own deletion. Any
    // catalog of its current branch then shows a member that the index is gone.
    IndexOrigin awaited =
        CatalogMarks.covers(cluster.getCatalog().getSeenVersionsMap(), deletion.getOrigin())
            ? deletion.getOrigin()
            : getFirstChange(cluster);
    return !isMirroredByAll(transaction, awaited)
        && (deletion.getIsExpiry()
            || !transaction.getTopology().hasLowDisk()
            || !transaction.isHeldByMajority(awaited));
  }

  private static IndexOrigin getFirstChange(ClusterInfo leader) {
    return CatalogMarks.getBranchStart(leader).toBuilder().setVersion(1).build();
  }

  /** Returns whether every possible successor will know {@code awaited} before its first write. */
  private static boolean isMirroredByAll(Transaction transaction, IndexOrigin awaited) {
    return listPossibleSuccessors(transaction.getCluster()).stream()
        .allMatch(member -> transaction.isMirroredBy(member, awaited));
  }

  public static List<String> listPossibleSuccessors(ClusterInfo cluster) {
    return Members.listGrantors(cluster).stream()
        .filter(member -> !MemberReports.isExcluded(cluster, member))
        .toList();
  }

  private static boolean hasTimedOut(Transaction transaction, IndexInfo index) {
    return transaction.getRunningMillis() - index.getRetainedDeletion().getRunningMillis()
        >= ShardLeases.getLeasePeriodMillis(index);
  }

  private static boolean hasFullDisk(ClusterState state) {
    return state.nodes().values().stream()
        .anyMatch(node -> node.getAlive() && node.getDiskLevel() == NodeInfo.DiskLevel.FULL);
  }
}
