package dev.convoy.simulation;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.settings.VoterCounts;
import dev.convoy.protocol.merge.Conflict;
import dev.convoy.protocol.merge.ConflictErasure;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes what keeps the regions from being available and equal. */
record ConvergenceChecker(World world) {
  /** Returns a write shard that has acknowledged nothing since {@code sinceNanos}. */
  Optional<String> findUnwritableShard(long sinceNanos) {
    ClusterState state = world.findLeader().getState();
    if (state.streams().size() < world.scenario.streamCount()) {
      return Optional.of("the leader has only the streams " + state.streams().keySet());
    }
    return state.shards().keySet().stream()
        .filter(
            shardId ->
                isWriteIndex(state, shardId.indexUuid())
                    && !world.histories.hasAcknowledgedSince(shardId, sinceNanos))
        .findFirst()
        .map(shardId -> "no write is acknowledged by " + world.findLeader() + "/" + shardId);
  }

  /** Returns a node that still visits some of its copies in every tick, or lacks a voter. */
  Optional<String> findActiveNode() {
    return world.regions.stream()
        .flatMap(region -> region.machines.stream())
        .filter(machine -> !isIdle(machine.getProcess()))
        .findFirst()
        .map(
            machine ->
                "copies do not become idle on %s: %s"
                    .formatted(machine, listActiveShards(machine.getProcess())));
  }

  /**
   * Returns a catalog, placement or copy that is unsettled or was not fresh at {@code sinceNanos}.
   */
  Optional<String> findDifference(long sinceNanos) {
    ClusterState leader = world.findLeader().getState();
    for (Region region : world.regions) {
      ClusterState state = region.getState();
      if (!state.streams().equals(leader.streams())
          || !listSharedShards(state).equals(listSharedShards(leader))
          || state.cluster().getEpoch() != leader.cluster().getEpoch()) {
        return Optional.of(
            "the catalog differs from the leader's in %s; only one of them has the shards %s"
                .formatted(region, listUnsharedShards(state, leader)));
      }
      if (state.nodes().values().stream().filter(NodeInfo::getAlive).count()
          < region.machines.size()) {
        return Optional.of("a running node counts as dead in " + region);
      }
      for (ShardId shardId : listSharedShards(state)) {
        Optional<String> difference =
            findShardDifference(
                region, shardId, Objects.requireNonNull(state.shards().get(shardId)), sinceNanos);
        if (difference.isPresent()) {
          return difference;
        }
      }
      Optional<String> snapshotDifference = findDegradedSnapshotShard(region);
      if (snapshotDifference.isPresent()) {
        return snapshotDifference;
      }
    }
    return Optional.empty();
  }

  /**
   * Call it once {@link #findDifference} is empty, when the leader's primaries stand for all
   * copies.
   */
  void checkAcknowledgedWrites() {
    world.catalogs.changes.checkConvergedRegions(world);
    Predicate<History> isRequired = write -> !world.exemptions.isDestroyed(write);
    world.histories.checkListsShards(
        Invariant.ACKNOWLEDGED_WRITES_SURVIVE,
        world.findLeader().getState(),
        isRequired,
        Long.MAX_VALUE);
    for (ShardId shardId : world.histories.getWrittenShards()) {
      findLeaderPrimary(shardId)
          .ifPresent(
              primary ->
                  world.histories.checkHoldsWrites(
                      Invariant.ACKNOWLEDGED_WRITES_SURVIVE, primary, isRequired, Long.MAX_VALUE));
    }
    eraseConflicts();
    world.documents.checkDocuments(
        world,
        world.findLeader().getState(),
        shardId -> findLeaderPrimary(shardId).orElseThrow().getApplied());
  }

  private void eraseConflicts() {
    Set<Conflict> entries = world.documents.conflicts;
    if (entries.isEmpty()) {
      return;
    }
    // A switchover that was requested during the faults can still change the leader.
    Map<NodeProcess, SimulatedMergeHost> hosts = new HashMap<>();
    List<List<Conflict>> results = new ArrayList<>();
    boolean isFinished =
        world.scheduler.runUntil(
            () -> {
              SimulatedMergeHost host =
                  hosts.computeIfAbsent(
                      Objects.requireNonNull(world.findLeader().machines.getFirst().getProcess()),
                      SimulatedMergeHost::new);
              if (results.isEmpty() && host.isIdle()) {
                var erasure = new ConflictErasure(host, List.copyOf(entries));
                host.runStep(() -> erasure.findErasedEntries(results::add));
              }
              return !results.isEmpty();
            },
            30 * Scheduler.SECOND);
    Invariant.LIVENESS.check(isFinished, () -> "the erasure of conflict entries does not finish");
    results.getFirst().forEach(entries::remove);
  }

  private Optional<String> findShardDifference(
      Region region, ShardId shardId, ShardPlacement placement, long sinceNanos) {
    if (placement.getLearnersCount() + placement.getOutgoingVotersCount() > 0) {
      return Optional.of("a voter change is unfinished in " + region + "/" + shardId);
    }
    if (placement.getTailSourcesCount() > 0) {
      return Optional.of("a tail is not recovered in " + region + "/" + shardId);
    }
    Optional<History> expected = findLeaderPrimary(shardId).map(SimulatedCopy::getApplied);
    for (String node :
        Stream.concat(
                placement.getVotersList().stream(), placement.getSearchReplicasList().stream())
            .toList()) {
      SimulatedCopy copy = region.findCopy(node, shardId);
      if (copy == null
          || !copy.isStarted()
          || Completeness.mayLackWrites(copy.node.getState().cluster(), copy.getIndex())) {
        return Optional.of("a copy is not started or is incomplete: " + node + "/" + shardId);
      }
      if (!expected.equals(Optional.of(copy.getApplied()))) {
        return Optional.of(
            "contents differ: %s has %s, expected %s".formatted(copy, copy.getApplied(), expected));
      }
      if (Math.min(
              copy.getFreshAtTrueNanos(),
              copy.node.loop.toTrueNanos(copy.node.metadata.getCatalogFreshAtNanos()))
          < sinceNanos) {
        return Optional.of("a copy is not fresh: " + copy);
      }
      if (placement.getVotersList().contains(node) && !copy.node.isReliable(copy)) {
        return Optional.of("a voter still abstains: " + copy);
      }
      if (placement.getVotersCount()
          != Math.min(
              region.machines.size(),
              VoterCounts.getExpectedCount(region.getState(), copy.getIndex()))) {
        return Optional.of("the voter count differs from the setting: " + copy);
      }
    }
    return Optional.empty();
  }

  /** Returns a shard of a local snapshot that has fewer equal copies than its setting requires. */
  private static Optional<String> findDegradedSnapshotShard(Region region) {
    ClusterState state = region.getState();
    return state.shards().keySet().stream()
        .filter(shardId -> belongsToSnapshot(state, shardId) && !hasEqualVoters(region, shardId))
        .findFirst()
        .map(shardId -> "a local snapshot lacks a copy of " + region + "/" + shardId);
  }

  private static boolean hasEqualVoters(Region region, ShardId shardId) {
    ClusterState state = region.getState();
    ShardPlacement placement = Objects.requireNonNull(state.shards().get(shardId));
    IndexInfo index = Objects.requireNonNull(state.indices().get(shardId.indexUuid()));
    List<History> contents =
        placement.getVotersList().stream()
            .flatMap(node -> Stream.ofNullable(region.findCopy(node, shardId)))
            .filter(copy -> copy.node.isReliable(copy))
            .map(SimulatedCopy::getApplied)
            .toList();
    return contents.size()
            == Math.min(region.machines.size(), VoterCounts.getExpectedCount(state, index))
        && contents.stream().distinct().count() == 1;
  }

  private Optional<SimulatedCopy> findLeaderPrimary(ShardId shardId) {
    Region leader = world.findLeader();
    return Optional.ofNullable(leader.getState().shards().get(shardId))
        .map(placement -> leader.findCopy(placement.getPrimary(), shardId));
  }

  private static List<ShardId> listActiveShards(@Nullable NodeProcess process) {
    return process == null ? List.of() : process.listActiveShards();
  }

  private static List<ShardId> listUnsharedShards(ClusterState first, ClusterState second) {
    return Stream.concat(first.shards().keySet().stream(), second.shards().keySet().stream())
        .filter(shard -> first.shards().containsKey(shard) != second.shards().containsKey(shard))
        .toList();
  }

  private static boolean isIdle(@Nullable NodeProcess process) {
    return process != null && process.isIdle();
  }

  /** The copies of a local snapshot belong to one region. */
  private static List<ShardId> listSharedShards(ClusterState state) {
    return state.shards().keySet().stream()
        .filter(shardId -> !belongsToSnapshot(state, shardId))
        .toList();
  }

  private static boolean belongsToSnapshot(ClusterState state, ShardId shardId) {
    return DeletedSnapshot.hasCopies(state, shardId.indexUuid())
        && DeletedSnapshot.needsCopies(state, shardId.indexUuid());
  }

  private static boolean isWriteIndex(ClusterState state, long uuid) {
    IndexInfo index = Objects.requireNonNull(state.indices().get(uuid));
    StreamInfo stream = state.streams().get(index.getStream());
    return !CatalogWorkload.DELETABLE_NAMES.stream()
            .anyMatch(ClusterState.getAccessName(index)::startsWith)
        && !index.getStream().equals(RetentionWorkload.STREAM)
        && !ClusterState.getAccessName(index).startsWith(PolicyCommands.PREFIX)
        && !LocalDataWorkload.includesIndex(index)
        && !UndeleteWorkload.includesIndex(index)
        && ClusterState.isVisible(index)
        && !index.getName().contains("-recovered-")
        && (stream == null || stream.getIndexUuidsList().getLast() == uuid);
  }
}
