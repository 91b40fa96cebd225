package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StreamInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Operations per second by stream, and the load that they put on each node. A shard loads every
 * voter with its rate, and its primary, which also parses and encodes, with twice its rate.
 */
final class WriteLoad {
  private final Map<String, Double> rateByStream = new HashMap<>();
  private final Map<String, List<ShardRate>> shardRatesByStream = new HashMap<>();
  private final Map<String, Double> loadByNode = new HashMap<>();
  private double totalLoad;

  private record ShardRate(ShardPlacement shard, double rate) {}

  /**
   * A stream without a measured rate has the rate that its write index recorded. A followed stream
   * prefers that record, because pausing and catching up distort what a follower measures.
   */
  WriteLoad(ClusterState state, Map<ShardId, Long> operationCounts, double seconds) {
    operationCounts.forEach(
        (shardId, count) -> {
          IndexInfo index = state.indices().get(shardId.indexUuid());
          if (index == null || index.getStream().isEmpty()) {
            addShard("", state.shards().get(shardId), count / seconds);
          } else {
            rateByStream.merge(index.getStream(), count / seconds, Double::sum);
          }
        });
    for (StreamInfo stream : state.streams().values()) {
      IndexInfo writeIndex = state.indices().get(stream.getIndexUuidsList().getLast());
      if (writeIndex != null) {
        addWriteIndex(state, writeIndex);
      }
    }
  }

  double getStreamRate(String stream) {
    return rateByStream.getOrDefault(stream, 0.0);
  }

  double getNodeLoad(String node) {
    return loadByNode.getOrDefault(node, 0.0);
  }

  double getTotalLoad() {
    return totalLoad;
  }

  /**
   * Returns the next generation's shard count. It shrinks only below half of {@code targetRate},
   * and at most by half, because the rate may have been measured during a shipper's outage.
   */
  int selectShardCount(IndexInfo previous, int targetRate) {
    double requiredCount = getStreamRate(previous.getStream()) / targetRate;
    int previousCount = previous.getShardCount();
    if (requiredCount == 0) {
      return previousCount;
    }
    int count =
        Math.clamp(
            previousCount, (int) Math.ceil(requiredCount), (int) Math.ceil(2 * requiredCount));
    return Math.clamp(count, Math.ceilDiv(previousCount, 2), IndexSettings.MAX_SHARD_COUNT);
  }

  void addShard(String stream, @Nullable ShardPlacement shard, double rate) {
    if (shard != null && rate > 0) {
      shardRatesByStream
          .computeIfAbsent(stream, _ -> new ArrayList<>())
          .add(new ShardRate(shard, rate));
      addLoad(shard, rate);
    }
  }

  void addLearner(String node, double rate) {
    loadByNode.merge(node, rate, Double::sum);
  }

  void removeShards(String stream) {
    shardRatesByStream
        .getOrDefault(stream, List.of())
        .forEach(entry -> addLoad(entry.shard(), -entry.rate()));
    shardRatesByStream.remove(stream);
  }

  private void addWriteIndex(ClusterState state, IndexInfo index) {
    String stream = index.getStream();
    if (index.getExpectedWriteRate() > 0 && (index.hasFollow() || getStreamRate(stream) == 0)) {
      rateByStream.put(stream, (double) index.getExpectedWriteRate());
    }
    for (int number = 0; number < index.getShardCount(); number++) {
      addShard(
          stream,
          state.shards().get(new ShardId(index.getUuid(), number)),
          getStreamRate(stream) / index.getShardCount());
    }
  }

  private void addLoad(ShardPlacement shard, double rate) {
    loadByNode.merge(shard.getPrimary(), rate, Double::sum);
    shard.getVotersList().forEach(node -> loadByNode.merge(node, rate, Double::sum));
    totalLoad += rate * (shard.getVotersCount() + 1);
  }
}
