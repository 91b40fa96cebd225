package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Totals over all shard placements, maintained incrementally. */
final class ShardCounts {
  private final Map<String, Integer> copiesByNode = new HashMap<>();
  private final Map<String, Integer> primariesByNode = new HashMap<>();
  private final Map<String, Integer> learnersByNode = new HashMap<>();
  private final Map<String, Integer> tailSourcesByCluster = new HashMap<>();

  int getCopyCount(String node) {
    return copiesByNode.getOrDefault(node, 0);
  }

  int getPrimaryCount(String node) {
    return primariesByNode.getOrDefault(node, 0);
  }

  int getLearnerCount(String node) {
    return learnersByNode.getOrDefault(node, 0);
  }

  int getTailSourceCount(String cluster) {
    return tailSourcesByCluster.getOrDefault(cluster, 0);
  }

  void apply(ClusterState base, MetadataDelta delta) {
    for (ShardKey key : delta.getRemovedShardsList()) {
      add(base.shards().get(ShardId.fromKey(key)), -1);
    }
    for (ShardPlacement shard : delta.getShardsList()) {
      add(base.shards().get(ShardId.fromKey(shard.getKey())), -1);
      add(shard, 1);
    }
  }

  void add(@Nullable ShardPlacement shard, int amount) {
    if (shard == null) {
      return;
    }
    primariesByNode.merge(shard.getPrimary(), amount, Integer::sum);
    shard.getVotersList().forEach(node -> copiesByNode.merge(node, amount, Integer::sum));
    shard.getSearchReplicasList().forEach(node -> copiesByNode.merge(node, amount, Integer::sum));
    for (String node : shard.getLearnersList()) {
      copiesByNode.merge(node, amount, Integer::sum);
      learnersByNode.merge(node, amount, Integer::sum);
    }
    for (RemoteShard source : shard.getTailSourcesList()) {
      tailSourcesByCluster.merge(source.getCluster(), amount, Integer::sum);
    }
  }
}
