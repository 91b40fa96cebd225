package dev.convoy.server.store;

import dev.convoy.server.runtime.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/** Limits the chunks in memory on a node, and shares that limit fairly between operations. */
final class TransferPool {
  /** Processes one chunk. */
  @FunctionalInterface
  interface ChunkTask {
    void run(Chunk chunk) throws IOException;
  }

  private final ByteSemaphore permits;
  // Platform threads: hashing and file I/O would occupy the carriers of virtual threads.
  private final ExecutorService executor;

  TransferPool(ExecutorService executor, ByteSemaphore permits) {
    this.permits = permits;
    this.executor = executor;
  }

  /** Returns a pool that shares this one's limit. */
  TransferPool withExecutor(ExecutorService otherExecutor) {
    return new TransferPool(otherExecutor, permits);
  }

  /** Stops at the first failure or an interrupt. No task is still running when this returns. */
  void runForEach(List<Chunk> chunks, ChunkTask task) throws IOException, InterruptedException {
    List<Future<?>> results = new ArrayList<>();
    AtomicBoolean failed = new AtomicBoolean();
    Semaphore completions = new Semaphore(0);
    try {
      for (int index = 0; index < chunks.size() && !failed.get(); index++) {
        Chunk chunk = chunks.get(index);
        ByteSemaphore.Permit permit = permits.acquire(chunk.length(), 0);
        results.add(
            executor.submit(
                () -> {
                  try {
                    task.run(chunk);
                    return chunk;
                  } catch (IOException | RuntimeException e) {
                    failed.set(true);
                    throw e;
                  } finally {
                    permit.close();
                    completions.release();
                  }
                }));
      }
      for (Future<?> result : results) {
        waitForResult(result);
      }
    } finally {
      completions.acquireUninterruptibly(results.size());
    }
  }

  /** Returns the future's value, or throws its failure unwrapped. */
  static <T> T waitForResult(Future<T> future) throws IOException, InterruptedException {
    return Futures.waitForResult(future);
  }
}
