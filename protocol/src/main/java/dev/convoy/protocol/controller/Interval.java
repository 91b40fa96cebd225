package dev.convoy.protocol.controller;

/** Limits periodic work to once per period of running time. */
final class Interval {
  private final long periodMillis;
  private long lastRunMillis;

  Interval(long periodMillis) {
    this.periodMillis = periodMillis;
  }

  /** Returns whether a period has passed, and if so starts the next one. */
  boolean isDue(long nowMillis) {
    if (Math.abs(nowMillis - lastRunMillis) < periodMillis) {
      return false;
    }
    lastRunMillis = nowMillis;
    return true;
  }
}
