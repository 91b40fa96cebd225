package dev.convoy.protocol.failover;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import org.jspecify.annotations.Nullable;

/** Why a cluster does not itself take writes, as one of its nodes sees it. */
public enum WriteObstacle {
  NO_CONTROLLER("no controller leader has answered this node recently"),
  FOLLOWER("this cluster is a follower"),
  BOOT_WAIT(
      "this cluster has booted, and waits until its earlier leases have expired and its object store or its followers have answered"),
  HANDOVER("this cluster has stopped writes for a successor"),
  NO_LEASE("no majority of the failover group grants the write lease"),
  NEW_EPOCH("this cluster was promoted, and waits until each of its nodes knows that"),
  NO_WRITABLE_SHARD(
      "no shard of a write index is known to have an active primary and a majority with working disks and free space"),
  ISOLATED_NODE("this node cannot reach most other nodes of its cluster");

  private final String description;

  WriteObstacle(String description) {
    this.description = description;
  }

  /** Returns null if the cluster takes writes. */
  public static @Nullable WriteObstacle findObstacle(
      ClusterState state, NodeLeaseTracker tracker, long nowNanos) {
    ClusterInfo cluster = state.cluster();
    if (state.version() == 0 || !tracker.hasCatalogLease(nowNanos)) {
      return NO_CONTROLLER;
    }
    if (!Leadership.isLeader(cluster)) {
      return FOLLOWER;
    }
    if (Leadership.isFenced(cluster)) {
      return Leadership.isHandingOver(cluster) ? HANDOVER : BOOT_WAIT;
    }
    if (tracker.getWriteLeaseRemainingNanos(cluster, nowNanos) == 0) {
      return NO_LEASE;
    }
    if (!tracker.isEpochAnnounced(cluster)) {
      return NEW_EPOCH;
    }
    return tracker.lacksWritableShard() ? NO_WRITABLE_SHARD : null;
  }

  /** Returns why the node {@code name} cannot pass writes to the primaries, or null. */
  public static @Nullable WriteObstacle findNodeObstacle(ClusterState state, String name) {
    NodeInfo node = state.nodes().getOrDefault(name, NodeInfo.getDefaultInstance());
    return node.getImpairment() == NodeInfo.Impairment.ISOLATED ? ISOLATED_NODE : null;
  }

  public String getDescription() {
    return description;
  }
}
