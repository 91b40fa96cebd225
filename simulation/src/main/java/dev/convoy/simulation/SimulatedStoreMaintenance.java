package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommitPin;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.store.GarbageRules;
import dev.convoy.protocol.store.MaintenancePlanner;
import dev.convoy.protocol.store.ObjectKey;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Runs a node's {@link MaintenancePlanner} and {@link GarbageRules}, and checks each deletion. */
final class SimulatedStoreMaintenance {
  private final NodeProcess node;
  private final Region region;
  private final MaintenancePlanner planner;

  SimulatedStoreMaintenance(NodeProcess node) {
    this.node = node;
    region = node.machine.region;
    planner = new MaintenancePlanner(node.machine.host.name);
  }

  void onStateChanged(ClusterState state, MetadataDelta delta) {
    planner.trackChanges(state, delta);
    planner.takeUnpinnedShards().forEach(shardId -> collectGarbage(shardId, listKeys(shardId)));
    List<ShardId> removedShards = planner.takeRemovedShards();
    if (!removedShards.isEmpty()) {
      scheduleRequest(() -> sweepShards(removedShards));
    }
  }

  boolean needsRepair(ShardId shardId) {
    return planner.listDamagedShards().contains(shardId);
  }

  void collectGarbage(ShardId shardId, List<ObjectKey> candidates) {
    ShardPlacement placement =
        node.getState().shards().getOrDefault(shardId, ShardPlacement.getDefaultInstance());
    List<ObjectKey> garbage =
        GarbageRules.listGarbage(
            node.getState(), placement, candidates, region.store::findChunkKeys);
    scheduleRequest(() -> deleteObjects(Set.of(shardId), garbage));
  }

  /** As in a full listing, the candidates include shards that this node does not know yet. */
  private void sweepShards(List<ShardId> removedShards) {
    Map<ShardId, List<ObjectKey>> keysByShard = new TreeMap<>();
    Stream<ShardId> detachedShards =
        region.getState().detachedIndices().values().stream()
            .flatMap(
                index ->
                    IntStream.range(0, index.getShardsCount())
                        .mapToObj(shard -> new ShardId(index.getIndex().getUuid(), shard)));
    Stream.of(removedShards.stream(), region.getState().shards().keySet().stream(), detachedShards)
        .flatMap(shardIds -> shardIds)
        .forEach(shardId -> keysByShard.put(shardId, listKeys(shardId)));
    node.metadata.submitCommand(
        Command.newBuilder()
            .setStore(GarbageRules.createReadBarrier().setKey(removedShards.getFirst().toKey()))
            .build(),
        () ->
            deleteObjects(
                keysByShard.keySet(),
                GarbageRules.listDeletedShardObjects(node.getState(), keysByShard)));
  }

  private void deleteObjects(Set<ShardId> shardIds, List<ObjectKey> garbage) {
    List<ObjectKey> reachable = shardIds.stream().flatMap(this::listReachableKeys).toList();
    region.store.collectObjects(garbage);
    garbage.forEach(_ -> node.world.countEvent("collected objects"));
    for (ObjectKey key : reachable) {
      Invariant.REACHABLE_OBJECTS_STAY.check(
          !region.store.isCollected(key),
          () -> "%s has deleted %s, which a commit needs".formatted(region, key));
    }
  }

  private Stream<ObjectKey> listReachableKeys(ShardId shardId) {
    ShardPlacement placement =
        region.getState().shards().getOrDefault(shardId, ShardPlacement.getDefaultInstance());
    Stream<StoredCommit> detachedCommit =
        Stream.ofNullable(region.getState().detachedIndices().get(shardId.indexUuid()))
            .filter(
                index ->
                    index.hasDeletion()
                        || (Restore.isRunning(index)
                            && index.getShards(shardId.shard()).getIsFinal()))
            .map(index -> index.getShards(shardId.shard()).getCommit());
    return Stream.of(
            Stream.of(placement.getCommit()),
            placement.getCommitPinsList().stream().map(CommitPin::getCommit),
            detachedCommit)
        .flatMap(commits -> commits)
        .flatMap(commit -> Stream.ofNullable(ObjectKey.tryParse(commit.getManifestKey())))
        .flatMap(
            manifestKey ->
                Stream.ofNullable(region.store.findChunkKeys(manifestKey))
                    .flatMap(chunks -> Stream.concat(Stream.of(manifestKey), chunks.stream())));
  }

  private List<ObjectKey> listKeys(ShardId shardId) {
    return region.store.listKeys(
        ObjectKey.formatShardDirectory(node.getState().cluster(), shardId));
  }

  private void scheduleRequest(Runnable request) {
    node.loop.schedule(node.world.scheduler.sampleNanos(MILLISECOND, 3 * SECOND), request);
  }
}
