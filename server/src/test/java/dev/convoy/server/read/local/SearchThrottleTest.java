package dev.convoy.server.read.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.server.runtime.ThreadTimes;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Simulates a scheduler for two cores on the test's thread, so one task runs at a time. */
class SearchThrottleTest {
  private static final long TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Queue<Runnable> threads = new ArrayDeque<>();
  private final Queue<Runnable> timers = new ArrayDeque<>();
  private long nowNanos;
  private long cpuNanos;
  private long waitNanos;
  private boolean isTakeoverPending;
  private final SearchScheduler scheduler =
      new SearchScheduler(
          2,
          threads::add,
          timers::add,
          () -> nowNanos,
          () -> new ThreadTimes(cpuNanos, waitNanos),
          () -> isTakeoverPending);

  private double cpuShare;
  private double waitShare;
  private long readIntervalNanos;
  private long nextReadNanos;
  private long endNanos;
  private long searchNanos;

  @Test
  void lastingOverloadOnContendedCoresLeavesHalfOfTheTimeToOtherThreads() {
    setCoreShares(0.1, 0.9);

    assertThat(runSearches(9, 100)).as("a burst").isEqualTo(1);
    runSearches(10, 100);

    assertThat(scheduler.isThrottled()).isTrue();
    assertThat(runSearches(60, 100)).isBetween(0.45, 0.55);
  }

  @Test
  void starvedSearchesKeepAThread() {
    startThrottling();

    setCoreShares(0.02, 0.98);
    runSearches(5, 100);

    assertThat(scheduler.isThrottled()).isTrue();
    assertThat(runSearches(30, 100)).isGreaterThan(0.99);
  }

  @Test
  void searchesYieldFurtherToATakeover() {
    startThrottling();

    isTakeoverPending = true;
    runSearches(5, 100);

    assertThat(runSearches(30, 100)).isBetween(0.05, 0.075);
  }

  @Test
  void throttleEndsOnceTheCoresAreFree() {
    startThrottling();

    setCoreShares(0.95, 0.05);
    runSearches(10, 100);

    assertThat(scheduler.isThrottled()).isFalse();
    assertThat(runSearches(60, 100)).isEqualTo(1);
  }

  @Test
  void throttleEndsWithTheOverload() {
    startThrottling();

    runSearches(SearchThrottle.RECOVERY_PERIODS + 2, 1);

    assertThat(scheduler.isThrottled()).isFalse();
  }

  @Test
  void searchesThatWaitForTheDiskAreNotThrottled() {
    setCoreShares(0.05, 0.01);

    assertThat(runSearches(60, 100)).isEqualTo(1);
    assertThat(scheduler.isThrottled()).isFalse();
  }

  @Test
  void throttledSchedulerKeepsItsQueueShort() {
    startThrottling();

    assertThat(scheduler.countWaitingTasks()).isLessThan(SearchScheduler.MIN_REFUSAL_TASKS / 4);
  }

  private void startThrottling() {
    setCoreShares(0.1, 0.9);
    runSearches(60, 100);
    assertThat(scheduler.isThrottled()).isTrue();
  }

  /** Sets the parts of a task's duration in which it runs, and in which it waits for a core. */
  private void setCoreShares(double newCpuShare, double newWaitShare) {
    cpuShare = newCpuShare;
    waitShare = newWaitShare;
  }

  /** Returns the part of {@code seconds} for which a search ran. */
  private double runSearches(int seconds, int readsPerSecond) {
    long startNanos = nowNanos;
    endNanos = startNanos + TimeUnit.SECONDS.toNanos(seconds);
    readIntervalNanos = TimeUnit.SECONDS.toNanos(1) / readsPerSecond;
    searchNanos = 0;
    advanceClock(0);
    while (nowNanos < endNanos) {
      if (threads.isEmpty()) {
        advanceClock(SearchScheduler.FIRST_QUANTUM_NANOS);
        Runnable timer = timers.poll();
        if (timer != null) {
          timer.run();
        }
      } else {
        threads.remove().run();
      }
    }
    return (double) searchNanos / (double) (nowNanos - startNanos);
  }

  private void runSearch() {
    if (nowNanos < endNanos) {
      searchNanos += TASK_NANOS;
      cpuNanos += (long) (cpuShare * TASK_NANOS);
      waitNanos += (long) (waitShare * TASK_NANOS);
      advanceClock(TASK_NANOS);
    }
  }

  private void advanceClock(long nanos) {
    nowNanos += nanos;
    for (; nextReadNanos <= nowNanos; nextReadNanos += readIntervalNanos) {
      if (!scheduler.isOverloaded()) {
        scheduler.execute(this::runSearch);
      }
    }
  }
}
