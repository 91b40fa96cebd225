package dev.convoy.protocol.controller;

import dev.convoy.model.RunningTime;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;

/**
 * Records when an index was created and rolled over, and converts those times between the running
 * clocks of two clusters. No function makes an index older than it really is.
 */
final class IndexAges {
  /** Conversions differ by their delay in transit, which alone must not rewrite an index. */
  private static final long MIN_CORRECTION_MILLIS = 60_000;

  private IndexAges() {}

  static IndexInfo.Builder markCreated(Transaction transaction, IndexInfo.Builder index) {
    RunningClock.storeTime(transaction);
    return index
        .setCreatedMillis(transaction.getNowMillis())
        .setCreatedRunningMillis(transaction.getRunningMillis());
  }

  static IndexInfo.Builder markRolledOver(Transaction transaction, IndexInfo.Builder index) {
    RunningClock.storeTime(transaction);
    return index
        .setRolledOverMillis(Math.max(1, transaction.getNowMillis()))
        .setRolledOverRunningMillis(transaction.getRunningMillis());
  }

  /**
   * Returns {@code remote} with its times on this cluster's clock. Every index from another cluster
   * must pass through this function once before it is stored.
   *
   * @param source the exporting cluster, from the state that held {@code remote} or an earlier one
   */
  static IndexInfo convertTimes(Transaction transaction, ClusterInfo source, IndexInfo remote) {
    if (!source.hasRunningMillis() || !FeatureLevel.BRANCHES.isActive(source)) {
      // Controllers of the first release copy running times without converting them.
      return clearRunningTimes(remote);
    }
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
    if (remote.hasRetentionStartRunningMillis()) {
      converted.setRetentionStartRunningMillis(
          remote.getRetentionStartRunningMillis() + offsetMillis);
    }
    return converted.build();
  }

  /**
   * Delays the retention of index {@code uuid}, which is about to receive the documents of {@code
   * remote}, if that is younger. A former leader can write to a generation long after the promotion
   * that ended it here.
   */
  static void mergeAges(Transaction transaction, long uuid, ClusterInfo source, IndexInfo remote) {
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
  static IndexInfo clampFutureTimes(IndexInfo index, long runningMillis) {
    IndexInfo.Builder clamped =
        index.toBuilder()
            .setCreatedRunningMillis(Math.min(runningMillis, RunningTime.getCreatedMillis(index)));
    if (RunningTime.isRolledOver(index)) {
      clamped.setRolledOverRunningMillis(
          Math.min(runningMillis, RunningTime.getRolledOverMillis(index)));
    }
    return clamped.build();
  }

  static IndexInfo clearRunningTimes(IndexInfo index) {
    return index.toBuilder()
        .clearCreatedRunningMillis()
        .clearRolledOverRunningMillis()
        .clearRetentionStartRunningMillis()
        .build();
  }

  /** Neither time of the event precedes the real one, so either is safe. */
  private static long selectMillis(long storedMillis, long convertedMillis) {
    return Math.abs(storedMillis - convertedMillis) < MIN_CORRECTION_MILLIS
        ? storedMillis
        : convertedMillis;
  }
}
