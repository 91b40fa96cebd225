package dev.convoy.server.shard;

import dev.convoy.model.ConvoyException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs client writes on the workers and measures their wait. The memory budgets alone would let a
 * large heap queue many seconds of work (journal/overload.md). Thread-safe.
 */
final class WriteQueue {
  private static final long BACKLOG_DELAY_NANOS = Duration.ofMillis(250).toNanos();

  /** Higher, because a refusal here fails only a part of a bulk that another node has accepted. */
  private static final long REFUSAL_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A shorter queue was delayed by a pause and not by overload, and keeps the workers busy. */
  static final int MIN_BACKLOG_ITEMS = 20_000;

  private final Executor workers;
  private final AtomicLong queuedItemCount = new AtomicLong();
  private volatile long lastDelayNanos;

  WriteQueue(Executor workers) {
    this.workers = workers;
  }

  /** Throws a 429, having queued nothing, if {@code task} would wait too long. */
  void submit(int itemCount, Runnable task) {
    if (exceedsDelay(REFUSAL_DELAY_NANOS)) {
      throw ConvoyException.overloaded(
          "%d items wait for the primaries of this node; retry later"
              .formatted(queuedItemCount.get()));
    }
    long queuedAtNanos = System.nanoTime();
    queuedItemCount.addAndGet(itemCount);
    workers.execute(
        () -> {
          lastDelayNanos = System.nanoTime() - queuedAtNanos;
          queuedItemCount.addAndGet(-itemCount);
          task.run();
        });
  }

  boolean isEmpty() {
    return queuedItemCount.get() == 0;
  }

  boolean isBacklogged() {
    return exceedsDelay(BACKLOG_DELAY_NANOS);
  }

  private boolean exceedsDelay(long delayNanos) {
    return lastDelayNanos > delayNanos && queuedItemCount.get() > MIN_BACKLOG_ITEMS;
  }
}
