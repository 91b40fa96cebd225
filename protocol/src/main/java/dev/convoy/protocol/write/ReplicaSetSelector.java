package dev.convoy.protocol.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Selects the shards for one request's items without an id. The indices of a placement group get
 * the same shard number, and so the same primary.
 */
final class ReplicaSetSelector {
  private final ClusterState state;
  private final String nodeName;
  private final int randomNumber;
  private final Map<Layout, Integer> shardsByLayout = new HashMap<>();

  private record Layout(int group, int shardCount) {}

  ReplicaSetSelector(ClusterState state, String nodeName, int randomNumber) {
    this.state = state;
    this.nodeName = nodeName;
    this.randomNumber = randomNumber;
  }

  /**
   * Prefers a primary in the coordinator's zone. If all clients use one zone, its shards get three
   * times their part. Only shard counts that the target rate decided leave room for that.
   */
  int selectShard(IndexInfo index) {
    int shardCount = index.getShardCount();
    if (shardCount == 1
        || index.getPlacementGroup() == 0
        || shardCount >= state.nodes().size()
        || !IndexSettings.hasAutomaticShardCount(index)) {
      return Math.floorMod(randomNumber, shardCount);
    }
    return shardsByLayout.computeIfAbsent(
        new Layout(index.getPlacementGroup(), shardCount), _ -> selectInOwnZone(index));
  }

  private int selectInOwnZone(IndexInfo index) {
    String zone = getZone(nodeName);
    int[] shards =
        IntStream.range(0, index.getShardCount())
            .filter(shard -> getPrimaryZone(index, shard).equals(zone))
            .toArray();
    return shards.length == 0
        ? Math.floorMod(randomNumber, index.getShardCount())
        : shards[Math.floorMod(randomNumber, shards.length)];
  }

  private String getPrimaryZone(IndexInfo index, int shard) {
    return getZone(
        state
            .shards()
            .getOrDefault(new ShardId(index.getUuid(), shard), ShardPlacement.getDefaultInstance())
            .getPrimary());
  }

  private String getZone(String node) {
    return state.nodes().getOrDefault(node, NodeInfo.getDefaultInstance()).getZone();
  }
}
