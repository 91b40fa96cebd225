package dev.convoy.server.read.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import dev.convoy.server.runtime.ThreadTimes;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs a scheduler with one task per level, on a clock that the test advances. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SearchSchedulerTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final SearchScheduler scheduler =
      new SearchScheduler(
          1,
          Thread::startVirtualThread,
          CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS),
          nowNanos::get,
          () -> ThreadTimes.ZERO,
          () -> false);
  private final List<LongSearch> searches = new ArrayList<>();

  /** Runs until it is told to finish. */
  private final class LongSearch {
    final AtomicInteger startCount = new AtomicInteger();
    final AtomicBoolean shouldFinish = new AtomicBoolean();
    final AtomicBoolean isExpired = new AtomicBoolean();
    final CompletableFuture<Integer> result =
        scheduler.runPreemptibly(
            () -> {
              startCount.incrementAndGet();
              while (!shouldFinish.get() && !isExpired.get()) {
                scheduler.checkPreemption();
                LockSupport.parkNanos(100_000);
              }
              return startCount.get();
            },
            isExpired::get);

    /** Returns how often the search started. */
    int finishSearch() {
      shouldFinish.set(true);
      return result.join();
    }
  }

  @AfterEach
  void finishSearches() {
    searches.forEach(search -> search.shouldFinish.set(true));
  }

  @Test
  void shortTaskPassesALongOneWithoutRestartingIt() {
    LongSearch search = startSearch();
    CompletableFuture<String> shortTask = scheduler.runPreemptibly(() -> "done", () -> false);
    assertThat(scheduler.countWaitingTasks()).isOne();
    nowNanos.addAndGet(SearchScheduler.FIRST_QUANTUM_NANOS);
    assertThat(shortTask.join()).isEqualTo("done");
    assertThat(search.finishSearch()).isOne();
  }

  @Test
  void hasABacklogWhileEnoughTasksWaitLongEnough() {
    LongSearch search = startSearch();
    CompletableFuture<String> waiting = scheduler.runPreemptibly(() -> "done", () -> false);
    nowNanos.addAndGet(100);
    assertThat(scheduler.hasBacklog(1, 99)).isTrue();
    assertThat(scheduler.hasBacklog(1, 100)).isFalse();
    assertThat(scheduler.hasBacklog(2, 99)).isFalse();

    search.finishSearch();
    waiting.join();
    assertThat(scheduler.hasBacklog(1, 0)).isFalse();
  }

  @Test
  void queueThatNeverEmptiesRefusesReadsSoonerThanABurst() {
    // 100 tasks of 2 ms wait for 200 ms. The limit falls below that between 13 and 14 s.
    List<Boolean> refusals = runConstantQueue(100, 2, 10_000, SearchScheduler::isOverloaded);

    assertThat(refusals.subList(0, 6_500)).containsOnly(false);
    assertThat(refusals.subList(7_000, 10_000)).containsOnly(true);
    assertThat(refusals.getLast()).isFalse();
  }

  @Test
  void burstRefusesReadsOnlyBeyondItsDelayLimit() {
    assertThat(runConstantQueue(100, 28, 300, SearchScheduler::isOverloaded).subList(0, 300))
        .containsOnly(false);
    assertThat(runConstantQueue(100, 33, 300, SearchScheduler::isOverloaded).subList(100, 300))
        .containsOnly(true);
  }

  @Test
  void shedRatioRisesWhileTasksWaitAndIsBounded() {
    List<Double> ratios = runConstantQueue(10, 10, 1_000, SearchScheduler::getShedRatio);

    assertThat(ratios.subList(0, 19)).containsOnly(0.0);
    assertThat(ratios.get(119)).isCloseTo(0.5, within(0.01));
    assertThat(ratios.subList(201, 1_000)).containsOnly(ShedRatio.MAX_VALUE);
  }

  /**
   * Keeps {@code waitingCount} tasks waiting until {@code taskCount} have run for {@code
   * taskMillis} each, and returns what {@code probe} returned after each task.
   */
  private <T> List<T> runConstantQueue(
      int waitingCount, long taskMillis, int taskCount, Function<SearchScheduler, T> probe) {
    Queue<Runnable> threads = new ArrayDeque<>();
    var stalled =
        new SearchScheduler(
            1, threads::add, _ -> {}, nowNanos::get, () -> ThreadTimes.ZERO, () -> false);
    List<T> results = new ArrayList<>();
    var task =
        new Runnable() {
          @Override
          public void run() {
            nowNanos.addAndGet(TimeUnit.MILLISECONDS.toNanos(taskMillis));
            results.add(probe.apply(stalled));
            if (results.size() < taskCount) {
              stalled.execute(this);
            }
          }
        };
    IntStream.rangeClosed(0, waitingCount).forEach(_ -> stalled.execute(task));
    while (!threads.isEmpty()) {
      threads.remove().run();
    }
    return results;
  }

  @Test
  void searchThatOverfillsALevelRestartsWhenTheLevelHasRoom() {
    LongSearch first = startDemotedSearch();
    LongSearch second = startDemotedSearch();
    waitUntil(() -> scheduler.countWaitingTasks() == 1);
    assertThat(first.finishSearch()).isOne();
    assertThat(second.finishSearch()).isEqualTo(2);
  }

  @Test
  void searchThatMovesDownDoesNotKeepAnEarlierOneWaiting() {
    LongSearch first = startDemotedSearch();
    LongSearch preempted = startDemotedSearch();
    waitUntil(() -> scheduler.countWaitingTasks() == 1);
    var pause = new CompletableFuture<String>();
    var _ = scheduler.runPreemptibly(pause::join, () -> false);
    waitUntil(() -> scheduler.countRunningTasks() == 2 && scheduler.countWaitingTasks() == 1);
    nowNanos.addAndGet(SearchScheduler.FIRST_QUANTUM_NANOS);
    scheduler.runPreemptibly(() -> "done", () -> false).join();

    first.finishSearch();

    waitUntil(() -> preempted.startCount.get() == 2);
    pause.complete("done");
  }

  @Test
  void preemptedSearchIsRefusedWhileTheSecondLevelHasALongBacklog() {
    // This search holds the second level, because it started at the end of the test's clock.
    long delayNanos = SearchScheduler.MAX_BURST_DELAY_NANOS;
    nowNanos.set(10 * delayNanos);
    var _ = startDemotedSearch();
    nowNanos.set(0);
    for (int count = 1; count <= SearchScheduler.MIN_REFUSAL_TASKS + 1; count++) {
      int expectedCount = count;
      var _ = startDemotedSearch();
      waitUntil(() -> scheduler.countWaitingTasks() == expectedCount);
    }

    nowNanos.addAndGet(delayNanos);

    assertThatThrownBy(startDemotedSearch().result::join).hasMessageContaining("faster than");
  }

  @Test
  void pausedShortSearchFinishesAlthoughTheLowerLevelIsFull() {
    var _ = startDemotedSearch();
    var pause = new CompletableFuture<String>();
    CompletableFuture<String> shortSearch =
        scheduler.runPreemptibly(
            () -> {
              String result = pause.join();
              scheduler.checkPreemption();
              return result;
            },
            () -> false);
    // The quantum starts with the search, and the previous task may still hold the level.
    waitUntil(() -> scheduler.countWaitingTasks() == 0);
    nowNanos.addAndGet(SearchScheduler.FIRST_QUANTUM_NANOS);
    scheduler.runPreemptibly(() -> "done", () -> false).join();
    pause.complete("done");
    assertThat(shortSearch).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void mediumSearchDoesNotWaitForALongOne() {
    LongSearch longSearch = startDemotedSearch();
    nowNanos.addAndGet(SearchScheduler.SECOND_QUANTUM_NANOS);
    LongSearch first = startDemotedSearch();
    LongSearch second = startDemotedSearch();
    waitUntil(() -> scheduler.countWaitingTasks() == 1);
    assertThat(first.finishSearch()).isOne();
    assertThat(second.finishSearch()).isEqualTo(2);
    assertThat(longSearch.finishSearch()).isOne();
  }

  @Test
  void expiredSearchLeavesItsQueueAtOnce() {
    LongSearch running = startDemotedSearch();
    LongSearch waiting = startDemotedSearch();
    waitUntil(() -> scheduler.countWaitingTasks() == 1);
    waiting.isExpired.set(true);
    assertThat(waiting.result.join()).isEqualTo(2);
    assertThat(running.result).isNotDone();
  }

  private LongSearch startSearch() {
    var search = new LongSearch();
    searches.add(search);
    waitUntil(() -> search.startCount.get() > 0);
    return search;
  }

  private LongSearch startDemotedSearch() {
    LongSearch search = startSearch();
    nowNanos.addAndGet(SearchScheduler.FIRST_QUANTUM_NANOS);
    scheduler.runPreemptibly(() -> "done", () -> false).join();
    return search;
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).pollInterval(Duration.ofMillis(2)).until(condition);
  }
}
