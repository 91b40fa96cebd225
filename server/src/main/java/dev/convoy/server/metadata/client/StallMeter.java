package dev.convoy.server.metadata.client;

/**
 * Sums the delays of a timer. A slow timer misses most stalls, but costs an idle node little, so it
 * speeds up after the first. One thread records, and any reads the sum.
 */
final class StallMeter {
  static final long SLOW_INTERVAL_MILLIS = 230;
  private static final long FAST_INTERVAL_MILLIS = 20;
  private static final int FAST_WAKE_UP_COUNT = 100;

  /** A shorter delay is ordinary scheduling. */
  private static final long MIN_STALL_MILLIS = 5;

  /** A shorter stall is common on a virtual machine. */
  private static final long MIN_SUSPICIOUS_MILLIS = 15;

  private int remainingFastCount;
  private volatile long stalledMillis;

  /** {@code elapsedMillis} have passed since the timer was set to {@link #getIntervalMillis}. */
  void recordWakeUp(long elapsedMillis) {
    long delayMillis = elapsedMillis - getIntervalMillis();
    if (delayMillis >= MIN_STALL_MILLIS) {
      stalledMillis = Math.addExact(stalledMillis, delayMillis);
    }
    remainingFastCount =
        delayMillis >= MIN_SUSPICIOUS_MILLIS
            ? FAST_WAKE_UP_COUNT
            : Math.max(0, remainingFastCount - 1);
  }

  long getIntervalMillis() {
    return remainingFastCount > 0 ? FAST_INTERVAL_MILLIS : SLOW_INTERVAL_MILLIS;
  }

  long getStalledMillis() {
    return stalledMillis;
  }
}
