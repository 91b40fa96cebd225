package dev.convoy.transport;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compressed, checksummed and counted messages between nodes, addressed as {@code host:port}.
 *
 * <p>No method blocks. Connections open on demand. Handlers and completions run on I/O threads and
 * must not block. A message to this node's own address skips the socket.
 */
public interface Transport {
  /**
   * Sends a one-way message. Messages of one purpose to one address arrive in order, but any may be
   * dropped when the connection fails or its bounded queue is full.
   */
  void send(String address, Action action, byte[] payload);

  /**
   * Sends a request. The future fails with the handler's {@code ConvoyException}, or with {@link
   * TransportException} on a timeout and as soon as the connection fails. For {@link
   * Action#isTransfer a transfer}, {@code timeout} counts from the last progress of a response on
   * its connection.
   */
  CompletableFuture<byte[]> request(
      String address, Action action, byte[] payload, Duration timeout);

  /** As {@link #request}, but fails if the node at {@code seed} is not of {@code cluster}. */
  default CompletableFuture<byte[]> requestFromCluster(
      String cluster, String seed, Action action, byte[] payload, Duration timeout) {
    return request(seed, action, payload, timeout)
        .thenApply(
            response -> {
              if (!cluster.equals(findConnectedCluster(seed))) {
                throw new TransportException(
                    "[%s] is no node of cluster [%s]".formatted(seed, cluster), true);
              }
              return response;
            });
  }

  /** Returns the cluster of the node at {@code address}, or null if no connection to it is open. */
  @Nullable String findConnectedCluster(String address);

  /**
   * Runs {@code task} on the I/O thread of {@link Action.Purpose#METADATA}, so that its messages
   * wake no other thread. It must not block. A closed transport drops it.
   */
  void scheduleMetadataTask(Duration delay, Runnable task);

  /** Opens the connection that {@code action} will use, unless it is open. Only a hint. */
  default void openConnection(String address, Action action) {}

  void registerMessageHandler(Action action, BiConsumer<Peer, byte[]> handler);

  void registerRequestHandler(Action action, RequestHandler handler);

  /** Reports the address of a node whose connection, in either direction, closed or was refused. */
  void addDisconnectListener(Consumer<String> listener);

  /** Answers one kind of request. */
  @FunctionalInterface
  interface RequestHandler {
    CompletableFuture<byte[]> handle(Peer sender, byte[] payload);
  }
}
