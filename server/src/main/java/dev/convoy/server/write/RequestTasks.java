package dev.convoy.server.write;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/**
 * Runs one request's tasks one at a time until {@code completion}, which a task's exception fails.
 */
public record RequestTasks(Executor executor, CompletableFuture<?> completion) {
  public void submitTask(Runnable task) {
    try {
      executor.execute(() -> runSerialized(task));
    } catch (RejectedExecutionException shutdown) {
      completion.completeExceptionally(shutdown);
    }
  }

  public synchronized void runSerialized(Runnable task) {
    try {
      if (!completion.isDone()) {
        task.run();
      }
    } catch (RuntimeException failure) {
      completion.completeExceptionally(failure);
    }
  }
}
