package dev.convoy.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OnDemandTimerTest {
  @Test
  @Timeout(120)
  void repeatsAFailingTaskOnlyWhileItHasWork() throws InterruptedException, ExecutionException {
    try (var scheduler = new ScheduledThreadPoolExecutor(1)) {
      var workCount = new AtomicInteger();
      var runs = new Semaphore(0);
      Runnable task =
          () -> {
            workCount.decrementAndGet();
            runs.release();
            throw new IllegalStateException("expected by the test");
          };
      var timer =
          new OnDemandTimer(scheduler, Duration.ofMillis(1), task, () -> workCount.get() > 0);
      for (int round = 0; round < 2; round++) {
        workCount.set(3);
        timer.start();
        runs.acquire(3);

        assertThat(scheduler.submit(() -> scheduler.getQueue().size()).get()).isZero();
        assertThat(workCount).hasValue(0);
      }
    }
  }
}
