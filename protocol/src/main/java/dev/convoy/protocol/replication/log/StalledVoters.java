package dev.convoy.protocol.replication.log;

import dev.convoy.model.proto.ShardPlacement;
import java.util.Set;

/** The nodes that are disconnected from a node's stalled primaries, or acknowledge nothing. */
public record StalledVoters(Set<String> nodeNames) {
  public static final StalledVoters NONE = new StalledVoters(Set.of());

  /**
   * Returns whether the shard needs one of the nodes to commit, so a new record would stall too.
   */
  public boolean blocksCommits(ShardPlacement placement) {
    return !nodeNames.isEmpty()
        && Quorum.findMajorityValue(placement, voter -> nodeNames.contains(voter) ? 0 : 1) == 0;
  }
}
