package dev.convoy.server.store;

import dev.convoy.model.ShardId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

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

  /** Only a collection that starts at {@code finalAtNanos} or later ends the request. */
  private record Request(long dueAtNanos, long finalAtNanos) {}

  private final Map<ShardId, Request> requests = new ConcurrentHashMap<>();
  private final LongSupplier nanoClock;

  CollectionQueue(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Asks for a collection now, and for another after {@code repeatDelay}. */
  void addShard(ShardId shardId, Duration repeatDelay) {
    long nowNanos = nanoClock.getAsLong();
    requests.merge(
        shardId,
        new Request(nowNanos, nowNanos + repeatDelay.toNanos()),
        (earlier, later) ->
            earlier.finalAtNanos - later.finalAtNanos > 0
                ? new Request(nowNanos, earlier.finalAtNanos)
                : later);
  }

  boolean containsShard(ShardId shardId) {
    return requests.containsKey(shardId);
  }

  boolean containsMatchingShard(Predicate<ShardId> predicate) {
    return requests.keySet().stream().anyMatch(predicate);
  }

  /** Stops at the first failure. That shard is then retried after the others. Blocks. */
  void collectDueShards(ShardCollector collector) throws IOException, InterruptedException {
    long nowNanos = nanoClock.getAsLong();
    List<Map.Entry<ShardId, Request>> dueRequests =
        requests.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue().dueAtNanos >= 0)
            .sorted(Map.Entry.comparingByValue((a, b) -> Long.signum(a.dueAtNanos - b.dueAtNanos)))
            .limit(MAX_SHARDS_PER_RUN)
            .toList();
    for (Map.Entry<ShardId, Request> entry : dueRequests) {
      long finalAtNanos = entry.getValue().finalAtNanos;
      long startNanos = nanoClock.getAsLong();
      var retry = new Request(startNanos + RETRY_DELAY.toNanos(), finalAtNanos);
      // A request that arrives during the collection replaces this one, and stays.
      if (requests.replace(entry.getKey(), entry.getValue(), retry)
          && collector.collectShard(entry.getKey())) {
        if (startNanos - finalAtNanos >= 0) {
          requests.remove(entry.getKey(), retry);
        } else {
          requests.replace(entry.getKey(), retry, new Request(finalAtNanos, finalAtNanos));
        }
      }
    }
  }
}
