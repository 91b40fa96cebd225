package dev.convoy.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;

class GroupingExecutorTest {
  private static final Duration NEVER = Duration.ofDays(1);

  private final Queue<Runnable> workerTasks = new ArrayDeque<>();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private boolean isStopped;

  @Test
  void sequentialCallerNeverWaits() {
    GroupingExecutor executor = createExecutor(NEVER);

    for (String name : List.of("a", "b")) {
      CompletableFuture<?> outcome = submitTask(executor, name);
      workerTasks.remove().run();
      outcome.complete(null);
    }

    assertThat(events).containsExactly("a", "end", "b", "end");
  }

  @Test
  void tasksWaitForThePreviousOutcomeAndThenRunTogether() throws InterruptedException {
    GroupingExecutor executor = createExecutor(NEVER);
    CompletableFuture<?> outcome = submitTask(executor, "a");
    workerTasks.remove().run();

    var _ = submitTask(executor, "b");
    Thread worker = Thread.ofPlatform().start(workerTasks.remove());
    while (worker.isAlive() && worker.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    var _ = submitTask(executor, "c");
    assertThat(events).containsExactly("a", "end");
    outcome.completeExceptionally(new IllegalStateException("the commit failed"));
    worker.join();

    assertThat(events).containsExactly("a", "end", "b", "c", "end");
    assertThat(workerTasks).isEmpty();
  }

  @Test
  void outcomeThatNeverCompletesBlocksNoLaterTask() {
    GroupingExecutor executor = createExecutor(Duration.ofMillis(1));

    for (String name : List.of("a", "b")) {
      var _ = submitTask(executor, name);
      workerTasks.remove().run();
    }

    assertThat(events).containsExactly("a", "end", "b", "end");
  }

  @Test
  void failedTaskDropsNoOtherOfItsGroup() throws InterruptedException {
    GroupingExecutor executor = createExecutor(NEVER);
    executor.execute(
        () -> {
          throw new IllegalStateException("failure");
        },
        new CompletableFuture<>());
    var _ = submitTask(executor, "b");

    Thread.ofPlatform()
        .uncaughtExceptionHandler((_, failure) -> events.add(failure.getMessage()))
        .start(workerTasks.remove())
        .join();

    assertThat(events).containsExactly("failure", "b", "end");
  }

  @Test
  void refusedTaskIsNotRunLater() {
    GroupingExecutor executor = createExecutor(NEVER);
    isStopped = true;
    assertThatThrownBy(() -> submitTask(executor, "a"))
        .isInstanceOf(RejectedExecutionException.class);

    isStopped = false;
    var _ = submitTask(executor, "b");
    workerTasks.remove().run();

    assertThat(events).containsExactly("b", "end");
  }

  private GroupingExecutor createExecutor(Duration maxWait) {
    return new GroupingExecutor(
        task -> {
          if (isStopped) {
            throw new RejectedExecutionException();
          }
          workerTasks.add(task);
        },
        maxWait,
        () -> events.add("end"));
  }

  private CompletableFuture<?> submitTask(GroupingExecutor executor, String name) {
    var outcome = new CompletableFuture<>();
    executor.execute(() -> events.add(name), outcome);
    return outcome;
  }
}
