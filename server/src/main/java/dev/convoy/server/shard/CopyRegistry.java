package dev.convoy.server.shard;

import dev.convoy.model.ShardId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/** The current copy of each shard on this node. The protocol loop writes; any thread reads. */
final class CopyRegistry {
  private final Map<ShardId, HostedCopy> copies = new ConcurrentHashMap<>();

  /** Unlike a hash table, this set shrinks after a start has activated every copy. */
  private final Set<ShardId> changedShards = new ConcurrentSkipListSet<>();

  @Nullable HostedCopy find(ShardId shardId) {
    return copies.get(shardId);
  }

  HostedCopy get(ShardId shardId) {
    return Objects.requireNonNull(find(shardId));
  }

  Collection<HostedCopy> listAll() {
    return Collections.unmodifiableCollection(copies.values());
  }

  /** Does nothing if the shard was removed and placed here again while {@code copy} was built. */
  void publish(HostedCopy copy) {
    copies.compute(
        copy.getShardId(),
        (_, current) -> {
          if (current != null && current.copyId > copy.copyId) {
            return current;
          }
          copy.termCoverage.register();
          return copy;
        });
    markChanged(copy.getShardId());
  }

  void markChanged(ShardId shardId) {
    changedShards.add(shardId);
  }

  List<HostedCopy> pollChanged() {
    List<HostedCopy> changed = new ArrayList<>();
    for (ShardId shardId : List.copyOf(changedShards)) {
      // The removal comes first, so that it cannot undo a concurrent activation.
      changedShards.remove(shardId);
      HostedCopy copy = find(shardId);
      if (copy != null) {
        changed.add(copy);
        if (!copy.status.isIdle()) {
          markChanged(shardId);
        }
      }
    }
    return changed;
  }

  void remove(HostedCopy copy) {
    copies.remove(copy.getShardId(), copy);
    copy.termCoverage.unregister();
  }
}
