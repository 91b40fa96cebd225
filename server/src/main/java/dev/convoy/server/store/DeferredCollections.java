package dev.convoy.server.store;

import dev.convoy.model.ShardId;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The inherited shards whose collection waits for the listing of {@link CommitVerifier}. A node can
 * inherit thousands at once, and nearly all have no garbage. Thread-safe.
 */
final class DeferredCollections {
  /** Lists the directory of a shard. */
  @FunctionalInterface
  interface DirectoryCheck {
    /** Returns whether the directory has only the objects of the shard's current commit. */
    boolean hasOnlyCurrentCommit() throws IOException, InterruptedException;
  }

  private final Map<ShardId, Long> termsByShard = new ConcurrentHashMap<>();
  private final CollectionQueue collections;

  DeferredCollections(CollectionQueue collections) {
    this.collections = collections;
  }

  /** A call of {@link #runCheck} must follow, unless another node becomes the primary. */
  void addShard(ShardId shardId, long term) {
    termsByShard.put(shardId, term);
  }

  /** Runs {@code check}, and queues the shard's deferred collection unless it proves needless. */
  void runCheck(ShardId shardId, DirectoryCheck check) throws IOException, InterruptedException {
    // A listing says nothing about a term that begins after it.
    Long term = termsByShard.get(shardId);
    if (!check.hasOnlyCurrentCommit()) {
      queueCollection(shardId);
    } else if (term != null) {
      termsByShard.remove(shardId, term);
    }
  }

  /** Moves the shard to the {@link CollectionQueue}, if its collection is deferred. */
  void queueCollection(ShardId shardId) {
    termsByShard.computeIfPresent(
        shardId,
        (_, _) -> {
          collections.addShard(shardId, Duration.ZERO);
          return null;
        });
  }

  void removeShard(ShardId shardId) {
    termsByShard.remove(shardId);
  }
}
