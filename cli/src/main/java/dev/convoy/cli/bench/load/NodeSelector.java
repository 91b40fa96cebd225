package dev.convoy.cli.bench.load;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Sends requests round-robin to a region's nodes. Like the Elasticsearch and OpenSearch clients, it
 * retries on another node after a connection failure or a status of 502 to 504, and excludes the
 * failed node for a while. Thread-safe.
 */
public final class NodeSelector {
  static final Duration EXCLUSION_DURATION = Duration.ofSeconds(1);

  private final LongSupplier nanoClock;
  private final Map<URI, Long> exclusionEndNanos = new ConcurrentHashMap<>();
  private final LongAdder retryCount = new LongAdder();

  public NodeSelector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Tries each of {@code urls} at most once. */
  <T> CompletableFuture<T> sendRequest(
      List<URI> urls, long requestNumber, Function<URI, CompletableFuture<T>> sender) {
    List<URI> candidates = listCandidates(urls);
    URI url = candidates.get((int) (requestNumber % candidates.size()));
    return sender
        .apply(url)
        .exceptionallyCompose(
            failure -> {
              if (!isNodeFailure(failure) || urls.size() == 1) {
                return CompletableFuture.failedFuture(failure);
              }
              exclusionEndNanos.put(url, nanoClock.getAsLong() + EXCLUSION_DURATION.toNanos());
              retryCount.increment();
              List<URI> remaining = urls.stream().filter(other -> !other.equals(url)).toList();
              return sendRequest(remaining, requestNumber, sender);
            });
  }

  public long getRetryCount() {
    return retryCount.sum();
  }

  private List<URI> listCandidates(List<URI> urls) {
    if (exclusionEndNanos.isEmpty()) {
      return urls;
    }
    long nowNanos = nanoClock.getAsLong();
    exclusionEndNanos.values().removeIf(endNanos -> endNanos - nowNanos <= 0);
    List<URI> available = urls.stream().filter(url -> !exclusionEndNanos.containsKey(url)).toList();
    return available.isEmpty() ? urls : available;
  }

  private static boolean isNodeFailure(Throwable failure) {
    return failure instanceof HttpStatusException response
        ? response.getStatus() >= 502 && response.getStatus() <= 504
        : failure instanceof IOException;
  }
}
