package dev.convoy.protocol.failover;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.ControllerHeartbeat;
import dev.convoy.model.proto.ControllerStatus;
import dev.convoy.protocol.replication.CopyStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * The catalog leases that one Raft leader has granted to the nodes of its cluster. Thread-safe.
 *
 * <p>A lease counts once its holder has applied the state version of the grant. A user's change is
 * acknowledged once every holder has applied it or has lost its earlier leases. So the state of a
 * node that holds a lease has every change that was acknowledged. No step waits for a disk.
 */
public final class CatalogLeases {
  /** Outlasts the replacement of a paused Raft leader, so that no request waits for it. */
  public static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Earlier Raft leaders may have granted leases to processes that the state no longer lists. */
  private final long inheritedExpiryNanos;

  private final Map<Long, Holder> holdersById = new HashMap<>();
  private final List<Waiter> waiters = new ArrayList<>();
  private long lastRemovalVersion;
  private long acknowledgedVersion;
  private long latestEpoch;
  private volatile long announcedEpoch;

  private record Holder(long appliedVersion, long expiresAtNanos) {}

  /** Every lease that was granted for an earlier version ends by {@code deadlineNanos}. */
  private record Waiter(long version, long deadlineNanos, Runnable callback) {}

  /** {@code stateVersion} is the version at which this controller has become the Raft leader. */
  public CatalogLeases(long stateVersion, long nowNanos) {
    inheritedExpiryNanos = stateVersion == 0 ? nowNanos : nowNanos + DURATION_NANOS;
  }

  /**
   * Returns whether the answer to {@code command} waits for {@link #waitUntilApplied}. The commands
   * that nodes send on their own do not, because one dead node would then delay writes.
   */
  public static boolean isUserChange(Command command) {
    return switch (command.getKindCase()) {
      case AUTO_CREATE,
          CHECK_BOOT,
          FENCE_CREATES,
          RAISE_FEATURE_LEVEL,
          RECORD_SKIPPED_REFRESH,
          RECORD_TIME_RANGES,
          RECORD_UNINDEXED_VALUES,
          REGISTER_NODE,
          REPORT_SHARDS,
          SET_DISK_LEVEL,
          STORE ->
          false;
      case SNAPSHOT ->
          !command.getSnapshot().hasRecordFinalEnds()
              && !command.getSnapshot().hasRecordRestoredCommits()
              && !command.getSnapshot().hasReportAttempt();
      case PUT_MAPPING -> !command.getPutMapping().getDynamic();
      case ROLLOVER -> !command.getRollover().getForRecovery();
      case BATCH ->
          command.getBatch().getCommandsList().stream().anyMatch(CatalogLeases::isUserChange);
      default -> true;
    };
  }

  /**
   * Answers a heartbeat with the result of {@code statusReader} and a lease. That result is read
   * after the grant is recorded, so a change either waits for the lease or is in its version.
   *
   * @param confirmedAtNanos from {@link LeadershipConfirmation}. The next Raft leader starts later,
   *     so a lease that dates from then expires before that leader assumes it to.
   */
  public ControllerStatus.Builder grantLease(
      ControllerHeartbeat heartbeat,
      long confirmedAtNanos,
      long nowNanos,
      Supplier<ControllerStatus.Builder> statusReader) {
    boolean isGranted = heartbeat.getStateVersion() > 0 && confirmedAtNanos != CopyStatus.NEVER;
    recordHolder(
        heartbeat.getLeaseHolderId(),
        new Holder(heartbeat.getStateVersion(), isGranted ? nowNanos + DURATION_NANOS : nowNanos),
        nowNanos);
    ControllerStatus.Builder status = statusReader.get().setGrantsCatalogLeases(true);
    return isGranted ? status.setStateAgeNanos(Math.max(0, nowNanos - confirmedAtNanos)) : status;
  }

  /**
   * Returns the latest epoch that every holder of a lease knows, or 0. A promoted cluster takes no
   * write before, because a node that still takes it for a follower answers gets from any copy.
   *
   * @param state the committed state
   */
  public long getAnnouncedEpoch(ClusterState state, long nowNanos) {
    long epoch = state.cluster().getEpoch();
    if (tryRecordEpoch(epoch)) {
      waitUntilApplied(state.version(), nowNanos, () -> announceEpoch(epoch));
    }
    return announcedEpoch;
  }

  /** Records that a process has applied {@code version}, sooner than its next heartbeat would. */
  public void recordAppliedVersion(long holderId, long version, long nowNanos) {
    recordHolder(holderId, new Holder(version, nowNanos), nowNanos);
  }

  /**
   * Calls {@code callback}, which must not block, once no node can act on a state older than the
   * committed {@code version}. That is at the first heartbeat after one lease, at the latest.
   */
  public void waitUntilApplied(long version, long nowNanos, Runnable callback) {
    synchronized (this) {
      waiters.add(new Waiter(version, nowNanos + DURATION_NANOS, callback));
    }
    takeDueWaiters(nowNanos).forEach(waiter -> waiter.callback.run());
  }

  /** Call it after the controller has run {@code command}, whose change is in {@code version}. */
  public synchronized void recordCommand(Command command, long version) {
    if (command.hasRemoveNode()) {
      lastRemovalVersion = Math.max(lastRemovalVersion, version);
    }
  }

  /**
   * Call it before the controller runs {@code command}. A repair replaces the voters on removed
   * nodes without asking them, so it gets an error that nodes retry while one may hold a lease.
   */
  public synchronized void checkCommand(Command command, long nowNanos) {
    if (command.hasRepairShards()
        && (nowNanos < inheritedExpiryNanos || acknowledgedVersion < lastRemovalVersion)) {
      throw new ConvoyException(
          ErrorCode.WRITES_BLOCKED, "a removed node may still hold its catalog lease");
    }
  }

  private synchronized boolean tryRecordEpoch(long epoch) {
    boolean isNew = epoch != latestEpoch;
    latestEpoch = epoch;
    return isNew;
  }

  private synchronized void announceEpoch(long epoch) {
    if (epoch == latestEpoch) {
      announcedEpoch = epoch;
    }
  }

  private void recordHolder(long holderId, Holder reported, long nowNanos) {
    synchronized (this) {
      holdersById.merge(
          holderId,
          reported,
          (known, _) ->
              new Holder(
                  Math.max(known.appliedVersion, reported.appliedVersion),
                  Math.max(known.expiresAtNanos, reported.expiresAtNanos)));
    }
    takeDueWaiters(nowNanos).forEach(waiter -> waiter.callback.run());
  }

  private synchronized List<Waiter> takeDueWaiters(long nowNanos) {
    if (waiters.isEmpty() || nowNanos < inheritedExpiryNanos) {
      return List.of();
    }
    holdersById.values().removeIf(holder -> holder.expiresAtNanos <= nowNanos);
    long minAppliedVersion =
        holdersById.values().stream()
            .mapToLong(Holder::appliedVersion)
            .min()
            .orElse(Long.MAX_VALUE);
    List<Waiter> dueWaiters = new ArrayList<>();
    waiters.removeIf(
        waiter ->
            (waiter.version <= minAppliedVersion || waiter.deadlineNanos <= nowNanos)
                && dueWaiters.add(waiter));
    dueWaiters.forEach(
        waiter -> acknowledgedVersion = Math.max(acknowledgedVersion, waiter.version));
    return dueWaiters;
  }
}
