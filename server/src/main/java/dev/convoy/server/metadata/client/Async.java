package dev.convoy.server.metadata.client;

import dev.convoy.server.runtime.NodeExecutors;
import java.io.Closeable;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Callbacks and timers whose own failures are logged instead of being lost in a future. */
public final class Async implements Executor, Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Async.class);

  private final ScheduledExecutorService executor;

  /** Starts one thread. Tasks submitted after {@link #close} are dropped. */
  public Async(NodeExecutors executors, String threadName) {
    executor = executors.createScheduler(threadName);
  }

  /** Calls {@code onSuccess} or, with the unwrapped cause, {@code onFailure}, on any thread. */
  public static <T> void addCallbacks(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    var _ =
        future.whenComplete(
            (value, failure) ->
                runLogged(
                    () -> {
                      if (failure == null) {
                        onSuccess.accept(value);
                      } else {
                        onFailure.accept(unwrapFailure(failure));
                      }
                    }));
  }

  public static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException
        ? Objects.requireNonNullElse(failure.getCause(), failure)
        : failure;
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  public void schedule(Duration delay, Runnable task) {
    var _ = executor.schedule(() -> runLogged(task), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  public void scheduleRepeatedly(Duration interval, Runnable task) {
    var _ =
        executor.scheduleWithFixedDelay(
            () -> runLogged(task), 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException failure) {
      LOGGER.error("metadata task failed", failure);
    }
  }
}
