package dev.convoy.protocol.controller.following;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Epochs;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.ShardId;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.CatalogInfo;
import dev.convoy.model.proto.CatalogInfoOrBuilder;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.SetFollowPaused;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.catalog.Freezes;
import dev.convoy.protocol.controller.catalog.Indices;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.catalog.Resources;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.merge.CatalogMarks;
import dev.convoy.protocol.controller.merge.IndexMerges;
import dev.convoy.protocol.controller.merge.PendingDeletions;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.placement.ShardReconciler;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts, pauses and stops following. A cluster follows at most one leader. */
public final class Following {
  private Following() {}

  /** Returns whether only another cluster may change {@code index}. See {@link RoleChanges}. */
  public static boolean isReadOnly(ClusterInfo cluster, IndexInfo index) {
    return index.hasFollow() && !(Leadership.isLeader(cluster) && RoleChanges.isPending(cluster));
  }

  /** Returns the 403 for a change of {@code name}, which only the leader may make. */
  public static ConvoyException createWriteError(ClusterInfo cluster, String name) {
    return new ConvoyException(
        ErrorCode.FOLLOWER_READ_ONLY,
        "[%s] is read-only in follower cluster [%s]: send writes to the leader cluster [%s]"
            .formatted(name, cluster.getName(), cluster.getLeader()));
  }

  /** Returns false if {@code name} belongs to the leader. In a failover group every name does. */
  public static boolean isLocalName(ClusterState state, String name) {
    ClusterInfo cluster = state.cluster();
    return Leadership.isLeader(cluster)
        || !(Leadership.hasGroup(cluster) || AutoFollowPattern.createMatcher(state).test(name));
  }

  public static void checkNameIsLocal(ClusterState state, String name) {
    if (!isLocalName(state, name)) {
      throw createWriteError(state.cluster(), name);
    }
  }

  /**
   * Fails where {@code resource} would stay local although its sender expects it in the catalog: on
   * a follower in a failover group, and on a former leader, which may have led when the request
   * arrived. Aliases are checked by name, because deleting a local index also changes them.
   */
  public static void checkResourceIsLocal(ClusterState state, Resource resource) {
    ClusterInfo cluster = state.cluster();
    if (!Leadership.isLeader(cluster)
        && (Leadership.hasGroup(cluster) || AutoFollowPattern.hasFailbackPattern(state))
        && Resources.isInCatalog(resource)
        && resource.getKind() != Resource.Kind.ALIAS) {
      throw createWriteError(cluster, resource.getName());
    }
  }

  /** Handles a new auto-follow pattern. After a failover, patterns apply to the current leader. */
  public static void startFollowing(Transaction transaction, String remoteCluster) {
    ClusterInfo current = transaction.getCluster();
    if (!ClusterSettings.getRemoteSeeds(current).containsKey(remoteCluster)) {
      throw new ConvoyException(
          ErrorCode.REMOTE_CLUSTER_NOT_FOUND,
          "no such remote cluster: [%s]".formatted(remoteCluster));
    }
    if (Leadership.isJoining(current)) {
      join(transaction, remoteCluster);
    } else if (Leadership.isLeader(current)) {
      if (!Leadership.mayFollow(transaction.getState(), remoteCluster)) {
        throw ConvoyException.illegalArgument(
            "cannot follow [%s]: cluster [%s] leads a catalog that %s share; send the pattern to a follower, or promote one"
                .formatted(remoteCluster, current.getName(), describeMembers(current)));
      }
      // The first member of a group leads it, until LeaderDiscovery finds an earlier catalog.
      if (current.getFailover().getGroupList().indexOf(current.getName()) != 0) {
        join(transaction, remoteCluster);
      }
    } else if (current.getEpoch() == Epochs.FIRST
        && !Leadership.hasGroup(current)
        && !current.getLeader().equals(remoteCluster)) {
      throw ConvoyException.illegalArgument(
          "cannot follow [%s]: this cluster already follows [%s]"
              .formatted(remoteCluster, current.getLeader()));
    }
    // Existing indices may match the new pattern, and only a snapshot lists them.
    transaction.updateCluster(cluster -> cluster.getCatalogBuilder().clearAppliedEpoch());
  }

  private static String describeMembers(ClusterInfo cluster) {
    List<String> members = Members.listAll(cluster);
    return members.isEmpty() ? "other clusters may" : "the clusters " + members;
  }

  /**
   * Makes this cluster take its lineage, epoch and leader from {@code remoteCluster}. Its earlier
   * catalog changes, tombstones and votes have no effect there.
   */
  public static void join(Transaction transaction, String remoteCluster) {
    RoleChanges.finishChange(transaction);
    RetainedDeletions.releaseAll(transaction);
    transaction.updateCluster(
        cluster ->
            cluster
                .getFailoverBuilder()
                .clearVotedEpoch()
                .clearVotedFor()
                .clearUnadoptedClusters());
    Freezes.unfreezeAll(transaction);
    transaction.removeChanges(transaction.getState().changes().keySet());
    transaction.updateCluster(cluster -> resetCatalog(cluster.setLeader(remoteCluster), ""));
  }

  /**
   * Hands a group member's own indices over to the leader, since every name belongs to it. They
   * become followed indices under a mark that the leader lacks, so it adopts them like any tail.
   */
  public static void offerLocalIndices(Transaction transaction) {
    ClusterInfo current = transaction.getCluster();
    boolean isFollowingMember =
        !Leadership.isLeader(current)
            && current.getFailover().getGroupConfirmed()
            && !RoleChanges.isPending(current)
            && canLeaderAdopt(current.getCatalog());
    if (isFollowingMember == current.getCatalog().getLocalIndicesOffered()) {
      return;
    }
    transaction.updateCluster(
        cluster -> cluster.getCatalogBuilder().setLocalIndicesOffered(isFollowingMember));
    if (isFollowingMember) {
      offerIndices(
          transaction,
          transaction.getState().unfrozenIndices().values().stream()
              .filter(index -> !index.hasFollow())
              .toList());
    }
  }

  /** Returns whether a group member's local indices still keep it from following some name. */
  public static boolean mustOfferIndices(ClusterInfo cluster) {
    CatalogInfo catalog = cluster.getCatalog();
    return Leadership.hasGroup(cluster)
        && catalog.getPartial()
        && !catalog.getLocalIndicesOffered()
        && canLeaderAdopt(catalog);
  }

  /** False until a catalog that was migrated from the first release has been polled again. */
  private static boolean canLeaderAdopt(CatalogInfo catalog) {
    return catalog.getLatestBranch().getIncarnation() != 0;
  }

  private static void offerIndices(Transaction transaction, List<IndexInfo> indices) {
    if (indices.isEmpty()) {
      return;
    }
    String markKey = ShardId.formatUuid(transaction.getRandom().nextLong());
    for (IndexInfo index : indices) {
      IndexInfo.Builder offered =
          index.toBuilder()
              .setFromJoiner(true)
              .setCreatedOutsideCatalog(true)
              .setRoleEpoch(transaction.getCluster().getEpoch())
              .setOrigin(
                  IndexOrigin.newBuilder()
                      .setClusterUuid(markKey)
                      .setVersion(CatalogMarks.OFFER_VERSION));
      offered.getFollowBuilder().setRemoteCluster(transaction.getCluster().getLeader());
      changeRole(transaction, offered.build(), List.of());
    }
    transaction.updateCluster(
        cluster ->
            cluster
                .getCatalogBuilder()
                .putSeenVersions(markKey, CatalogMarks.OFFER_VERSION)
                .clearAppliedEpoch());
  }

  /** Returns whether the follower that has {@code catalog} may lack an index of its leader. */
  public static boolean skipsIndices(CatalogInfoOrBuilder catalog) {
    return catalog.getPartial() && (!catalog.hasSkipsIndices() || catalog.getSkipsIndices());
  }

  /**
   * Requests a snapshot, since only that lists the skipped indices. A deleted local index may have
   * blocked one of their names, and the leader may have deleted them.
   */
  public static void retrySkippedNames(Transaction transaction) {
    if (transaction.getCluster().getCatalog().getPartial()) {
      transaction.updateCluster(cluster -> cluster.getCatalogBuilder().clearAppliedEpoch());
    }
  }

  /** Returns whether this follower may have to follow more names than it has mirrored so far. */
  public static boolean awaitsSkippedNames(ClusterInfo cluster) {
    return cluster.getCatalog().getPartial()
        && cluster.getCatalog().getAppliedEpoch() == 0
        && !Leadership.isLeader(cluster);
  }

  /** Adds an index of another cluster, with its shards next to those of {@code neighbor}. */
  public static void addRemoteIndex(
      Transaction transaction, IndexInfo index, @Nullable IndexInfo neighbor) {
    Indices.add(transaction, index, neighbor);
    // A node that missed an earlier deletion of the index here must see a higher term.
    boolean isNewWriteIndex =
        transaction.getState().streams().containsKey(index.getStream())
            && index.getRolledOverMillis() == 0
            && index.getOrigin().getEpoch() == transaction.getCluster().getEpoch();
    boolean mayHaveBeenDeleted =
        !isNewWriteIndex
            || index.hasPendingDeletion()
            || PendingDeletions.findTombstone(transaction.getState(), index).isPresent();
    for (ShardPlacement shard : transaction.listShards(index)) {
      transaction.putShard(
          shard.toBuilder()
              .setImportedEpoch(transaction.getCluster().getEpoch())
              .setTerm(mayHaveBeenDeleted ? transaction.getPendingVersion() : shard.getTerm()));
    }
  }

  private static void resetCatalog(ClusterInfo.Builder cluster, String lineage) {
    cluster.setCatalog(
        CatalogInfo.newBuilder()
            .setLineage(lineage)
            .setPendingIndexCount(cluster.getCatalog().getPendingIndexCount()));
  }

  public static void setPaused(Transaction transaction, SetFollowPaused request) {
    Set<Long> uuids = new LinkedHashSet<>(request.getIndexUuidsList());
    for (String name : request.getStreamsList()) {
      StreamInfo stream =
          transaction.getState().streams().getOrDefault(name, StreamInfo.getDefaultInstance());
      uuids.addAll(stream.getIndexUuidsList());
    }
    for (long uuid : uuids) {
      IndexInfo.Builder index = getFollowedIndex(transaction, uuid).toBuilder();
      index.getFollowBuilder().setPaused(request.getPaused());
      transaction.putIndex(index.build());
    }
  }

  public static void unfollow(Transaction transaction, Unfollow request) {
    if (Leadership.hasGroup(transaction.getCluster())) {
      throw ConvoyException.illegalArgument(
          "cannot unfollow in a failover group: promote this cluster or leave the group");
    }
    Set<Long> uuids = new LinkedHashSet<>(request.getIndexUuidsList());
    for (long uuid : uuids) {
      IndexInfo index = getFollowedIndex(transaction, uuid);
      StreamInfo stream = transaction.getState().streams().get(index.getStream());
      if (stream != null && !uuids.containsAll(stream.getIndexUuidsList())) {
        throw ConvoyException.illegalArgument(
            "index [%s] backs data stream [%s]: unfollow the whole stream"
                .formatted(index.getName(), stream.getName()));
      }
      checkMergesFinished(transaction, index);
      index
          .getMergedUuidsList()
          .forEach(merged -> transaction.removeIndex(transaction.getIndex(merged)));
      changeRole(
          transaction,
          index.toBuilder()
              .clearFollow()
              .setWasLocal(true)
              .addUnfollowIds(transaction.getRandom().nextLong())
              .clearMergedUuids()
              .clearPendingDeletion()
              .clearIncomplete()
              .clearIncompleteClusters()
              .build(),
          List.of());
      FollowedNames.recordSkipped(
          transaction, CatalogInfo.getDefaultInstance(), List.of(index), false);
      transaction.updateCluster(
          cluster -> cluster.getCatalogBuilder().setPartial(true).setSkipsIndices(true));
    }
    detachIfUnused(transaction);
  }

  /**
   * Fails while the leader needs this copy for its tail, or while the copy lacks the documents of a
   * hidden index. Neither merge would continue for a local index.
   */
  private static void checkMergesFinished(Transaction transaction, IndexInfo index) {
    ClusterInfo cluster = transaction.getCluster();
    // The leader withholds the upstream from a tail source, also if the index is not incomplete.
    boolean isTailSource =
        Stream.concat(
                Stream.of(index), index.getMergedUuidsList().stream().map(transaction::getIndex))
            .filter(part -> !FrozenLogs.isFrozen(part))
            .flatMap(part -> transaction.listShards(part).stream())
            .anyMatch(
                shard -> !shard.hasUpstream() && shard.getImportedEpoch() != cluster.getEpoch());
    boolean mayHoldTail =
        index.getIncompleteClustersList().contains(cluster.getName())
            || (index.getFollow().getListedEpoch() != cluster.getEpoch()
                && cluster.getCatalog().getAppliedEpoch() != cluster.getEpoch());
    if (isTailSource || mayHoldTail || index.getMergePending()) {
      throw new ConvoyException(
          ErrorCode.CATALOG_NOT_READY,
          "cannot unfollow [%s] until the leader cluster [%s] has finished merging it; retry, or promote this cluster"
              .formatted(index.getName(), cluster.getLeader()));
    }
  }

  /** Stores an index whose source of writes changed. Its shards switch in a new term. */
  public static void changeRole(
      Transaction transaction, IndexInfo index, List<RemoteShard> tailSources) {
    IndexInfo former = transaction.getIndex(index.getUuid());
    transaction.putIndex(
        LocalSettings.keepAcrossRoles(
            former,
            FrozenLogs.clearRecord(PendingDeletions.clearChecks(index).toBuilder()).build()));
    for (ShardPlacement shard : transaction.listShards(index)) {
      // Leases from an earlier period as the leader say nothing about the present log.
      ShardPlacement.Builder placement =
          former.hasFollow() ? shard.toBuilder().clearLeases() : shard.toBuilder();
      transaction.putShard(
          ShardReconciler.startTerm(placement, shard.getPrimary())
              .clearUpstream()
              .clearTailSources()
              .addAllTailSources(tailSources));
    }
    if (!index.hasFollow()) {
      IndexMerges.restartMerges(transaction, index);
    }
  }

  /**
   * Call it when a follower enters an epoch. Its local indices keep their role, but a primary takes
   * writes only in the epoch in which its term began.
   */
  public static void startLocalTerms(Transaction transaction) {
    for (IndexInfo index : transaction.getState().unfrozenIndices().values()) {
      if (!index.hasFollow()) {
        ShardReconciler.startTerms(transaction, index);
      }
    }
  }

  /** Makes a follower independent once it has no pattern, followed index or failover group. */
  public static void detachIfUnused(Transaction transaction) {
    ClusterState state = transaction.getState();
    if (Leadership.isLeader(state.cluster())
        || Leadership.hasGroup(state.cluster())
        || !state.listResources(Resource.Kind.AUTO_FOLLOW_PATTERN).isEmpty()
        || state.omitDeletedIndices().indices().values().stream().anyMatch(IndexInfo::hasFollow)) {
      return;
    }
    RetainedDeletions.releaseAll(transaction);
    transaction.updateCluster(
        cluster ->
            resetCatalog(
                cluster.setLeader(cluster.getName()).clearFailover(),
                cluster.getUuid() + "-" + state.version()));
    for (Resource key : state.listResources(Resource.Kind.CREDENTIAL)) {
      if (key.getFollowed()) {
        transaction.putResource(key.toBuilder().setWasFollowed(true).build());
      }
    }
    markResources(transaction, false);
    // Begins an incarnation, since the current one is the former leader's.
    Completeness.trackLineage(transaction);
  }

  private static IndexInfo getFollowedIndex(Transaction transaction, long uuid) {
    IndexInfo index = transaction.getIndex(uuid);
    if (!isReadOnly(transaction.getCluster(), index)) {
      throw ConvoyException.illegalArgument(
          "index [%s] is not a follower index".formatted(index.getName()));
    }
    return index;
  }

  public static void markResources(Transaction transaction, boolean followed) {
    for (Resource resource : transaction.getState().resources().values()) {
      if (Resources.isInCatalog(resource)) {
        transaction.putResource(resource.toBuilder().setFollowed(followed).build());
      }
    }
  }
}
