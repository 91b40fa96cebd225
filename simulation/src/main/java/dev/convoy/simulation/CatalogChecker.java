package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks every cluster state that any region commits. */
final class CatalogChecker {
  final CatalogChangeChecker changes = new CatalogChangeChecker();

  /** The indices that a region created before it joined. They are local until it offers them. */
  final Set<Long> indicesOfJoiners = new HashSet<>();

  /** By the UUID of an index that a member has offered, the epoch that first adopted it. */
  final Map<Long, Long> adoptionEpochsByUuid = new HashMap<>();

  /** The indices that a follower has created or unfollowed. */
  final Set<Long> localIndices = new HashSet<>();

  /** By the UUID of a hidden index, the targets that it has had in any committed state. */
  final Map<Long, Set<Long>> mergeTargetsByUuid = new HashMap<>();

  /** The indices that a leader has merged while it knew of no unfollowed copy of either. */
  final Set<Long> uuidsMergedAsShared = new HashSet<>();

  /** The indices that were hidden in a leader's state while it had a group. */
  final Set<Long> uuidsMergedInGroup = new HashSet<>();

  /** By epoch, the indices that its leader has had so far, apart from unfollowed copies. */
  final Map<Long, Set<Long>> sharedUuidsByEpoch = new HashMap<>();

  /** Whether every disk that held the catalog was lost before a rebuilt region had mirrored it. */
  boolean wereAllIndicesDestroyed;

  private final Set<List<Long>> leaderOrders = new HashSet<>();
  private final Map<Long, String> leadersByEpoch = new HashMap<>();
  private final IdentityHashMap<ClusterState, Integer> versionTags = new IdentityHashMap<>();

  /** Returns a number that no other committed state has, not even one of the same version. */
  long getVersionTag(ClusterState state) {
    return versionTags.computeIfAbsent(state, _ -> versionTags.size() + 1);
  }

  /** Call it when a controller starts, and when a region's disks were replaced. */
  void recordStart(Region region) {
    List<ClusterState> storedStates = new ArrayList<>();
    for (Region holder : region.world.regions) {
      storedStates.add(holder.getState());
      if (holder.intactDisks != null) {
        storedStates.add(holder.intactDisks.metadata().getLatestState());
      }
    }
    changes.recordStart(region, storedStates);
    wereAllIndicesDestroyed |=
        region.world.faultsStarted
            && storedStates.stream().allMatch(state -> state.indices().isEmpty());
  }

  void checkState(ClusterState previous, ClusterState state) {
    ClusterInfo cluster = state.cluster();
    changes.recordCommit(cluster);
    // Every cluster leads epoch 1 until it is told to follow.
    if (cluster.getEpoch() > 1) {
      String leader = leadersByEpoch.computeIfAbsent(cluster.getEpoch(), _ -> cluster.getLeader());
      Invariant.SINGLE_WRITABLE_REGION.check(
          leader.equals(cluster.getLeader()),
          () ->
              "%s and %s both lead epoch %d"
                  .formatted(leader, cluster.getLeader(), cluster.getEpoch()));
    }
    for (IndexInfo index : state.indices().values()) {
      if (Leadership.isLeader(cluster) && index.getUnfollowIdsCount() == 0) {
        sharedUuidsByEpoch
            .computeIfAbsent(cluster.getEpoch(), _ -> new HashSet<>())
            .add(index.getUuid());
      }
      if (Leadership.isLeader(cluster) && index.getFromJoiner() && !index.hasFollow()) {
        adoptionEpochsByUuid.putIfAbsent(index.getUuid(), cluster.getEpoch());
      }
      if (index.getMergedInto() != 0) {
        mergeTargetsByUuid
            .computeIfAbsent(index.getUuid(), _ -> new HashSet<>())
            .add(index.getMergedInto());
        if (Leadership.isLeader(cluster) && Leadership.hasGroup(cluster)) {
          uuidsMergedInGroup.add(index.getUuid());
        }
        IndexInfo target = state.indices().getOrDefault(index.getMergedInto(), index);
        if (index.getUnfollowIdsCount() == 0 && target.getUnfollowIdsCount() == 0) {
          uuidsMergedAsShared.addAll(List.of(index.getUuid(), target.getUuid()));
        }
      }
    }
    for (StreamInfo stream : state.streams().values()) {
      List<Long> order = List.copyOf(stream.getIndexUuidsList());
      boolean isLocal =
          !Leadership.isLeader(cluster)
              && mayBeLocal(order.getFirst())
              && !state
                  .indices()
                  .getOrDefault(order.getFirst(), IndexInfo.getDefaultInstance())
                  .hasFollow();
      if (isLocal && indicesOfJoiners.contains(order.getFirst())) {
        indicesOfJoiners.addAll(order);
      }
      // One commit can hold both a rollover and the loss of leadership.
      if (Leadership.isLeader(cluster) || Leadership.isLeader(previous.cluster()) || isLocal) {
        leaderOrders.add(order);
      }
      Invariant.STREAM_ORDER.check(
          !order.isEmpty()
              && Set.copyOf(order).size() == order.size()
              && leaderOrders.contains(order)
              && order.stream().allMatch(uuid -> isUsable(state, uuid)),
          () ->
              "%s has stream %s with indices %s"
                  .formatted(cluster.getName(), stream.getName(), order));
    }
  }

  int getPromotionCount() {
    return leadersByEpoch.size();
  }

  /** Returns the first epoch from {@code minEpoch} on that {@code cluster} led, or MAX_VALUE. */
  long findLedEpoch(String cluster, long minEpoch) {
    return minEpoch == 1 && cluster.equals(World.REGION_NAMES.getFirst())
        ? 1
        : leadersByEpoch.keySet().stream()
            .filter(epoch -> epoch >= minEpoch && cluster.equals(leadersByEpoch.get(epoch)))
            .reduce(Long.MAX_VALUE, Math::min);
  }

  private boolean mayBeLocal(long uuid) {
    return indicesOfJoiners.contains(uuid) || localIndices.contains(uuid);
  }

  /** Only an old generation may get its role late, and a former leader is fenced until then. */
  private boolean isUsable(ClusterState state, long uuid) {
    IndexInfo index = state.indices().get(uuid);
    return index != null
        && (index.hasFollow() != Leadership.isLeader(state.cluster())
            || (!index.hasFollow() && mayBeLocal(uuid))
            || (RoleChanges.isPending(state.cluster())
                && index.getRolledOverMillis() != 0
                && (index.hasFollow() || Leadership.isFenced(state.cluster()))))
        && state.shards().containsKey(new ShardId(uuid, index.getShardCount() - 1));
  }
}
