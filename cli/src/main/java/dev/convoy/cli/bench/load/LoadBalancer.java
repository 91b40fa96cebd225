package dev.convoy.cli.bench.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.convoy.cli.bench.load.LoadClient.Request;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends writes round-robin to the nodes of any region that pass {@code /_failover/writable}. While
 * no node passes, writes wait. A write is never sent twice. Thread-safe.
 */
// Every failure reaches the future of its request, and futures are compared by identity.
@SuppressWarnings({"FutureReturnValueIgnored", "UndefinedEquals"})
public final class LoadBalancer implements AutoCloseable {
  /** After this many consecutive checks without a response, a node's outstanding writes fail. */
  static final int MAX_UNANSWERED_CHECKS = 3;

  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Request HEALTH_CHECK =
      Request.ofJson(HttpMethod.GET, "/_failover/writable", "", CHECK_INTERVAL);

  private final BiFunction<URI, Request, CompletableFuture<byte[]>> sender;
  private final List<Node> nodes;
  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private List<Node> writableNodes = List.of();
  private CompletableFuture<@Nullable Void> nextChange = new CompletableFuture<>();

  private static final class Node {
    final URI url;
    final Set<CompletableFuture<byte[]>> outstandingWrites = ConcurrentHashMap.newKeySet();
    final AtomicInteger unansweredCheckCount = new AtomicInteger();
    boolean isWritable;

    Node(URI url) {
      this.url = url;
    }
  }

  public LoadBalancer(List<URI> urls, BiFunction<URI, Request, CompletableFuture<byte[]>> sender) {
    this.sender = sender;
    nodes = urls.stream().map(Node::new).toList();
  }

  /** Spreads the checks over their interval, so that they delay no write in the driver. */
  public void startChecks() {
    long intervalNanos = CHECK_INTERVAL.toNanos();
    for (int index = 0; index < nodes.size(); index++) {
      int nodeIndex = index;
      scheduler.scheduleAtFixedRate(
          () -> checkNode(nodeIndex),
          intervalNanos * index / nodes.size(),
          intervalNanos,
          NANOSECONDS);
    }
  }

  /** Fails with a {@code TimeoutException} if no node is writable for the request's timeout. */
  CompletableFuture<byte[]> sendWrite(long requestNumber, Request request) {
    Node node;
    synchronized (this) {
      if (writableNodes.isEmpty()) {
        return nextChange
            .copy()
            .orTimeout(request.timeout().toNanos(), NANOSECONDS)
            .thenCompose(_ -> sendWrite(requestNumber, request));
      }
      node = writableNodes.get((int) (requestNumber % writableNodes.size()));
    }
    // Completing the sender's own future would return a busy connection to its pool.
    CompletableFuture<byte[]> response = sender.apply(node.url, request).copy();
    node.outstandingWrites.add(response);
    response.whenComplete((_, _) -> node.outstandingWrites.remove(response));
    return response;
  }

  void checkNode(int nodeIndex) {
    Node node = nodes.get(nodeIndex);
    sender
        .apply(node.url, HEALTH_CHECK)
        .copy()
        .orTimeout(CHECK_INTERVAL.toNanos(), NANOSECONDS)
        .whenComplete(
            (_, failure) -> {
              setWritable(node, failure == null);
              if (failure == null || failure.getCause() instanceof HttpStatusException) {
                node.unansweredCheckCount.set(0);
              } else if (node.unansweredCheckCount.incrementAndGet() >= MAX_UNANSWERED_CHECKS) {
                var cause = new IOException(node.url + " does not answer health checks", failure);
                node.outstandingWrites.forEach(write -> write.completeExceptionally(cause));
              }
            });
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }

  private void setWritable(Node node, boolean isWritable) {
    CompletableFuture<@Nullable Void> change;
    synchronized (this) {
      if (node.isWritable == isWritable) {
        return;
      }
      node.isWritable = isWritable;
      writableNodes = nodes.stream().filter(candidate -> candidate.isWritable).toList();
      change = nextChange;
      nextChange = new CompletableFuture<>();
    }
    change.complete(null);
  }
}
