package dev.convoy.server.shard;

import dev.convoy.model.ConvoyException;
import dev.convoy.server.runtime.NodeExecutors;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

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

  /** The time per item is an average over about this many items. */
  private static final double AVERAGED_ITEM_COUNT = 50_000;

  private final Executor workers;
  private final int workerCount;
  private final LongSupplier clock;
  private final AtomicLong queuedItemCount = new AtomicLong();
  private volatile long lastDelayNanos;

  /** Oldest first. Guarded by itself. */
  private final SequencedSet<Deferral> deferrals = new LinkedHashSet<>();

  /** Concurrent updates may lose a sample. */
  private volatile double nanosPerItem;

  /** Compared by identity, because two may start at the same time. */
  private final class Deferral {
    final long startNanos = clock.getAsLong();
  }

  WriteQueue(Executor workers) {
    this(workers, Math.max(2, NodeExecutors.CORE_COUNT), System::nanoTime);
  }

  /** {@code clock} returns nanoseconds. */
  WriteQueue(Executor workers, int workerCount, LongSupplier clock) {
    this.workers = workers;
    this.workerCount = workerCount;
    this.clock = clock;
  }

  /** Throws a 429, having queued nothing, if {@code task} would wait too long. */
  void submit(int itemCount, Runnable task) {
    submit(itemCount, task, workers);
  }

  /** Like the other method. {@code executor} passes {@code task} to the workers. */
  void submit(int itemCount, Runnable task, Executor executor) {
    if (exceedsDelay(REFUSAL_DELAY_NANOS)) {
      throw ConvoyException.overloaded(
          "%d items wait for the primaries of this node; retry later"
              .formatted(queuedItemCount.get()));
    }
    long queuedAtNanos = clock.getAsLong();
    queuedItemCount.addAndGet(itemCount);
    executor.execute(
        () -> {
          long startNanos = clock.getAsLong();
          lastDelayNanos = startNanos - queuedAtNanos;
          queuedItemCount.addAndGet(-itemCount);
          task.run();
          double previous = nanosPerItem;
          nanosPerItem =
              previous
                  + ((double) (clock.getAsLong() - startNanos) - previous * itemCount)
                      / Math.max(AVERAGED_ITEM_COUNT, itemCount);
        });
  }

  /** Counts a write that has left its worker unvalidated as queued until {@code end} completes. */
  void recordDeferral(int itemCount, CompletableFuture<?> end) {
    var deferral = new Deferral();
    queuedItemCount.addAndGet(itemCount);
    synchronized (deferrals) {
      deferrals.add(deferral);
    }
    var _ =
        end.thenRun(
            () -> {
              queuedItemCount.addAndGet(-itemCount);
              synchronized (deferrals) {
                deferrals.remove(deferral);
              }
            });
  }

  long getItemCount() {
    return queuedItemCount.get();
  }

  boolean isBacklogged() {
    return exceedsDelay(BACKLOG_DELAY_NANOS);
  }

  /** The last delay shows an overload only once the queue has grown to a multiple of the limit. */
  private boolean exceedsDelay(long delayNanos) {
    long itemCount = queuedItemCount.get();
    return itemCount > MIN_BACKLOG_ITEMS
        && (Math.max((double) lastDelayNanos, (double) itemCount * nanosPerItem / workerCount)
                > (double) delayNanos
            || getLongestDeferralNanos() > delayNanos);
  }

  private long getLongestDeferralNanos() {
    synchronized (deferrals) {
      return deferrals.isEmpty() ? 0 : clock.getAsLong() - deferrals.getFirst().startNanos;
    }
  }
}
