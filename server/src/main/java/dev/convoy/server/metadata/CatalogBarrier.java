package dev.convoy.server.metadata;

import dev.convoy.model.ConvoyException;
import dev.convoy.protocol.controller.Leadership;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Precedes the answer that an index does not exist. Another node may already have acknowledged a
 * write to an index that this node has yet to hear of.
 */
public final class CatalogBarrier {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long POLL_INTERVAL_MILLIS = 20;

  private CatalogBarrier() {}

  /**
   * Completes once the state holds every index that this cluster created before the call, or fails
   * with 503. A follower does not wait, because it may lag its leader anyway.
   */
  public static CompletableFuture<?> waitUntilCurrent(MetadataService metadata, Executor executor) {
    return poll(metadata, executor, System.nanoTime());
  }

  private static CompletableFuture<?> poll(
      MetadataService metadata, Executor executor, long startNanos) {
    if (metadata.getCatalogFreshAtNanos() >= startNanos
        || !Leadership.isLeader(metadata.getState().cluster())) {
      return CompletableFuture.completedFuture(metadata);
    }
    if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
      return CompletableFuture.failedFuture(
          ConvoyException.shardUnavailable(
              "the index is unknown here, and no controller has confirmed that it does not exist"));
    }
    return CompletableFuture.completedFuture(metadata)
        .thenComposeAsync(
            _ -> poll(metadata, executor, startNanos),
            CompletableFuture.delayedExecutor(
                POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, executor));
  }
}
