package dev.convoy.protocol.controller.restore;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.FinalEnds;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.placement.ShardReconciler;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Interval;
import dev.convoy.protocol.controller.state.RunningClock;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Restore;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Keeps a {@link DeletedSnapshot} of each stream or index that this cluster deletes as the leader,
 * for the undelete period. The snapshots are outside the catalog, so no merge or mirror sees them.
 *
 * <p>A deletion begins a term in each shard. Its primary knows of the deletion and takes no write,
 * so a commit that reaches the log which it has inherited is final. Until then, {@link
 * RetainedDeletions} keeps the copies.
 */
public final class DeletedIndices {
  /** Above this count of detached indices, the oldest snapshots expire early. */
  static final int MAX_INDEX_COUNT = 100_000;

  private static final long EXPIRY_INTERVAL_MILLIS = 1_000;

  private final Interval expiryInterval = new Interval(EXPIRY_INTERVAL_MILLIS);

  /** Call it before the deletion of stream {@code name}, which reports a missing stream. */
  public static void recordStream(Transaction transaction, String name, boolean isPurged) {
    StreamInfo stream = transaction.getState().streams().get(name);
    if (stream != null) {
      recordIndices(
          transaction,
          name,
          stream.getIndexUuidsList().stream().map(transaction::getIndex).toList(),
          isPurged);
    }
  }

  /** Call it before the deletion of index {@code uuid}, which reports a missing index. */
  public static void recordIndex(Transaction transaction, long uuid, boolean isPurged) {
    IndexInfo index = transaction.getState().findIndex(uuid);
    if (index != null) {
      recordIndices(transaction, index.getName(), List.of(index), isPurged);
    }
  }

  static void recordFinalEnds(Transaction transaction, FinalEnds report) {
    for (FinalEnds.Shard reported : report.getShardsList()) {
      ShardId shardId = ShardId.fromKey(reported.getKey());
      ClusterState state = transaction.getState();
      ShardPlacement placement = state.shards().get(shardId);
      if (placement == null
          || !DeletedSnapshot.awaitsUpload(state, shardId.indexUuid())
          || placement.getTerm() != reported.getTerm()
          || placement.getCommit().getEnd() < reported.getEnd()
          || placement.getDamagedObjectsCount() > 0) {
        continue;
      }
      DetachedIndex.Builder updated =
          requireNonNull(state.detachedIndices().get(shardId.indexUuid())).toBuilder();
      if (!updated.getShards(shardId.shard()).getIsFinal()) {
        updated.getShardsBuilder(shardId.shard()).setCommit(placement.getCommit()).setIsFinal(true);
        transaction.putDetachedIndex(updated.build());
      }
    }
  }

  static void purgeSnapshot(Transaction transaction, String name) {
    removeSnapshot(transaction, DeletedSnapshot.resolveName(transaction.getState(), name));
  }

  /** Removes the expired snapshots, except those that a restore is reading. */
  public void removeExpiredIfDue(Transaction transaction) {
    ClusterState state = transaction.getState();
    if (state.detachedIndices().isEmpty()
        || !expiryInterval.isDue(transaction.getRunningMillis())) {
      return;
    }
    long maxDeletedMillis =
        transaction.getRunningMillis()
            - ClusterSettings.getUndeletePeriod(state.cluster()).toMillis();
    if (state.detachedIndices().size() <= MAX_INDEX_COUNT
        && state.detachedIndices().values().stream()
            .noneMatch(
                index -> index.hasDeletion() && index.getRunningMillis() <= maxDeletedMillis)) {
      return;
    }
    Map<String, DeletedSnapshot> unused = DeletedSnapshot.listSnapshots(state);
    Restore.listRestores(state).values().stream()
        .filter(Restore::isRunning)
        .forEach(restore -> unused.remove(restore.getSnapshotName()));
    ToLongFunction<DeletedSnapshot> deletedMillis =
        snapshot -> snapshot.indices().getFirst().getRunningMillis();
    for (DeletedSnapshot snapshot :
        unused.values().stream().sorted(Comparator.comparingLong(deletedMillis)).toList()) {
      if (deletedMillis.applyAsLong(snapshot) <= maxDeletedMillis
          || transaction.getState().detachedIndices().size() > MAX_INDEX_COUNT) {
        removeSnapshot(transaction, snapshot);
      }
    }
  }

  private static void removeSnapshot(Transaction transaction, DeletedSnapshot snapshot) {
    snapshot
        .indices()
        .forEach(index -> transaction.removeDetachedIndex(index.getIndex().getUuid()));
  }

  private static void recordIndices(
      Transaction transaction, String deletedName, List<IndexInfo> indices, boolean isPurged) {
    ClusterState state = transaction.getState();
    if (isPurged || !isUndeleteEnabled(state)) {
      // An index that has returned in a merge may still have the snapshot of its first deletion.
      indices.forEach(index -> transaction.removeDetachedIndex(index.getUuid()));
      return;
    }
    RunningClock.storeTime(transaction);
    String target = ClusterState.getAccessName(indices.getFirst());
    DetachedIndex.Builder common =
        DetachedIndex.newBuilder()
            .setSnapshot(DeletedSnapshot.formatName(deletedName, indices.getLast().getUuid()))
            .setRunningMillis(transaction.getRunningMillis())
            .setIndexCount(indices.size());
    StreamInfo stream = state.streams().get(indices.getFirst().getStream());
    if (stream != null) {
      common.setStream(DeletedSnapshot.describeStream(stream));
    }
    common.mergeFrom(
        Aliases.describeMemberships(state)
            .getOrDefault(target, DetachedIndex.getDefaultInstance()));
    for (int position = 0; position < indices.size(); position++) {
      IndexInfo index = indices.get(position);
      DetachedIndex.Builder detached = common.clone().setIndex(index).setPosition(position);
      detached
          .getDeletionBuilder()
          .setWallMillis(transaction.getNowMillis())
          .setWasIncomplete(
              Completeness.mayLackWrites(state.cluster(), index) || index.getMergePending());
      for (ShardPlacement shard : transaction.listShards(index)) {
        detached.addShardsBuilder().setCommit(shard.getCommit());
        transaction.putShard(ShardReconciler.startTerm(shard.toBuilder(), shard.getPrimary()));
      }
      transaction.putDetachedIndex(detached.build());
    }
  }

  /** Only a leader restores, and a restore copies objects. */
  private static boolean isUndeleteEnabled(ClusterState state) {
    return Capability.RESTORES.isActive(state.cluster())
        && Leadership.isLeader(state.cluster())
        && ClusterSettings.getUndeletePeriod(state.cluster()).isPositive()
        && state.nodes().values().stream().anyMatch(NodeInfo::getHasObjectStore);
  }
}
