package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Releases the outputs of a {@link FailoverAgent}, in order: its messages and its authority.
 *
 * <p>An output normally waits for the commit of the transaction that produced it. The renewal of a
 * lease depends only on the cluster's leadership, so it does not wait while that is the same in the
 * committed state. A slow disk therefore costs the region no lease. Not thread-safe.
 */
public final class RenewalPipeline {
  private final Supplier<ClusterInfo> committedCluster;
  private final Consumer<Runnable> afterCommit;
  private int waitingOutputCount;

  /** {@code afterCommit} runs a task once the controller's changes so far are committed. */
  public RenewalPipeline(Supplier<ClusterInfo> committedCluster, Consumer<Runnable> afterCommit) {
    this.committedCluster = committedCluster;
    this.afterCommit = afterCommit;
  }

  /** Returns whether {@code request} and its response may be handled during a commit. */
  public static boolean isRenewal(FailoverMessage request) {
    return request.getKind() == FailoverMessage.Kind.LEASE
        || request.getKind() == FailoverMessage.Kind.STATUS;
  }

  /** Returns whether the tick of {@code agent} that returned {@code requests} only renews. */
  public static boolean isRenewal(FailoverAgent agent, List<PeerRequest> requests) {
    return !agent.isPromoting()
        && requests.stream().allMatch(request -> isRenewal(request.message()));
  }

  /**
   * Returns whether the agent may run although a commit is in flight.
   *
   * @param pendingCluster from the controller's state, with its uncommitted changes
   */
  public boolean isIndependentOfCommit(ClusterInfo pendingCluster) {
    return waitingOutputCount == 0
        && pendingCluster.getFailover().getSwitchoverTarget().isEmpty()
        && removeCounters(pendingCluster).equals(removeCounters(committedCluster.get()));
  }

  /** Runs {@code output} now if it can, and otherwise after the commit. */
  public void releaseOutput(ClusterInfo pendingCluster, boolean isRenewal, Runnable output) {
    if (isRenewal && isIndependentOfCommit(pendingCluster)) {
      output.run();
      return;
    }
    waitingOutputCount++;
    afterCommit.accept(
        () -> {
          waitingOutputCount--;
          output.run();
        });
  }

  /** Removes what changes with time, indices and nodes, and decides nothing about a lease. */
  private static ClusterInfo removeCounters(ClusterInfo cluster) {
    return cluster.toBuilder()
        .clearLastSessionId()
        .clearRunningMillis()
        .clearWallTimeBound()
        .setCatalog(
            cluster.getCatalog().toBuilder()
                .clearSeenVersions()
                .clearAppliedVersion()
                .clearAppliedVersionTag())
        .build();
  }
}
