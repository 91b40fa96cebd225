package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeInfo.Impairment;
import org.jspecify.annotations.Nullable;

/** What a node tells operators and load balancers about its own {@link Impairment}. */
public final class Impairments {
  private Impairments() {}

  public static Impairment getImpairment(ClusterState state, String node) {
    return state.nodes().getOrDefault(node, NodeInfo.getDefaultInstance()).getImpairment();
  }

  /** Returns a sentence that names the cause, or null for {@link Impairment#NONE}. */
  public static @Nullable String describeCause(Impairment impairment) {
    String cause =
        switch (impairment) {
          case NONE -> null;
          case SLOW_LOG -> "its write-ahead log is much slower than those of most nodes";
          case FAILED_LINK -> "it does not reach an address that other nodes reach";
          case ISOLATED -> "it does not reach most nodes of its cluster";
          case THROTTLED -> "its process is throttled or paused much longer than most";
          case CPU_STEAL -> "its machine loses much more CPU time to its host than most";
          case SLOW_COMMITS -> "its primaries answered writes much more slowly than most";
          case UNRECOGNIZED -> "a controller of a later release has found a fault";
        };
    return cause == null ? null : "this node is impaired by %s: %s".formatted(impairment, cause);
  }

  /**
   * Returns whether clients should send their requests to other nodes than {@code node}. Most nodes
   * always stay in service, because slow answers are better than none.
   */
  public static boolean shouldDivertClients(ClusterState state, String node) {
    return SlowNodeDetector.isSlow(getImpairment(state, node))
        && 2 * countSlowNodes(state) < countLiveDataNodes(state);
  }

  /**
   * Returns whether a further node may get {@code impairment}, since the others must take all
   * primaries. Steal and slow commits only lengthen the bulks' tail, so they leave room for worse.
   * Steal that is not urgent leaves room for steal that is.
   */
  static boolean admitsNode(ClusterState state, Impairment impairment, boolean isUrgent) {
    if (impairment == Impairment.NONE) {
      return true;
    }
    long impairedCount =
        state.nodes().values().stream()
            .filter(node -> node.getAlive() && node.getImpairment() != Impairment.NONE)
            .count();
    if (impairment == Impairment.CPU_STEAL && !isUrgent) {
      return 5 * (impairedCount + 1) <= countLiveDataNodes(state);
    }
    return (impairment == Impairment.CPU_STEAL || impairment == Impairment.SLOW_COMMITS)
        ? 3 * (impairedCount + 1) <= countLiveDataNodes(state)
        : 2 * impairedCount <= countLiveDataNodes(state);
  }

  private static long countSlowNodes(ClusterState state) {
    return state.nodes().values().stream()
        .filter(node -> node.getAlive() && SlowNodeDetector.isSlow(node.getImpairment()))
        .count();
  }

  private static long countLiveDataNodes(ClusterState state) {
    return state.nodes().values().stream()
        .filter(node -> node.getAlive() && node.getHoldsData())
        .count();
  }
}
