package dev.convoy.protocol.controller.restore;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RetryWindowInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.ConflictStreamName;
import dev.convoy.protocol.controller.catalog.Indices;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.lifecycle.IndexAges;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.IndexRenames;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.protocol.controller.merge.RestoredConflicts;
import dev.convoy.protocol.controller.merge.UnindexedPaths;
import dev.convoy.protocol.controller.placement.ShardReconciler;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Restore;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Enters the result of a {@link Restore} into the catalog. Each index is a new one, with an origin
 * after every tombstone, and differs from an empty one only in its commits and its source UUID.
 */
public final class RestoredIndices {
  private RestoredIndices() {}

  static void publish(Transaction transaction, Restore restore) {
    // The source may have given out further sequence numbers and ids in the current incarnation.
    Incarnations.beginAbove(transaction, findMaxIncarnation(transaction.getCluster(), restore));
    Map<Long, Long> uuidsBySnapshotUuid = new LinkedHashMap<>();
    IndexInfo previous = null;
    for (DetachedIndex target : restore.indices()) {
      IndexInfo index = describeIndex(transaction, target, previous, uuidsBySnapshotUuid);
      if (target.getIsLocal()) {
        transaction.putIndex(index);
        ShardReconciler.startTerms(transaction, index);
        // The voters are the source's, which may have been in the middle of a replacement.
        transaction.listShards(index).forEach(shard -> transaction.queueRepair(shard.getKey()));
      } else {
        Indices.add(transaction, index, previous);
      }
      transaction.removeDetachedIndex(index.getUuid());
      Command unindexed =
          UnindexedPaths.findMissingCommand(
              transaction.getState(), index.getUuid(), Set.copyOf(target.getUnindexedPathsList()));
      if (unindexed != null) {
        UnindexedPaths.record(transaction, unindexed.getRecordUnindexedValues());
      }
      for (ShardPlacement shard : transaction.listShards(index)) {
        StoredCommit commit = target.getShards(shard.getKey().getShard()).getCommit();
        if (!commit.getManifestKey().isEmpty()) {
          transaction.putShard(shard.toBuilder().setCommit(commit));
        }
        transaction.getCounts().setSize(shard, commit.getSizeBytes());
      }
      uuidsBySnapshotUuid.put(target.getRestore().getSnapshotIndexUuid(), index.getUuid());
      previous = index;
    }
    DetachedIndex first = restore.indices().getFirst();
    if (first.hasStream()) {
      StreamInfo stream =
          first.getStream().toBuilder().addAllIndexUuids(uuidsBySnapshotUuid.values()).build();
      transaction.putStream(stream);
      Streams.appendWriteIndex(transaction, stream);
      if (stream.getName().equals(ConflictStreamName.NAME)) {
        RestoredConflicts.removeRecords(transaction);
      }
    }
    Set<String> holders =
        IndexCopies.listHolders(transaction.getState(), uuidsBySnapshotUuid.values());
    for (String alias : first.getAliasesList()) {
      if (Collections.disjoint(
          holders, CatalogChanges.listAliasTargets(transaction.getState(), alias))) {
        joinAlias(transaction, restore, alias);
      }
    }
    Indices.checkShardLimit(transaction);
  }

  /**
   * Returns whether {@code stream} has a copy of one of the {@code adopted} generations. Merging
   * the two streams would then show its events twice.
   */
  public static boolean repeatsGeneration(
      ClusterState state, StreamInfo stream, List<IndexInfo> adopted) {
    Set<Long> sourceUuids =
        adopted.stream().map(ClusterState::getSourceUuid).collect(Collectors.toSet());
    return stream.getIndexUuidsList().stream()
        .map(state.indices()::get)
        .map(ClusterState::getSourceUuid)
        .anyMatch(sourceUuids::contains);
  }

  /**
   * An only member takes writes without a flag, which a second member would end. It gets the flag
   * if it cannot have shared the alias with the source, since the alias otherwise just regains its
   * form.
   */
  private static void joinAlias(Transaction transaction, Restore restore, String alias) {
    DetachedIndex first = restore.indices().getFirst();
    String writeTarget = Aliases.findWriteTarget(transaction.getState(), alias);
    boolean keepsWrites =
        writeTarget != null && keepsWrites(transaction.getState(), restore, alias, writeTarget);
    Aliases.addRestoredTarget(
        transaction,
        alias,
        restore.getTargetName(),
        first.getWriteFlagsMap().get(alias),
        keepsWrites ? writeTarget : null);
  }

  private static boolean keepsWrites(
      ClusterState state, Restore restore, String alias, String writeTarget) {
    DetachedIndex first = restore.indices().getFirst();
    boolean wasUnshared = first.getUnsharedAliasesList().contains(alias);
    // A former member joins anew when it is restored, and the last of several deleted members was
    // the only one at its deletion.
    boolean isNewMember =
        hasRestoredIndex(state, writeTarget)
            ? wasUnshared && !restore.getRepository().equals(DeletedSnapshot.REPOSITORY)
            : wasUnshared || Aliases.hasJoinedSince(state, alias, writeTarget, first);
    return isNewMember || writeTarget.equals(first.getRestore().getSourceName());
  }

  private static boolean hasRestoredIndex(ClusterState state, String name) {
    StreamInfo stream = state.streams().get(name);
    IndexInfo oldest =
        stream == null
            ? state.indicesByName().get(name)
            : state.indices().get(stream.getIndexUuids(0));
    return oldest != null && oldest.getSourceUuid() != 0;
  }

  /** Copies what describes the documents, and nothing of the source's merges or roles. */
  private static IndexInfo describeIndex(
      Transaction transaction,
      DetachedIndex target,
      @Nullable IndexInfo previous,
      Map<Long, Long> uuidsBySnapshotUuid) {
    IndexInfo source = target.getIndex();
    IndexInfo.Builder index =
        Indices.describeNewIndex(
                transaction, LocalSettings.getCatalogSettings(source), source.getShardCount())
            .setUuid(source.getUuid())
            .setSourceUuid(source.getSourceUuid())
            .setUsesLocalIncarnations(source.getUsesLocalIncarnations())
            .addAllFormerUuids(source.getFormerUuidsList())
            .setName(IndexRenames.selectFreeName(transaction.getState(), source.getName(), source))
            .setStream(source.getStream())
            .setShardCount(source.getShardCount())
            .setMappingJson(source.getMappingJson())
            .setMappingVersion(source.getMappingVersion())
            .setPlacementGroup(source.getPlacementGroup())
            .setCreatedMillis(source.getCreatedMillis())
            .setCreatedRunningMillis(RunningTime.getCreatedMillis(source))
            .setRetentionStartRunningMillis(transaction.getRunningMillis());
    LocalSettings.inherit(index, source);
    if (source.hasSeparateUntil()) {
      // The restored deletes keep their limits, and every later delete has none.
      index.setSeparateUntil(
          Collections.min(
              List.of(
                  source.getSeparateUntil(), CatalogMarks.getBranchStart(transaction.getCluster())),
              CatalogMarks.ORIGIN_ORDER));
    }
    if (!target.hasStream()) {
      String sourceName = target.getRestore().getSourceName();
      return index
          .setIsUnwrittenCopy(!sourceName.isEmpty() && !sourceName.equals(source.getName()))
          .build();
    }
    if (RunningTime.isRolledOver(source)) {
      index
          .setRolledOverMillis(source.getRolledOverMillis())
          .setRolledOverRunningMillis(RunningTime.getRolledOverMillis(source))
          .addAllFinishedShards(source.getFinishedShardsList())
          .setTimeRanges(source.getTimeRanges());
    } else {
      IndexAges.markRolledOver(transaction, index);
    }
    if (source.hasRetryWindow()) {
      RetryWindowInfo.Builder window = index.getRetryWindowBuilder();
      source.getRetryWindow().getIndexUuidsList().stream()
          .flatMap(uuid -> Stream.ofNullable(uuidsBySnapshotUuid.get(uuid)))
          .forEach(window::addIndexUuids);
    }
    if (previous != null) {
      index.setStreamOrigin(PendingDeletions.getFirstOrigin(previous));
    }
    return index.setCreatedByRecovery(source.getCreatedByRecovery()).build();
  }

  /**
   * Returns an epoch that no restored operation exceeds. Even this cluster's own snapshot can be
   * from a later one, because a join lowers the epoch.
   */
  static long findMaxEpoch(Restore restore) {
    // A commit of the first release has no marks, but its index has the epoch of its last role.
    LongStream unmarkedEpochs =
        restore.indices().stream()
            .filter(
                target ->
                    target.getShardsList().stream()
                        .map(DetachedIndex.Shard::getCommit)
                        .anyMatch(commit -> commit.getEnd() > 0 && !commit.hasMarks()))
            .map(DetachedIndex::getIndex)
            .mapToLong(index -> Math.max(index.getRoleEpoch(), index.getOrigin().getEpoch()));
    return LongStream.concat(streamBranches(restore).mapToLong(Branch::epoch), unmarkedEpochs)
        .max()
        .orElse(0);
  }

  /** Returns the highest epoch in the stored commits of the restored indices. */
  static long findMaxPublishedEpoch(Transaction transaction) {
    return transaction.getState().unfrozenIndices().values().stream()
        .filter(index -> index.getSourceUuid() != 0 && !ClusterState.isDeleted(index))
        .flatMap(index -> transaction.listShards(index).stream())
        .flatMap(shard -> HighWaterMarks.fromCommit(shard.getCommit()).getEnds().keySet().stream())
        .mapToLong(Branch::epoch)
        .max()
        .orElse(0);
  }

  private static Stream<Branch> streamBranches(Restore restore) {
    return restore
        .streamShards()
        .flatMap(shard -> HighWaterMarks.fromCommit(shard.getCommit()).getEnds().keySet().stream());
  }

  private static long findMaxIncarnation(ClusterInfo cluster, Restore restore) {
    return streamBranches(restore)
        .filter(branch -> branch.epoch() == cluster.getEpoch())
        .mapToLong(Branch::incarnation)
        .max()
        .orElse(0);
  }
}
