package dev.convoy.server.store;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataHistory;
import dev.convoy.model.proto.RecordOrphanedIndices;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks;
import dev.convoy.protocol.store.GarbageRules;
import dev.convoy.protocol.store.ObjectKey;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists the store and deletes what {@link GarbageRules} selects. Every method blocks. */
record GarbageCollector(StoreControl control, CommitRepository repository) {
  private static final Logger LOGGER = LoggerFactory.getLogger(GarbageCollector.class);
  private static final int MAX_SHARDS_PER_DELETION = 200;
  private static final Pattern SHARD_DIRECTORY = Pattern.compile(".*/([0-9a-f]{16}-\\d{1,9})/");

  void collectShard(ShardId shardId) throws IOException {
    collectObjects(shardId, listKeys(shardId));
  }

  /** Like {@link #collectShard}, but also finds the versions behind a delete marker. */
  void collectAllVersions(ShardId shardId) throws IOException {
    collectObjects(
        shardId,
        repository.getStore().listKeysOfAllVersions(formatDirectory(shardId)).stream()
            .flatMap(key -> Stream.ofNullable(ObjectKey.tryParse(key)))
            .collect(Collectors.toSet()));
  }

  /** Returns the deleted objects. */
  List<ObjectKey> collectObjects(ShardId shardId, Set<ObjectKey> candidates) throws IOException {
    ClusterState state = control.getState();
    ShardPlacement placement = StoreControl.getPlacement(state, shardId);
    List<ObjectKey> garbage =
        GarbageRules.listGarbage(state, placement, candidates, repository::findChunkKeys);
    repository.getStore().deleteObjects(garbage.stream().map(ObjectKey::toString).toList());
    return garbage;
  }

  /**
   * Makes the objects above the shard's commit garbage after one erasure delay, if {@code nodeName}
   * is its primary. An idle shard has no upload that would replace them. Also deletes the garbage
   * of an upload whose primary died after it had recorded the commit.
   */
  void discardNewerObjects(ShardId shardId, String nodeName)
      throws IOException, InterruptedException {
    ShardPlacement placement = StoreControl.getPlacement(control.getState(), shardId);
    if (!placement.getPrimary().equals(nodeName)) {
      return;
    }
    Set<ObjectKey> keys = listKeys(shardId);
    long generation = getMaxGeneration(keys);
    if (generation > GarbageRules.getMaxGarbageGeneration(placement)) {
      var command = StoreCommand.newBuilder();
      command.getDiscardObjectsBuilder().setTerm(placement.getTerm()).setGeneration(generation);
      TransferPool.waitForResult(control.submit(control.getLocalCluster(), shardId, command));
    }
    collectObjects(shardId, keys);
  }

  /**
   * Lists the whole cluster's shards, and deletes the objects of those that no longer exist, unless
   * a boot may only have forgotten them.
   */
  void collectDeletedShards() throws IOException, InterruptedException {
    ClusterState state = control.getState();
    List<ShardId> unknownShards =
        repository
            .getStore()
            .listDirectories(ObjectKey.formatClusterDirectory(state.cluster()))
            .stream()
            .map(SHARD_DIRECTORY::matcher)
            .filter(Matcher::matches)
            .map(matcher -> ShardId.parse(matcher.group(1)))
            .filter(shardId -> !GarbageRules.isDirectoryInUse(state, shardId))
            .toList();
    Set<Long> orphans = recordOrphans(state, unknownShards);
    collectDeletedShards(
        unknownShards.stream().filter(shardId -> !orphans.contains(shardId.indexUuid())).toList());
  }

  /** Returns the UUIDs of the indices to keep, once the catalog lists them. */
  private Set<Long> recordOrphans(ClusterState state, List<ShardId> unknownShards)
      throws IOException, InterruptedException {
    MetadataHistory history = state.cluster().getHistory();
    Set<Long> orphans = new TreeSet<>();
    for (ShardId shardId : unknownShards) {
      long maxGeneration =
          history.hasUnsweptBootVersion() ? getMaxGeneration(listKeys(shardId)) : 0;
      if (MetadataRollbacks.isOrphaned(state, shardId.indexUuid(), maxGeneration)) {
        orphans.add(shardId.indexUuid());
      }
    }
    if (history.hasUnsweptBootVersion() || orphans.size() != history.getOrphanedIndicesCount()) {
      TransferPool.waitForResult(
          control.recordOrphans(
              RecordOrphanedIndices.newBuilder()
                  .setBranchId(history.getBranchId())
                  .addAllIndexUuids(orphans)));
    }
    if (!orphans.isEmpty()) {
      LOGGER.warn(
          "keeping the objects under [{}] of the indices {}, which the controllers have no record of",
          ObjectKey.formatClusterDirectory(state.cluster()),
          orphans.stream().map(ShardId::formatUuid).toList());
    }
    return orphans;
  }

  Set<ObjectKey> listKeys(ShardId shardId) throws IOException {
    return repository.listObjects(formatDirectory(shardId)).keySet();
  }

  private static long getMaxGeneration(Set<ObjectKey> keys) {
    return keys.stream().mapToLong(ObjectKey::generation).max().orElse(0);
  }

  /** A batch that cannot be deleted does not stop the others. Its failure is thrown last. */
  void collectDeletedShards(List<ShardId> candidates) throws IOException, InterruptedException {
    IOException deletionFailure = null;
    for (List<ShardId> batch :
        candidates.stream().gather(Gatherers.windowFixed(MAX_SHARDS_PER_DELETION)).toList()) {
      Map<ShardId, Set<String>> keysByShard = new HashMap<>();
      for (ShardId shardId : batch) {
        keysByShard.put(
            shardId, repository.getStore().listObjects(formatDirectory(shardId)).keySet());
      }
      TransferPool.waitForResult(
          control.submit(
              control.getLocalCluster(), batch.getFirst(), GarbageRules.createReadBarrier()));
      try {
        repository
            .getStore()
            .deleteObjects(GarbageRules.listDeletedShardObjects(control.getState(), keysByShard));
      } catch (IOException failure) {
        deletionFailure = failure;
      }
    }
    if (deletionFailure != null) {
      throw deletionFailure;
    }
  }

  private String formatDirectory(ShardId shardId) {
    return ObjectKey.formatShardDirectory(control.getState().cluster(), shardId);
  }
}
