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
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.SplitNames;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.placement.ShardReconciler;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Interval;
import dev.convoy.protocol.controller.state.RunningClock;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.replication.log.Quorum;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Restore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Keeps a {@link DeletedSnapshot} of each stream or index that this cluster deletes as the leader,
 * for the undelete period. The snapshots are outside the catalog, so no merge or mirror sees them.
 *
 * <p>A deletion begins a term in each shard. Its primary knows of the deletion and takes no write,
 * so a commit that reaches the log which it has inherited is final. Until then, {@link
 * RetainedDeletions} keeps the copies. Without an object store it keeps them for the whole period,
 * unless their disks run low.
 */
public final class DeletedIndices {
  /** Above this count of detached indices, the oldest snapshots expire early. */
  static final int MAX_INDEX_COUNT = 100_000;

  private static final System.Logger LOGGER = System.getLogger(DeletedIndices.class.getName());
  private static final long EXPIRY_INTERVAL_MILLIS = 1_000;

  /** Each interval ends the oldest tenth of the local snapshots on low disks, and at least one. */
  private static final int LOW_DISK_EXPIRY_DIVISOR = 10;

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
          || placement.getTerm() != reported.getTerm()) {
        continue;
      }
      DetachedIndex.Builder updated =
          requireNonNull(state.detachedIndices().get(shardId.indexUuid())).toBuilder();
      boolean isStored =
          placement.getCommit().getEnd() >= reported.getLog().getEnd()
              && placement.getDamagedObjectsCount() == 0;
      if (updated.getShards(shardId.shard()).getIsFinal() || !(isStored || updated.getIsLocal())) {
        continue;
      }
      DetachedIndex.Shard.Builder shard = updated.getShardsBuilder(shardId.shard());
      if (updated.hasRestore()) {
        LocalRestores.finishShard(transaction, placement, shard, reported.getLog());
      } else {
        shard
            .setCommit(updated.getIsLocal() ? reported.getLog() : placement.getCommit())
            .setIsFinal(true);
      }
      transaction.putDetachedIndex(updated.build());
    }
  }

  static void purgeSnapshot(Transaction transaction, String name) {
    removeSnapshot(transaction, DeletedSnapshot.resolveName(transaction.getState(), name));
  }

  /**
   * Removes the snapshots that have expired, except those that a restore is reading, and the local
   * ones that have lost their copies or fill a disk. A snapshot also expires once the mappings that
   * only later ones have exceed {@code maxMappingBytes}.
   */
  public void removeExpiredIfDue(Transaction transaction, long maxMappingBytes) {
    if (transaction.getState().detachedIndices().isEmpty()
        || !expiryInterval.isDue(transaction.getRunningMillis())) {
      return;
    }
    recordStoredCommits(transaction);
    ClusterState state = transaction.getState();
    long maxDeletedMillis =
        transaction.getRunningMillis()
            - ClusterSettings.getUndeletePeriod(state.cluster()).toMillis();
    Set<String> lowDiskNodes =
        state.nodes().values().stream()
            .filter(node -> node.getAlive() && node.getDiskLevel() != NodeInfo.DiskLevel.NORMAL)
            .map(NodeInfo::getName)
            .collect(Collectors.toSet());
    Predicate<DetachedIndex> mayExpireEarly =
        index ->
            index.getIsLocal()
                && (!lowDiskNodes.isEmpty()
                    || !DeletedSnapshot.hasCopies(state, index.getIndex().getUuid()));
    if (state.detachedIndices().size() <= MAX_INDEX_COUNT
        && new RetainedMappings(state).addIndices(state.detachedIndices().values())
            <= maxMappingBytes
        && state.detachedIndices().values().stream()
            .filter(DetachedIndex::hasDeletion)
            .noneMatch(mayExpireEarly.or(index -> index.getRunningMillis() <= maxDeletedMillis))) {
      return;
    }
    Map<String, DeletedSnapshot> unused = DeletedSnapshot.listSnapshots(state);
    Restore.listRestores(state).values().stream()
        .filter(Restore::isRunning)
        .forEach(restore -> unused.remove(restore.getSnapshotName()));
    ToLongFunction<DeletedSnapshot> deletedMillis =
        snapshot -> snapshot.indices().getFirst().getRunningMillis();
    List<DeletedSnapshot> onLowDisks = new ArrayList<>();
    List<DeletedSnapshot> oldestFirst =
        unused.values().stream().sorted(Comparator.comparingLong(deletedMillis)).toList();
    for (DeletedSnapshot snapshot :
        removeAboveMappingLimit(transaction, oldestFirst, maxMappingBytes)) {
      if (deletedMillis.applyAsLong(snapshot) <= maxDeletedMillis) {
        removeSnapshot(transaction, snapshot);
      } else if (transaction.getState().detachedIndices().size() > MAX_INDEX_COUNT) {
        expireEarly(
            transaction, snapshot, "there are over " + MAX_INDEX_COUNT + " deleted indices");
      } else if (snapshot.lacksCopies(state)) {
        expireEarly(
            transaction,
            snapshot,
            "a full disk, a limit of the catalog or a change of role has removed its copies");
      } else if (snapshot.isLocal() && hasCopyOn(transaction, snapshot, lowDiskNodes)) {
        onLowDisks.add(snapshot);
      }
    }
    for (DeletedSnapshot snapshot :
        onLowDisks.subList(0, Math.ceilDiv(onLowDisks.size(), LOW_DISK_EXPIRY_DIVISOR))) {
      expireEarly(
          transaction, snapshot, "the nodes " + lowDiskNodes + " are below [limits.low_free_disk]");
    }
  }

  /** Returns the snapshots that remain. */
  private static List<DeletedSnapshot> removeAboveMappingLimit(
      Transaction transaction, List<DeletedSnapshot> oldestFirst, long maxMappingBytes) {
    var mappings = new RetainedMappings(transaction.getState());
    int firstKept = oldestFirst.size();
    for (long keptBytes = 0; firstKept > 0 && keptBytes <= maxMappingBytes; ) {
      keptBytes = mappings.addIndices(oldestFirst.get(--firstKept).indices());
    }
    for (DeletedSnapshot snapshot : oldestFirst.subList(0, firstKept)) {
      expireEarly(
          transaction, snapshot, "the mappings of later ones exceed " + maxMappingBytes + " bytes");
    }
    return oldestFirst.subList(firstKept, oldestFirst.size());
  }

  /** A snapshot that loses its copies during the verification of a commit keeps that commit. */
  private static void recordStoredCommits(Transaction transaction) {
    ClusterState state = transaction.getState();
    for (DetachedIndex detached : state.detachedIndices().values()) {
      if (detached.getIsLocal()
          || !DeletedSnapshot.lacksFinalCommit(detached)
          || !DeletedSnapshot.awaitsUpload(state, detached.getIndex().getUuid())) {
        continue;
      }
      DetachedIndex.Builder updated = detached.toBuilder();
      for (ShardPlacement placement : transaction.listShards(detached.getIndex())) {
        DetachedIndex.Shard.Builder shard = updated.getShardsBuilder(placement.getKey().getShard());
        if (!shard.getIsFinal() && placement.getCommit().getEnd() > shard.getCommit().getEnd()) {
          shard.setCommit(placement.getCommit());
        }
      }
      if (!updated.build().equals(detached)) {
        transaction.putDetachedIndex(updated.build());
      }
    }
  }

  private static boolean hasCopyOn(
      Transaction transaction, DeletedSnapshot snapshot, Set<String> nodeNames) {
    return snapshot.indices().stream()
        .flatMap(index -> transaction.listShards(index.getIndex()).stream())
        .anyMatch(shard -> !Collections.disjoint(Quorum.listHolders(shard), nodeNames));
  }

  private static void expireEarly(Transaction transaction, DeletedSnapshot snapshot, String cause) {
    LOGGER.log(
        System.Logger.Level.WARNING,
        "snapshot [{0}] expires early, because {1}",
        snapshot.getName(),
        cause);
    removeSnapshot(transaction, snapshot);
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
            .setIndexCount(indices.size())
            .setIsLocal(state.nodes().values().stream().noneMatch(NodeInfo::getHasObjectStore));
    StreamInfo stream = state.streams().get(indices.getFirst().getStream());
    if (stream != null) {
      common.setStream(DeletedSnapshot.describeStream(stream));
    }
    common.mergeFrom(
        Aliases.describeMemberships(state)
            .getOrDefault(target, DetachedIndex.getDefaultInstance()));
    boolean isSplit =
        deletedName.equals(target)
            && new SplitNames(state).findOmission(() -> Set.of(target)) != null;
    for (int position = 0; position < indices.size(); position++) {
      IndexInfo index = indices.get(position);
      DetachedIndex.Builder detached =
          common
              .clone()
              .setIndex(index)
              .addAllUnindexedPaths(DeletedSnapshot.listUnindexedPaths(state, index))
              .setPosition(position);
      detached
          .getDeletionBuilder()
          .setWallMillis(transaction.getNowMillis())
          .setWasIncomplete(
              isSplit
                  || Completeness.mayLackWrites(state.cluster(), index)
                  || index.getMergePending());
      for (ShardPlacement shard : transaction.listShards(index)) {
        detached
            .addShardsBuilder()
            .setCommit(common.getIsLocal() ? StoredCommit.getDefaultInstance() : shard.getCommit());
        transaction.putShard(ShardReconciler.startTerm(shard.toBuilder(), shard.getPrimary()));
      }
      transaction.putDetachedIndex(detached.build());
    }
  }

  /** Only a leader restores. */
  private static boolean isUndeleteEnabled(ClusterState state) {
    return Capability.RESTORES.isActive(state.cluster())
        && Leadership.isLeader(state.cluster())
        && ClusterSettings.getUndeletePeriod(state.cluster()).isPositive()
        && state.nodes().values().stream()
            .anyMatch(node -> node.getHasObjectStore() || node.getRestoresFromCopies());
  }
}
