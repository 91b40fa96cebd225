package dev.convoy.protocol.write;

import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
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

  public static boolean mayChangeDocuments(ClusterInfo cluster, IndexInfo index) {
    return Leadership.isLeader(cluster)
        && (awaitsFormerLeader(cluster)
            || (index.getMergePending() && FeatureLevel.SAFETY_RULES.isActive(cluster)));
  }
}
