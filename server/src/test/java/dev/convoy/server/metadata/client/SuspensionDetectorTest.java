package dev.convoy.server.metadata.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.protocol.replication.CopyStatus;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SuspensionDetectorTest {
  private long wallMillis = 1_800_000_000_000L;
  private long monotonicNanos = 5;
  private final SuspensionDetector detector =
      new SuspensionDetector(() -> wallMillis, () -> monotonicNanos);

  @Test
  void pauseIsNoSuspension() {
    advanceClocks(60_000, 60_000);
    assertThat(detector.getResumedAtNanos()).isEqualTo(CopyStatus.NEVER);
  }

  @Test
  void suspensionIsReportedOnce() {
    advanceClocks(30_000, 10);
    long resumedAtNanos = monotonicNanos;
    assertThat(detector.getResumedAtNanos()).isEqualTo(resumedAtNanos);

    advanceClocks(1_000, 1_000);
    assertThat(detector.getResumedAtNanos()).isEqualTo(resumedAtNanos);
  }

  @Test
  void wallClockThatWasSetBackHidesNoLaterSuspension() {
    advanceClocks(-3_600_000, 10);
    assertThat(detector.getResumedAtNanos()).isEqualTo(CopyStatus.NEVER);

    advanceClocks(30_000, 10);
    assertThat(detector.getResumedAtNanos()).isEqualTo(monotonicNanos);
  }

  private void advanceClocks(long wallStepMillis, long monotonicStepMillis) {
    wallMillis += wallStepMillis;
    monotonicNanos += TimeUnit.MILLISECONDS.toNanos(monotonicStepMillis);
  }
}
