package dev.convoy.server.snapshot;

import dev.convoy.server.runtime.Futures;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;

/** Runs blocking requests to a store side by side. */
final class ParallelTasks {
  private static final int MAX_RUNNING_COUNT = 16;

  @FunctionalInterface
  interface Task<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  private ParallelTasks() {}

  /** Starts no task after a failure, and throws the first one once the running tasks have ended. */
  static <T> void runForEach(Collection<T> items, Task<T> task)
      throws IOException, InterruptedException {
    Queue<T> remaining = new ConcurrentLinkedQueue<>(items);
    Callable<Boolean> worker =
        () -> {
          try {
            for (T item = remaining.poll(); item != null; item = remaining.poll()) {
              task.run(item);
            }
            return true;
          } finally {
            remaining.clear();
          }
        };
    List<FutureTask<Boolean>> results =
        Stream.generate(() -> new FutureTask<>(worker))
            .limit(Math.min(MAX_RUNNING_COUNT, items.size()))
            .toList();
    List<Thread> threads = results.stream().map(Thread::startVirtualThread).toList();
    try {
      for (Thread thread : threads) {
        thread.join();
      }
    } finally {
      threads.forEach(Thread::interrupt);
    }
    for (Future<Boolean> result : results) {
      Futures.waitForResult(result);
    }
  }
}
