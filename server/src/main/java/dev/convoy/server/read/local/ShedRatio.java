package dev.convoy.server.read.local;

/**
 * The fraction of its reads that a node asks coordinators to send to less loaded copies. It rises
 * while reads wait for a thread and falls otherwise, and so settles where they wait for a tenth of
 * the time. See journal/shedding-reads.md.
 *
 * @param value the ratio at {@code sinceNanos}, from {@link #MIN_VALUE} to {@link #MAX_VALUE}
 */
record ShedRatio(double value, long sinceNanos, boolean isRising) {
  /** The remaining reads carry the ratio to the coordinators. */
  static final double MAX_VALUE = 0.9;

  /** The range below 0 absorbs a garbage collection or a short burst. */
  private static final double MIN_VALUE = -0.1;

  private static final double RISE_PER_NANO = 0.5e-9;
  private static final double FALL_PER_NANO = 0.05e-9;

  static ShedRatio createIdle(long nowNanos) {
    return new ShedRatio(MIN_VALUE, nowNanos, false);
  }

  ShedRatio update(long nowNanos, boolean hasWaitingReads) {
    return hasWaitingReads == isRising
        ? this
        : new ShedRatio(computeValue(nowNanos), nowNanos, hasWaitingReads);
  }

  double getRatio(long nowNanos) {
    return Math.max(0, computeValue(nowNanos));
  }

  private double computeValue(long nowNanos) {
    double change = (double) (nowNanos - sinceNanos) * (isRising ? RISE_PER_NANO : -FALL_PER_NANO);
    return Math.clamp(value + change, MIN_VALUE, MAX_VALUE);
  }
}
