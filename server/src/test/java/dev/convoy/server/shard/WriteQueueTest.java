package dev.convoy.server.shard;

import static dev.convoy.server.shard.WriteQueue.MIN_BACKLOG_ITEMS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ConvoyException;
import java.util.ArrayDeque;
import java.util.LongSummaryStatistics;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
  private long nowNanos;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final WriteQueue queue = new WriteQueue(tasks::add, 1, () -> nowNanos);

  @Test
  void isBackloggedOnlyWhileTheQueueIsBothSlowAndLong() {
    for (int i = 0; i < 3; i++) {
      queue.submit(MIN_BACKLOG_ITEMS, () -> {});
    }
    assertThat(queue.isBacklogged()).isFalse();
    nowNanos += 300_000_000;
    tasks.remove().run();
    assertThat(queue.isBacklogged()).isTrue();
    tasks.remove().run();
    assertThat(queue.isBacklogged()).isFalse();
  }

  @Test
  void deferredWritesCountUntilTheirDeferralsEnd() {
    var firstEnd = new CompletableFuture<Void>();
    queue.recordDeferral(1, firstEnd);
    nowNanos += 800_000_000;
    assertThat(queue.isBacklogged()).isFalse();
    var secondEnd = new CompletableFuture<Void>();
    queue.recordDeferral(MIN_BACKLOG_ITEMS + 1, secondEnd);
    nowNanos += 300_000_000;
    assertThatThrownBy(() -> queue.submit(1, () -> {})).hasMessageContaining("20002 items wait");

    firstEnd.complete(null);
    queue.submit(1, () -> {});
    assertThat(queue.isBacklogged()).isTrue();
    secondEnd.complete(null);
    assertThat(queue.isBacklogged()).isFalse();
    assertThat(queue.getItemCount()).isEqualTo(1);
  }

  @Test
  void tenfoldOverloadDelaysNoWriteByMuchOverASecond() {
    var delays = new LongSummaryStatistics();
    for (int step = 0; step < 2_000; step++) {
      for (int count = step < 200 ? 1 : 10; count > 0; count--) {
        long queuedAtNanos = nowNanos;
        try {
          queue.submit(
              1_000,
              () -> {
                delays.accept(nowNanos - queuedAtNanos);
                nowNanos += 10_000_000;
              });
        } catch (ConvoyException refusal) {
          assertThat(refusal).hasMessageContaining("items wait");
        }
      }
      tasks.remove().run();
    }

    assertThat(delays.getMax()).isBetween(900_000_000L, 1_100_000_000L);
  }

  @Test
  void refusesWritesUntilASlowQueueHasBecomeShort() {
    for (int i = 0; i < 3; i++) {
      queue.submit(MIN_BACKLOG_ITEMS, () -> {});
    }
    nowNanos += 1_100_000_000;
    tasks.remove().run();
    assertThatThrownBy(() -> queue.submit(1, () -> {})).hasMessageContaining("40000 items wait");
    assertThat(tasks).hasSize(2);

    tasks.remove().run();
    queue.submit(1, () -> {});
    assertThat(tasks).hasSize(2);
  }
}
