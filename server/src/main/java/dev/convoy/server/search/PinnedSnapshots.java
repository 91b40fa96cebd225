package dev.convoy.server.search;

import dev.convoy.model.ShardId;
import dev.convoy.protocol.read.Freshness;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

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

  /** Returns whether this node held any snapshot for {@code id}. */
  boolean release(UUID id) {
    return contexts.remove(id) != null;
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

    synchronized void releaseAll() {
      released = true;
      shards.values().forEach(pinned -> pinned.shard.shared().release());
      shards.clear();
    }
  }
}
