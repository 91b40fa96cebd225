package dev.convoy.protocol.controller.settings;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;

/**
 * The number of a shard's voters. An even number tolerates no more failures than the odd one below
 * it, and two tolerate none, so an even number is rounded up where the data nodes allow.
 */
public final class VoterCounts {
  private VoterCounts() {}

  /** Returns the voters of a green shard of {@code index}. They can outnumber the data nodes. */
  public static int getExpectedCount(ClusterState state, IndexInfo index) {
    int configuredCount = 1 + IndexSettings.getReplicaCount(state, index);
    return roundUp(
        configuredCount,
        state.nodes().values().stream()
            .filter(NodeInfo::getHoldsData)
            .limit(configuredCount + 1L)
            .count());
  }

  public static int roundUp(int voterCount, long dataNodeCount) {
    return voterCount % 2 == 0 && voterCount < dataNodeCount ? voterCount + 1 : voterCount;
  }
}
