package dev.convoy.protocol.controller.placement;

import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The nodes whose process has just started. Such a node catches up and runs interpreted code, so a
 * written primary that can stay does not hand over to it. See journal/cold-primaries.md. Not
 * thread-safe.
 */
final class StartingNodes {
  /** The survey rounds in which a node catches up and warms up the code of a primary. */
  static final int START_ROUNDS = 60;

  /** The utilization of a node does not show its catch-up before this many rounds. */
  static final int MIN_CATCH_UP_ROUNDS = 5;

  /** Even interpreted code keeps up with this part of the target rate, once it has the cores. */
  private static final double MIN_RELATIVE_LOAD = 0.03;

  private final Map<Long, Start> startsBySession = new HashMap<>();

  /** In the order in which a session passes them. */
  private enum Phase {
    CATCHING_UP,
    COLD,
    WARM
  }

  private static final class Start {
    Phase phase;
    int roundCount;

    Start(Phase phase) {
      this.phase = phase;
    }

    /** Returns whether the phase has changed. */
    boolean addRound(boolean isBusy) {
      Phase previous = phase;
      if (phase != Phase.WARM && ++roundCount >= START_ROUNDS) {
        phase = Phase.WARM;
      } else if (phase == Phase.CATCHING_UP && roundCount >= MIN_CATCH_UP_ROUNDS && !isBusy) {
        phase = Phase.COLD;
      }
      return phase != previous;
    }
  }

  /** The ages of the sessions in a Raft leader's first round are unknown, so they count as warm. */
  void recordRound(Transaction transaction, Set<Long> liveSessions) {
    Phase initialPhase = startsBySession.isEmpty() ? Phase.WARM : Phase.CATCHING_UP;
    startsBySession.keySet().retainAll(liveSessions);
    NodeLoads nodeLoads = transaction.getSamples().getNodeLoads();
    for (NodeInfo node : transaction.getState().nodes().values()) {
      Start start = startsBySession.get(node.getSessionId());
      if (start != null && start.addRound(nodeLoads.isBusy(node.getName()))) {
        transaction.getRepairQueue().requestScan();
      }
    }
    for (long sessionId : liveSessions) {
      startsBySession.computeIfAbsent(sessionId, _ -> new Start(initialPhase));
    }
  }

  static boolean isStarting(Transaction transaction, String name) {
    return getPhase(transaction, name) != Phase.WARM;
  }

  /**
   * Returns whether an optional handover from {@code source} to {@code target} has to wait. Every
   * bulk waits for all its primaries, so a few writes suffice while {@code target} catches up. The
   * controller scans all shards again when the phase of {@code target} changes.
   */
  static boolean defersHandover(Transaction transaction, String source, String target) {
    Phase targetPhase = getPhase(transaction, target);
    if (targetPhase.compareTo(getPhase(transaction, source)) >= 0) {
      return false;
    }
    NodeLoads nodeLoads = transaction.getSamples().getNodeLoads();
    return targetPhase == Phase.CATCHING_UP
        ? nodeLoads.hasRecentWrites(source)
        : nodeLoads.getOfferedRate(source)
            >= MIN_RELATIVE_LOAD * ClusterSettings.getTargetShardRate(transaction.getCluster());
  }

  private static Phase getPhase(Transaction transaction, String name) {
    Map<Long, Start> starts = transaction.getSamples().getStartingNodes().startsBySession;
    NodeInfo node = transaction.getState().nodes().get(name);
    if (node == null || starts.isEmpty()) {
      return Phase.WARM;
    }
    Start start = starts.get(node.getSessionId());
    return start == null ? Phase.CATCHING_UP : start.phase;
  }
}
