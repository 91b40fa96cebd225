package dev.convoy.protocol.failover;

import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.Grant;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The grants that this cluster holds as the leader.
 *
 * <p>In a group, any majority of grants lets it write, and a majority of trusted ones shows that no
 * other leader has written, together with one from each member that may lack the group. Without a
 * group it needs no grant to write, but a trusted one from every follower for the same proof. Its
 * own grant is always among them.
 */
final class Leases {
  private static final long NO_EXPIRY = Long.MAX_VALUE;
  private static final long NOT_HELD = Long.MIN_VALUE;

  private final Map<String, HeldGrant> grantsByCluster = new HashMap<>();

  /** How far the other clusters' grants reached when this cluster last granted to itself. */
  private WriteLease heldLease = WriteLease.NONE;

  private record HeldGrant(WriteLease lease, BootStamp grantorBoot) {}

  WriteLease getHeldLease() {
    return heldLease;
  }

  /** Counts a grant from the send time of its request, which precedes the grantor's decision. */
  void recordGrant(PeerRequest request, FailoverMessage response) {
    long expiresAtNanos =
        request.sentAtNanos() + WriteLease.discountClockDrift(response.getLeaseNanos());
    grantsByCluster.put(
        request.cluster(),
        new HeldGrant(
            new WriteLease(request.message().getEpoch(), expiresAtNanos),
            MemberDiscovery.getSenderBoot(response)));
  }

  void discardGrants() {
    grantsByCluster.clear();
    heldLease = WriteLease.NONE;
  }

  boolean holdsGrant(ClusterInfo cluster, String grantor, long nowNanos) {
    return getExpiryNanos(cluster, grantor, false) > nowNanos;
  }

  /** Returns the grantors that are not excluded and whose grant this cluster does not hold. */
  List<String> listMissingGrantors(ClusterInfo cluster, long nowNanos) {
    return Members.listGrantors(cluster).stream()
        .filter(grantor -> !MemberReports.isExcluded(cluster, grantor))
        .filter(grantor -> !holdsGrant(cluster, grantor, nowNanos))
        .toList();
  }

  /** Extends the held lease to what the recorded grants allow, if {@code tryOwnGrant} succeeds. */
  void renewLease(ClusterInfo cluster, Predicate<Grant> tryOwnGrant, long nowNanos) {
    List<Long> expiries = listExpiries(cluster, false);
    if (expiries.isEmpty() || Leadership.hasResigned(cluster)) {
      return;
    }
    long expiresAtNanos =
        Leadership.hasGroup(cluster) ? selectMajority(expiries) : expiries.getFirst();
    if (expiresAtNanos > Math.max(nowNanos, heldLease.getExpiryNanos(cluster))
        && tryOwnGrant.test(OwnGrant.describeGrant(cluster))) {
      heldLease = new WriteLease(cluster.getEpoch(), expiresAtNanos);
    }
  }

  /**
   * Returns a time before which no other leader acknowledges a write that no member has reported.
   * It is {@link Long#MIN_VALUE} if the grants show no such time.
   */
  long getTrustedUntilNanos(ClusterInfo cluster) {
    List<Long> expiries = listExpiries(cluster, true);
    if (expiries.isEmpty()) {
      return NO_EXPIRY;
    }
    long grantedUntilNanos =
        Leadership.hasGroup(cluster) ? selectMajority(expiries) : expiries.getLast();
    for (String grantor : Members.listGrantors(cluster)) {
      if (Members.getMember(cluster, grantor).getMayLackGroup()
          && !MemberReports.isExcluded(cluster, grantor)) {
        grantedUntilNanos = Math.min(grantedUntilNanos, getExpiryNanos(cluster, grantor, true));
      }
    }
    return Math.min(grantedUntilNanos, heldLease.getExpiryNanos(cluster));
  }

  /** The leader's own grant completes the majority. */
  static long selectMajority(List<Long> latestFirst) {
    return latestFirst.get((latestFirst.size() + 1) / 2 - 1);
  }

  /** Returns one expiry for each grantor that counts, the latest first. */
  private List<Long> listExpiries(ClusterInfo cluster, boolean forReads) {
    List<Long> expiries = new ArrayList<>();
    for (String grantor : Members.listGrantors(cluster)) {
      if (Leadership.hasGroup(cluster) || !MemberReports.isExcluded(cluster, grantor)) {
        boolean counts = !Members.getMember(cluster, grantor).getChangesUnmerged();
        expiries.add(counts ? getExpiryNanos(cluster, grantor, forReads) : NOT_HELD);
      }
    }
    expiries.sort(Comparator.reverseOrder());
    return expiries;
  }

  private long getExpiryNanos(ClusterInfo cluster, String grantor, boolean forReads) {
    HeldGrant grant = grantsByCluster.get(grantor);
    return grant == null
            || (forReads && !MemberReports.isTrusted(cluster, grantor, grant.grantorBoot))
        ? NOT_HELD
        : grant.lease.getExpiryNanos(cluster);
  }
}
