package dev.convoy.protocol.failover;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.replication.CopyStatus;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's write lease, its catalog lease and the freshness of its catalog. All come in the Raft
 * leader's answers to heartbeats, and date from the heartbeat's send time. Thread-safe; no query
 * takes a lock.
 */
public final class NodeLeaseTracker {
  /**
   * As long as a refresh waits for a copy. One that is cut off from its leader never catches up.
   */
  private static final long MAX_CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A Raft leader of a release without catalog leases answers this long after its replacement. */
  private static final long MAX_DEPOSED_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Covers the replacement of a paused Raft leader, and exceeds the catalog lease. */
  private static final long MAX_ELECTION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Exceeds a heartbeat's timeout, so a longer gap means that this process did not run. */
  private static final long MAX_HEARTBEAT_GAP_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final VersionedTimes catalogFreshness = new VersionedTimes();
  private final VersionedTimes keyFreshness = new VersionedTimes();
  private final VersionedTimes stateFreshness = new VersionedTimes();

  /** False while the newest Raft leader runs a release that announces no epoch. */
  private volatile boolean requiresAnnouncement = true;

  private volatile WriteLease lease = WriteLease.NONE;
  private volatile Completion completion = new Completion("", 0, CopyStatus.NEVER);
  private volatile boolean bootWitnessed;
  private volatile boolean noWritableShard;
  private volatile long resumedAtNanos = CopyStatus.NEVER;
  private volatile long announcedEpoch;
  private volatile long revivedAtNanos = CopyStatus.NEVER;
  private volatile @Nullable NodeInfo ownNode;
  private volatile long lastHeartbeatNanos = CopyStatus.NEVER;

  /** Since when this process has been sending heartbeats without being offered a lease. */
  private volatile long unleasedSinceNanos = CopyStatus.NEVER;

  private long leaderTerm;
  private long branchId;
  private long firstStateVersion;
  private long stateVersion;
  private long stateEpoch;

  /** When this node first saw a completion id. Every lineage starts with the same one. */
  private record Completion(String lineage, long id, long seenAtNanos) {
    boolean matches(ClusterInfo cluster) {
      return id == Completeness.getCompletionId(cluster)
          && lineage.equals(cluster.getCatalog().getLineage());
    }
  }

  /** Records a Raft leader's answer to a heartbeat that was sent at {@code sentAtNanos}. */
  public synchronized void recordStatus(ControllerStatus status, long sentAtNanos, long nowNanos) {
    if (sentAtNanos < resumedAtNanos) {
      return;
    }
    noWritableShard = status.getNoWritableShard();
    if (status.getBootWitnessed()) {
      bootWitnessed = true;
    }
    if (status.getRaftTerm() >= leaderTerm) {
      leaderTerm = status.getRaftTerm();
      requiresAnnouncement = status.getGrantsCatalogLeases();
      if (!requiresAnnouncement) {
        // The next leader takes this answer for a lease that it has inherited.
        stateFreshness.addTime(status.getStateVersion(), sentAtNanos - MAX_DEPOSED_NANOS);
        // Writes already flow in this epoch, and an upgraded Raft leader need not stop them.
        announcedEpoch = stateEpoch;
      } else if (status.getAnnouncedEpoch() != 0) {
        announcedEpoch = status.getAnnouncedEpoch();
      }
    }
    if (status.hasCatalogAgeNanos()) {
      catalogFreshness.addTime(
          status.getStateVersion(),
          sentAtNanos + WriteLease.discountClockDrift(-status.getCatalogAgeNanos()));
    }
    if (status.hasKeysAgeNanos()) {
      keyFreshness.addTime(
          status.getStateVersion(),
          sentAtNanos + WriteLease.discountClockDrift(-status.getKeysAgeNanos()));
    }
    if (status.hasStateAgeNanos()) {
      unleasedSinceNanos = Math.max(unleasedSinceNanos, sentAtNanos - status.getStateAgeNanos());
      stateFreshness.addTime(
          status.getStateVersion(),
          sentAtNanos + WriteLease.discountClockDrift(-status.getStateAgeNanos()));
    }
    applyReachedVersions();
    var offered =
        new WriteLease(
            status.getLeaseEpoch(),
            sentAtNanos + WriteLease.discountClockDrift(status.getLeaseRemainingNanos()));
    if (offered.epoch() > lease.epoch()
        || (offered.epoch() == lease.epoch()
            && offered.expiresAtNanos() > lease.expiresAtNanos())) {
      lease = offered;
    }
  }

  /** Call it for each heartbeat, to any controller. */
  public synchronized void recordHeartbeatSent(long nowNanos) {
    if (lastHeartbeatNanos < nowNanos - MAX_HEARTBEAT_GAP_NANOS) {
      unleasedSinceNanos = nowNanos;
    }
    lastHeartbeatNanos = nowNanos;
  }

  /**
   * Returns whether this node has lost its catalog lease for longer than an election explains, so
   * that a read should not wait for the next one.
   */
  public boolean hasLostControllers(long nowNanos) {
    return !hasCatalogLease(nowNanos)
        && stateFreshness.getReachedNanos() != CopyStatus.NEVER
        && lastHeartbeatNanos >= nowNanos - MAX_HEARTBEAT_GAP_NANOS
        && unleasedSinceNanos < nowNanos - MAX_ELECTION_NANOS;
  }

  /** Returns whether no Raft leader of a term above {@code raftTerm} has answered. */
  public synchronized boolean isNewestLeader(long raftTerm) {
    return raftTerm >= leaderTerm;
  }

  /**
   * Discards the leases and the freshness from before {@code nanos}, because the monotonic clock
   * may have stood still until then. Call it before every query.
   */
  public void recordResumption(long nanos) {
    if (nanos > resumedAtNanos) {
      discardTimesBefore(nanos);
    }
  }

  /** Returns the latest argument of {@link #recordResumption}, or {@link CopyStatus#NEVER}. */
  public long getResumedAtNanos() {
    return resumedAtNanos;
  }

  /**
   * Returns when this node last learned that it had counted as dead, or {@link CopyStatus#NEVER}.
   */
  public long getRevivedAtNanos() {
    return revivedAtNanos;
  }

  /** Records this node's own entry in a new state. Call it before {@link #recordState}. */
  public synchronized void recordOwnNode(NodeInfo node, long nowNanos) {
    NodeInfo previous = ownNode;
    if (previous != null && previous.getRevivalCount() != node.getRevivalCount()) {
      revivedAtNanos = nowNanos;
    }
    ownNode = node;
  }

  /**
   * Returns the freshness that a copy on this node needs to answer any read: {@link
   * CopyStatus#NEVER} for none, and {@link Long#MAX_VALUE} if no copy may answer. A refresh skips a
   * node that counts as dead, so that node first catches up with the time of its return.
   */
  public long getMinServingFreshAtNanos(long nowNanos) {
    if (!hasCatalogLease(nowNanos)) {
      return Long.MAX_VALUE;
    }
    NodeInfo node = ownNode;
    if (node != null && !node.getAlive()) {
      return Long.MAX_VALUE;
    }
    long sinceNanos = revivedAtNanos;
    return sinceNanos > nowNanos - MAX_CATCH_UP_NANOS ? sinceNanos : CopyStatus.NEVER;
  }

  /** Call after {@code state} has become visible on this node. */
  public synchronized void recordState(ClusterState state, long nowNanos) {
    long completionId = Completeness.getCompletionId(state.cluster());
    if (!completion.matches(state.cluster())) {
      boolean isInitial = stateVersion == 0 && completionId == Completeness.INITIAL_COMPLETION_ID;
      completion =
          new Completion(
              state.cluster().getCatalog().getLineage(),
              completionId,
              isInitial ? CopyStatus.NEVER : nowNanos);
    }
    if (stateVersion == 0) {
      firstStateVersion = state.version();
    }
    if (state.cluster().getHistory().getBranchId() != branchId) {
      // Controllers that have lost metadata can lead in lower Raft terms than before.
      branchId = state.cluster().getHistory().getBranchId();
      leaderTerm = 0;
    }
    stateEpoch = state.cluster().getEpoch();
    stateVersion = state.version();
    applyReachedVersions();
  }

  /**
   * Returns a time such that the node's state, read afterwards, holds every catalog change that the
   * leader cluster committed before it, or {@link CopyStatus#NEVER}.
   */
  public long getCatalogFreshAtNanos() {
    return catalogFreshness.getReachedNanos();
  }

  /**
   * Returns a time such that the node's state, read afterwards, refuses every API key whose
   * revocation a majority of the group held before it, or {@link CopyStatus#NEVER}.
   */
  public long getKeysFreshAtNanos() {
    return Math.max(catalogFreshness.getReachedNanos(), keyFreshness.getReachedNanos());
  }

  /**
   * Returns whether the node's state, read afterwards, holds every change that this cluster has
   * acknowledged to a user; see {@link CatalogLeases}.
   */
  public boolean hasCatalogLease(long nowNanos) {
    return stateFreshness.getReachedNanos()
        > nowNanos - WriteLease.discountClockDrift(CatalogLeases.DURATION_NANOS);
  }

  /** Returns whether a primary may take and acknowledge writes, which needs both leases. */
  public boolean hasWriteLease(Supplier<ClusterState> nodeState, long nowNanos) {
    if (!hasCatalogLease(nowNanos)) {
      return false;
    }
    ClusterInfo cluster = nodeState.get().cluster();
    return isEpochAnnounced(cluster) && getWriteLeaseRemainingNanos(cluster, nowNanos) > 0;
  }

  /** See {@link CatalogLeases#getAnnouncedEpoch}. */
  boolean isEpochAnnounced(ClusterInfo cluster) {
    return cluster.getEpoch() == announcedEpoch
        || cluster.getEpoch() == Epochs.FIRST
        || !Leadership.isLeader(cluster)
        || !requiresAnnouncement;
  }

  /**
   * Returns the earliest freshness that counts under {@code cluster}. The leader may have vouched
   * for an earlier time before it merged the writes that made it complete.
   */
  public long getMinFreshAtNanos(ClusterInfo cluster) {
    if (Completeness.mayLackWrites(cluster)) {
      return CopyStatus.NEVER;
    }
    Completion seen = completion;
    return seen.matches(cluster) ? seen.seenAtNanos : Long.MAX_VALUE;
  }

  /** Returns zero without the write lease, and {@link Long#MAX_VALUE} if none is needed. */
  public long getWriteLeaseRemainingNanos(ClusterInfo cluster, long nowNanos) {
    if (Leadership.isFenced(cluster)) {
      return 0;
    }
    return Leadership.hasGroup(cluster)
        ? Math.max(nowNanos, lease.getExpiryNanos(cluster)) - nowNanos
        : Long.MAX_VALUE;
  }

  /**
   * Returns whether this leader's lease has expired or was given up, so that writes should fail at
   * once. They should wait instead after a boot, for an epoch's first lease, and in a switchover.
   */
  public boolean isWriteLeaseLost(ClusterInfo cluster, long nowNanos) {
    if (!Leadership.isLeader(cluster)
        || Boots.isWaiting(cluster)
        || !cluster.getFailover().getSwitchoverTarget().isEmpty()) {
      return false;
    }
    WriteLease held = lease;
    return Leadership.hasResigned(cluster)
        || (Leadership.hasGroup(cluster)
            && held.epoch() == cluster.getEpoch()
            && held.expiresAtNanos() <= nowNanos);
  }

  boolean lacksWritableShard() {
    return noWritableShard;
  }

  /**
   * Returns whether this process has seen a Raft leader whose state records the cluster's boot.
   * While a majority of the controllers has, no majority has been down since.
   */
  public boolean hasWitnessedBoot() {
    return bootWitnessed;
  }

  private synchronized void discardTimesBefore(long nanos) {
    if (nanos > resumedAtNanos) {
      lease = WriteLease.NONE;
      catalogFreshness.clear();
      keyFreshness.clear();
      stateFreshness.clear();
      resumedAtNanos = nanos;
    }
  }

  private void applyReachedVersions() {
    // An earlier state, which this node never saw, can have had another lineage.
    catalogFreshness.applyVersions(firstStateVersion, stateVersion);
    keyFreshness.applyVersions(firstStateVersion, stateVersion);
    stateFreshness.applyVersions(firstStateVersion, stateVersion);
  }
}
