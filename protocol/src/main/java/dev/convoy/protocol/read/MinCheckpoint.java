package dev.convoy.protocol.read;

import dev.convoy.model.Branch;
import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.LogLineage;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.CatalogMarks;
import dev.convoy.protocol.controller.Completeness;
import dev.convoy.protocol.controller.EpochProofs;
import dev.convoy.protocol.controller.Leadership;
import java.util.Map;
import java.util.Set;

/**
 * The {@code min_checkpoint} of a read. A copy holds the token's writes if its marks cover the
 * token's. A token of version 1 has only log positions, which a forked log can reach with other
 * operations.
 */
public record MinCheckpoint(CheckpointToken token) {
  public static final MinCheckpoint NONE = new MinCheckpoint(new CheckpointToken(0, Map.of()));

  /**
   * Returns whether a snapshot satisfies the results of {@link #getMinEnd} and {@link #getMarks}.
   */
  public static boolean isReached(
      long minEnd, HighWaterMarks minMarks, long end, LogLineage lineage) {
    return end >= minEnd && (minMarks.isEmpty() || lineage.getMarks().covers(minMarks));
  }

  public boolean isPresent() {
    return !token.committedEnds().isEmpty();
  }

  /**
   * Returns what the read must promise besides. Unless the history is known to be unforked,
   * positions ask for every write that was acknowledged before the request.
   */
  public FreshnessPromise tightenPromise(ClusterInfo cluster, FreshnessPromise promise) {
    boolean hasSameEpoch = token.epoch() == cluster.getEpoch();
    if (!token.hasPositions()
        || (hasSameEpoch && (cluster.getEpoch() == Epochs.FIRST || Leadership.isLeader(cluster)))) {
      return promise;
    }
    return new FreshnessPromise(
        0, promise.allowsIncomplete() || (hasSameEpoch && !promise.limitsStaleness()), true);
  }

  /**
   * Returns whether {@code state} may lack an index of the token. One that a complete catalog from
   * after the request still lacks, although its marks cover the index's origin, was deleted or is
   * not followed.
   *
   * @param requestAgeNanos the time from the request's arrival to the assessment of {@code catalog}
   */
  public boolean mayLackIndex(ClusterState state, Freshness catalog, long requestAgeNanos) {
    if (!isPresent()) {
      return false;
    }
    if (token.epoch() > state.cluster().getEpoch()) {
      return true;
    }
    for (ShardId shardId : token.committedEnds().keySet()) {
      if (!hasIndex(state, shardId.indexUuid())
          && (catalog.stalenessNanos() > requestAgeNanos
              || !coversIndexOrigins(state.cluster())
              || !wouldList(state.cluster(), catalog, shardId))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the marks that a copy of {@code shard} of {@code index} must cover. */
  public HighWaterMarks getMarks(IndexInfo index, int shard) {
    HighWaterMarks marks = getOwnMarks(new ShardId(index.getUuid(), shard));
    for (long mergedUuid : index.getMergedUuidsList()) {
      marks = marks.union(getOwnMarks(new ShardId(mergedUuid, shard)));
    }
    return marks;
  }

  /** Returns the applied end that a copy must reach, or 0 if the position is in another history. */
  public long getMinEnd(ClusterInfo cluster, ShardId shardId) {
    Set<Branch> branches = getOwnMarks(shardId).getEnds().keySet();
    boolean isCurrentHistory =
        token.hasPositions()
            ? token.epoch() == cluster.getEpoch()
            : branches.equals(Set.of(new Branch(cluster.getEpoch(), cluster.getIncarnation())))
                || branches.equals(Set.of(Branch.of(cluster, 0)));
    return isCurrentHistory ? token.committedEnds().getOrDefault(shardId, 0L) : 0;
  }

  /**
   * Returns whether the catalog has received every index of the leaders that wrote to the shard.
   */
  private boolean wouldList(ClusterInfo cluster, Freshness catalog, ShardId shardId) {
    // A follower enters an epoch before it gets that leader's catalog.
    long catalogEpoch =
        Leadership.isLeader(cluster) ? cluster.getEpoch() : cluster.getCatalog().getAppliedEpoch();
    return catalogEpoch == cluster.getEpoch()
        && getOwnMarks(shardId).getEnds().keySet().stream()
            .allMatch(
                branch ->
                    !catalog.incomplete()
                        && (branch.incarnation() <= cluster.getIncarnation()
                            || branch.equals(Branch.of(cluster, 0)))
                        && EpochProofs.isAccountedFor(cluster, branch.epoch()));
  }

  /**
   * A follower's local index has version 0 and no mark. Only the incarnation that created it is
   * known not to have forgotten it.
   */
  private boolean coversIndexOrigins(ClusterInfo cluster) {
    return token.indexOrigins().stream()
        .allMatch(
            origin ->
                origin.getVersion() == 0
                    ? origin.getIncarnation() == cluster.getIncarnation()
                    : CatalogMarks.covers(cluster.getCatalog().getSeenVersionsMap(), origin));
  }

  private HighWaterMarks getOwnMarks(ShardId shardId) {
    return token.marks().getOrDefault(shardId, HighWaterMarks.EMPTY);
  }

  private static boolean hasIndex(ClusterState state, long uuid) {
    return state.indices().containsKey(uuid)
        || (Completeness.mayLackWrites(state.cluster())
            && state.indices().values().stream()
                .anyMatch(index -> index.getMergedUuidsList().contains(uuid)));
  }
}
