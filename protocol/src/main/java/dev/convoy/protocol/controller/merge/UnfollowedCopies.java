package dev.convoy.protocol.controller.merge;

import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.CatalogChange;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.protocol.controller.catalog.Aliases;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.lifecycle.RetentionGuard;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An unfollowed index keeps its UUID, so a promotion unites it with the leader's copy. What a user
 * did until then was meant for one copy only. {@code UnfollowedIndexGuard} keeps such an index out
 * of a failover group, but a group that an earlier release formed can still offer one.
 */
public final class UnfollowedCopies {
  private UnfollowedCopies() {}

  /** Returns whether {@code copy} holds an unfollowed copy that the entry {@code other} lacks. */
  static boolean hasUnknownCopy(IndexInfo copy, IndexInfo other) {
    // Earlier releases record no ids.
    return !other.getUnfollowIdsList().containsAll(copy.getUnfollowIdsList())
        || (copy.getWasLocal() && !other.getWasLocal())
        || (copy.getCreatedOutsideCatalog() && !other.getCreatedOutsideCatalog());
  }

  /** Notes the settings that a follower's user changes, since those get no change record. */
  public static IndexInfo addOwnSettings(
      ClusterInfo cluster, IndexInfo index, Collection<String> keys) {
    if (Leadership.isLeader(cluster) || index.hasFollow()) {
      return index;
    }
    // The longer policy holds, whichever change was the later one.
    List<String> ownKeys =
        Lists.copyWithout(
            Lists.computeUnion(index.getOwnSettingKeysList(), keys), IndexSettings.LIFECYCLE_NAME);
    return index.toBuilder().clearOwnSettingKeys().addAllOwnSettingKeys(ownKeys).build();
  }

  /**
   * Call it when a user or a policy deletes a stream or index with the entries {@code deleted}. A
   * follower can follow and unfollow those UUIDs again, and must not repeat the origins of the
   * deleted copy.
   */
  public static void renewLocalBranch(Transaction transaction, List<IndexInfo> deleted) {
    if (!Leadership.isLeader(transaction.getCluster())
        && deleted.stream().anyMatch(CatalogChanges::wasOutsideCatalog)) {
      Incarnations.beginAbove(transaction, 0);
    }
  }

  /**
   * Returns a member whose tail {@code index} awaits while it is united with other clusters'
   * copies. Its deletion or expiry would remove those, with their unmerged writes, and spare that
   * member's.
   */
  public static Optional<String> findAwaitedMember(Transaction transaction, IndexInfo index) {
    ClusterInfo cluster = transaction.getCluster();
    if (!index.hasSeparateUntil() || !Leadership.isLeader(cluster)) {
      return Optional.empty();
    }
    return RetainedDeletions.listPossibleSuccessors(cluster).stream()
        .filter(
            member ->
                transaction.listShards(index).stream()
                    .anyMatch(shard -> TailSources.findSource(shard, member) >= 0))
        .findFirst();
  }

  static void checkDeletable(Transaction transaction, IndexInfo index) {
    Optional<String> member = findAwaitedMember(transaction, index);
    if (member.isPresent()) {
      throw new ConvoyException(
          ErrorCode.CATALOG_NOT_READY,
          "cannot delete the formerly unfollowed index [%s] until the copy of cluster [%s] is merged into it; retry, or accept the loss"
              .formatted(index.getName(), member.get()));
    }
  }

  /** Call it when a promotion makes the local {@code index} enter the catalog. */
  public static void recordOwnSettings(Transaction transaction, IndexInfo.Builder index) {
    index.getOwnSettingKeysList().forEach(key -> recordSetting(transaction, index.getUuid(), key));
    index.clearOwnSettingKeys();
  }

  /**
   * Gives a recovered name to each hidden index that {@code source} has under another name than its
   * target, or of which it has an unfollowed copy that cannot be joined into the target.
   */
  static void releaseHiddenIndices(Transaction transaction, ClusterState source) {
    for (IndexInfo remote : listUnfrozenVisibleIndices(source)) {
      if (needsRelease(transaction.getState(), source, remote)) {
        releaseHiddenIndex(transaction, transaction.getIndex(remote.getUuid()));
      }
    }
  }

  /** Returns whether {@link #releaseHiddenIndices} would leave a target with a part of a join. */
  static boolean awaitsJoin(Transaction transaction, ClusterState source) {
    return listUnfrozenVisibleIndices(source).stream()
        .filter(remote -> needsRelease(transaction.getState(), source, remote))
        .map(remote -> transaction.getIndex(remote.getUuid()))
        .anyMatch(hidden -> IndexMerges.isFirstJoinRunning(transaction, hidden));
  }

  /**
   * Returns whether the entry {@code remote} of {@code source} ends the merge of a hidden index.
   */
  static boolean needsRelease(ClusterState state, ClusterState source, IndexInfo remote) {
    IndexInfo local = state.findIndex(remote.getUuid());
    if (local == null || ClusterState.isVisible(local)) {
      return false;
    }
    boolean isSeparated = isSeparatedFromTarget(source, remote, local);
    if (hasUnknownCopy(remote, local)
        && (remote.getUnfollowIdsCount() > 0 || !local.getFromJoiner())) {
      // A deletion of the target was not meant for the copy.
      return isSeparated
          || local.getIsJoinDeferred()
          || state.indices().getOrDefault(local.getMergedInto(), local).hasPendingDeletion()
          || !keepsOrigins(local)
          || !keepsOrigins(remote);
    }
    return isSeparated;
  }

  /** Returns whether {@code source} has given {@code hidden} another name than its target's. */
  private static boolean isSeparatedFromTarget(
      ClusterState source, IndexInfo remote, IndexInfo hidden) {
    return ClusterState.isVisible(remote)
        && (!remote.getName().equals(hidden.getName())
            || IndexMerges.areSeparateIn(source, hidden.getUuid(), hidden.getMergedInto()));
  }

  /** A joiner's documents become new writes, whose origins would repeat those of the target. */
  private static boolean keepsOrigins(IndexInfo index) {
    return !index.getFromJoiner() && !Branch.mayRepeatOrigins(index);
  }

  /**
   * Returns whether {@code target} holds an unfollowed copy of an index that {@code source} has
   * merged with index {@code uuid}. Under two names, both would return that index's documents.
   */
  static boolean isMergedInSource(
      ClusterState state, ClusterState source, IndexInfo target, long uuid) {
    IndexInfo visible = IndexMerges.findVisibleIndex(source, uuid);
    if (visible == null || target.getUnfollowIdsCount() == 0 || !keepsOrigins(target)) {
      return false;
    }
    return Stream.of(uuid, target.getUuid())
        .map(source.indices()::get)
        .allMatch(
            part ->
                part != null
                    && visible.equals(IndexMerges.findVisibleIndex(source, part.getUuid()))
                    && !part.getIsJoinDeferred()
                    && keepsOrigins(part));
  }

  /** Records in {@code index} the unfollowed copies of {@code other}, with which it is joined. */
  static IndexInfo.Builder inheritCopies(IndexInfo.Builder index, IndexInfo other) {
    other.getUnfollowIdsList().stream()
        .filter(id -> !index.getUnfollowIdsList().contains(id))
        .forEach(index::addUnfollowIds);
    raiseSeparateUntil(index, other.getSeparateUntil());
    return index.setUnitedEpoch(Math.max(index.getUnitedEpoch(), other.getUnitedEpoch()));
  }

  /** Call it after {@code index} has changed. A join limits deletes by the target's entry. */
  static void updateTarget(Transaction transaction, IndexInfo index) {
    if (!ClusterState.isVisible(index) && index.getUnfollowIdsCount() > 0 && keepsOrigins(index)) {
      IndexInfo.Builder target = transaction.getIndex(index.getMergedInto()).toBuilder();
      transaction.putIndex(inheritCopies(target, index).setWasLocal(true).build());
    }
  }

  /** Ends the merge of {@code hidden}, and makes it visible under a recovered name. */
  static void releaseHiddenIndex(Transaction transaction, IndexInfo hidden) {
    ClusterState before = transaction.getState();
    IndexMerges.cancelMerge(transaction, hidden);
    IndexInfo.Builder released =
        hidden.toBuilder()
            .clearMergedInto()
            .setName(IndexRenames.selectFreeName(before, hidden.getName(), hidden));
    IndexMerges.endJoinIfVisible(released);
    transaction.putIndex(IndexRenames.recordRename(transaction, released, hidden).build());
    if (hidden.getWasJoined()) {
      // An alias of both indices would return the joined documents twice.
      Aliases.excludeFromAliases(
          transaction, released.getName(), transaction.getIndex(hidden.getMergedInto()).getName());
    }
    Aliases.addAdoptedTarget(transaction, released.getName(), hidden.getName());
    new RetentionGuard(transaction, before)
        .extendPolicy(hidden.getUuid(), RetentionGuard.getEffectivePolicyName(before, hidden));
  }

  /** Adds to the leader's entry what the entry {@code remote} of {@code source} says of copies. */
  static void mergeEntries(Transaction transaction, ClusterInfo source, IndexInfo remote) {
    IndexInfo local = transaction.getIndex(remote.getUuid());
    IndexInfo.Builder merged = inheritCopies(local.toBuilder(), remote);
    if (hasUnknownCopy(local, remote)) {
      raiseSeparateUntil(merged, getPromotionBranch(local));
      merged.setUnitedEpoch(transaction.getCluster().getEpoch());
    }
    if (hasUnknownCopy(remote, local) && IndexAdoption.isOffered(remote)) {
      long incarnation = Branch.getLocalIncarnation(source) + 1;
      raiseSeparateUntil(
          merged,
          IndexOrigin.newBuilder().setEpoch(source.getEpoch()).setIncarnation(incarnation).build());
      Incarnations.observeIncarnation(transaction, incarnation);
    } else if (hasUnknownCopy(remote, local)) {
      raiseSeparateUntil(merged, getPromotionBranch(remote));
    }
    transaction.putIndex(merged.build());
    updateTarget(transaction, merged.build());
    addUnrecordedSettings(transaction, remote.getUuid(), remote, remote.getOwnSettingKeysList());
  }

  /**
   * Gives index {@code uuid} the values that {@code remote} has for {@code keys}, unless a user has
   * changed that setting here.
   */
  static void addUnrecordedSettings(
      Transaction transaction, long uuid, IndexInfo remote, Collection<String> keys) {
    Map<String, String> settings = remote.getSettingsMap();
    for (String key : keys) {
      if (!transaction.getState().changes().containsKey(ChangeKeys.forSetting(uuid, key))) {
        LocalSettings.putCatalogSetting(
            transaction, transaction.getIndex(uuid), key, settings.get(key));
      }
    }
  }

  private static List<IndexInfo> listUnfrozenVisibleIndices(ClusterState source) {
    return source.unfrozenIndices().values().stream()
        .filter(ClusterState::isVisible)
        .sorted(Comparator.comparing(IndexInfo::getName))
        .toList();
  }

  private static void recordSetting(Transaction transaction, long uuid, String key) {
    CatalogChanges.recordOwnChange(
        transaction, CatalogChange.newBuilder().setKey(ChangeKeys.forSetting(uuid, key)));
  }

  /**
   * An index that its cluster had offered to a group keeps the offer's origin, of epoch 0. The new
   * origin of a renamed index is no promotion.
   */
  private static IndexOrigin getPromotionBranch(IndexInfo index) {
    // A promotion clears the stream's origin in a generation, and only a rename sets it again.
    boolean keepsPromotion = index.getStream().isEmpty() || index.getCreatedOutsideCatalog();
    long epoch =
        (keepsPromotion ? PendingDeletions.getFirstOrigin(index) : index.getOrigin()).getEpoch();
    return IndexOrigin.newBuilder().setEpoch(epoch == 0 ? index.getRoleEpoch() : epoch).build();
  }

  private static void raiseSeparateUntil(IndexInfo.Builder index, IndexOrigin branch) {
    if (CatalogMarks.BRANCH_ORDER.compare(branch, index.getSeparateUntil()) > 0) {
      index.setSeparateUntil(branch);
    }
  }
}
