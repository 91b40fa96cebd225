package dev.convoy.protocol.failover;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.replication.CopyStatus;

/**
 * What a cluster's Raft leader may promise to its nodes and followers. The caller publishes each
 * value after the commit of the transaction that produced it. A reader takes this value and every
 * time first, and the committed state last, so that the state holds everything that they vouch for.
 * An unknown time is {@link CopyStatus#NEVER}.
 *
 * @param writeLease the majority's lease
 * @param trustedLease until when the leader is complete, provided that its state says so
 * @param keysConfirmedAtNanos from {@link KeyLease}
 * @param isBootRecorded whether the committed state records the cluster's current boot
 */
public record LeaderAuthority(
    WriteLease writeLease,
    WriteLease trustedLease,
    long keysConfirmedAtNanos,
    boolean isBootRecorded) {
  public static final LeaderAuthority NONE =
      new LeaderAuthority(WriteLease.NONE, WriteLease.NONE, CopyStatus.NEVER, false);

  LeaderAuthority withWriteLease(WriteLease lease) {
    return new LeaderAuthority(lease, trustedLease, keysConfirmedAtNanos, isBootRecorded);
  }

  LeaderAuthority withKeysConfirmedAt(long nanos) {
    return new LeaderAuthority(writeLease, trustedLease, nanos, isBootRecorded);
  }

  /** Returns whether the controller may change the catalog, if {@code cluster} is in a group. */
  public boolean holdsWriteLease(ClusterInfo cluster, long nowNanos) {
    return writeLease.getExpiryNanos(cluster) > nowNanos;
  }

  /**
   * Returns a time before which every acknowledged catalog change is in the committed state. Unless
   * that state is {@code incomplete}, the leader also holds every write from before that time.
   *
   * @param confirmedAtNanos from {@link LeadershipConfirmation}
   * @param mirroredAtNanos on a follower, the time for which the leader last vouched
   */
  public long getCatalogFreshAtNanos(
      ClusterInfo cluster, long confirmedAtNanos, long mirroredAtNanos) {
    if (!Leadership.isLeader(cluster)) {
      return Math.min(confirmedAtNanos, mirroredAtNanos);
    }
    if (!isBootRecorded || Leadership.hasResigned(cluster)) {
      return CopyStatus.NEVER;
    }
    long writableUntilNanos =
        Leadership.hasGroup(cluster) ? writeLease.getExpiryNanos(cluster) : Long.MAX_VALUE;
    long completeUntilNanos =
        Completeness.mayLackWrites(cluster) ? Long.MAX_VALUE : trustedLease.getExpiryNanos(cluster);
    return Math.min(confirmedAtNanos, Math.min(writableUntilNanos, completeUntilNanos));
  }

  /** Returns the answer to a node's heartbeat, for {@link NodeLeaseTracker#recordStatus}. */
  public ControllerStatus.Builder createStatus(
      ClusterState state, long confirmedAtNanos, long mirroredAtNanos, long nowNanos) {
    ClusterInfo cluster = state.cluster();
    ControllerStatus.Builder status =
        ControllerStatus.newBuilder()
            .setLeader(true)
            .setStateVersion(state.version())
            .setBootWitnessed(isBootRecorded);
    long freshAtNanos = getCatalogFreshAtNanos(cluster, confirmedAtNanos, mirroredAtNanos);
    if (freshAtNanos != CopyStatus.NEVER) {
      status.setCatalogAgeNanos(Math.max(0, nowNanos - freshAtNanos));
    }
    long keysFreshAtNanos = Math.min(confirmedAtNanos, keysConfirmedAtNanos);
    if (keysFreshAtNanos != CopyStatus.NEVER) {
      status.setKeysAgeNanos(Math.max(0, nowNanos - keysFreshAtNanos));
    }
    // The next Raft leader relies on every lease of this one ending within a lease of its start.
    long maxExpiryNanos =
        confirmedAtNanos + WriteLease.discountClockDrift(WriteLease.DURATION_NANOS);
    long expiresAtNanos = Math.min(writeLease.getExpiryNanos(cluster), maxExpiryNanos);
    if (expiresAtNanos > nowNanos && !Leadership.isFenced(cluster)) {
      status.setLeaseEpoch(cluster.getEpoch()).setLeaseRemainingNanos(expiresAtNanos - nowNanos);
    }
    return status;
  }
}
