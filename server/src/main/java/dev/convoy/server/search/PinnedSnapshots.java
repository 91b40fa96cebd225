package dev.convoy.server.search;

import dev.convoy.model.ShardId;
import dev.convoy.protocol.read.Freshness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;

/** The snapshots that points in time and scrolls hold on this node. Thread-safe. */
final class PinnedSnapshots implements AutoCloseable {
  private final ExpiringContexts<PinnedShards> contexts =
      new ExpiringContexts<>(PinnedShards::releaseAll);

  void addShard(Pin pin, OpenShard shard) {
    contexts.addIfAbsent(pin, PinnedShards::new);
    contexts.renew(pin).addShard(shard);
  }

  /** Returns a shard that the caller must release, or throws a 404. */
  OpenShard acquireShard(Pin pin, ShardId shardId) {
    return contexts.renew(pin).acquireShard(shardId);
  }

  /**
   * Releases the snapshots of {@code id} that {@code filter} selects, and returns whether there
   * were any.
   */
  boolean release(UUID id, Predicate<ShardId> filter) {
    PinnedShards pinned = contexts.find(id);
    if (pinned == null) {
      return false;
    }
    boolean releasedAny = pinned.releaseShards(filter);
    if (pinned.isEmpty()) {
      contexts.remove(id);
    }
    return releasedAny;
  }

  @Override
  public void close() {
    contexts.removeAll();
  }

  private record PinnedShard(OpenShard shard, long pinnedNanos) {}

  private static final class PinnedShards {
    private final Map<ShardId, PinnedShard> shards = new HashMap<>();
    private boolean released;

    synchronized void addShard(OpenShard shard) {
      if (released) {
        throw Pin.createMissingError();
      }
      // A late hedged request must not replace a snapshot that a search may already have read.
      if (shards.putIfAbsent(
              shard.getSnapshot().getShardId(), new PinnedShard(shard, System.nanoTime()))
          == null) {
        shard.shared().retain();
      }
    }

    synchronized OpenShard acquireShard(ShardId shardId) {
      PinnedShard pinned = shards.get(shardId);
      if (pinned == null) {
        throw Pin.createMissingError();
      }
      OpenShard shard = pinned.shard;
      shard.shared().retain();
      Freshness freshness = shard.freshness().addAge(System.nanoTime() - pinned.pinnedNanos);
      return new OpenShard(shard.index(), shard.shared(), freshness);
    }

    synchronized boolean releaseShards(Predicate<ShardId> filter) {
      List<ShardId> selected = shards.keySet().stream().filter(filter).toList();
      selected.forEach(
          shardId -> Objects.requireNonNull(shards.remove(shardId)).shard.shared().release());
      return !selected.isEmpty();
    }

    synchronized boolean isEmpty() {
      return shards.isEmpty();
    }

    synchronized void releaseAll() {
      released = true;
      releaseShards(_ -> true);
    }
  }
}
