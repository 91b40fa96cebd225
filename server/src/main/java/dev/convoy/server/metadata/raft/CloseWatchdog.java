package dev.convoy.server.metadata.raft;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Calls {@code onTimeout} on another thread if closing {@code resource} takes longer than {@code
 * timeout}. It is for a close that cannot be interrupted.
 */
record CloseWatchdog(Closeable resource, Duration timeout, Consumer<Throwable> onTimeout)
    implements Closeable {
  @Override
  public void close() throws IOException {
    var closed = new CompletableFuture<Boolean>();
    var _ =
        closed
            .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
            .exceptionally(
                failure -> {
                  onTimeout.accept(failure);
                  return false;
                });
    try {
      resource.close();
    } finally {
      closed.complete(true);
    }
  }
}
