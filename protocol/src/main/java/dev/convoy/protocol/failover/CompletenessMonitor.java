package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.protocol.controller.leadership.BootPositions;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * On the leader, completes the members' reports and decides whether reads are {@code incomplete}.
 *
 * <p>Setting the flag may lag without harm: while it is clear, {@link LeaderAuthority} vouches for
 * nothing beyond the trusted grants. It must only be set before writes that were missing count as
 * merged, so that nodes discard the freshness that predates them.
 */
final class CompletenessMonitor {
  /** The time for the first grants to arrive in a new controller, or from a new member. */
  private static final long FIRST_GRANT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The flag clears only on grants that outlast the commit which clears it. */
  private static final long MIN_REMAINING_NANOS = WriteLease.SHORT_READ_DURATION_NANOS / 2;

  private final Leases leases;
  private final Peers peers;
  private final Map<String, MergedReport> mergedReports = new HashMap<>();
  private List<String> grantors = List.of();
  private long epoch;
  private long firstGrantDeadlineNanos;

  private long trustedUntilNanos = Long.MIN_VALUE;

  /** A report whose catalog and tails were all merged by {@code mergedAtNanos}. */
  private record MergedReport(long round, long mergedAtNanos) {}

  CompletenessMonitor(Leases leases, Peers peers) {
    this.leases = leases;
    this.peers = peers;
  }

  /** Returns the time until which a clear flag is known to be right. */
  WriteLease getTrustedLease() {
    return new WriteLease(epoch, trustedUntilNanos);
  }

  /**
   * Completes a report once its member answers a later request. That answer shows that the tails
   * came from the recorded boot, and has brought the epochs that the member knows.
   */
  void recordResponse(Transaction transaction, PeerRequest request, long nowNanos) {
    ClusterInfo cluster = transaction.getCluster();
    String member = request.cluster();
    MergedReport report = mergedReports.get(member);
    if (report != null
        && request.sentAtNanos() >= report.mergedAtNanos
        && report.round == MemberReports.getRound(cluster, member)
        && isMerged(transaction, member)) {
      // Marking an incomplete leader again would only revoke an accepted loss.
      if (!Completeness.mayLackWrites(cluster)
          && leases.getTrustedUntilNanos(cluster) <= nowNanos) {
        Completeness.markIncomplete(transaction);
      }
      MemberReports.completeReport(transaction, member);
    }
  }

  /** Gives the grantors time to replace the grants that the leader has discarded. */
  void awaitNewGrants(long nowNanos) {
    firstGrantDeadlineNanos = nowNanos + FIRST_GRANT_TIMEOUT_NANOS;
  }

  void tick(Transaction transaction, long nowNanos) {
    ClusterInfo cluster = transaction.getCluster();
    List<String> currentGrantors = Members.listGrantors(cluster);
    if (cluster.getEpoch() != epoch || !currentGrantors.equals(grantors)) {
      epoch = cluster.getEpoch();
      grantors = currentGrantors;
      firstGrantDeadlineNanos = nowNanos + FIRST_GRANT_TIMEOUT_NANOS;
    }
    for (String member : cluster.getLeadership().getMembersMap().keySet()) {
      // A follower outside the group never grants.
      if ((!grantors.contains(member) || leases.holdsGrant(cluster, member, nowNanos))
          && peers.hasAnsweredLastRequest(member)) {
        MemberReports.endExclusion(transaction, member);
      }
      long round = MemberReports.getRound(cluster, member);
      MergedReport report = mergedReports.get(member);
      if ((report == null || report.round != round) && isMerged(transaction, member)) {
        mergedReports.put(member, new MergedReport(round, nowNanos));
        peers.resetIntervals();
      }
    }
    Completeness.verifyCatalog(transaction);
    updateFlag(transaction, nowNanos);
  }

  private static boolean isMerged(Transaction transaction, String member) {
    ClusterInfo cluster = transaction.getCluster();
    return MemberReports.isOutstanding(cluster, member)
        && !Members.getMember(cluster, member).getWaiting()
        && !TailSources.isPending(transaction, member);
  }

  /** A loss can be accepted before a running member has had the time to grant in a new epoch. */
  private boolean mayExcludeRunningMember(ClusterInfo cluster, long nowNanos) {
    return cluster.getLeadership().getLossAccepted()
        && nowNanos < firstGrantDeadlineNanos
        && grantors.stream().anyMatch(member -> MemberReports.isExcluded(cluster, member));
  }

  private void updateFlag(Transaction transaction, long nowNanos) {
    ClusterInfo cluster = transaction.getCluster();
    trustedUntilNanos = leases.getTrustedUntilNanos(cluster);
    boolean isMergeOutstanding = Completeness.isMergeOutstanding(transaction);
    if (Completeness.mayLackWrites(cluster)) {
      if (!isMergeOutstanding
          && !Leadership.isFenced(cluster)
          && !mayExcludeRunningMember(cluster, nowNanos)
          && (!BootPositions.mayRevealLostWrites(transaction.getState())
              || cluster.getLeadership().getLossAccepted())
          && trustedUntilNanos > nowNanos + MIN_REMAINING_NANOS) {
        Completeness.markComplete(transaction);
      }
      return;
    }
    // A leader without its write lease vouches for nothing, so its answers only grow stale.
    boolean isWritable =
        !Leadership.hasResigned(cluster)
            && (!Leadership.hasGroup(cluster)
                || leases.getHeldLease().getExpiryNanos(cluster) > nowNanos);
    if (isMergeOutstanding
        || (isWritable && nowNanos >= Math.max(trustedUntilNanos, firstGrantDeadlineNanos))) {
      Completeness.markIncomplete(transaction);
    }
  }
}
