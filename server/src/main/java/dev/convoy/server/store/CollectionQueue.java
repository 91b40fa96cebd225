package dev.convoy.server.store;

import dev.convoy.model.ShardId;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The shards in which this node may have left unreachable objects. Thread-safe. */
final class CollectionQueue {
  /** A write that the client has given up can still take effect for a while. */
  static final Duration ABANDONED_WRITE_DELAY = Duration.ofSeconds(30);

  /** Thousands of listings in a row would delay the store's other maintenance. */
  static final int MAX_SHARDS_PER_RUN = 50;

  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  /** Collects the garbage of one shard. */
  @FunctionalInterface
  interface ShardCollector {
    /** Returns false if objects remain that cannot be judged yet. */
    boolean collectShard(ShardId shardId) throws IOException, InterruptedException;
  }

  /**
   * Only a collection that starts at {@code finalAtNanos} or later ends the request. No two
   * requests have the same {@code sequenceNumber}.
   */
  private record Request(
      ShardId shardId, long dueAtNanos, long finalAtNanos, long sequenceNumber) {}

  private final Map<ShardId, Request> requests = new HashMap<>();
  private final NavigableSet<Request> requestsByDueTime =
      new TreeSet<>(
          Comparator.comparing(Request::dueAtNanos, (a, b) -> Long.signum(a - b))
              .thenComparingLong(Request::sequenceNumber));
  private final LongSupplier nanoClock;
  private long nextSequenceNumber;

  CollectionQueue(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Asks for a collection now, and for another after {@code repeatDelay}. */
  synchronized void addShard(ShardId shardId, Duration repeatDelay) {
    long nowNanos = nanoClock.getAsLong();
    long finalAtNanos = nowNanos + repeatDelay.toNanos();
    Request earlier = requests.get(shardId);
    putRequest(
        shardId,
        nowNanos,
        earlier != null && earlier.finalAtNanos - finalAtNanos > 0
            ? earlier.finalAtNanos
            : finalAtNanos);
  }

  synchronized boolean containsShard(ShardId shardId) {
    return requests.containsKey(shardId);
  }

  synchronized boolean containsMatchingShard(Predicate<ShardId> predicate) {
    return requests.keySet().stream().anyMatch(predicate);
  }

  /** Stops at the first failure. That shard is then retried after the others. Blocks. */
  void collectDueShards(ShardCollector collector) throws IOException, InterruptedException {
    for (Request request : listDueRequests()) {
      long startNanos = nanoClock.getAsLong();
      // A request that arrives during the collection replaces this one, and stays.
      Request retry = postponeRequest(request, startNanos + RETRY_DELAY.toNanos());
      if (retry != null && collector.collectShard(request.shardId)) {
        if (startNanos - request.finalAtNanos >= 0) {
          removeRequest(retry);
        } else {
          postponeRequest(retry, request.finalAtNanos);
        }
      }
    }
  }

  private synchronized List<Request> listDueRequests() {
    long nowNanos = nanoClock.getAsLong();
    return requestsByDueTime.stream()
        .limit(MAX_SHARDS_PER_RUN)
        .filter(request -> nowNanos - request.dueAtNanos >= 0)
        .toList();
  }

  /** Returns the successor of {@code request}, or null if that has been replaced already. */
  private synchronized @Nullable Request postponeRequest(Request request, long dueAtNanos) {
    return request.equals(requests.get(request.shardId))
        ? putRequest(request.shardId, dueAtNanos, request.finalAtNanos)
        : null;
  }

  private synchronized void removeRequest(Request request) {
    requests.remove(request.shardId, request);
    requestsByDueTime.remove(request);
  }

  private Request putRequest(ShardId shardId, long dueAtNanos, long finalAtNanos) {
    var request = new Request(shardId, dueAtNanos, finalAtNanos, nextSequenceNumber++);
    Request replaced = requests.put(shardId, request);
    if (replaced != null) {
      requestsByDueTime.remove(replaced);
    }
    requestsByDueTime.add(request);
    return request;
  }
}
