package dev.convoy.simulation;

import java.time.Duration;
import java.util.List;

/** Draws the errors of wall clocks. */
final class WallClockFaults {
  private static final List<Duration> MAX_ERRORS =
      List.of(Duration.ofMinutes(1), Duration.ofHours(2), Duration.ofDays(3 * 365));

  private WallClockFaults() {}

  static long sampleErrorMillis(Scheduler scheduler) {
    long maxMillis = scheduler.sampleElement(MAX_ERRORS).toMillis();
    return scheduler.random.nextLong(-maxMillis, maxMillis);
  }

  /**
   * May give all machines one error, as a wrong time server does, and some an error of their own.
   */
  static void skewRegion(Scheduler scheduler, List<Machine> machines) {
    long commonErrorMillis = scheduler.random.nextBoolean() ? sampleErrorMillis(scheduler) : 0;
    for (Machine machine : machines) {
      machine.host.wallClockOffsetMillis +=
          commonErrorMillis + (scheduler.sampleBoolean(0.3) ? sampleErrorMillis(scheduler) : 0);
    }
  }
}
