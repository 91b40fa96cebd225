package dev.convoy.server.rest;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.NodeInfo;
import java.time.Duration;

/**
 * Decides whether a node that has just started sends the writers' load balancer to other nodes. It
 * loads the state, connects and catches up, in interpreted code, and a bulk would wait for all
 * that.
 */
final class StartupDiversion {
  static final Duration DURATION = Duration.ofMinutes(1);

  /** A smaller cluster has little of that work, and needs each node as a coordinator. */
  static final int MIN_NODE_COUNT = 12;

  private StartupDiversion() {}

  /**
   * Requires that most nodes are healthy and have older sessions. After a start of all nodes, the
   * first half therefore takes writes at once.
   */
  static boolean shouldDivertClients(ClusterState state, String nodeName, Duration timeSinceJoin) {
    int nodeCount = state.nodes().size();
    if (timeSinceJoin.compareTo(DURATION) >= 0 || nodeCount < MIN_NODE_COUNT) {
      return false;
    }
    NodeInfo self = state.nodes().get(nodeName);
    // Until this boot is registered, the entry is that of the previous one.
    long sessionId = self != null && self.getAlive() ? self.getSessionId() : Long.MAX_VALUE;
    long olderCount =
        state.nodes().values().stream()
            .filter(node -> node.getAlive() && node.getImpairment() == NodeInfo.Impairment.NONE)
            .filter(node -> node.getSessionId() < sessionId)
            .count();
    return 2 * olderCount > nodeCount;
  }
}
