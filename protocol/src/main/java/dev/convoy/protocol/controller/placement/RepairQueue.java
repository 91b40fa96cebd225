package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.IndexInfo;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The shards whose placement may differ from the desired one. A scan rebuilds it. Frozen shards
 * come last, because they can be a hundred times as many and take no writes.
 */
public final class RepairQueue {
  /** The ticks in which the elections of unfrozen shards have the nodes to themselves. */
  static final int FROZEN_DELAY_TICKS = 3;

  private final LinkedHashSet<ShardId> pendingShards = new LinkedHashSet<>();
  private final LinkedHashSet<ShardId> pendingFrozenShards = new LinkedHashSet<>();
  private int remainingDelayTicks;
  private boolean scanRequested = true;
  private boolean rebalanceRequested = true;

  /** Call after a change that can affect any shard, such as a node joining. */
  public void requestScan() {
    scanRequested = true;
    requestRebalance();
  }

  void requestRebalance() {
    rebalanceRequested = true;
  }

  boolean takeScanRequest() {
    boolean requested = scanRequested;
    scanRequested = false;
    return requested;
  }

  /** Repairs go first: the request stays pending while any shard is queued. */
  boolean takeRebalanceRequest() {
    if (!rebalanceRequested || !pendingShards.isEmpty() || !pendingFrozenShards.isEmpty()) {
      return false;
    }
    rebalanceRequested = false;
    return true;
  }

  public void addShard(ClusterState state, ShardId shardId) {
    (state.indexTable().isFrozen(shardId.indexUuid()) ? pendingFrozenShards : pendingShards)
        .add(shardId);
  }

  /** Call it with each changed index, whose queued shards must not wait if it is unfrozen. */
  public void trackIndex(IndexInfo index) {
    for (int shard = 0; !FrozenLogs.isFrozen(index) && shard < index.getShardCount(); shard++) {
      var shardId = new ShardId(index.getUuid(), shard);
      if (pendingFrozenShards.remove(shardId)) {
        pendingShards.add(shardId);
      }
    }
  }

  /** A delay that is running is not extended. */
  void delayFrozenShards() {
    if (remainingDelayTicks == 0) {
      remainingDelayTicks = FROZEN_DELAY_TICKS;
    }
  }

  /**
   * Call it once per tick. Frozen and unfrozen shards each have {@code maxCount}, because a shard
   * that waits for capacity is queued again, and must not starve the others.
   */
  List<ShardId> takeShards(int maxCount) {
    List<ShardId> shards = new ArrayList<>();
    moveShards(pendingShards, shards, maxCount);
    if (remainingDelayTicks > 0) {
      remainingDelayTicks--;
    } else {
      moveShards(pendingFrozenShards, shards, maxCount);
    }
    return shards;
  }

  private static void moveShards(SequencedSet<ShardId> source, List<ShardId> target, int maxCount) {
    for (int count = 0; count < maxCount && !source.isEmpty(); count++) {
      target.add(source.removeFirst());
    }
  }
}
