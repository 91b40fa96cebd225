package dev.convoy.server.shard;

import static dev.convoy.server.shard.WriteQueue.MIN_BACKLOG_ITEMS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final WriteQueue queue = new WriteQueue(tasks::add);

  @Test
  void isBackloggedOnlyWhileTheQueueIsBothSlowAndLong() throws InterruptedException {
    for (int i = 0; i < 3; i++) {
      queue.submit(MIN_BACKLOG_ITEMS, () -> {});
    }
    assertThat(queue.isBacklogged()).isFalse();
    Thread.sleep(300);
    tasks.remove().run();
    assertThat(queue.isBacklogged()).isTrue();
    tasks.remove().run();
    assertThat(queue.isBacklogged()).isFalse();
  }

  @Test
  void refusesWritesUntilASlowQueueHasBecomeShort() throws InterruptedException {
    for (int i = 0; i < 3; i++) {
      queue.submit(MIN_BACKLOG_ITEMS, () -> {});
    }
    Thread.sleep(1100);
    tasks.remove().run();
    assertThatThrownBy(() -> queue.submit(1, () -> {})).hasMessageContaining("40000 items wait");
    assertThat(tasks).hasSize(2);

    tasks.remove().run();
    queue.submit(1, () -> {});
    assertThat(tasks).hasSize(2);
  }
}
