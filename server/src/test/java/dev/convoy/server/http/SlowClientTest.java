package dev.convoy.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryAccount;
import dev.convoy.model.MemoryBudget;
import io.netty.buffer.Unpooled;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowClientTest {
  private static final int BODY_BYTES = 40 << 20;

  private final MemoryBudget budget = new MemoryBudget("bodies", 100 << 20);
  private final MemoryAccount memory = new MemoryAccount(budget);
  private long nowNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(1);
  private final TransferTimer timer = new TransferTimer(ConnectionTimeouts.DEFAULT, nowNanos);

  @Test
  void largeBodyIsReservedAsItArrives() {
    var body = new BodyBuffer(budget, memory, Long.MAX_VALUE, BODY_BYTES);
    body.append(Unpooled.wrappedBuffer(new byte[100]));
    assertThat(budget.getUsedBytes()).isEqualTo(100);
    body.append(Unpooled.wrappedBuffer(new byte[BODY_BYTES - 101]));
    body.append(Unpooled.wrappedBuffer(new byte[1]));
    assertThat(budget.getUsedBytes()).isEqualTo(BODY_BYTES);
  }

  @Test
  void bodyThatCannotFitIsRefusedOnItsLength() {
    budget.reserve(2L * BODY_BYTES);
    assertThatThrownBy(() -> new BodyBuffer(budget, memory, Long.MAX_VALUE, BODY_BYTES))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
  }

  /** The expected time is -1 if the connection is still open after an hour. */
  @ParameterizedTest
  @CsvSource({
    "IDLE,     0,       false, 900",
    "HEAD,     1,       false, 32",
    "BODY,     0,       false, 32",
    "BODY,     1,       false, -1",
    "BODY,     1,       true,  4",
    "BODY,     4000000, true,  -1",
    "HANDLER,  0,       true,  -1",
    "RESPONSE, 0,       false, 62",
    "RESPONSE, 1000,    true,  4"
  })
  void connectionEndsOnlyIfStalledOrSlowUnderContention(
      TransferTimer.Phase phase, long bytesPerCheck, boolean isContended, int expectedSeconds) {
    memory.reserve(BODY_BYTES);
    if (isContended) {
      // The timer's clock is a day behind, so this refusal follows each of its samples.
      assertThat(budget.tryReserve(budget.getLimitBytes())).isFalse();
    }
    int timeoutSeconds = -1;
    for (int check = 1; check <= 1800 && timeoutSeconds < 0; check++) {
      nowNanos += TimeUnit.SECONDS.toNanos(2);
      if (timer.findTimeout(phase, check * bytesPerCheck, memory, nowNanos) != null) {
        timeoutSeconds = 2 * check;
      }
    }
    assertThat(timeoutSeconds).isEqualTo(expectedSeconds);
  }
}
