package dev.convoy.transport;

import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.RejectedExecutionException;

/**
 * Runs the key exchanges and signatures of TLS, which would delay an I/O thread until its other
 * connections time out and reconnect too. Thread-safe.
 *
 * <p>The newest task runs first. In arrival order, a backlog that exceeds the peers' timeout would
 * spend all its time on peers that are about to give up, and complete no handshake.
 */
final class HandshakeExecutor implements Executor, AutoCloseable {
  static final int MAX_QUEUED_TASKS = 10_000;

  private final Deque<Runnable> tasks = new LinkedBlockingDeque<>(MAX_QUEUED_TASKS);
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("tls-transport").daemon().factory());

  /** A rejection closes the connection of {@code task}. */
  @Override
  public void execute(Runnable task) {
    if (!tasks.offerLast(task)) {
      throw new RejectedExecutionException(MAX_QUEUED_TASKS + " TLS handshakes are queued");
    }
    thread.execute(() -> tasks.removeLast().run());
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
