package dev.convoy.protocol.controller.following;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Freezes;
import dev.convoy.protocol.controller.catalog.Indices;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.lifecycle.IndexAges;
import dev.convoy.protocol.controller.lifecycle.RetentionGuard;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.merge.ExpiredGenerations;
import dev.convoy.protocol.controller.merge.IndexMerges;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.merge.SkippedChanges;
import dev.convoy.protocol.controller.placement.DiskShares;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one {@link CatalogExport} of the leader on a follower. Indices and the streams that list
 * them change in one transaction, so a stream always has the leader's order and its write index.
 */
public final class CatalogMirror {
  /** No leader draws this id, so the entry is never taken for a copy of the leader's. */
  private static final long RENAMED_FREEZE_ID = 2;

  private final Transaction transaction;
  private final MetadataDelta update;
  private final OmittedIndices omitted;
  private final ClusterInfo leader;
  private final Predicate<String> isSelected;
  private final Map<Long, IndexInfo> updatedIndices = new LinkedHashMap<>();
  private final Map<String, StreamInfo> updatedStreams = new HashMap<>();
  private final Set<ShardId> updatedShards = new HashSet<>();
  private final Set<String> streamsToPrune = new LinkedHashSet<>();

  private CatalogMirror(Transaction transaction, MetadataDelta update, OmittedIndices omitted) {
    this.omitted = omitted;
    this.transaction = transaction;
    this.update = update;
    this.leader = update.getCluster();
    this.isSelected =
        Leadership.hasGroup(transaction.getCluster())
            ? _ -> true
            : AutoFollowPattern.createMatcher(transaction.getState());
    update.getIndicesList().forEach(index -> updatedIndices.put(index.getUuid(), index));
    update.getStreamsList().forEach(stream -> updatedStreams.put(stream.getName(), stream));
    update.getShardsList().forEach(shard -> updatedShards.add(ShardId.fromKey(shard.getKey())));
  }

  /**
   * Returns the leader's state version that {@code cluster} mirrors, or 0 if it needs a snapshot.
   */
  public static long getAppliedVersion(ClusterInfo cluster) {
    CatalogInfo catalog = cluster.getCatalog();
    return catalog.getAppliedEpoch() == cluster.getEpoch() ? catalog.getAppliedVersion() : 0;
  }

  /** Applies an update that the current leader exported in this cluster's epoch. */
  public static void apply(Transaction transaction, MetadataDelta update) {
    if (update.hasCluster()) {
      new CatalogMirror(transaction, update, OmittedIndices.NONE).applyUpdate();
    }
  }

  /** Also stores the leader's {@code versionTag}. */
  public static void applyWithTag(
      Transaction transaction, MetadataDelta update, OmittedIndices omitted, long versionTag) {

    if (update.hasCluster()) {
      new CatalogMirror(transaction, update, omitted).applyUpdate();
    }

    transaction.updateCluster(
        cluster -> cluster.getCatalogBuilder().setAppliedVersionTag(versionTag));
  }

  private void applyUpdate() {
    boolean isSnapshot = update.getBaseVersion() == 0;
    transaction.updateCluster(
        cluster ->
            cluster.setFeatureLevel(Math.max(cluster.getFeatureLevel(), leader.getFeatureLevel())));
    mirrorResources(isSnapshot);
    transaction.removeChanges(
        isSnapshot ? transaction.getState().changes().keySet() : update.getRemovedChangesList());
    update.getChangesList().forEach(transaction::putChange);
    // A delta can list another copy of an index that was kept because the leader may adopt it.
    List<Long> candidateUuids =
        isSnapshot
            ? omitted.listOtherUuids(transaction.getState())
            : Stream.concat(
                    update.getRemovedIndicesList().stream(), updatedIndices.keySet().stream())
                .distinct()
                .toList();
    for (IndexInfo index : listDeletedIndices(candidateUuids)) {
      if (ClusterState.isDeleted(index) || updatedIndices.containsKey(index.getUuid())) {
        transaction.removeIndex(index);
      } else {
        RetainedDeletions.mirrorDeletion(
            transaction, transaction.getIndex(index.getUuid()), leader);
      }
      IndexMerges.removeFromTarget(transaction, index);
      streamsToPrune.add(index.getStream());
    }
    updateFrozenRole(
        Stream.concat(candidateUuids.stream(), update.getUnfrozenIndicesList().stream()).toList());
    unlistForgottenIndices(candidateUuids);
    List<IndexInfo> revivedHiddenIndices =
        updatedIndices.values().stream()
            .filter(remote -> remote.getMergedInto() != 0 && isRetained(remote.getUuid()))
            .toList();
    updatedIndices.values().forEach(this::updateExistingIndex);
    streamsToPrune.forEach(name -> Streams.pruneIndices(transaction, name));
    resolveRetainedDeletions(isSnapshot);
    updatedIndices.values().stream()
        .filter(index -> index.getStream().isEmpty() && isNew(index.getUuid()))
        .sorted(Comparator.comparing(index -> !ClusterState.isVisible(index)))
        .forEach(this::addPlainIndex);
    // A promotion would give a hidden index the name of the target that this cluster has skipped.
    revivedHiddenIndices.stream()
        .filter(hidden -> findFollowedIndex(hidden.getMergedInto()) == null)
        .flatMap(hidden -> Stream.ofNullable(findFollowedIndex(hidden.getUuid())))
        .forEach(transaction::removeIndex);
    DiskShares.runWithExpectedIndices(
        transaction,
        updatedIndices.values().stream()
            .filter(index -> isNew(index.getUuid()) && isSelected.test(index.getStream()))
            .toList(),
        () -> update.getStreamsList().forEach(this::mirrorStream));
    update.getShardsList().forEach(this::mirrorPrimary);
    SkippedChanges.setAsideSettings(transaction, update);
    List<IndexInfo> skippedIndices =
        updatedIndices.values().stream()
            .filter(index -> findFollowedIndex(index.getUuid()) == null)
            .toList();
    boolean skippedIndex = !skippedIndices.isEmpty();
    FollowedNames.recordSkipped(transaction, leader.getCatalog(), skippedIndices, isSnapshot);
    List<IndexOrigin> forgottenOrigins = listForgottenOrigins();
    transaction.updateCluster(
        cluster -> {
          cluster.getFailoverBuilder().clearFormerLeaders();
          CatalogInfo.Builder catalog = cluster.getCatalogBuilder();
          catalog
              .setSkipsIndices(
                  skippedIndex
                      || Following.skipsIndices(leader.getCatalog())
                      || (Following.skipsIndices(catalog) && !isSnapshot))
              .setHasLimitedScope(leader.getCatalog().getHasLimitedScope())
              .setAppliedEpoch(leader.getEpoch())
              .setAppliedVersion(update.getVersion())
              .setPartial(
                  skippedIndex
                      || leader.getCatalog().getPartial()
                      || (catalog.getPartial() && !isSnapshot))
              .setLatestBranch(leader.getCatalog().getLatestBranch())
              .clearMergedPartialMarks()
              .clearSeenVersions()
              .putAllSeenVersions(leader.getCatalog().getSeenVersionsMap());
          forgottenOrigins.forEach(
              origin ->
                  CatalogMarks.raiseMark(
                      catalog, CatalogMarks.formatKey(origin), origin.getVersion()));
        });
    Completeness.copyFromLeader(transaction, leader);
  }

  /**
   * Removes each of the {@link RetainedDeletions} unless the leader lists its index or {@link
   * #mustRetain it is still needed}. A stream of that name may have been renamed only after the
   * first attempt to update the index. Only a snapshot removes a local index.
   */
  private void resolveRetainedDeletions(boolean isSnapshot) {
    transaction.getState().listDeletedIndices().stream()
        .flatMap(index -> Stream.ofNullable(updatedIndices.get(index.getUuid())))
        .forEach(this::updateExistingIndex);
    transaction.getState().listDeletedIndices().stream()
        .filter(index -> (isSnapshot || index.hasFollow()) && !mustRetain(index))
        .forEach(transaction::removeIndex);
  }

  /**
   * Returns whether {@code index} is a retained deletion that the leader does not list, while a
   * snapshot needs its copies or a third cluster may void the deletion.
   */
  private boolean mustRetain(IndexInfo index) {
    return ClusterState.isDeleted(index)
        && index.hasFollow()
        && !updatedIndices.containsKey(index.getUuid())
        && RetainedDeletions.isNeededByFollower(transaction.getState(), index, leader);
  }

  /** The update then has the leader's version of a formerly mirrored key, unless it is revoked. */
  private boolean hasLeaderChanged(Resource local) {
    return local.getWasFollowed()
        && update.getChangesList().stream()
            .anyMatch(change -> change.getKey().equals(ChangeKeys.forResource(local)));
  }

  private void mirrorResources(boolean isSnapshot) {
    ClusterState state = transaction.getState();
    for (Resource key :
        isSnapshot ? state.resources().values() : update.getRemovedResourcesList()) {
      Resource existing = state.findResource(key.getKind(), key.getName());
      if (existing != null && (existing.getFollowed() || hasLeaderChanged(existing))) {
        transaction.removeResource(existing);
      }
    }
    for (Resource resource : update.getResourcesList()) {
      transaction.putResource(resource.toBuilder().setFollowed(true).build());
    }
    if (Stream.concat(update.getResourcesList().stream(), update.getRemovedResourcesList().stream())
        .anyMatch(RetentionGuard::affectsRetention)) {
      Predicate<IndexInfo> isLocal = index -> !index.hasFollow();
      new RetentionGuard(transaction, state)
          .preserveRetention(
              state.unfrozenIndices().values().stream().filter(isLocal).toList(),
              template -> !template.getFollowed(),
              isLocal);
    }
  }

  /** Marks the frozen indices as listed in this epoch, after unfreezing those that are not. */
  private void updateFrozenRole(List<Long> candidateUuids) {
    for (long uuid : candidateUuids) {
      IndexInfo index = findFollowedIndex(uuid);
      if (index != null && FrozenLogs.isClosed(index) && !updatedIndices.containsKey(uuid)) {
        Freezes.unfreezeIndex(transaction, index);
      }
    }
    if (Capability.FROZEN_GENERATIONS.isActive(transaction.getCluster())) {
      transaction.updateCluster(
          cluster ->
              cluster
                  .getFailoverBuilder()
                  .getFrozenFollowBuilder()
                  .setRemoteCluster(leader.getName())
                  .setListedEpoch(leader.getEpoch()));
    }
  }

  private List<IndexInfo> listDeletedIndices(List<Long> candidateUuids) {
    List<IndexInfo> deleted = new ArrayList<>();

    for (long uuid : candidateUuids) {
      IndexInfo index = findFollowedIndex(uuid);
      IndexInfo remote = updatedIndices.get(uuid);
      if (index != null
          && (remote == null
              ? wasKnownToLeader(index) && !mustRetain(index)
              : RetainedDeletions.isOtherCopy(index, remote))) {
        deleted.add(index);
      }
    }
    return deleted;
  }

  /**
   * An index that the leader never had may hold the only copy of acknowledged writes. One that it
   * listed in this epoch was deleted.
   */
  private boolean wasKnownToLeader(IndexInfo index) {
    return (index.getFollow().getListedEpoch() == leader.getEpoch() && !isForgotten(index))
        || PendingDeletions.findTombstone(transaction.getState(), index).isPresent()
        || ExpiredGenerations.wasKnown(updatedStreams.get(index.getStream()), index)
        || (CatalogMarks.covers(leader.getCatalog().getSeenVersionsMap(), index.getOrigin())
            && (!leader.getCatalog().getPartial() || leader.getCatalog().getIsWholeInScope()))
        || wasReportedToLeader(index);
  }

  /**
   * Returns whether the leader has merged this cluster's catalog, with {@code index} in it. It has
   * then adopted the index or known of its deletion, even if it had skipped others as a follower.
   */
  private boolean wasReportedToLeader(IndexInfo index) {
    String name = transaction.getCluster().getName();
    IndexOrigin origin = index.getOrigin();
    return !leader.getCatalog().getHasLimitedScope()
        && MemberReports.getRound(leader, name) > 0
        && !leader.getFailover().getUnadoptedClustersList().contains(name)
        && origin.getVersion() > 0
        && CatalogMarks.coversReader(
            leader.getCatalog(), name, Map.of(CatalogMarks.formatKey(origin), origin.getVersion()));
  }

  /**
   * Returns whether the leader created {@code index} and was restored to before that. From {@link
   * FeatureLevel#BRANCHES} on, it would have refused the poll, unless its scope is limited.
   */
  private boolean isForgotten(IndexInfo index) {
    IndexOrigin origin = index.getOrigin();
    return index.hasFollow()
        && (isRestoredForLimitedScope()
            || (origin.getIncarnation() == 0 && origin.getEpoch() == leader.getEpoch()))
        && !CatalogMarks.covers(leader.getCatalog().getSeenVersionsMap(), origin);
  }

  /** Returns whether the leader of a limited scope lacks changes that it has sent before. */
  private boolean isRestoredForLimitedScope() {
    return leader.getCatalog().getHasLimitedScope()
        && !CatalogMarks.coversAll(
            leader.getCatalog().getSeenVersionsMap(),
            transaction.getCluster().getCatalog().getSeenVersionsMap());
  }

  /** Leaves those that no leader will adopt to {@link AbandonedTails}. */
  private void unlistForgottenIndices(List<Long> candidateUuids) {
    if (!isRestoredForLimitedScope()) {
      return;
    }
    for (long uuid : candidateUuids) {
      IndexInfo index = findFollowedIndex(uuid);
      if (index != null && !updatedIndices.containsKey(uuid)) {
        IndexInfo.Builder unlisted = index.toBuilder();
        unlisted.getFollowBuilder().clearListedEpoch();
        transaction.putIndex(unlisted.build());
      }
    }
  }

  /** Their marks stay, so that the leader requests this catalog once polls carry marks. */
  private List<IndexOrigin> listForgottenOrigins() {
    ClusterState state = transaction.getState();
    Map<String, Long> marks = state.cluster().getCatalog().getSeenVersionsMap();
    return leader.getCatalog().getHasLimitedScope()
            || CatalogMarks.coversReader(leader.getCatalog(), state.cluster().getName(), marks)
        ? List.of()
        : state.unfrozenIndices().values().stream()
            .filter(this::isForgotten)
            .map(IndexInfo::getOrigin)
            .filter(origin -> CatalogMarks.covers(marks, origin))
            .toList();
  }

  private void updateExistingIndex(IndexInfo remote) {
    IndexInfo local = findFollowedIndex(remote.getUuid());
    if (local != null
        && !FrozenLogs.haveSameVersion(local, remote)
        && (!ClusterState.isDeleted(local) || canFollowStream(remote.getStream()))
        && (!ClusterState.isVisible(remote)
            || (ClusterState.isVisible(local) && local.getName().equals(remote.getName()))
            || releaseName(remote.getName()))) {
      IndexInfo followed = toFollowedIndex(remote, local);
      Indices.replace(transaction, local, followed);
      if (FrozenLogs.isClosed(local) && !local.getFrozenLogs().equals(followed.getFrozenLogs())) {
        Freezes.startTermsOfConfirmedShards(transaction, local);
      }
      if (local.getMergedInto() != remote.getMergedInto()) {
        IndexMerges.removeFromTarget(transaction, local);
      }
      if (!local.getStream().equals(remote.getStream())) {
        streamsToPrune.add(local.getStream());
      }
    } else if (local != null
        && FrozenLogs.isClosed(local)
        && !FrozenLogs.haveSameVersion(local, remote)) {
      Freezes.unfreezeIndex(transaction, local);
    }
  }

  /** Returns whether a retained generation would get its stream {@code name} back. */
  private boolean canFollowStream(String name) {
    ClusterState state = transaction.getState();
    StreamInfo stream = state.streams().get(name);
    IndexInfo holder =
        stream == null
            ? state.indicesByName().get(name)
            : state.indices().get(stream.getIndexUuidsList().getLast());
    return name.isEmpty()
        || ((holder == null || holder.hasFollow()) && (stream != null || isSelected.test(name)));
  }

  /**
   * A hidden index and its target are followed only together. If a followed index has become
   * hidden, its target takes its place whatever the patterns say.
   */
  private void addPlainIndex(IndexInfo index) {
    boolean replacesFollowedIndex =
        index.getMergedUuidsList().stream().anyMatch(uuid -> findFollowedIndex(uuid) != null);
    if (ClusterState.isVisible(index)
        ? (replacesFollowedIndex || isSelected.test(index.getName()))
            && releaseName(index.getName())
        : findFollowedIndex(index.getMergedInto()) != null) {
      Following.addRemoteIndex(
          transaction, toFollowedIndex(index, IndexInfo.getDefaultInstance()), null);
    }
  }

  private void mirrorStream(StreamInfo listed) {
    StreamInfo local = transaction.getState().streams().get(listed.getName());
    StreamInfo remote = local == null ? listed : omitKnownGenerations(listed, local);
    boolean isComplete =
        remote.getIndexUuidsList().stream()
            .allMatch(uuid -> findFollowedIndex(uuid) != null || isNew(uuid));
    if (!isComplete
        || (remote.getAppendedOnly() && local == null)
        || !(local == null
            ? isSelected.test(remote.getName()) && releaseName(remote.getName())
            : transaction.getWriteIndex(local).hasFollow())) {
      return;
    }
    // A paused stream stays paused across the leader's rollovers.
    IndexInfo predecessor =
        local == null ? IndexInfo.getDefaultInstance() : transaction.getWriteIndex(local);
    IndexInfo previous = local == null ? null : transaction.getWriteIndex(local);
    for (long uuid : remote.getIndexUuidsList()) {
      if (isNew(uuid)) {
        IndexInfo index = toFollowedIndex(requireNonNull(updatedIndices.get(uuid)), predecessor);
        releaseName(index.getName());
        Following.addRemoteIndex(transaction, index, previous);
      }
      previous = transaction.getIndex(uuid);
    }
    // These are the omitted older generations, and any indices that the leader never had.
    Set<Long> retained = new LinkedHashSet<>(local == null ? List.of() : local.getIndexUuidsList());
    remote.getIndexUuidsList().forEach(retained::remove);
    transaction.putStream(
        remote.toBuilder()
            .clearIndexUuids()
            .clearAppendedOnly()
            .addAllIndexUuids(retained)
            .addAllIndexUuids(remote.getIndexUuidsList())
            .build());
  }

  /** Spares a snapshot the lookups of the generations with which both streams begin. */
  private static StreamInfo omitKnownGenerations(StreamInfo remote, StreamInfo local) {
    List<Long> uuids = remote.getIndexUuidsList();
    int knownCount = local.getIndexUuidsCount();
    if (remote.getAppendedOnly()
        || knownCount > uuids.size()
        || !uuids.subList(0, knownCount).equals(local.getIndexUuidsList())) {
      return remote;
    }
    return remote.toBuilder()
        .clearIndexUuids()
        .addAllIndexUuids(uuids.subList(knownCount, uuids.size()))
        .setAppendedOnly(true)
        .build();
  }

  private void mirrorPrimary(ShardPlacement remote) {
    IndexInfo index = findFollowedIndex(remote.getKey().getIndexUuid());
    if (index != null && !FrozenLogs.isFrozen(index)) {
      ShardPlacement.Builder shard =
          transaction.getShard(ShardId.fromKey(remote.getKey())).toBuilder();
      if (remote.hasUpstream()) {
        shard.setUpstream(remote.getUpstream()).setImportedEpoch(leader.getEpoch());
      } else if (shard.hasUpstream() && remote.getTailSourcesCount() > 0) {
        shard.setUpstream(remote.getTailSources(0));
      } else {
        shard.clearUpstream();
      }
      transaction.putShard(shard);
    }
  }

  /** Renames a retained index that holds {@code name}. Returns false if the name stays in use. */
  private boolean releaseName(String name) {
    IndexInfo holder = transaction.getState().indicesByName().get(name);
    if (holder != null && holder.hasFollow()) {
      transaction.putIndex(
          holder.toBuilder()
              .setName(Names.formatRecoveredName(name, holder.getOrigin()))
              .setFreezeId(holder.getFreezeId() == 0 ? 0 : RENAMED_FREEZE_ID)
              .build());
    }
    return !Names.isUsed(transaction.getState(), name);
  }

  /** Returns whether the index is absent here and the update describes it completely. */
  private boolean isNew(long uuid) {
    IndexInfo index = updatedIndices.get(uuid);
    return index != null
        && !transaction.getState().indices().containsKey(uuid)
        && IntStream.range(0, index.getShardCount())
            .allMatch(shard -> updatedShards.contains(new ShardId(uuid, shard)));
  }

  private boolean isRetained(long uuid) {
    IndexInfo index = findFollowedIndex(uuid);
    return index != null && ClusterState.isDeleted(index);
  }

  private @Nullable IndexInfo findFollowedIndex(long uuid) {
    IndexInfo index = transaction.getState().indices().get(uuid);
    return index != null && index.hasFollow() ? index : null;
  }

  /** The pause and the overrides come from {@code predecessor}, the local index or generation. */
  private IndexInfo toFollowedIndex(IndexInfo remote, IndexInfo predecessor) {
    IndexInfo.Builder index = IndexAges.convertTimes(transaction, leader, remote).toBuilder();
    index
        .getFollowBuilder()
        .setRemoteCluster(leader.getName())
        .setListedEpoch(leader.getEpoch())
        .setPaused(predecessor.getFollow().getPaused());
    if (!FrozenLogs.isFinal(remote)) {
      FrozenLogs.clearRecord(index);
    } else if (predecessor.getUuid() == remote.getUuid()
        && predecessor.getFrozenLogs().equals(remote.getFrozenLogs())) {
      predecessor.getUnconfirmedShardsList().forEach(index::addUnconfirmedShards);
    } else {
      FrozenLogs.clearConfirmations(index);
    }
    return LocalSettings.inherit(index, predecessor).build();
  }
}
