package dev.convoy.protocol.controller.state;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Totals over all shard placements, maintained incrementally. */
public final class ShardCounts {
  /** Stands for the fixed cost of a copy, so that empty and unmeasured shards are spread too. */
  public static final long BASE_COPY_BYTES = 1 << 20;

  private final Map<ShardId, Long> sizesByShard = new HashMap<>();
  private final Map<String, Long> bytesByNode = new HashMap<>();
  private final Map<String, Integer> primariesByNode = new HashMap<>();
  private final Map<String, Integer> learnersByNode = new HashMap<>();
  private final Map<String, Integer> tailSourcesByCluster = new HashMap<>();
  private long expectedNodeBytes;

  /** Returns the sum of {@link #getCopyBytes} over the copies of {@code node}. */
  public long getBytes(String node) {
    return bytesByNode.getOrDefault(node, 0L);
  }

  public long getCopyBytes(ShardPlacement shard) {
    return BASE_COPY_BYTES + sizesByShard.getOrDefault(ShardId.fromKey(shard.getKey()), 0L);
  }

  /** {@code shard} must be the current placement. */
  public void setSize(ShardPlacement shard, long sizeBytes) {
    Long previous = sizesByShard.put(ShardId.fromKey(shard.getKey()), sizeBytes);
    addBytes(shard, previous == null ? sizeBytes : sizeBytes - previous);
  }

  /** Returns the mean bytes of a node once the running catalog update is applied, or 0. */
  public long getExpectedNodeBytes() {
    return expectedNodeBytes;
  }

  public void setExpectedNodeBytes(long bytes) {
    expectedNodeBytes = bytes;
  }

  public int getPrimaryCount(String node) {
    return primariesByNode.getOrDefault(node, 0);
  }

  public int getLearnerCount(String node) {
    return learnersByNode.getOrDefault(node, 0);
  }

  public int getTailSourceCount(String cluster) {
    return tailSourcesByCluster.getOrDefault(cluster, 0);
  }

  void apply(ClusterState base, MetadataDelta delta) {
    for (ShardKey key : delta.getRemovedShardsList()) {
      add(base.shards().get(ShardId.fromKey(key)), -1);
      sizesByShard.remove(ShardId.fromKey(key));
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
    addBytes(shard, amount * getCopyBytes(shard));
    for (String node : shard.getLearnersList()) {
      learnersByNode.merge(node, amount, Integer::sum);
    }
    for (RemoteShard source : shard.getTailSourcesList()) {
      tailSourcesByCluster.merge(source.getCluster(), amount, Integer::sum);
    }
  }

  private void addBytes(ShardPlacement shard, long bytes) {
    for (List<String> nodes :
        List.of(shard.getVotersList(), shard.getLearnersList(), shard.getSearchReplicasList())) {
      nodes.forEach(node -> bytesByNode.merge(node, bytes, Long::sum));
    }
  }
}
