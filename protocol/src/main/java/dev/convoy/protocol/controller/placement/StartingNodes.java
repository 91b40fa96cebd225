package dev.convoy.protocol.controller.placement;

import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The nodes whose process has just started. Such a node catches up and runs interpreted code, so a
 * loaded primary that can stay does not hand over to it. See journal/cold-primaries.md. Not
 * thread-safe.
 */
final class StartingNodes {
  /** The survey rounds in which a node catches up and warms up the code of a primary. */
  static final int START_ROUNDS = 60;

  /** Even interpreted code keeps up with this part of the target rate. */
  private static final double MIN_RELATIVE_LOAD = 0.03;

  /** The rounds until each live session counts as warm. */
  private final Map<Long, Integer> remainingRounds = new HashMap<>();

  /** The ages of the sessions in a Raft leader's first round are unknown, so they count as warm. */
  void recordRound(Transaction transaction, Set<Long> liveSessions) {
    int initialRounds = remainingRounds.isEmpty() ? 0 : START_ROUNDS;
    if (remainingRounds.containsValue(1)) {
      transaction.getRepairQueue().requestScan();
    }
    remainingRounds.keySet().retainAll(liveSessions);
    remainingRounds.replaceAll((_, rounds) -> Math.max(0, rounds - 1));
    liveSessions.forEach(sessionId -> remainingRounds.putIfAbsent(sessionId, initialRounds));
  }

  static boolean isStarting(Transaction transaction, String name) {
    Map<Long, Integer> rounds = transaction.getSamples().getStartingNodes().remainingRounds;
    NodeInfo node = transaction.getState().nodes().get(name);
    return node != null
        && !rounds.isEmpty()
        && rounds.getOrDefault(node.getSessionId(), START_ROUNDS) > 0;
  }

  /**
   * Returns whether an optional handover from {@code source} to {@code target} has to wait. The
   * controller scans all shards again when {@code target} is warm.
   */
  static boolean defersHandover(Transaction transaction, String source, String target) {
    return isStarting(transaction, target)
        && !isStarting(transaction, source)
        && transaction.getSamples().getNodeLoads().getOfferedRate(source)
            >= MIN_RELATIVE_LOAD * ClusterSettings.getTargetShardRate(transaction.getCluster());
  }
}
