package dev.convoy.server.shard;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs client writes on the workers and measures their wait. The memory budgets alone would let a
 * large heap queue many seconds of work (journal/overload.md). Thread-safe.
 */
final class WriteQueue {
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  /** A shorter queue was delayed by a pause and not by overload, and keeps the workers busy. */
  static final int MIN_BACKLOG_ITEMS = 20_000;

  private final Executor workers;
  private final AtomicLong queuedItemCount = new AtomicLong();
  private volatile long lastDelayNanos;

  WriteQueue(Executor workers) {
    this.workers = workers;
  }

  void submit(int itemCount, Runnable task) {
    long queuedAtNanos = System.nanoTime();
    queuedItemCount.addAndGet(itemCount);
    workers.execute(
        () -> {
          lastDelayNanos = System.nanoTime() - queuedAtNanos;
          queuedItemCount.addAndGet(-itemCount);
          task.run();
        });
  }

  boolean isBacklogged() {
    return lastDelayNanos > MAX_DELAY_NANOS && queuedItemCount.get() > MIN_BACKLOG_ITEMS;
  }
}
