package dev.convoy.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CoarseTimerTest {
  @Test
  void threadEndsOnlyAfterItsLastTaskAndIsReplacedForTheNext() throws InterruptedException {
    BlockingQueue<Thread> threads = new LinkedBlockingQueue<>();
    ThreadFactory factory =
        task -> {
          var thread = new Thread(task);
          threads.add(thread);
          return thread;
        };
    try (var timer = new CoarseTimer(factory, ForkJoinPool.commonPool(), Duration.ofMillis(10))) {
      for (int round = 0; round < 2; round++) {
        var hasRun = new CountDownLatch(1);
        timer.scheduleTask(() -> {}, TimeUnit.HOURS.toNanos(1)).cancel();
        timer.scheduleTask(hasRun::countDown, TimeUnit.MILLISECONDS.toNanos(150));

        assertThat(hasRun.await(1, TimeUnit.MINUTES)).isTrue();
        for (Thread thread = threads.remove(); thread != null; thread = threads.poll()) {
          assertThat(thread.join(Duration.ofMinutes(1))).isTrue();
        }
      }
    }
  }
}
