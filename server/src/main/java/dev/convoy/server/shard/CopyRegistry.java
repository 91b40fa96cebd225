package dev.convoy.server.shard;

import dev.convoy.model.ShardId;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The current copy of each shard on this node. The protocol loop writes; any thread reads. */
final class CopyRegistry {
  private final Map<ShardId, HostedCopy> copies = new ConcurrentHashMap<>();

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
  }

  void remove(HostedCopy copy) {
    copies.remove(copy.getShardId(), copy);
    copy.termCoverage.unregister();
  }
}
