package dev.convoy.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferPacerTest {
  private static final int PART_BYTES = 128 << 10;
  private static final long BASE_RATE = 2 * TransferPacer.BYTES_PER_CORE_SECOND;
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  private long nowNanos;
  private final TransferPacer pacer = new TransferPacer(2, () -> nowNanos);

  @Test
  void transfersWaitOnlyWhileTheNodeLogsWrites() {
    assertThat(pacer.reserveDelayNanos(PART_BYTES)).isZero();

    recordWrites();
    assertThat(pacer.reserveDelayNanos(PART_BYTES)).isPositive();

    nowNanos += TransferPacer.LOG_WINDOW.toNanos();
    assertThat(pacer.reserveDelayNanos(PART_BYTES)).isZero();
  }

  @Test
  void fewWritesLimitNothing() {
    for (int step = 0; step < 1_000; step++) {
      nowNanos += SECOND_NANOS / 10;
      pacer.recordLogWrite(1_000, nowNanos);
      assertThat(pacer.reserveDelayNanos(PART_BYTES)).isZero();
    }
  }

  @Test
  void limitReturnsAfterTheLastSuspension() {
    recordWrites();
    var first = pacer.suspendDuring(new CompletableFuture<Boolean>());
    var second = pacer.suspendDuring(new CompletableFuture<Boolean>());

    first.complete(true);
    assertThat(pacer.reserveDelayNanos(PART_BYTES)).isZero();

    second.cancel(false);
    assertThat(pacer.reserveDelayNanos(PART_BYTES)).isPositive();
  }

  @Test
  void idleTimeAllowsNoBurstAndUndoesTheIncreaseOfTheRate() {
    transferFor(Duration.ofMinutes(2), Long.MAX_VALUE);
    assertThat(transferFor(Duration.ofSeconds(1), Long.MAX_VALUE)).isGreaterThan(3 * BASE_RATE);

    nowNanos += Duration.ofMinutes(3).toNanos();

    assertThat(transferFor(Duration.ofSeconds(1), Long.MAX_VALUE))
        .isBetween(BASE_RATE, BASE_RATE * 11 / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 20})
  void backlogEndsAtAnyDemand(int demandFactor) {
    long backlogBytes = 0;
    for (int second = 0; second < 900; second++) {
      backlogBytes += demandFactor * BASE_RATE;
      backlogBytes -= transferFor(Duration.ofSeconds(1), backlogBytes);
    }
    assertThat(backlogBytes).isZero();
  }

  /** Returns how many of {@code maxBytes} a written node transfers within {@code duration}. */
  private long transferFor(Duration duration, long maxBytes) {
    long endNanos = nowNanos + duration.toNanos();
    long byteCount = 0;
    for (; nowNanos < endNanos && byteCount < maxBytes; byteCount += PART_BYTES) {
      recordWrites();
      nowNanos += pacer.reserveDelayNanos(PART_BYTES);
    }
    nowNanos = Math.max(nowNanos, endNanos);
    return byteCount;
  }

  private void recordWrites() {
    pacer.recordLogWrite(TransferPacer.MIN_LOGGED_BYTES, nowNanos);
  }
}
