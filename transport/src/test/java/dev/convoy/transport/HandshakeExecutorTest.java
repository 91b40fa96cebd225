package dev.convoy.transport;

import static dev.convoy.transport.HandshakeExecutor.MAX_QUEUED_TASKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandshakeExecutorTest {
  @Test
  void boundsItsBacklogAndRunsItNewestFirst() {
    var isRunning = new CompletableFuture<Boolean>();
    var release = new CompletableFuture<Boolean>();
    Queue<Integer> finished = new ConcurrentLinkedQueue<>();
    List<Integer> submitted = IntStream.range(0, MAX_QUEUED_TASKS).boxed().toList();
    try (var executor = new HandshakeExecutor()) {
      executor.execute(
          () -> {
            isRunning.complete(true);
            release.join();
          });
      isRunning.join();
      submitted.forEach(number -> executor.execute(() -> finished.add(number)));
      assertThatThrownBy(() -> executor.execute(() -> finished.add(-1)))
          .isInstanceOf(RejectedExecutionException.class);

      release.complete(true);

      await().atMost(Duration.ofSeconds(60)).until(() -> finished.size() == submitted.size());
      assertThat(List.copyOf(finished)).isEqualTo(submitted.reversed());
    }
  }
}
