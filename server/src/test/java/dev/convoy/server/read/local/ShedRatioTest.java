package dev.convoy.server.read.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ShedRatioTest {
  private long nowNanos;
  private ShedRatio ratio = ShedRatio.createIdle(0);

  @Test
  void occasionalQueueShedsNothing() {
    assertThat(runCycles(1_000, 150, 1_850)).isZero();
  }

  @Test
  void frequentQueueRaisesTheRatioToItsLimit() {
    assertThat(runCycles(1_000, 20, 80)).isBetween(0.89, ShedRatio.MAX_VALUE);
  }

  @Test
  void ratioFallsAsFastAfterAnHourOfOverloadAsAfterSeconds() {
    assertThat(runCycles(1, 3_600_000, 9_000)).isBetween(0.44, 0.46);
    assertThat(runCycles(1, 0, 9_100)).isZero();
  }

  private double runCycles(int cycleCount, long waitingMillis, long idleMillis) {
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      ratio = ratio.update(nowNanos, true);
      nowNanos += TimeUnit.MILLISECONDS.toNanos(waitingMillis);
      ratio = ratio.update(nowNanos, false);
      nowNanos += TimeUnit.MILLISECONDS.toNanos(idleMillis);
    }
    return ratio.getRatio(nowNanos);
  }
}
