package dev.convoy.model;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;

/**
 * Reads the times on which ages depend. A cluster's running time advances with its Raft leader's
 * monotonic clock and stops while there is no leader, so an age never exceeds the real one.
 *
 * <p>Each cluster has its own running time, and values of two clusters are not comparable. The
 * times of an index are converted when it enters another cluster's catalog, which preserves its
 * ages. The clock starts at a wall-clock time, so the wall-clock times of an index that the first
 * release stored serve as its running times.
 */
public final class RunningTime {
  /** The controller stores its running time this often, and with each creation and rollover. */
  public static final long STORE_INTERVAL_MILLIS = 10_000;

  private RunningTime() {}

  /** Returns the stored running time, which lags the controller's. */
  public static long getMillis(ClusterInfo cluster) {
    return cluster.getRunningMillis();
  }

  public static long getCreatedMillis(IndexInfo index) {
    return index.hasCreatedRunningMillis()
        ? index.getCreatedRunningMillis()
        : index.getCreatedMillis();
  }

  /** Returns whether {@code index} was a stream's write index and no longer is. */
  public static boolean isRolledOver(IndexInfo index) {
    return index.getRolledOverMillis() != 0;
  }

  /** The result is meaningful only if {@link #isRolledOver}. */
  public static long getRolledOverMillis(IndexInfo index) {
    return index.hasRolledOverRunningMillis()
        ? index.getRolledOverRunningMillis()
        : index.getRolledOverMillis();
  }
}
