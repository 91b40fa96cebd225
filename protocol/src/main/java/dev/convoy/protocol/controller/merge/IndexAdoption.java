package dev.convoy.protocol.controller.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RunningTime;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.PendingDeletion;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.Generations;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.lifecycle.IndexAges;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.lifecycle.RetentionGuard;
import dev.convoy.protocol.controller.restore.RestoredIndices;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.settings.MappingMerger;
import dev.convoy.protocol.controller.settings.Names;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds to the leader's catalog the indices and mapped fields that only a member has. */
final class IndexAdoption {
  /** Acknowledged documents use the member's fields, so field limits must not refuse them. */
  private static final Map<String, String> NO_MAPPING_LIMITS =
      Map.of(
          IndexSettings.FIELD_LIMIT, Integer.toString(Integer.MAX_VALUE),
          IndexSettings.DEPTH_LIMIT, Integer.toString(Integer.MAX_VALUE));

  private final Transaction transaction;
  private final ClusterState source;
  private final String member;

  /** The entries of {@link #source} that may differ from the leader's. */
  private final List<IndexInfo> listedIndices;

  /** By UUID, as the member exported them apart from their pending deletions. */
  private final Map<Long, IndexInfo> missingIndices = new LinkedHashMap<>();

  /** Generations share mappings, so each distinct pair is merged once. */
  private final Map<List<String>, String> mergedMappings = new HashMap<>();

  IndexAdoption(Transaction transaction, ClusterState source, Collection<Long> listedUuids) {
    listedIndices =
        listedUuids.stream()
            .flatMap(uuid -> Stream.ofNullable(source.indices().get(uuid)))
            .toList();
    this.transaction = transaction;
    this.source = source;
    member = source.cluster().getName();
    for (IndexInfo remote : listedIndices) {
      IndexInfo local = transaction.getState().indices().get(remote.getUuid());
      if (local == null
          || RetainedDeletions.mayBeRevived(
              transaction.getCluster(), source.cluster(), remote, local)) {
        selectForAdoption(inheritPendingDeletion(remote))
            .map(
                index ->
                    isOffered(index)
                        ? JoinRecords.applyEarlierDeletion(transaction.getState(), index)
                        : index)
            .ifPresent(index -> missingIndices.put(index.getUuid(), index));
      }
    }
  }

  /**
   * Starts the deletion of each plain index that the member's retention has deleted, and whose name
   * a missing index has taken since. The tombstone keeps a retry from starting it again.
   */
  void deleteExpiredPredecessors() {
    for (IndexInfo successor : missingIndices.values()) {
      ClusterState state = transaction.getState();
      IndexInfo index = state.indicesByName().get(ClusterState.getAccessName(successor));
      if (index == null
          || !index.getStream().isEmpty()
          || !wasDeletedByMember(index)
          || hasUnknownPolicy(index)
          || state.changes().containsKey(ChangeKeys.forDeletion(index))
          || PendingDeletions.findTombstone(state, index).isPresent()) {
        continue;
      }
      // A write of a later epoch keeps the index, unless that epoch is known to precede the
      // deletion.
      IndexOrigin created = PendingDeletions.getFirstOrigin(index);
      IndexOrigin replaced = PendingDeletions.getFirstOrigin(successor);
      if (!isOffered(successor) && CatalogMarks.ORIGIN_ORDER.compare(created, replaced) < 0) {
        IndexOrigin tombstone =
            replaced.getEpoch() == created.getEpoch()
                ? replaced
                : created.toBuilder().setVersion(created.getVersion() + 1).build();
        CatalogChange change =
            CatalogChange.newBuilder()
                .setKey(ChangeKeys.forDeletion(index))
                .setOrigin(tombstone)
                .setIsExpiry(true)
                .build();
        transaction.putChange(change);
        PendingDeletions.markTarget(transaction, index.getName(), change);
      }
    }
  }

  /**
   * Returns whether a pending deletion may be about to free the name of a missing index, or to
   * remove a hidden index that prevents its merge. A missing index also awaits the commit of its
   * own removal: nodes would otherwise keep the deleted copies, and serve their documents again.
   */
  boolean awaitsDeletion() {
    ClusterState state = transaction.getState();
    for (IndexInfo index : missingIndices.values()) {
      if (transaction.hasCommittedIndex(index.getUuid())
          && !state.indices().containsKey(index.getUuid())) {
        return true;
      }
      String name = ClusterState.getAccessName(index);
      StreamInfo stream = state.streams().get(name);
      IndexInfo holder =
          stream == null ? state.indicesByName().get(name) : transaction.getWriteIndex(stream);
      if (holder != null
          && Stream.concat(
                  Stream.of(holder),
                  holder.getMergedUuidsList().stream().map(transaction::getIndex))
              .anyMatch(IndexInfo::hasPendingDeletion)) {
        return true;
      }
    }
    return false;
  }

  Set<Long> listMissingUuids() {
    return missingIndices.keySet();
  }

  void mergeSharedIndices() {
    for (IndexInfo remote : listedIndices) {
      IndexInfo local = transaction.getState().indices().get(remote.getUuid());
      if (local != null && !FrozenLogs.haveSameVersion(local, remote)) {
        mergeMapping(remote.getUuid(), remote);
        IndexAges.mergeAges(transaction, remote.getUuid(), source.cluster(), remote);
        Generations.mergeTimeRanges(transaction, remote);
        Generations.mergeWindow(transaction, source, remote);
        IndexMerges.inheritEndOfJoin(transaction, remote);
        HiddenBranches.inheritBranches(transaction, remote);
        DeferredJoins.inheritStart(transaction, remote);
        mergeUnfollowedCopy(remote);
        TailSources.inheritDuplicateCheck(transaction, remote);
      }
    }
  }

  void adoptIndices() {
    listedIndices.forEach(this::renewJoinBranch);
    if (missingIndices.values().stream().anyMatch(this::mayHaveBeenDeclined)) {
      ClusterInfo cluster = transaction.getCluster();
      Members.listAll(cluster).stream()
          .filter(other -> !cluster.getFailover().getUnadoptedClustersList().contains(other))
          .forEach(other -> MemberReports.requestReport(transaction, other));
    }
    missingIndices.values().stream()
        .filter(index -> index.getStream().isEmpty())
        .sorted(Comparator.comparing(index -> !ClusterState.isVisible(index)))
        .forEach(this::adoptPlainIndex);
    for (StreamInfo stream : source.streams().values()) {
      List<IndexInfo> generations =
          stream.getIndexUuidsList().stream()
              .map(missingIndices::get)
              .filter(Objects::nonNull)
              .toList();
      if (!generations.isEmpty()) {
        adoptGenerations(stream, generations);
      }
    }
    if (missingIndices.keySet().stream()
        .map(transaction.getState().indices()::get)
        .anyMatch(
            index ->
                index != null && index.getStream().isEmpty() && ClusterState.isVisible(index))) {
      // The current branch may have written to an expired index of that name. Other copies of the
      // two do not show that, so another leader could merge them.
      Incarnations.beginAbove(transaction, 0);
    }
  }

  /**
   * If one side has unfollowed a shared index, each chose its policy for its own documents only.
   * The member's copy may also repeat this one's origins, or be offered like a joiner's index.
   */
  private void mergeUnfollowedCopy(IndexInfo remote) {
    IndexInfo local = transaction.getIndex(remote.getUuid());
    boolean isUnfollowedByMember = UnfollowedCopies.hasUnknownCopy(remote, local);
    if (isUnfollowedByMember || UnfollowedCopies.hasUnknownCopy(local, remote)) {
      var guard = new RetentionGuard(transaction, source);
      String policyName = LifecyclePolicies.getPolicyName(remote.getSettingsMap());
      guard.extendPolicy(remote.getUuid(), policyName);
      // The name may mean a shorter policy here than on the member.
      guard.preserveIndex(remote.getUuid(), policyName);
    }
    UnfollowedCopies.mergeEntries(transaction, source.cluster(), remote);
    if (isUnfollowedByMember) {
      transaction.putIndex(
          transaction.getIndex(local.getUuid()).toBuilder()
              .setWasLocal(true)
              .setCreatedOutsideCatalog(
                  local.getCreatedOutsideCatalog() || Branch.mayRepeatOrigins(remote))
              .build());
      // A log that repeats origins is sent whole, and its old versions must not become new writes.
      if (isOffered(remote) && !Branch.mayRepeatOrigins(remote)) {
        transaction.listShards(local).forEach(this::addJoinedSource);
      }
    }
  }

  /** A restored joiner offers its index again, and its new writes follow those of the target. */
  private void renewJoinBranch(IndexInfo remote) {
    IndexInfo local = transaction.getState().indices().get(remote.getUuid());
    if (local != null
        && local.hasJoinBranch()
        && isOffered(remote)
        && !CatalogMarks.covers(
            transaction.getCluster().getCatalog().getSeenVersionsMap(), remote.getOrigin())) {
      IndexInfo.Builder renewed = local.toBuilder();
      JoinRecords.assignBranch(transaction, renewed);
      transaction.putIndex(renewed.build());
    }
  }

  private void addJoinedSource(ShardPlacement shard) {
    ShardPlacement.Builder updated = shard.toBuilder();
    int position = TailSources.findSource(shard, member);
    (position < 0 ? updated.addTailSourcesBuilder() : updated.getTailSourcesBuilder(position))
        .setCluster(member)
        .setJoined(true);
    transaction.putShard(updated);
  }

  /**
   * Returns whether the policy of {@code index} has changed here without the member's knowledge.
   */
  private boolean hasUnknownPolicy(IndexInfo index) {
    ClusterState state = transaction.getState();
    Map<String, Long> marks = source.cluster().getCatalog().getSeenVersionsMap();
    Resource policy =
        Resource.newBuilder()
            .setKind(Resource.Kind.LIFECYCLE_POLICY)
            .setName(LifecyclePolicies.getPolicyName(index.getSettingsMap()))
            .build();
    String settingKey = ChangeKeys.forSetting(index.getUuid(), IndexSettings.LIFECYCLE_NAME);
    return CatalogChanges.isUnknownChange(state, policy, marks)
        || !CatalogMarks.covers(marks, CatalogChanges.getOrigin(state, settingKey));
  }

  /** Returns whether the member has had {@code index} and those merged into it, and has none. */
  private boolean wasDeletedByMember(IndexInfo index) {
    CatalogInfo catalog = source.cluster().getCatalog();
    return !catalog.getPartial()
        && Stream.concat(
                Stream.of(index), index.getMergedUuidsList().stream().map(transaction::getIndex))
            .allMatch(
                part ->
                    !source.indices().containsKey(part.getUuid())
                        && CatalogMarks.covers(catalog.getSeenVersionsMap(), part.getOrigin()));
  }

  /** A hidden index is deleted with its target, and only that one is marked. */
  private IndexInfo inheritPendingDeletion(IndexInfo remote) {
    IndexInfo target = source.indices().get(remote.getMergedInto());
    return target != null
            && target.hasPendingDeletion()
            && !DeferredJoins.isSuccessor(remote, target)
        ? remote.toBuilder().setPendingDeletion(target.getPendingDeletion()).build()
        : remote;
  }

  /**
   * Returns whether {@link #selectForAdoption} may have declined another member's copy of {@code
   * remote}, which had another name or no sign of a later write.
   */
  private boolean mayHaveBeenDeclined(IndexInfo remote) {
    return PendingDeletions.findTombstone(transaction.getState(), remote).isPresent()
        || transaction.getState().changes().containsKey(ChangeKeys.forDeletion(remote))
        || Names.isRecoveredName(ClusterState.getAccessName(remote));
  }

  /** Returns nothing if {@code remote} is absent here because it was deleted. */
  private Optional<IndexInfo> selectForAdoption(IndexInfo remote) {
    Optional<IndexOrigin> tombstone =
        isOffered(remote)
            ? Optional.empty()
            : PendingDeletions.findTombstone(transaction.getState(), remote);
    if (tombstone.isEmpty()) {
      // A renamed generation may have no tombstone, so only its pending deletion asks for another
      // check.
      StreamInfo stream = transaction.getState().streams().get(remote.getStream());
      return (isKnown(remote) || ExpiredGenerations.wasKnown(stream, remote))
              && !remote.hasPendingDeletion()
          ? Optional.empty()
          : Optional.of(PendingDeletions.clearChecks(remote));
    }
    if (PendingDeletions.findTombstone(source, remote).equals(tombstone)
        && !remote.hasPendingDeletion()) {
      // An earlier leader found a later write in it.
      return Optional.of(remote);
    }
    if (CatalogMarks.BRANCH_ORDER.compare(
            source.cluster().getCatalog().getLatestBranch(), tombstone.get())
        <= 0) {
      return Optional.empty();
    }
    return Optional.of(
        remote.toBuilder()
            .setPendingDeletion(PendingDeletion.newBuilder().setOrigin(tombstone.get()))
            .build());
  }

  /** Returns whether this cluster has had {@code remote}. A partial one may have skipped it. */
  private boolean isKnown(IndexInfo remote) {
    CatalogInfo catalog = transaction.getCluster().getCatalog();
    return !catalog.getPartial()
        && CatalogMarks.covers(catalog.getSeenVersionsMap(), remote.getOrigin())
        && !mayMarkHavePassed(remote.getOrigin());
  }

  /**
   * Returns whether the first release, running on a restored backup, may have raised this cluster's
   * mark past {@code origin}. A member that has seen the end of that feature level holds the mark's
   * last value before the restore. An index up to that value shows how far the backup reached.
   */
  private boolean mayMarkHavePassed(IndexOrigin origin) {
    ClusterInfo cluster = transaction.getCluster();
    CatalogInfo remote = source.cluster().getCatalog();
    String key = CatalogMarks.formatKey(origin);
    long finalMark = remote.getSeenVersionsOrDefault(key, 0);
    return key.equals(cluster.getBoot().getOriginalUuid())
        && remote.getLatestBranch().getIncarnation() != 0
        && cluster.getCatalog().getSeenVersionsOrDefault(key, 0) > finalMark
        && transaction.getState().indices().values().stream()
            .map(IndexInfo::getOrigin)
            .filter(
                known ->
                    known.getVersion() > origin.getVersion() && known.getVersion() <= finalMark)
            .noneMatch(known -> CatalogMarks.formatKey(known).equals(key));
  }

  /** Returns whether the member created {@code remote} before it joined, and no leader lists it. */
  static boolean isOffered(IndexInfo remote) {
    return remote.getFromJoiner() && remote.getOrigin().getIncarnation() == 0;
  }

  private void adoptPlainIndex(IndexInfo remote) {
    IndexInfo.Builder index = convertIndex(remote);
    IndexInfo target = findMergeTarget(index.build(), remote.getMergedInto());
    if (target != null) {
      index.setName(target.getName()).setMergedInto(target.getUuid());
      index.setIsJoinDeferred(DeferredJoins.shouldDefer(transaction.getCluster(), remote));
      if (!index.getIsJoinDeferred()) {
        index.clearPendingDeletion();
      }
      if (isOffered(remote)) {
        JoinRecords.assignBranch(transaction, index);
      }
      if (target.getUuid() != remote.getMergedInto()
          && UnfollowedCopies.isMergedInSource(
              transaction.getState(), source, target, remote.getUuid())) {
        // With these ids, a member that has the two under separate names ends the merge.
        UnfollowedCopies.inheritCopies(index, target);
      }
      addIndex(IndexRenames.recordRename(transaction, index, remote), remote, target);
      transaction.putIndex(target.toBuilder().addMergedUuids(remote.getUuid()).build());
      UnfollowedCopies.updateTarget(transaction, index.build());
      mergeMapping(target.getUuid(), remote);
      mergeInitialSettings(target, remote);
      IndexAges.mergeAges(transaction, target.getUuid(), source.cluster(), remote);
    } else {
      index.setName(IndexRenames.selectFreeName(transaction.getState(), remote.getName(), remote));
      addIndex(IndexRenames.recordRename(transaction, index, remote), remote, null);
      Aliases.addAdoptedTarget(transaction, index.getName(), remote.getName());
    }
  }

  /** The settings of a creating request have no change record. Where both have one, ours stays. */
  private void mergeInitialSettings(IndexInfo target, IndexInfo remote) {
    Set<String> keys = new TreeSet<>(remote.getSettingsMap().keySet());
    keys.removeAll(LocalSettings.getCatalogSettings(target).keySet());
    keys.remove(IndexSettings.LIFECYCLE_NAME);
    UnfollowedCopies.addUnrecordedSettings(transaction, target.getUuid(), remote, keys);
  }

  /** A hidden index keeps its target, unless that one's deletion would wrongly include it. */
  private @Nullable IndexInfo findMergeTarget(IndexInfo adopted, long formerTargetUuid) {
    ClusterState state = transaction.getState();
    IndexInfo former = state.indices().get(formerTargetUuid);
    if (former != null
        && ClusterState.isVisible(former)
        && (adopted.hasPendingDeletion()
            || !former.hasPendingDeletion()
            || (DeferredJoins.isSuccessor(adopted, former)
                && former.getName().equals(adopted.getName())))) {
      return former;
    }
    IndexInfo target = state.indicesByName().get(adopted.getName());
    return target != null && IndexMerges.isMergeable(state, source, target, adopted)
        ? target
        : null;
  }

  private void adoptGenerations(StreamInfo remote, List<IndexInfo> generations) {
    StreamInfo local = transaction.getState().streams().get(remote.getName());
    if (local != null
        && RestoredIndices.repeatsGeneration(transaction.getState(), local, generations)) {
      local = null;
    }
    String name =
        local == null
            ? IndexRenames.selectFreeName(
                transaction.getState(), remote.getName(), generations.getFirst())
            : local.getName();
    IndexInfo writeIndex = local == null ? null : transaction.getWriteIndex(local);
    List<Long> uuids = new ArrayList<>(local == null ? List.of() : local.getIndexUuidsList());
    for (IndexInfo generation : generations) {
      IndexInfo.Builder index =
          convertIndex(generation)
              .setStream(name)
              .setName(
                  IndexRenames.selectFreeName(
                      transaction.getState(), generation.getName(), generation));
      IndexRenames.recordRename(transaction, index, generation);
      int position = uuids.size();
      while (position > 0
          && CatalogMarks.ORIGIN_ORDER.compare(
                  transaction.getIndex(uuids.get(position - 1)).getOrigin(), index.getOrigin())
              > 0) {
        position--;
      }
      if (position < uuids.size()) {
        markSucceeded(index, transaction.getIndex(uuids.get(position)));
      } else if (!RunningTime.isRolledOver(generation)) {
        IndexAges.markRolledOver(transaction, index);
      }
      addIndex(index, generation, writeIndex);
      TailSources.markReplayedIds(transaction, index.getUuid());
      IndexAges.mergeAges(transaction, index.getUuid(), source.cluster(), generation);
      uuids.add(position, index.getUuid());
    }
    StreamInfo base = local == null ? remote : local;
    StreamInfo stream =
        base.toBuilder()
            .setName(name)
            .setGeneration(Math.max(base.getGeneration(), remote.getGeneration()))
            .clearIndexUuids()
            .addAllIndexUuids(uuids)
            .build();
    transaction.putStream(stream);
    // An adopted generation takes no creates, because its tail has yet to arrive.
    if (writeIndex == null) {
      Streams.appendWriteIndex(transaction, stream);
      Aliases.addAdoptedTarget(transaction, name, remote.getName());
    } else if (writeIndex.getUuid() != uuids.getLast()) {
      transaction.putIndex(IndexAges.markRolledOver(transaction, writeIndex.toBuilder()).build());
      Streams.appendWriteIndex(transaction, stream);
    }
    Generations.enterAdopted(
        transaction, name, generations.stream().map(IndexInfo::getUuid).toList());
  }

  /**
   * Makes {@code index} count as rolled over when {@code successor} began, which is usually the
   * promotion, unless its own leader rolled it over.
   */
  private static void markSucceeded(IndexInfo.Builder index, IndexInfo successor) {
    if (!RunningTime.isRolledOver(index.build())) {
      index
          .setRolledOverRunningMillis(
              Math.max(
                  RunningTime.getCreatedMillis(successor),
                  RunningTime.getCreatedMillis(index.build())))
          .setRolledOverMillis(Math.max(1, successor.getCreatedMillis()));
    }
  }

  /** Returns {@code remote} without the state that belongs to the member. */
  private IndexInfo.Builder convertIndex(IndexInfo remote) {
    IndexInfo.Builder index =
        IndexAges.convertTimes(transaction, source.cluster(), remote).toBuilder()
            .clearFollow()
            .clearMergedInto()
            .clearMergedUuids()
            .clearWasJoined()
            .clearOwnSettingKeys()
            .clearMergePending();
    FrozenLogs.clearRecord(index);
    if (isOffered(remote)) {
      if (!remote.getStream().isEmpty()) {
        // The origin separates the member's deletes of events from those of the leaders.
        Incarnations.observeIncarnation(
            transaction, Branch.getLocalIncarnation(source.cluster()) + 1);
      }
      // It enters the catalog now, after every existing tombstone of its name.
      index.setOrigin(transaction.createOrigin()).clearStreamOrigin();
      transaction.updateCluster(
          cluster ->
              CatalogMarks.raiseMark(
                  cluster.getCatalogBuilder(),
                  CatalogMarks.formatKey(remote.getOrigin()),
                  remote.getOrigin().getVersion()));
    }
    return index;
  }

  /** The index takes the overrides of {@code neighbor}, and is placed next to it. */
  private void addIndex(IndexInfo.Builder builder, IndexInfo remote, @Nullable IndexInfo neighbor) {
    ClusterInfo cluster = transaction.getCluster();
    IndexMerges.endJoinIfVisible(builder);
    HiddenBranches.recordEpoch(cluster, builder, cluster.getIncarnation());
    // The members that have reported did not have this index. Any other may hold more of it.
    List<String> holders = cluster.getFailover().getUnadoptedClustersList();
    List<String> excluded =
        Lists.copyWithout(cluster.getLeadership().getExcludedMembersList(), member);
    TailSources.setIncomplete(
        builder, holders.stream().filter(holder -> !excluded.contains(holder)).toList());
    IndexInfo index =
        (neighbor == null ? builder : LocalSettings.inherit(builder, neighbor)).build();
    if (transaction.getState().indices().containsKey(index.getUuid())) {
      // The placements of a retained deletion stay, since its copies may hold a tail.
      transaction.putIndex(index);
      Following.changeRole(transaction, index, List.of());
    } else {
      Following.addRemoteIndex(transaction, index, neighbor);
    }
    boolean isJoined = isOffered(remote) && ClusterState.isVisible(index);
    for (ShardPlacement shard : transaction.listShards(index)) {
      ShardPlacement.Builder updated = shard.toBuilder();
      for (String holder : holders) {
        updated
            .addTailSourcesBuilder()
            .setCluster(holder)
            .setJoined(isJoined && holder.equals(member));
      }
      transaction.putShard(updated);
    }
  }

  /** Adds the fields of {@code remote}. On a conflict the leader's definition stays. */
  private void mergeMapping(long localUuid, IndexInfo remote) {
    IndexInfo local = transaction.getIndex(localUuid);
    String merged =
        local.getMappingJson().equals(remote.getMappingJson())
            ? local.getMappingJson()
            : mergedMappings.computeIfAbsent(
                List.of(local.getMappingJson(), remote.getMappingJson()),
                _ -> computeMergedMapping(local, remote));
    // Both clusters may have used the same version numbers since the fork.
    long version =
        Math.max(getNextMappingVersion(local, merged), getNextMappingVersion(remote, merged));
    transaction.putIndex(
        local.toBuilder().setMappingJson(merged).setMappingVersion(version).build());
    if (ClusterState.isVisible(local)) {
      UnindexedPaths.recordConflicts(transaction, local, merged, remote);
    } else {
      mergeMapping(local.getMergedInto(), remote);
    }
  }

  /** Parameters that can change take their values from the mapping with the higher version. */
  private String computeMergedMapping(IndexInfo local, IndexInfo remote) {
    MappingMerger merger = transaction.getMappingMerger();
    String localJson = local.getMappingJson();
    try {
      String merged = merger.merge(localJson, remote.getMappingJson(), false, NO_MAPPING_LIMITS);
      return remote.getMappingVersion() > local.getMappingVersion()
          ? merged
          : merger.merge(merged, localJson, false, NO_MAPPING_LIMITS);
    } catch (ConvoyException conflict) {
      return addRemoteFields(localJson, remote);
    }
  }

  /** If even that fails, the tail documents that do not fit go to the conflict stream. */
  private String addRemoteFields(String localJson, IndexInfo remote) {
    try {
      return transaction
          .getMappingMerger()
          .merge(localJson, remote.getMappingJson(), true, NO_MAPPING_LIMITS);
    } catch (ConvoyException conflict) {
      return localJson;
    }
  }

  private static long getNextMappingVersion(IndexInfo index, String mappingJson) {
    return index.getMappingVersion() + (index.getMappingJson().equals(mappingJson) ? 0 : 1);
  }
}
