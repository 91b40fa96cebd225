package dev.convoy.protocol.controller.state;

import dev.convoy.model.RunningTime;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.controller.lifecycle.IndexAges;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates the cluster's {@link RunningTime} during one Raft term. It resumes from the stored
 * value, so a controller failover loses time and never adds any.
 */
public final class RunningClock {
  /** A longer step means that the process was suspended, or that its monotonic clock jumped. */
  private static final long MAX_STEP_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Covers an hourly rollover and the restart for an upgrade. */
  private static final long MAX_UPGRADE_GAP_MILLIS = TimeUnit.HOURS.toMillis(2);

  private boolean started;
  private long startMillis;
  private long elapsedNanos;
  private @Nullable Long lastReadingNanos;

  /** Adds the time since the previous reading of the monotonic clock. */
  public void advanceTime(long nowNanos) {
    if (started && lastReadingNanos != null) {
      elapsedNanos += Math.clamp(nowNanos - lastReadingNanos, 0, MAX_STEP_NANOS);
    }
    lastReadingNanos = nowNanos;
  }

  /** Gives {@code transaction} the current running time. Call it before each change. */
  public void updateTransaction(Transaction transaction, long wallMillis) {
    if (!started) {
      transaction.runAtomically(wallMillis, RunningClock::initializeStoredTime);
      transaction.runAtomically(wallMillis, RunningClock::clampNodeTimes);
      startMillis = RunningTime.getMillis(transaction.getCluster());
      started = true;
    }
    transaction.setRunningMillis(startMillis + TimeUnit.NANOSECONDS.toMillis(elapsedNanos));
  }

  public static void storeTimeIfDue(Transaction transaction) {
    if (transaction.getRunningMillis() - RunningTime.getMillis(transaction.getCluster())
        >= RunningTime.STORE_INTERVAL_MILLIS) {
      storeTime(transaction);
    }
  }

  public static void storeTime(Transaction transaction) {
    transaction.updateCluster(cluster -> cluster.setRunningMillis(transaction.getRunningMillis()));
  }

  /**
   * Sets the clock of a new cluster, or of one that a controller of the first release has led since
   * the time was stored. That release counts ages on the wall clock, so the clock continues from
   * there. A wall clock far beyond the newest index event is either wrong or shows downtime, and
   * then the clock continues from that event. Retention starts anew in either case.
   */
  private static void initializeStoredTime(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    if (cluster.hasRunningMillis() && FeatureLevel.BRANCHES.isActive(cluster)) {
      return;
    }
    Collection<IndexInfo> indices = transaction.getState().indices().values();
    List<IndexInfo> wallTimeIndices =
        indices.stream()
            .filter(
                index ->
                    !cluster.hasRunningMillis()
                        || !(index.hasCreatedRunningMillis()
                            || index.hasRetentionStartRunningMillis()))
            .toList();
    OptionalLong newestMillis =
        wallTimeIndices.stream().mapToLong(IndexInfo::getCreatedMillis).max();
    long wallMillis = transaction.getNowMillis();
    long eventMillis = newestMillis.orElse(wallMillis);
    long initialMillis =
        wallMillis - eventMillis <= MAX_UPGRADE_GAP_MILLIS ? wallMillis : eventMillis;
    boolean setsClock =
        !cluster.hasRunningMillis()
            || Math.min(newestMillis.orElse(Long.MIN_VALUE), initialMillis)
                > cluster.getRunningMillis();
    long runningMillis = setsClock ? initialMillis : cluster.getRunningMillis();
    for (IndexInfo index : indices) {
      // Running times from before a step of the clock would overstate ages by its size. A
      // controller
      // of the first release may have copied those of a followed index without conversion.
      if (setsClock || index.hasFollow()) {
        transaction.putIndex(IndexAges.resetRunningTimes(cluster, index, runningMillis));
      }
    }
    transaction.updateCluster(updated -> updated.setRunningMillis(runningMillis));
    if (setsClock || newestMillis.orElse(0) > cluster.getWallTimeBound().getWallMillis()) {
      storeWallTimeBound(transaction, wallTimeIndices);
    }
  }

  /**
   * Makes retention count from the present for {@code indices}. Followed and local indices were
   * dated by different clocks, so the earlier of their newest times applies.
   */
  private static void storeWallTimeBound(Transaction transaction, List<IndexInfo> indices) {
    if (indices.isEmpty()) {
      return;
    }
    Map<Boolean, Long> newestMillisByRole =
        indices.stream()
            .collect(
                Collectors.toMap(IndexInfo::hasFollow, IndexInfo::getCreatedMillis, Math::max));
    transaction.updateCluster(
        cluster ->
            cluster
                .getWallTimeBoundBuilder()
                .setWallMillis(Collections.min(newestMillisByRole.values()))
                .setRunningMillis(cluster.getRunningMillis()));
  }

  /** The first release dates a node's failure by the wall clock, which may have been ahead. */
  private static void clampNodeTimes(Transaction transaction) {
    long storedMillis = RunningTime.getMillis(transaction.getCluster());
    for (NodeInfo node : transaction.getState().nodes().values()) {
      if (node.getDeadSinceMillis() > storedMillis + RunningTime.STORE_INTERVAL_MILLIS) {
        transaction.putNode(node.toBuilder().setDeadSinceMillis(storedMillis).build());
      }
    }
  }
}
