package dev.convoy.cli.local;

import dev.convoy.cli.client.RestException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions of other processes. */
public final class Polling {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean pollUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      try {
        Thread.sleep(POLL_INTERVAL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IllegalStateException("interrupted while waiting", e);
      }
    }
    return true;
  }

  /** Like {@link #pollUntil}, but retries failed REST requests and throws on a timeout. */
  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    StringBuilder lastFailure = new StringBuilder();
    BooleanSupplier attempt =
        () -> {
          lastFailure.setLength(0);
          try {
            return condition.getAsBoolean();
          } catch (RestException | UncheckedIOException e) {
            lastFailure.append(": ").append(e.getMessage());
            return false;
          }
        };
    if (!pollUntil(timeout, attempt)) {
      throw new IllegalStateException(
          "timed out after %d s waiting until %s%s"
              .formatted(timeout.toSeconds(), description, lastFailure));
    }
  }
}
