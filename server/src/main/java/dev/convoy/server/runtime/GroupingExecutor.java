package dev.convoy.server.runtime;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks in groups: those that arrive while the previous group's outcome is pending wait for
 * it, up to a limit, and then run together. A task that arrives at any other time does not wait, so
 * a sequential caller never does. See journal/group-commit.md. Thread-safe.
 */
public final class GroupingExecutor {
  private final Executor workers;
  private final long maxWaitNanos;
  private final Runnable onGroupEnd;

  // Guarded by this.
  private final List<Runnable> pendingTasks = new ArrayList<>();
  private CompletableFuture<?> lastOutcome = CompletableFuture.completedFuture(null);
  private CountDownLatch previousGroup = new CountDownLatch(0);
  private long previousStartNanos;

  /**
   * One of {@code workers} waits, for at most {@code maxWait} since the previous group started. It
   * calls {@code onGroupEnd} after the tasks.
   */
  public GroupingExecutor(Executor workers, Duration maxWait, Runnable onGroupEnd) {
    this.workers = workers;
    this.maxWaitNanos = maxWait.toNanos();
    this.onGroupEnd = onGroupEnd;
  }

  /** {@code outcome} completes some time after {@code task}. Throws if the workers refuse it. */
  public synchronized void execute(Runnable task, CompletableFuture<?> outcome) {
    if (pendingTasks.isEmpty()) {
      CountDownLatch awaitedGroup = previousGroup;
      long deadlineNanos = previousStartNanos + maxWaitNanos;
      workers.execute(() -> runGroup(awaitedGroup, deadlineNanos));
    }
    pendingTasks.add(task);
    lastOutcome = outcome;
  }

  private void runGroup(CountDownLatch awaitedGroup, long deadlineNanos) {
    try {
      var _ = awaitedGroup.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    for (Runnable task : takeGroup()) {
      try {
        task.run();
      } catch (RuntimeException failure) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
      }
    }
    onGroupEnd.run();
  }

  private synchronized List<Runnable> takeGroup() {
    List<Runnable> tasks = List.copyOf(pendingTasks);
    pendingTasks.clear();
    var finished = new CountDownLatch(1);
    var _ = lastOutcome.whenComplete((_, _) -> finished.countDown());
    lastOutcome = CompletableFuture.completedFuture(null);
    previousGroup = finished;
    previousStartNanos = System.nanoTime();
    return tasks;
  }
}
