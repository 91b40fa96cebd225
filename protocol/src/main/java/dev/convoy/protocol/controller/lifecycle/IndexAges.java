package dev.convoy.protocol.controller.lifecycle;

import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.state.RunningClock;
import dev.convoy.protocol.controller.state.Transaction;

/**
 * Records when an index was created and rolled over, and converts those times between the running
 * clocks of two clusters. No function makes retention start before the real time.
 *
 * <p>The first release stores only wall-clock times. Retention counts none of them, since the
 * difference of any two may be a jump of the clock.
 */
public final class IndexAges {
  /** Conversions differ by their delay in transit, which alone must not rewrite an index. */
  private static final long MIN_CORRECTION_MILLIS = 60_000;

  private IndexAges() {}

  public static IndexInfo.Builder markCreated(Transaction transaction, IndexInfo.Builder index) {
    RunningClock.storeTime(transaction);
    return index
        .setCreatedMillis(transaction.getNowMillis())
        .setCreatedRunningMillis(transaction.getRunningMillis());
  }

  public static IndexInfo.Builder markRolledOver(Transaction transaction, IndexInfo.Builder index) {
    RunningClock.storeTime(transaction);
    return index
        .setRolledOverMillis(Math.max(1, transaction.getNowMillis()))
        .setRolledOverRunningMillis(transaction.getRunningMillis());
  }

  /** Returns the running time from which the {@code min_age} of a delete phase counts. */
  static long getRetentionStartMillis(ClusterInfo cluster, IndexInfo index) {
    long startMillis = Retention.getAgeStartMillis(index);
    boolean hasRunningTime =
        RunningTime.isRolledOver(index)
            ? index.hasRolledOverRunningMillis()
            : index.hasCreatedRunningMillis();
    if (hasRunningTime || !cluster.hasWallTimeBound()) {
      return startMillis;
    }
    return Math.max(startMillis, cluster.getWallTimeBound().getRunningMillis());
  }

  /**
   * Returns {@code remote} with its times on this cluster's clock. Every index from another cluster
   * must pass through this function once before it is stored.
   *
   * @param source the exporting cluster, from the state that held {@code remote} or an earlier one
   */
  public static IndexInfo convertTimes(
      Transaction transaction, ClusterInfo source, IndexInfo remote) {

    long offsetMillis = transaction.getRunningMillis() - RunningTime.getMillis(source);
    IndexInfo local = transaction.getState().indices().get(remote.getUuid());
    long createdMillis = RunningTime.getCreatedMillis(remote) + offsetMillis;
    IndexInfo.Builder converted =
        remote.toBuilder()
            .setCreatedRunningMillis(
                local == null
                    ? createdMillis
                    : selectMillis(RunningTime.getCreatedMillis(local), createdMillis));
    if (RunningTime.isRolledOver(remote)) {
      long rolledOverMillis = RunningTime.getRolledOverMillis(remote) + offsetMillis;
      converted.setRolledOverRunningMillis(
          local == null || local.getRolledOverMillis() != remote.getRolledOverMillis()
              ? rolledOverMillis
              : selectMillis(RunningTime.getRolledOverMillis(local), rolledOverMillis));
    }
    long startMillis = getRetentionStartMillis(source, remote);
    if (remote.hasRetentionStartRunningMillis()
        || startMillis > Retention.getAgeStartMillis(remote)) {
      converted.setRetentionStartRunningMillis(startMillis + offsetMillis);
    }
    return converted.build();
  }

  /**
   * Delays the retention of index {@code uuid}, which is about to receive the documents of {@code
   * remote}, if that is younger. A former leader can write to a generation long after the promotion
   * that ended it here.
   */
  public static void mergeAges(
      Transaction transaction, long uuid, ClusterInfo source, IndexInfo remote) {
    IndexInfo local = transaction.getIndex(uuid);
    if (local.getCreatedMillis() == remote.getCreatedMillis()
        && local.getRolledOverMillis() == remote.getRolledOverMillis()
        && !remote.hasRetentionStartRunningMillis()) {
      return;
    }
    long startMillis =
        RunningTime.isRolledOver(local) && !RunningTime.isRolledOver(remote)
            ? transaction.getRunningMillis()
            : Math.min(
                transaction.getRunningMillis(),
                Retention.getAgeStartMillis(convertTimes(transaction, source, remote)));
    if (startMillis > Retention.getAgeStartMillis(local)) {
      RunningClock.storeTime(transaction);
      transaction.putIndex(local.toBuilder().setRetentionStartRunningMillis(startMillis).build());
    }
  }

  /** Returns whether {@code index} has a wall-clock time that the running clock has not reached. */
  static boolean hasFutureTime(IndexInfo index, long runningMillis) {
    return (!index.hasCreatedRunningMillis() && index.getCreatedMillis() > runningMillis)
        || (!index.hasRolledOverRunningMillis() && index.getRolledOverMillis() > runningMillis);
  }

  /** Replaces future times by the present, so that rollover and retention do not wait for them. */
  static IndexInfo clampFutureTimes(ClusterInfo cluster, IndexInfo index, long runningMillis) {
    IndexInfo.Builder clamped =
        index.toBuilder()
            .setRetentionStartRunningMillis(
                Math.min(runningMillis, getRetentionStartMillis(cluster, index)))
            .setCreatedRunningMillis(Math.min(runningMillis, RunningTime.getCreatedMillis(index)));
    if (RunningTime.isRolledOver(index)) {
      clamped.setRolledOverRunningMillis(
          Math.min(runningMillis, RunningTime.getRolledOverMillis(index)));
    }
    return clamped.build();
  }

  /**
   * Removes running times that may be of another clock, without making {@code index} expire sooner.
   *
   * @param runningMillis the value that replaces the stored running time of {@code cluster}
   */
  public static IndexInfo resetRunningTimes(
      ClusterInfo cluster, IndexInfo index, long runningMillis) {
    IndexInfo cleared = clearRunningTimes(index);
    if (!cluster.hasRunningMillis() || cleared.equals(index)) {
      return cleared;
    }
    return cleared.toBuilder()
        .setRetentionStartRunningMillis(runningMillis - computeStoredAgeMillis(cluster, index))
        .build();
  }

  static IndexInfo clearRunningTimes(IndexInfo index) {
    return index.toBuilder()
        .clearCreatedRunningMillis()
        .clearRolledOverRunningMillis()
        .clearRetentionStartRunningMillis()
        .build();
  }

  private static long computeStoredAgeMillis(ClusterInfo cluster, IndexInfo index) {
    return Math.max(0, RunningTime.getMillis(cluster) - getRetentionStartMillis(cluster, index));
  }

  /** Neither time of the event precedes the real one, so either is safe. */
  private static long selectMillis(long storedMillis, long convertedMillis) {
    return Math.abs(storedMillis - convertedMillis) < MIN_CORRECTION_MILLIS
        ? storedMillis
        : convertedMillis;
  }
}
