package dev.convoy.protocol.controller.state;

/** Limits periodic work to once per period of running time. */
public final class Interval {
  private final long periodMillis;
  private long lastRunMillis;

  public Interval(long periodMillis) {
    this.periodMillis = periodMillis;
  }

  /** Returns whether a period has passed, and if so starts the next one. */
  public boolean isDue(long nowMillis) {
    if (Math.abs(nowMillis - lastRunMillis) < periodMillis) {
      return false;
    }
    lastRunMillis = nowMillis;
    return true;
  }
}
