package dev.convoy.protocol.write;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.Completeness;
import dev.convoy.protocol.controller.EpochProofs;
import dev.convoy.protocol.controller.Leadership;

/**
 * Tells whether writes that a former leader acknowledged may yet be merged, so that a write whose
 * outcome depends on them must wait. This is narrower than {@code incomplete}, which a dark
 * follower also causes.
 */
public final class OutstandingTails {
  private OutstandingTails() {}

  /** Returns whether a former leader has yet to hand over its indices and tails. */
  public static boolean awaitsFormerLeader(ClusterInfo cluster) {
    return FeatureLevel.SAFETY_RULES.isActive(cluster)
        && !EpochProofs.listUnproven(cluster).isEmpty();
  }

  /**
   * Returns whether a shard of a backing index has imported events whose duplicates are yet to be
   * removed. The later copy of such an event may already be deleted.
   */
  static boolean mayRemoveEvents(ClusterInfo cluster, IndexInfo index, ShardPlacement shard) {
    return FeatureLevel.SAFETY_RULES.isActive(cluster)
        && Completeness.mayLackWrites(cluster, index)
        && shard.getTailSourcesList().stream().anyMatch(RemoteShard::hasRecoveryStart);
  }

  public static boolean mayChangeDocuments(ClusterInfo cluster, IndexInfo index) {
    return Leadership.isLeader(cluster)
        && (awaitsFormerLeader(cluster)
            || (index.getMergePending() && FeatureLevel.SAFETY_RULES.isActive(cluster)));
  }
}
