package dev.convoy.server.metadata.leader;

import java.util.concurrent.TimeUnit;

/**
 * Divides a burst of rollover commands into groups. A bulk waits for every new shard that it writes
 * to, so hundreds that start at once hold all writes (journal/write-latency.md). Thread-safe.
 */
final class RolloverPacer {
  static final int GROUP_SIZE = 16;
  static final long GROUP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(32);

  /** Bounds the delayed commands. A burst that exceeds it is no longer divided. */
  static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long groupStartNanos;
  private int groupCount;

  RolloverPacer(long nowNanos) {
    groupStartNanos = nowNanos;
  }

  /** Adds a command to the first group with room, and returns the time until that group starts. */
  synchronized long reserveDelayNanos(long nowNanos) {
    long delayNanos = groupStartNanos - nowNanos;
    if (delayNanos <= -GROUP_INTERVAL_NANOS) {
      groupStartNanos = nowNanos;
      groupCount = 0;
    } else if (groupCount >= GROUP_SIZE && delayNanos + GROUP_INTERVAL_NANOS <= MAX_DELAY_NANOS) {
      groupStartNanos += GROUP_INTERVAL_NANOS;
      groupCount = 0;
    }
    groupCount++;
    return Math.max(0, groupStartNanos - nowNanos);
  }
}
