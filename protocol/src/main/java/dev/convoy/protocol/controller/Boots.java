package dev.convoy.protocol.controller;

import dev.convoy.model.proto.BootInfo;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;

/**
 * A cluster's boots. After one, the cluster may have forgotten writes, votes and grants, because
 * its disks can be a backup or empty. It therefore waits until its earlier grants have expired, and
 * as the leader it needs new {@link MemberReports}.
 */
public final class Boots {

  private Boots() {}

  /** Returns the UUID that the cluster's own disks carry. A restore does not change it. */
  public static String getOriginalUuid(ClusterInfo cluster) {
    String original = cluster.getBoot().getOriginalUuid();
    return original.isEmpty() ? cluster.getUuid() : original;
  }

  public static BootStamp getStamp(ClusterInfo cluster) {
    BootInfo boot = cluster.getBoot();
    return BootStamp.newBuilder()
        .setClusterUuid(cluster.getUuid())
        .setCount(boot.getCount())
        .setId(boot.getIdsCount() == 0 ? 0 : boot.getIdsList().getLast())
        .build();
  }

  /** Returns whether {@code cluster} must not yet vote, report or acknowledge. */
  public static boolean isWaiting(ClusterInfo cluster) {
    return isWaiting(cluster, Leadership.hasGroup(cluster));
  }

  /**
   * Returns whether a grant from before the boot may still be in force.
   *
   * @param inGroup whether write leases count, and not only the shorter read leases
   */
  public static boolean isWaiting(ClusterInfo cluster, boolean inGroup) {
    BootInfo boot = cluster.getBoot();
    return (boot.getWait() == BootInfo.Wait.ALL_LEASES
            || (inGroup && boot.getWait() == BootInfo.Wait.WRITE_LEASES))
        && (Leadership.isJoining(cluster)
            || !boot.getWaivedLineage().equals(cluster.getCatalog().getLineage()));
  }

  /** Returns whether {@code stamp} names a boot of {@code cluster} that it does not remember. */
  public static boolean isForgotten(ClusterInfo cluster, BootStamp stamp) {
    BootInfo boot = cluster.getBoot();
    long age = boot.getCount() - stamp.getCount();
    return stamp.getClusterUuid().equals(cluster.getUuid())
        && (age < 0
            || (age < boot.getIdsCount()
                && boot.getIds(boot.getIdsCount() - 1 - (int) age) != stamp.getId()));
  }
}
