package dev.convoy.server.read.local;

import dev.convoy.index.PinnedSnapshot;
import dev.convoy.index.RetainedMemory;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.read.Freshness;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;

/** The snapshots that points in time and scrolls hold on this node. Thread-safe. */
public final class PinnedSnapshots implements AutoCloseable {
  private final ExpiringContexts<PinnedShards> contexts =
      new ExpiringContexts<>(PinnedShards::releaseAll);

  private final RetainedMemory memory;

  public PinnedSnapshots(MemoryBudget budget) {
    memory = new RetainedMemory(budget);
  }

  /** Pins {@code shard}, or throws a 429. Returns false if {@code pin} already holds the shard. */
  boolean addShard(Pin pin, OpenShard shard) {
    contexts.addIfAbsent(pin, PinnedShards::new);
    return contexts.renew(pin).addShard(shard, memory);
  }

  /** Returns a shard that the caller must release, or throws a 404. */
  OpenShard acquireShard(Pin pin, ShardId shardId) {
    return contexts.renew(pin).acquireShard(shardId);
  }

  /**
   * Releases the snapshots of {@code id} that {@code filter} selects, and returns whether there
   * were any.
   */
  public boolean release(UUID id, Predicate<ShardId> filter) {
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

  /** The caller must not close the snapshots. */
  public Map<ShardId, List<PinnedSnapshot>> listSnapshots() {
    Map<ShardId, List<PinnedSnapshot>> snapshots = new HashMap<>();
    contexts.forEachValue(pinned -> pinned.addSnapshotsTo(snapshots));
    return snapshots;
  }

  @Override
  public void close() {
    contexts.removeAll();
  }

  private record PinnedShard(
      IndexInfo index, PinnedSnapshot snapshot, Freshness freshness, long pinnedNanos) {}

  private static final class PinnedShards {
    private final Map<ShardId, PinnedShard> shards = new HashMap<>();
    private boolean released;

    /** Returns false if the shard was already pinned. */
    synchronized boolean addShard(OpenShard shard, RetainedMemory memory) {
      if (released) {
        throw Pin.createMissingError();
      }
      // A late hedged request must not replace a snapshot that a search may already have read.
      ShardId shardId = shard.getSnapshot().getShardId();
      if (shards.containsKey(shardId)) {
        return false;
      }
      shards.put(
          shardId,
          new PinnedShard(
              shard.index(),
              shard.getSnapshot().pin(memory),
              shard.freshness(),
              System.nanoTime()));
      return true;
    }

    synchronized OpenShard acquireShard(ShardId shardId) {
      PinnedShard pinned = shards.get(shardId);
      ShardSnapshot snapshot = pinned == null ? null : pinned.snapshot.tryAcquire();
      if (pinned == null || snapshot == null) {
        throw Pin.createMissingError();
      }
      Freshness freshness = pinned.freshness.addAge(System.nanoTime() - pinned.pinnedNanos);
      return new OpenShard(pinned.index, new SharedSnapshot(snapshot), freshness);
    }

    synchronized boolean releaseShards(Predicate<ShardId> filter) {
      List<ShardId> selected = shards.keySet().stream().filter(filter).toList();
      selected.forEach(shardId -> Objects.requireNonNull(shards.remove(shardId)).snapshot.close());
      return !selected.isEmpty();
    }

    synchronized void addSnapshotsTo(Map<ShardId, List<PinnedSnapshot>> snapshots) {
      shards.forEach(
          (shardId, pinned) ->
              snapshots.computeIfAbsent(shardId, _ -> new ArrayList<>()).add(pinned.snapshot));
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
