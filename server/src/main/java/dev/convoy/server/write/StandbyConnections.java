package dev.convoy.server.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Connects a coordinator to the backups of the primaries that it writes to. After a handover, the
 * new primary would otherwise have a TLS handshake with every node at once. Thread-safe.
 */
final class StandbyConnections {
  static final int MIN_NODE_COUNT = 12;

  /** The coordinators connect at random times in this period, after the set has started. */
  static final Duration MIN_DELAY = Duration.ofSeconds(5);

  static final Duration MAX_DELAY = Duration.ofSeconds(25);

  private final Consumer<String> openConnection;
  private final Map<String, Long> dueNanosByPrimary = new ConcurrentHashMap<>();

  /** {@code openConnection} takes a transport address, and ignores one that is connected. */
  StandbyConnections(Consumer<String> openConnection) {
    this.openConnection = openConnection;
  }

  void onWriteSent(ClusterState state, String primary, ShardId shardId, long nowNanos) {
    Long dueNanos = dueNanosByPrimary.get(primary);
    if (state.nodes().size() < MIN_NODE_COUNT || (dueNanos != null && nowNanos - dueNanos < 0)) {
      return;
    }
    dueNanosByPrimary.keySet().retainAll(state.nodes().keySet());
    dueNanosByPrimary.put(
        primary,
        nowNanos + ThreadLocalRandom.current().nextLong(MIN_DELAY.toNanos(), MAX_DELAY.toNanos()));
    ShardPlacement shard = state.shards().get(shardId);
    if (dueNanos != null && shard != null) {
      for (String voter : shard.getVotersList()) {
        NodeInfo node = state.nodes().get(voter);
        if (node != null && node.getAlive()) {
          openConnection.accept(node.getTransportAddress());
        }
      }
    }
  }
}
