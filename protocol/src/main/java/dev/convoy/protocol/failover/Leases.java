package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The lease that this cluster granted, and the grants that it holds as the leader.
 *
 * <p>A lease needs grants from a majority. A cluster votes only after its grant has expired, and
 * then grants nothing below the epoch that it voted in. Two majorities intersect, so an epoch's
 * lease ends before any later epoch is elected.
 */
final class Leases {
  private final Map<String, WriteLease> grantsByCluster = new HashMap<>();
  private WriteLease heldLease = WriteLease.NONE;
  private long grantedUntilNanos;

  /** Grants are not persisted, so a new controller assumes that its predecessor just made one. */
  Leases(long nowNanos) {
    grantedUntilNanos = nowNanos + WriteLease.DURATION_NANOS;
  }

  long getGrantedUntilNanos() {
    return grantedUntilNanos;
  }

  WriteLease getHeldLease() {
    return heldLease;
  }

  void extendGrant(long nowNanos) {
    grantedUntilNanos = Math.max(grantedUntilNanos, nowNanos + WriteLease.DURATION_NANOS);
  }

  /**
   * Returns the duration granted to the sender of {@code request}, or 0.
   *
   * @param confirmedAtNanos when this controller was last known to lead its cluster. A successor
   *     started later, so a grant dated from then expires before the successor votes.
   */
  long grantLease(
      ClusterInfo cluster, FailoverMessage request, long nowNanos, long confirmedAtNanos) {
    if (request.getEpoch() != cluster.getEpoch()
        || !request.getCluster().equals(cluster.getLeader())
        || cluster.getFailover().getVotedEpoch() > cluster.getEpoch()) {
      return 0;
    }
    extendGrant(nowNanos);
    return Math.max(0, WriteLease.DURATION_NANOS - Math.max(0, nowNanos - confirmedAtNanos));
  }

  /** Counts a grant from the send time of its request, which precedes the grantor's decision. */
  void recordGrant(ClusterInfo cluster, PeerRequest request, long durationNanos, long nowNanos) {
    long epoch = cluster.getEpoch();
    List<String> group = cluster.getFailover().getGroupList();
    if (request.message().getEpoch() != epoch
        || cluster.getFailover().getVotedEpoch() > epoch
        || group.isEmpty()) {
      return;
    }
    grantsByCluster.put(
        request.cluster(),
        new WriteLease(
            epoch, request.sentAtNanos() + WriteLease.discountClockDrift(durationNanos)));
    List<WriteLease> newestFirst =
        group.stream()
            .map(member -> grantsByCluster.getOrDefault(member, WriteLease.NONE))
            .filter(grant -> grant.epoch() == epoch)
            .sorted(Comparator.comparingLong(WriteLease::expiresAtNanos).reversed())
            .toList();
    // The leader's own grant completes the majority.
    int requiredCount = group.size() / 2;
    if (newestFirst.size() >= requiredCount
        && newestFirst.get(requiredCount - 1).expiresAtNanos() > nowNanos) {
      heldLease = newestFirst.get(requiredCount - 1);
      extendGrant(nowNanos);
    }
  }
}
