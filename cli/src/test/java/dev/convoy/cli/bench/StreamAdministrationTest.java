package dev.convoy.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class StreamAdministrationTest {
  private final ByteArrayOutputStream log = new ByteArrayOutputStream();
  private final Queue<RuntimeException> failures =
      new ArrayDeque<>(
          List.of(
              new IllegalStateException("first"),
              new IllegalStateException("second"),
              new CompletionException("third", new IOException())));

  @Test
  void retriesFailedShardsAndFailedRequestsAndReportsEachRetry() {
    retryRequest(Duration.ofHours(1));
    assertEquals(
        List.of(
            "Retrying after attempt 1: first",
            "Retrying after attempt 2: second",
            "Retrying after attempt 3: third"),
        log.toString(UTF_8).lines().toList());
  }

  @Test
  void throwsTheLastFailureAfterTheTimeout() {
    var failure = assertThrows(IllegalStateException.class, () -> retryRequest(Duration.ZERO));
    assertEquals("second", failure.getMessage());
  }

  private void retryRequest(Duration timeout) {
    StreamAdministration.retryUntilTimeout(
        () -> {
          if (!failures.isEmpty()) {
            throw failures.remove();
          }
        },
        timeout,
        Duration.ZERO,
        new PrintStream(log, true, UTF_8));
  }
}
