package dev.convoy.protocol.replication.log;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.AcknowledgedEnd;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardPlacementOrBuilder;
import dev.convoy.model.proto.ShardSample;

/**
 * A lower bound on a shard's committed end, kept outside its voters' disks. It tells a majority
 * that returns from volume snapshots from one that has lost power.
 *
 * <p>A primary's samples carry the bound to the Raft leader's memory, and the change that ends that
 * primary's term copies it into the placement. Later terms inherit it until their own primary is
 * sampled. It ends wherever a log may become shorter by design: when the index follows, when a loss
 * is accepted, and when the cluster counts as restored. A frozen index has its recorded logs.
 */
public final class AcknowledgedEnds {
  private AcknowledgedEnds() {}

  /** Adds the bound to the sample of an active primary, unless its index follows or is frozen. */
  public static void addToSample(
      ClusterState state, ShardPlacement shard, long appliedEnd, ShardSample.Builder sample) {
    if (appliedEnd > 0 && hasOwnLog(state, shard)) {
      sample
          .getAcknowledgedEndBuilder()
          .setEnd(appliedEnd)
          .setClusterUuid(state.cluster().getUuid())
          .setCreatedVersion(shard.getCreatedVersion());
    }
  }

  /** Call it whenever {@code previous} changes to {@code shard}, with the latest {@code sample}. */
  public static void updatePlacement(
      ClusterState state,
      ShardSample sample,
      ShardPlacement previous,
      ShardPlacement.Builder shard) {
    // The sample of any earlier term may precede an accepted loss, or a time as a follower.
    if (shard.getTerm() != previous.getTerm()
        && sample.getTerm() == previous.getTerm()
        && sample.hasAcknowledgedEnd()
        && Capability.ACKNOWLEDGED_ENDS.isActive(state.cluster())) {
      shard.setAcknowledgedEnd(sample.getAcknowledgedEnd());
    }
    if (getRequiredEnd(state, shard) == 0) {
      shard.clearAcknowledgedEnd();
    }
  }

  /** Returns the end below which a log of {@code shard} lacks committed operations, or 0. */
  public static long getRequiredEnd(ClusterState state, ShardPlacementOrBuilder shard) {
    AcknowledgedEnd bound = shard.getAcknowledgedEnd();
    return bound.getClusterUuid().equals(state.cluster().getUuid())
            && bound.getCreatedVersion() == shard.getCreatedVersion()
            && !shard.getAcceptsDataLoss()
            && hasOwnLog(state, shard)
        ? bound.getEnd()
        : 0;
  }

  private static boolean hasOwnLog(ClusterState state, ShardPlacementOrBuilder shard) {
    IndexInfo index = state.unfrozenIndices().get(shard.getKey().getIndexUuid());
    return index != null && !index.hasFollow();
  }
}
