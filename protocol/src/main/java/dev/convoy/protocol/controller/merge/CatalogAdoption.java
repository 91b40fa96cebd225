package dev.convoy.protocol.controller.merge;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.VersionVector;
import dev.convoy.protocol.controller.catalog.Freezes;
import dev.convoy.protocol.controller.following.CatalogExport;
import dev.convoy.protocol.controller.following.OmittedIndices;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.leadership.PromotionLeases;
import dev.convoy.protocol.controller.leadership.Upgrades;
import dev.convoy.protocol.controller.restore.IndexCopies;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Merges a member's {@link CatalogExport} into the leader's catalog: first its changes, then the
 * indices that never arrived here, and last its marks. The member becomes a tail source of every
 * shard that it has, unless both have frozen the same logs.
 */
public final class CatalogAdoption {
  private CatalogAdoption() {}

  /** Returns whether the leader {@code cluster} needs {@link #applyChanges} for {@code member}. */
  public static boolean awaitsChanges(ClusterInfo cluster, String member) {
    return Members.getMember(cluster, member).getChangesUnmerged();
  }

  /** Applies the result of {@link CatalogExport#exportChanges}. */
  public static void applyChanges(Transaction transaction, MetadataDelta update) {
    RetainedDeletions.releaseReplacedIndices(transaction, update);
    mergeChanges(transaction, ClusterState.EMPTY.apply(update));
    MemberReports.onChangesMerged(transaction, update.getCluster());
  }

  /**
   * Applies an update that a member exported in this cluster's epoch.
   *
   * @return false if the adoption awaits a pending deletion or a join, and needs a new snapshot
   *     afterwards
   */
  public static boolean apply(Transaction transaction, MetadataDelta update) {
    return apply(transaction, update, OmittedIndices.NONE);
  }

  /** As the other overload. The leader must still have every index of {@code omitted}. */
  public static boolean apply(
      Transaction transaction, MetadataDelta update, OmittedIndices omitted) {
    String member = update.getCluster().getName();
    boolean isApplied = true;
    if (update.getBaseVersion() == 0
        && transaction.getCluster().getFailover().getUnadoptedClustersList().contains(member)) {
      RetainedDeletions.releaseReplacedIndices(transaction, update);
      ClusterState reported =
          RetainedDeletions.omitOtherCopies(omitted.expandSnapshot(update), transaction.getState());
      ClusterState source = reported.omitDeletedIndices();
      if (UnfollowedCopies.awaitsJoin(transaction, source)) {
        // With a tail address, the unfollowed copy would be recovered into the hidden index.
        return false;
      }
      List<Long> listedUuids =
          update.getIndicesList().stream().map(IndexInfo::getUuid).sorted().toList();
      isApplied = mergeCatalog(transaction, source, reported, listedUuids, omitted);
    } else if (lacksAwaitedIndex(transaction.getState(), member, update)) {
      MemberReports.requestReport(transaction, member);
    }
    update.getShardsList().forEach(shard -> setTailAddress(transaction, member, shard));
    return isApplied;
  }

  /**
   * {@code reported} is {@code source} with the member's {@link RetainedDeletions}. Those are never
   * adopted, but one that the leader still has gets its tail and the fields of that tail.
   */
  private static boolean mergeCatalog(
      Transaction transaction,
      ClusterState source,
      ClusterState reported,
      List<Long> listedUuids,
      OmittedIndices omitted) {
    ClusterState initial = transaction.getState();
    // Earlier releases promoted a follower without this step.
    IndexMerges.releaseOrphans(transaction);
    UnfollowedCopies.releaseHiddenIndices(transaction, source);
    unfreezeDifferingIndices(transaction, reported, listedUuids);
    mergeChanges(transaction, source);
    ForgottenIndices.recordDeletions(transaction, source, listedUuids);
    var adoption = new IndexAdoption(transaction, source, listedUuids);
    List<Long> retainedUuids =
        transaction.getState().listDeletedIndices().stream().map(IndexInfo::getUuid).toList();
    ClusterState shared =
        reported.apply(MetadataDelta.newBuilder().addAllRemovedIndices(retainedUuids).build());
    new IndexAdoption(transaction, shared, listedUuids).mergeSharedIndices();
    adoption.deleteExpiredPredecessors();
    boolean isDeferred = adoption.awaitsDeletion();
    // Each retry would otherwise add a tail for which the pending deletion waits.
    updateTailSources(transaction, reported, omitted, !isDeferred);
    if (isDeferred) {
      return false;
    }
    ClusterState withRetained = transaction.getState();
    // A revived index counts as adopted.
    ClusterState before = withRetained.omitDeletedIndices();
    if (PendingAliases.hasAliases(transaction.getCluster(), source.cluster().getName())) {
      // The removal of such an alias may free the name of an index.
      mergeAllChanges(transaction, source);
    }
    transaction.runMerge(adoption::adoptIndices);
    mergeRevivedEntries(transaction, withRetained);
    // The settings and aliases of the adopted indices were skipped the first time.
    mergeAllChanges(transaction, source);
    transaction.runMerge(() -> SkippedChanges.mergeChanges(transaction, source));
    MergedWriteTargets.mergeChoices(transaction, initial, source);
    transaction.runMerge(() -> AliasCollisions.resolveCollisions(transaction, before, source));
    IndexCopies.removeRepeatedMembers(
        transaction,
        source.indices().keySet().stream()
            .filter(uuid -> !before.indices().containsKey(uuid))
            .toList());
    DisputedRetention.holdAdoptedIndices(transaction, before, source, adoption.listMissingUuids());
    MergedRetention.protectAdoptedTemplates(transaction, before, source);
    UnindexedPaths.mergeEntries(transaction, source.cluster());
    mergeMarks(transaction, source.cluster());
    PromotionLeases.addLeases(transaction, source);
    MemberReports.onCatalogMerged(transaction, source.cluster());
    return true;
  }

  private static void unfreezeDifferingIndices(
      Transaction transaction, ClusterState reported, List<Long> listedUuids) {
    for (long uuid : listedUuids) {
      IndexInfo local = transaction.getState().indices().get(uuid);
      IndexInfo remote = reported.indices().get(uuid);
      if (local != null
          && remote != null
          && FrozenLogs.isClosed(local)
          && !FrozenLogs.haveSameLogs(local, remote)) {
        Freezes.unfreezeIndex(transaction, local);
      }
    }
  }

  /** Gives each index that was retained in {@code before} the fields and ranges of its own tail. */
  private static void mergeRevivedEntries(Transaction transaction, ClusterState before) {
    MetadataDelta.Builder revived = MetadataDelta.newBuilder().setCluster(before.cluster());
    before.listDeletedIndices().stream()
        .filter(retained -> transaction.getState().findIndex(retained.getUuid()) != null)
        .forEach(revived::addIndices);
    ClusterState source = ClusterState.EMPTY.apply(revived.build());
    new IndexAdoption(transaction, source, source.indices().keySet()).mergeSharedIndices();
  }

  /** Returns whether the member has lost, since its report, an index whose tail is awaited. */
  private static boolean lacksAwaitedIndex(
      ClusterState state, String member, MetadataDelta update) {
    Set<Long> uuids =
        new HashSet<>(
            update.getBaseVersion() == 0
                ? state.unfrozenIndices().keySet()
                : update.getRemovedIndicesList());
    update.getIndicesList().forEach(index -> uuids.remove(index.getUuid()));
    return uuids.stream()
        .flatMap(
            uuid ->
                state
                    .shards()
                    .subMap(new ShardId(uuid, 0), new ShardId(uuid, Integer.MAX_VALUE))
                    .values()
                    .stream())
        .anyMatch(shard -> TailSources.findSource(shard, member) >= 0);
  }

  private static void mergeChanges(Transaction transaction, ClusterState source) {
    // The member can have a level that was raised just before the failover. Every node supported
    // it then, and the member's mappings, settings and records may need it.
    Upgrades.raiseLevel(transaction, source.cluster().getFeatureLevel());
    // This cluster's next change must order after every change that it merges.
    Incarnations.observeIncarnation(transaction, source.cluster().getIncarnation());
    ClusterState before = transaction.getState();
    transaction.runMerge(
        () -> new ChangeMerger(transaction, source).mergeChanges(/* isAdopting= */ false));
    MergedWriteTargets.mergeChoices(transaction, before, source);
  }

  /** Only for the transaction that adopts the indices of {@code source}. */
  private static void mergeAllChanges(Transaction transaction, ClusterState source) {
    transaction.runMerge(
        () -> new ChangeMerger(transaction, source).mergeChanges(/* isAdopting= */ true));
  }

  private static void mergeMarks(Transaction transaction, ClusterInfo source) {
    Map<String, Long> marks = source.getCatalog().getSeenVersionsMap();
    ClusterInfo current = transaction.getCluster();
    // From such a member, the leader has adopted whatever it skipped as a follower.
    boolean isWhole =
        !source.getCatalog().getPartial() && CatalogMarks.coversEarlierEpochs(marks, current);
    transaction.updateCluster(
        cluster -> {
          CatalogInfo.Builder catalog = cluster.getCatalogBuilder();
          if (isWhole) {
            catalog.clearPartial();
          }
          if (source.getCatalog().getPartial()) {
            // Its marks cover indices that it skipped, and that a later member may still have.
            catalog.putMergedPartialMarks(
                source.getName(), VersionVector.newBuilder().putAllVersions(marks).build());
            return;
          }
          marks.forEach((key, version) -> CatalogMarks.raiseMark(catalog, key, version));
        });
  }

  private static void updateTailSources(
      Transaction transaction, ClusterState source, OmittedIndices omitted, boolean addsSources) {
    String member = source.cluster().getName();

    for (ShardPlacement listed : transaction.getState().listUnfrozenShards()) {
      ShardId shardId = ShardId.fromKey(listed.getKey());
      ShardPlacement shard = transaction.getShard(shardId);
      int position = TailSources.findSource(shard, member);
      IndexInfo index = transaction.getState().findIndex(shardId.indexUuid());
      // An omitted index may have been unfrozen since the request, but only here.
      if (index != null
          && source.indices().containsKey(index.getUuid())
          && !omitted.includesIndex(index.getUuid())) {
        if (addsSources && !index.getStream().isEmpty() && !index.getMayHaveDuplicates()) {
          transaction.putIndex(index.toBuilder().setMayHaveDuplicates(true).build());
        }
        if (position < 0 && addsSources) {
          transaction.putShard(
              shard.toBuilder().addAllTailSources(TailSources.create(List.of(member))));
        }
        if (source.findIndex(shardId.indexUuid()) == null) {
          DeletionHolders.recordDeletedSource(transaction, shardId, member);
        }

      } else {
        TailSources.remove(transaction, shard, member);
      }
    }
  }

  private static void setTailAddress(
      Transaction transaction, String member, ShardPlacement remote) {
    ShardPlacement shard = transaction.getState().shards().get(ShardId.fromKey(remote.getKey()));
    int position = shard == null ? -1 : TailSources.findSource(shard, member);
    if (shard != null && position >= 0 && remote.hasUpstream()) {
      transaction.putShard(
          shard.toBuilder()
              .setTailSources(
                  position,
                  shard.getTailSources(position).toBuilder().mergeFrom(remote.getUpstream())));
    }
  }
}
