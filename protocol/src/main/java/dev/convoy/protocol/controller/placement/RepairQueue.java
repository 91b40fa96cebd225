package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardKey;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;

/** The shards whose placement may differ from the desired one. A full scan rebuilds it. */
public final class RepairQueue {
  private final LinkedHashSet<ShardId> pendingShards = new LinkedHashSet<>();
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
    if (!rebalanceRequested || !pendingShards.isEmpty()) {
      return false;
    }
    rebalanceRequested = false;
    return true;
  }

  public void add(ShardKey key) {
    pendingShards.add(ShardId.fromKey(key));
  }

  List<ShardId> takeShards(int maxCount) {
    List<ShardId> shards = new ArrayList<>();
    while (shards.size() < maxCount && !pendingShards.isEmpty()) {
      shards.add(pendingShards.removeFirst());
    }
    return shards;
  }
}
