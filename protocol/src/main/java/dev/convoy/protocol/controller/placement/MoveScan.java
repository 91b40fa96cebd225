package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardPlacement;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/**
 * A cyclic search through the {@link MoveOrder} that lasts over several rounds. A round resumes
 * where the last one found a shard to move, and visits a bounded number, because the controller's
 * thread also mirrors the leader's catalog.
 */
final class MoveScan {
  /** The visits of all scans of copies in one round, and those of the scan of primaries. */
  static final int MAX_VISITS_PER_ROUND = 10_000;

  private int startRank = Integer.MIN_VALUE;

  /** The groups that were visited since the last move. */
  private int unmovedGroupCount;

  /**
   * Visits whole groups until {@code isFull} or {@code maxVisitCount}. Returns true if no shard is
   * left to move: this round, or the rounds since the last move, have visited every group.
   *
   * @param tryMove takes the id and the outline of a shard, and returns whether it moves
   */
  boolean visitShards(
      ClusterState state,
      List<MoveOrder.Group> groups,
      int maxVisitCount,
      BiPredicate<ShardId, ShardPlacement> tryMove,
      BooleanSupplier isFull) {
    Map<ShardId, ShardPlacement> outlines = state.shardTable().getOutlines();
    int start = (int) groups.stream().filter(group -> group.rank() < startRank).count();
    boolean hasMoved = false;
    int visitCount = 0;
    for (int offset = 0; offset < groups.size() && unmovedGroupCount < groups.size(); offset++) {
      MoveOrder.Group group = groups.get((start + offset) % groups.size());
      if (!hasMoved) {
        startRank = group.rank();
      }
      if (visitCount >= maxVisitCount) {
        return false;
      }
      unmovedGroupCount++;
      for (ShardId shardId : group.listShardIds()) {
        if (isFull.getAsBoolean()) {
          unmovedGroupCount = 0;
          return false;
        }
        visitCount++;
        ShardPlacement outline = outlines.get(shardId);
        if (outline != null && tryMove.test(shardId, outline)) {
          hasMoved = true;
          unmovedGroupCount = 0;
        }
      }
    }
    startRank = Integer.MIN_VALUE;
    unmovedGroupCount = 0;
    return true;
  }
}
