package dev.convoy.protocol.controller.restore;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.FailRestore;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RestoredCommits;
import dev.convoy.model.proto.StartRestore;
import dev.convoy.protocol.controller.catalog.BackingIndexNames;
import dev.convoy.protocol.controller.catalog.ConflictStreamName;
import dev.convoy.protocol.controller.catalog.Indices;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.lifecycle.IndexAges;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Interval;
import dev.convoy.protocol.controller.state.Transaction;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Repositories;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.snapshot.StoredSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Runs each {@link Restore}. It reserves new UUIDs as detached indices, whose objects no sweep
 * deletes. Nodes then copy the commits, and one transaction publishes the result. The catalog is
 * unchanged until then, so a failure has nothing to undo. See also {@link LocalRestores}.
 */
public final class Restores {
  /** A failed restore stays listed for this long. */
  static final Duration FAILURE_RETENTION = Duration.ofHours(1);

  /** Counts the running and the failed restores. The oldest failure makes room for a new one. */
  static final int MAX_RESTORE_COUNT = 10_000;

  private static final long CHECK_INTERVAL_MILLIS = 200;

  private static final long EPOCH_CHECK_INTERVAL_MILLIS = 10_000;

  private final Interval checkInterval = new Interval(CHECK_INTERVAL_MILLIS);
  private final Interval epochCheckInterval = new Interval(EPOCH_CHECK_INTERVAL_MILLIS);

  static void failRestore(Transaction transaction, FailRestore request) {
    Restore restore = Restore.listRestores(transaction.getState()).get(request.getId());
    if (restore != null && restore.isRunning()) {
      recordFailure(transaction, restore, request.getReason());
    }
  }

  /**
   * Moves the leader above the epochs of its restored indices, so that later writes order after the
   * restored ones. Release 0.4.0 published some without waiting for that.
   */
  public void raiseEpochIfDue(Transaction transaction) {
    if (Leadership.isLeader(transaction.getCluster())
        && epochCheckInterval.isDue(transaction.getRunningMillis())) {
      long epoch = RestoredIndices.findMaxPublishedEpoch(transaction);
      if (epoch > transaction.getCluster().getEpoch()) {
        Leadership.resign(transaction, epoch);
      }
    }
  }

  /** Publishes the restores whose commits are copied, and ends those that cannot succeed. */
  public void advanceIfDue(Transaction transaction) {
    if (transaction.getState().detachedIndices().isEmpty()
        || !checkInterval.isDue(transaction.getRunningMillis())) {
      return;
    }
    for (Restore restore : Restore.listRestores(transaction.getState()).values()) {
      if (restore.isRunning()) {
        try {
          transaction.runAtomically(
              transaction.getNowMillis(), _ -> advanceRestore(transaction, restore));
        } catch (ConvoyException refusal) {
          recordFailure(transaction, restore, refusal.getReason());
        }
      } else if (transaction.getRunningMillis() - restore.indices().getFirst().getRunningMillis()
          >= FAILURE_RETENTION.toMillis()) {
        removeRestore(transaction, restore);
      }
    }
  }

  private static void advanceRestore(Transaction transaction, Restore restore) {
    checkLeader(transaction, restore.getTargetName());
    restore.indices().forEach(target -> checkSource(transaction.getState(), target));
    long sourceEpoch = RestoredIndices.findMaxEpoch(restore);
    if (sourceEpoch > transaction.getCluster().getEpoch()) {
      // Later writes must order after the restored ones. This leader then succeeds itself.
      Leadership.resign(transaction, sourceEpoch);
      return;
    }
    if (!transaction.isCatalogBlocked()
        && restore.streamShards().allMatch(DetachedIndex.Shard::getIsFinal)) {
      checkTarget(transaction, restore);
      var _ = transaction.runCommand(() -> RestoredIndices.publish(transaction, restore));
    }
  }

  static void startRestore(Transaction transaction, StartRestore request) {
    ClusterState state = transaction.getState();
    Map<Long, Restore> restores = Restore.listRestores(state);
    if (restores.containsKey(request.getId())) {
      return;
    }
    List<DetachedIndex> sources =
        request.getRepository().isEmpty()
            ? listDeletedSources(state, request)
            : listStoredSources(transaction, request);
    checkLeader(transaction, request.getTarget());
    if (!sources.getFirst().getStream().getName().equals(request.getTarget())) {
      ConflictStreamName.checkUnreserved(request.getTarget());
    }
    if (restores.values().stream()
        .anyMatch(
            other -> other.isRunning() && other.getTargetName().equals(request.getTarget()))) {
      throw new ConvoyException(
          ErrorCode.RESOURCE_ALREADY_EXISTS,
          "[%s] is already being restored".formatted(request.getTarget()));
    }
    if (restores.size() >= MAX_RESTORE_COUNT) {
      removeRestore(
          transaction,
          restores.values().stream()
              .filter(other -> !other.isRunning())
              .min(Comparator.comparingLong(other -> other.indices().getFirst().getRunningMillis()))
              .orElseThrow(
                  () ->
                      ConvoyException.overloaded(
                          MAX_RESTORE_COUNT + " restores are already running")));
    }
    List<DetachedIndex> targets = new ArrayList<>();
    for (DetachedIndex source : sources) {
      targets.add(createTarget(transaction, request, source));
      transaction.putDetachedIndex(targets.getLast());
    }
    checkTarget(transaction, new Restore(targets));
    if (targets.getFirst().getIsLocal()) {
      LocalRestores.placeTargets(transaction, targets);
    }
  }

  private static List<DetachedIndex> listDeletedSources(ClusterState state, StartRestore request) {
    DeletedSnapshot snapshot = DeletedSnapshot.resolveName(state, request.getSnapshot());
    if (snapshot.lacksCopies(state)) {
      throw DeletedSnapshot.createMissingError(request.getSnapshot());
    }
    DeletedSnapshot.State snapshotState = snapshot.getState(state);
    if (snapshotState != DeletedSnapshot.State.SUCCESS && !request.getAllowsPartial()) {
      throw snapshotState == DeletedSnapshot.State.PARTIAL
          ? DeletedSnapshot.createPartialError(snapshot.getName())
          : ConvoyException.shardUnavailable(
              "the last writes of snapshot [%s] are not stored yet; retry, or set [partial]"
                  .formatted(snapshot.getName()));
    }
    return snapshot.indices();
  }

  private static List<DetachedIndex> listStoredSources(
      Transaction transaction, StartRestore request) {
    var _ = Repositories.getRepository(transaction.getState(), request.getRepository());
    if (transaction.getState().nodes().values().stream().noneMatch(NodeInfo::getHasObjectStore)) {
      throw createRestoreError("a restore from a repository needs a data node with [object_store]");
    }
    int level = FeatureLevel.getActiveNumber(transaction.getCluster());
    if (request.getSourceCluster().getFeatureLevel() > level) {
      throw createRestoreError(
          "snapshot [%s] needs feature level %d, but this cluster has %d"
              .formatted(
                  request.getSnapshot(), request.getSourceCluster().getFeatureLevel(), level));
    }
    return StoredSnapshot.expandMappings(request.getSourcesList());
  }

  private static DetachedIndex createTarget(
      Transaction transaction, StartRestore request, DetachedIndex source) {
    IndexInfo index = source.getIndex();
    DetachedIndex.Builder target =
        source.toBuilder().setRunningMillis(transaction.getRunningMillis());
    target
        .getRestoreBuilder()
        .setId(request.getId())
        .setRepository(
            request.getRepository().isEmpty()
                ? DeletedSnapshot.REPOSITORY
                : request.getRepository())
        .setSnapshotIndexUuid(index.getUuid())
        .setSourceName(ClusterState.getAccessName(index))
        .setGeneration(transaction.getPendingVersion());
    target
        .getShardsBuilderList()
        .forEach(
            shard ->
                shard.setIsFinal(
                    shard.getCommit().getManifestKey().isEmpty()
                        && shard.getCommit().getEnd() == 0));
    IndexInfo.Builder renamed =
        target
            .getIndexBuilder()
            .setUuid(transaction.generateIndexUuid(uuid -> uuid))
            .setSourceUuid(ClusterState.getSourceUuid(index))
            .addAllFormerUuids(index.getMergedUuidsList())
            .addFormerUuids(index.getUuid());
    if (source.hasStream()) {
      target.getStreamBuilder().setName(request.getTarget());
      // The names of a recovered stream's generations show which name it splits.
      if (!request.getTarget().equals(index.getStream())) {
        renamed
            .setStream(request.getTarget())
            .setName(BackingIndexNames.replaceStreamName(index.getName(), request.getTarget()));
      }
    } else {
      renamed.setName(request.getTarget());
    }
    if (!request.getRepository().isEmpty()) {
      target.setIndex(
          IndexAges.convertTimes(
              transaction,
              request.getSourceCluster(),
              LocalSettings.removeOverrides(renamed.build())));
    }
    return (request.getIncludesAliases()
            ? target
            : target.clearAliases().clearWriteFlags().clearUnsharedAliases().clearAliasesOrigin())
        .build();
  }

  static void recordCommit(Transaction transaction, RestoredCommits.Shard report) {
    DetachedIndex target =
        transaction.getState().detachedIndices().get(report.getKey().getIndexUuid());
    int shard = report.getKey().getShard();
    if (target != null && Restore.isRunning(target) && !target.getShards(shard).getIsFinal()) {
      DetachedIndex.Builder updated = target.toBuilder();
      updated
          .getShardsBuilder(shard)
          .setIsFinal(true)
          .getCommitBuilder()
          .setManifestKey(report.getManifestKey());
      transaction.putDetachedIndex(updated.build());
    }
  }

  private static void checkLeader(Transaction transaction, String target) {
    if (!Leadership.isLeader(transaction.getCluster())) {
      throw Following.createWriteError(transaction.getCluster(), target);
    }
  }

  /** A purge must not be undone by a restore that has already copied the objects. */
  private static void checkSource(ClusterState state, DetachedIndex target) {
    if (!target.getRestore().getRepository().equals(DeletedSnapshot.REPOSITORY)) {
      var _ = Repositories.getRepository(state, target.getRestore().getRepository());
      return;
    }
    DetachedIndex source = state.detachedIndices().get(target.getRestore().getSnapshotIndexUuid());
    if (source == null
        || !source.getSnapshot().equals(target.getSnapshot())
        || IntStream.range(0, source.getShardsCount())
            .anyMatch(
                shard ->
                    source.getShards(shard).getCommit().getEnd()
                        != target.getShards(shard).getCommit().getEnd())) {
      throw createRestoreError(
          "snapshot [%s] was purged or has changed during the restore"
              .formatted(target.getSnapshot()));
    }
    if (target.getIsLocal()
        && !(DeletedSnapshot.hasCopies(state, source.getIndex().getUuid())
            && DeletedSnapshot.hasCopies(state, target.getIndex().getUuid()))) {
      throw createRestoreError(
          "the copies of snapshot [%s] were removed during the restore"
              .formatted(target.getSnapshot()));
    }
  }

  private static void checkTarget(Transaction transaction, Restore restore) {
    String name = restore.getTargetName();
    if (Names.isUsed(transaction.getState(), name)) {
      throw new ConvoyException(
          ErrorCode.RESOURCE_ALREADY_EXISTS,
          "cannot restore [%s], because a stream or index of that name exists; set [rename_pattern] and [rename_replacement]"
              .formatted(name));
    }
    Indices.checkCreatable(transaction, name);

    for (String alias : restore.indices().getFirst().getAliasesList()) {
      if (alias.equals(name) || Names.isUsed(transaction.getState(), alias)) {
        throw createRestoreError(
            "alias [%s] is now the name of a stream or index; set [include_aliases] to false"
                .formatted(alias));
      }
      IndexCopies.checkNoPartialCopy(transaction.getState(), restore, alias);
    }
  }

  private static void recordFailure(Transaction transaction, Restore restore, String reason) {
    for (DetachedIndex target : restore.indices()) {
      DetachedIndex.Builder failed =
          target.toBuilder().setRunningMillis(transaction.getRunningMillis());
      failed.getRestoreBuilder().setFailure(reason.isEmpty() ? "unknown" : reason);
      // The removal records that the objects are garbage, and not those of a forgotten index.
      transaction.removeDetachedIndex(target.getIndex().getUuid());
      transaction.putDetachedIndex(failed.build());
    }
  }

  private static void removeRestore(Transaction transaction, Restore restore) {
    restore
        .indices()
        .forEach(target -> transaction.removeDetachedIndex(target.getIndex().getUuid()));
  }

  private static ConvoyException createRestoreError(String reason) {
    return new ConvoyException(ErrorCode.SNAPSHOT_RESTORE, reason);
  }
}
