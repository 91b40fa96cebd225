package dev.convoy.server.search;

import dev.convoy.model.ConvoyException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The threads that run reads. Limiting the reads in progress bounds their queue. */
final class ReadExecutor implements Executor, AutoCloseable {
  static final int MAX_ACTIVE_READS = 4_096;

  private final Semaphore permits = new Semaphore(MAX_ACTIVE_READS);

  /** A fork-join pool wakes its most recently idle thread, whose caches are still warm. */
  private final ForkJoinPool pool =
      new ForkJoinPool(
          Runtime.getRuntime().availableProcessors(),
          owner -> {
            var thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(owner);
            thread.setName("search-" + thread.threadId());
            return thread;
          },
          null,
          true);

  /** Starts a read on a search thread, or throws a 429 if too many are in progress. */
  <T> CompletableFuture<T> admit(Supplier<CompletableFuture<T>> read) {
    if (!permits.tryAcquire()) {
      throw ConvoyException.overloaded(
          "this node already has [" + MAX_ACTIVE_READS + "] reads in progress");
    }
    return CompletableFuture.completedFuture(read)
        .thenComposeAsync(Supplier::get, pool)
        .whenComplete((_, _) -> permits.release());
  }

  /** Runs the next step of a read that was admitted. */
  @Override
  public void execute(Runnable task) {
    pool.execute(task);
  }

  Future<?> schedule(Runnable task, long delayNanos) {
    return pool.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    // An interrupt would close the file channels that a search shares with the shard's writer.
    pool.cancelDelayedTasksOnShutdown();
    pool.shutdown();
  }
}
