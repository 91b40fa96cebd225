package dev.convoy.protocol.controller.merge;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.lifecycle.RetentionGuard;
import dev.convoy.protocol.controller.placement.ShardReconciler;
import dev.convoy.protocol.controller.restore.IndexCopies;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Applies deletions that another cluster made. A tombstone drops every earlier index of its name,
 * unless a later branch has logged an operation there. Only primaries know that, so the index
 * refuses writes from a new term on, and each primary of that term reports what it holds.
 */
public final class PendingDeletions {
  private PendingDeletions() {}

  /** Returns whether the primary of {@code shard} must report whether it was written later. */
  public static boolean isCheckDue(ClusterState state, ShardPlacement shard) {
    IndexInfo index = state.indices().get(shard.getKey().getIndexUuid());
    return index != null
        && index.hasPendingDeletion()
        && !index.hasFollow()
        && !index.getPendingDeletion().getCheckedShardsList().contains(shard.getKey().getShard());
  }

  /** Returns the origin of the latest tombstone in {@code state} that follows {@code index}. */
  public static Optional<IndexOrigin> findTombstone(ClusterState state, IndexInfo index) {
    return findLatestDeletion(state, index).map(CatalogChange::getOrigin);
  }

  /**
   * On the leader, lists the streams and plain indices that keep documents of an index whose
   * deletion another leader acknowledged. Reads only the oldest generation of a stream.
   */
  public static List<String> listVoidedDeletions(ClusterState state) {
    if (!Leadership.isLeader(state.cluster())) {
      return List.of();
    }
    return Stream.concat(
            state.streams().values().stream()
                .map(stream -> state.findIndex(stream.getIndexUuids(0))),
            state.unfrozenIndices().values().stream()
                .filter(index -> index.getStream().isEmpty() && ClusterState.isVisible(index)))
        .filter(
            index ->
                index != null && !index.hasPendingDeletion() && hasOutlivedDeletion(state, index))
        .map(ClusterState::getAccessName)
        .sorted()
        .toList();
  }

  private static boolean hasOutlivedDeletion(ClusterState state, IndexInfo index) {
    return Stream.concat(
            Stream.of(index),
            index.getMergedUuidsList().stream()
                .map(state::findIndex)
                .filter(hidden -> hidden != null && !hidden.getIsJoinDeferred()))
        .flatMap(part -> findLatestDeletion(state, part).stream())
        .anyMatch(tombstone -> !tombstone.getIsExpiry());
  }

  private static Optional<CatalogChange> findLatestDeletion(ClusterState state, IndexInfo index) {
    return Stream.concat(
            Stream.of(ChangeKeys.forDeletion(index)),
            Stream.of(index.getName(), ClusterState.getAccessName(index))
                .flatMap(name -> ReplacedTombstones.streamKeys(state, name)))
        .map(key -> CatalogChanges.getChange(state, key))
        .filter(tombstone -> appliesTo(tombstone, index))
        .max(Comparator.comparing(CatalogChange::getOrigin, CatalogMarks.ORIGIN_ORDER));
  }

  /**
   * Starts the deletion of what precedes {@code tombstone} in the stream or index {@code name}. An
   * index stays if a later one is joined into it, because that one's writes may be in any member. A
   * hidden index or its target is deleted alone only while the join is {@link DeferredJoins
   * deferred}.
   */
  static void markTarget(Transaction transaction, String name, CatalogChange change) {
    IndexOrigin tombstone = change.getOrigin();
    releaseSparedIndices(transaction, name, change);
    Stream.ofNullable(transaction.getState().indicesByName().get(name))
        .flatMap(target -> target.getMergedUuidsList().stream())
        .map(transaction::getIndex)
        .filter(
            hidden ->
                hidden.getIsJoinDeferred() && !change.getIsExpiry() && needsMark(change, hidden))
        .forEach(hidden -> markIndex(transaction, hidden, tombstone));
    StreamInfo stream = transaction.getState().streams().get(name);
    Stream<IndexInfo> indices =
        stream == null
            ? Stream.ofNullable(transaction.getState().indicesByName().get(name))
            : stream.getIndexUuidsList().stream().map(transaction::getIndex);
    indices
        .filter(index -> needsMark(change, index))
        .filter(
            index ->
                index.getMergedUuidsList().stream()
                    .map(transaction::getIndex)
                    .allMatch(
                        hidden ->
                            appliesTo(change, hidden)
                                || (!change.getIsExpiry()
                                    && DeferredJoins.isDeferredAfter(hidden, tombstone))))
        .forEach(index -> markIndex(transaction, index, tombstone));
  }

  /**
   * Ends each deferred merge into the index {@code name} whose hidden index precedes the {@code
   * min_epoch} of {@code change}. That index stays, and must not keep its target from being
   * deleted.
   */
  private static void releaseSparedIndices(
      Transaction transaction, String name, CatalogChange change) {
    Stream.ofNullable(transaction.getState().indicesByName().get(name))
        .filter(target -> !change.getIsExpiry() && needsMark(change, target))
        .flatMap(target -> target.getMergedUuidsList().stream())
        .map(transaction::getIndex)
        .filter(IndexInfo::getIsJoinDeferred)
        .filter(hidden -> getFirstOrigin(hidden).getEpoch() < change.getMinEpoch())
        .forEach(hidden -> UnfollowedCopies.releaseHiddenIndex(transaction, hidden));
  }

  /** Starts the deletion of index {@code uuid}, which may have another name here. */
  static void markUuid(Transaction transaction, long uuid, CatalogChange tombstone) {
    IndexInfo index = transaction.getState().indices().get(uuid);
    if (index != null && ClusterState.isVisible(index)) {
      markTarget(transaction, index.getName(), tombstone);
    }
  }

  /**
   * Makes a new generation subject to the deletions of its stream that are pending, or that this
   * cluster has yet to learn of. A rollover alone must not revive a stream.
   */
  public static void inheritStreamOrigin(
      ClusterState state, IndexInfo.Builder index, IndexInfo previous) {
    // A stream that outlived a deletion counts as created by it, so that only later ones apply.
    index.setStreamOrigin(
        findTombstone(state, previous)
            .filter(_ -> !previous.hasPendingDeletion())
            .orElse(getFirstOrigin(previous)));
    StreamInfo stream = requireNonNull(state.streams().get(previous.getStream()));
    index.setStreamWasLocal(CatalogChanges.wasOutsideCatalog(state, stream));
    // A generation that this transaction has marked is still frozen until the transaction ends.
    if (previous.hasPendingDeletion()
        && stream.getIndexUuidsList().stream()
            .map(state.indices()::get)
            .allMatch(generation -> generation != null && generation.hasPendingDeletion())) {
      index.setPendingDeletion(previous.getPendingDeletion().toBuilder().clearCheckedShards());
    }
  }

  /** Gives {@code newName} the tombstone of {@code index}, unless it has a later one. */
  public static void copyTombstone(Transaction transaction, IndexInfo index, String newName) {
    ClusterState state = transaction.getState();
    String key = ChangeKeys.forDeletion(newName);
    findLatestDeletion(state, index)
        .filter(
            tombstone ->
                CatalogMarks.ORIGIN_ORDER.compare(
                        tombstone.getOrigin(), CatalogChanges.getOrigin(state, key))
                    > 0)
        .ifPresent(
            tombstone ->
                ReplacedTombstones.putChange(
                    transaction,
                    CatalogChange.newBuilder()
                        .setKey(key)
                        .setOrigin(tombstone.getOrigin())
                        .setIsExpiry(tombstone.getIsExpiry())
                        .setMinEpoch(tombstone.getMinEpoch())
                        .build()));
  }

  /** A check describes one leader's copies, and another cluster's may hold later writes. */
  public static IndexInfo clearChecks(IndexInfo index) {
    return index.hasPendingDeletion()
        ? index.toBuilder()
            .setPendingDeletion(index.getPendingDeletion().toBuilder().clearCheckedShards())
            .build()
        : index;
  }

  public static void applyReport(Transaction transaction, ShardPlacement shard, boolean isWritten) {
    if (!isCheckDue(transaction.getState(), shard)
        || !Leadership.isLeader(transaction.getCluster())) {
      return;
    }
    IndexInfo.Builder index = transaction.getIndex(shard.getKey().getIndexUuid()).toBuilder();
    if (isWritten) {
      index.clearPendingDeletion();
    } else {
      index.getPendingDeletionBuilder().addCheckedShards(shard.getKey().getShard());
    }
    transaction.putIndex(index.build());
    if (!index.hasPendingDeletion()) {
      IndexCopies.removeRepeatedMembers(transaction, List.of(index.getUuid()));
    }
  }

  /** Call it after a tail source of the shard {@code key} was removed, which voids its check. */
  static void onTailRecovered(Transaction transaction, ShardKey key) {
    IndexInfo index = transaction.getIndex(key.getIndexUuid());
    if (index.hasPendingDeletion()) {
      IndexInfo.Builder updated = index.toBuilder();
      updated
          .getPendingDeletionBuilder()
          .clearCheckedShards()
          .addAllCheckedShards(
              index.getPendingDeletion().getCheckedShardsList().stream()
                  .filter(shard -> shard != key.getShard())
                  .toList());
      transaction.putIndex(updated.build());
      startTerm(transaction, transaction.getShard(ShardId.fromKey(key)));
    }
  }

  /** Deletes the indices whose shards are all checked. Scans all indices while any is pending. */
  public static void deleteChecked(Transaction transaction) {
    ClusterState state = transaction.getState();
    if (state.cluster().getCatalog().getPendingIndexCount() == 0
        || !Leadership.isLeader(state.cluster())) {
      return;
    }
    transaction.runMerge(
        () -> {
          state.indicesByName().values().stream()
              .filter(index -> index.getStream().isEmpty() && isChecked(transaction, index))
              .forEach(index -> deletePlainIndex(transaction, index));
          for (IndexInfo hidden : DeferredJoins.listIndices(transaction.getState())) {
            if (isChecked(transaction, hidden)) {
              IndexMerges.cancelMerge(transaction, hidden);
              DeletionHolders.removeIndex(transaction, hidden);
            }
          }
          state.streams().values().forEach(stream -> deleteGenerations(transaction, stream));
        });
    MergedWriteTargets.replaceDeletedTargets(transaction, state);
  }

  /** A {@link DeferredJoins#isSuccessor successor} takes the name, and the longer policy. */
  private static void deletePlainIndex(Transaction transaction, IndexInfo index) {
    ClusterState before = transaction.getState();
    List<IndexInfo> successors =
        index.getMergedUuidsList().stream()
            .map(transaction::getIndex)
            .filter(hidden -> DeferredJoins.isSuccessor(hidden, index))
            .toList();
    successors.forEach(hidden -> IndexMerges.cancelMerge(transaction, hidden));
    DeletionHolders.removeIndex(transaction, transaction.getIndex(index.getUuid()));
    if (successors.isEmpty()) {
      return;
    }
    Aliases.restoreLaterChanges(
        transaction, before, index.getName(), index.getPendingDeletion().getOrigin());
    IndexMerges.releaseOrphans(transaction);
    for (IndexInfo successor : successors) {
      new RetentionGuard(transaction, before)
          .extendPolicy(
              successor.getUuid(), RetentionGuard.getEffectivePolicyName(before, successor));
    }
  }

  /** Waits for all generations, because the stream needs a write index if any of them remains. */
  private static void deleteGenerations(Transaction transaction, StreamInfo stream) {
    List<IndexInfo> pending =
        stream.getIndexUuidsList().stream()
            .map(transaction::getIndex)
            .filter(IndexInfo::hasPendingDeletion)
            .toList();
    if (!pending.stream().allMatch(index -> isChecked(transaction, index))) {
      return;
    }
    if (pending.size() == stream.getIndexUuidsCount()) {
      Aliases.removeDeletedTarget(transaction, stream.getName());
    } else if (transaction.getWriteIndex(stream).hasPendingDeletion()) {
      Streams.appendWriteIndex(transaction, stream);
    }
    pending.forEach(index -> DeletionHolders.removeIndex(transaction, index));
  }

  private static boolean isChecked(Transaction transaction, IndexInfo index) {
    return !index.hasFollow()
        && index.getPendingDeletion().getCheckedShardsCount() == index.getShardCount()
        && !DeletionHolders.awaitsTail(transaction, index);
  }

  private static boolean needsMark(CatalogChange tombstone, IndexInfo index) {
    IndexOrigin pending = index.getPendingDeletion().getOrigin();
    return appliesTo(tombstone, index)
        && CatalogMarks.ORIGIN_ORDER.compare(pending, tombstone.getOrigin()) < 0;
  }

  private static boolean appliesTo(CatalogChange tombstone, IndexInfo index) {
    IndexOrigin origin = getFirstOrigin(index);
    // It spares the earlier copies of an unfollowed index, which a later leader has joined with it.
    boolean predatesJoin =
        tombstone.getMinEpoch() != 0 && tombstone.getOrigin().getEpoch() < index.getUnitedEpoch();
    return origin.getEpoch() >= tombstone.getMinEpoch()
        && !predatesJoin
        && CatalogMarks.ORIGIN_ORDER.compare(origin, tombstone.getOrigin()) < 0;
  }

  public static IndexOrigin getFirstOrigin(IndexInfo index) {
    // Version 0 is that of a local stream, and earlier releases kept it at a promotion.
    return index.getStreamOrigin().getVersion() > 0 ? index.getStreamOrigin() : index.getOrigin();
  }

  private static void markIndex(Transaction transaction, IndexInfo index, IndexOrigin origin) {
    IndexInfo.Builder marked = index.toBuilder();
    marked.getPendingDeletionBuilder().setOrigin(origin).clearCheckedShards();
    transaction.putIndex(marked.build());
    transaction.listShards(index).forEach(shard -> startTerm(transaction, shard));
  }

  private static void startTerm(Transaction transaction, ShardPlacement shard) {
    transaction.putShard(ShardReconciler.startTerm(shard.toBuilder(), shard.getPrimary()));
  }
}
