package dev.convoy.server.reconcile;

import com.google.protobuf.Message;
import dev.convoy.transport.Action;
import dev.convoy.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Reconciliation is off the data path, so it is sequential code on virtual threads. */
final class Blocking {
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  private Blocking() {}

  static <T> CompletableFuture<T> callAsync(Task<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.call();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread::startVirtualThread);
  }

  static byte[] sendRequest(Transport transport, String address, Action action, Message request) {
    return transport.request(address, action, request.toByteArray(), REQUEST_TIMEOUT).join();
  }

  @FunctionalInterface
  interface Task<T> {
    T call() throws IOException;
  }
}
