package dev.convoy.server.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.transport.Action;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects a coordinator to the nodes that may become primaries. After a handover or a split, the
 * new primary would otherwise have a TLS handshake with every node at once. See
 * journal/cold-primaries.md. Thread-safe.
 */
final class StandbyConnections {
  static final int MIN_NODE_COUNT = 12;

  /** The coordinators connect to a set's voters at random times in this period after its start. */
  static final Duration MIN_DELAY = Duration.ofSeconds(5);

  static final Duration MAX_DELAY = Duration.ofSeconds(25);

  /** Any data node can get a new set, so a coordinator connects to one more at this interval. */
  static final Duration SWEEP_INTERVAL = Duration.ofMillis(500);

  /** This bounds the idle connections of a node. A larger cluster connects only to voters. */
  static final int MAX_SWEPT_NODE_COUNT = 512;

  private final BiConsumer<String, Action> openConnection;
  private final Map<String, Long> dueNanosByPrimary = new ConcurrentHashMap<>();
  private final AtomicReference<Sweep> sweep;

  /** {@code lastNode} is the name after which the sweep continues. */
  private record Sweep(String lastNode, @Nullable Long dueNanos) {}

  /**
   * {@code openConnection} takes a transport address, and ignores one that is connected. Each sweep
   * starts after its own {@code nodeName}, so that the coordinators reach a node one at a time.
   */
  StandbyConnections(String nodeName, BiConsumer<String, Action> openConnection) {
    this.openConnection = openConnection;
    sweep = new AtomicReference<>(new Sweep(nodeName, null));
  }

  void onWriteSent(ClusterState state, String primary, ShardId shardId, long nowNanos) {
    if (state.nodes().size() >= MIN_NODE_COUNT) {
      connectToVoters(state, primary, shardId, nowNanos);
      connectToNextNode(state, nowNanos);
    }
  }

  private void connectToVoters(ClusterState state, String primary, ShardId shardId, long nowNanos) {
    Long dueNanos = dueNanosByPrimary.get(primary);
    if (dueNanos != null && nowNanos - dueNanos < 0) {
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
          openConnection.accept(node.getTransportAddress(), Action.SHARD_WRITE);
          // Every coordinator probes a primary that is silent, as one is during its election.
          openConnection.accept(node.getTransportAddress(), Action.LINK_PROBE);
        }
      }
    }
  }

  private void connectToNextNode(ClusterState state, long nowNanos) {
    Sweep previous = sweep.get();
    if (state.nodes().size() > MAX_SWEPT_NODE_COUNT
        || (previous.dueNanos != null && nowNanos - previous.dueNanos < 0)) {
      return;
    }
    List<NodeInfo> candidates =
        state.nodes().values().stream()
            .filter(node -> node.getAlive() && node.getHoldsData())
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    NodeInfo next =
        candidates.stream()
            .filter(node -> node.getName().compareTo(previous.lastNode) > 0)
            .findFirst()
            .orElse(candidates.getFirst());
    if (sweep.compareAndSet(
        previous, new Sweep(next.getName(), nowNanos + SWEEP_INTERVAL.toNanos()))) {
      openConnection.accept(next.getTransportAddress(), Action.SHARD_WRITE);
    }
  }
}
