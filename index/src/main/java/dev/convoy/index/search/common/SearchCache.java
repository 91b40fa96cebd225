package dev.convoy.index.search.common;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.index.ShardSnapshot;
import dev.convoy.model.ShardId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What the searches of one node derive from shards and reuse, within one heap limit. A key includes
 * everything that its value depends on, so no entry becomes wrong. Thread-safe.
 */
public final class SearchCache {
  private static final int ENTRY_OVERHEAD_BYTES = 320;

  private static final Duration MAX_AGE = Duration.ofHours(1);

  private final Cache<Key, Entry> entries;
  private final Map<ShardId, Set<Key>> keysByShard = new ConcurrentHashMap<>();
  private final long maxEntryBytes;

  /** A value can be derived from a cached one, so none is found across a compaction. */
  private record Key(ShardId shardId, long historyStart, Object name) {
    Key(ShardSnapshot snapshot, Object name) {
      this(snapshot.getShardId(), snapshot.getHistoryStart(), name);
    }
  }

  private record Entry(Object value, int heapBytes) {}

  public SearchCache(long heapBytes) {
    maxEntryBytes = Math.min(heapBytes / 3, Integer.MAX_VALUE / 2);
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(MAX_AGE)
            .maximumWeight(heapBytes)
            .<Key, Entry>weigher((_, entry) -> entry.heapBytes)
            .<Key, Entry>evictionListener((key, _, _) -> unregisterKey(Objects.requireNonNull(key)))
            .build();
  }

  /** Returns the size above which {@link #putValue} ignores a value. */
  public long getMaxEntryBytes() {
    return maxEntryBytes;
  }

  public <T> @Nullable T findValue(ShardSnapshot snapshot, Object name, Class<T> type) {
    Entry entry = entries.getIfPresent(new Key(snapshot, name));
    return entry == null ? null : type.cast(entry.value);
  }

  /** {@code heapBytes} covers {@code name} and {@code value}. Neither may reference a segment. */
  public void putValue(ShardSnapshot snapshot, Object name, Object value, long heapBytes) {
    if (heapBytes <= maxEntryBytes) {
      var entry = new Entry(value, ENTRY_OVERHEAD_BYTES + (int) heapBytes);
      // Like the eviction listener, this runs under the key's lock.
      entries
          .asMap()
          .compute(
              new Key(snapshot, name),
              (key, _) -> {
                registerKey(key);
                // Either this test sees an erasure, or its removeShard sees the registered key.
                if (snapshot.mayHoldErasedDocuments()) {
                  unregisterKey(key);
                  return null;
                }
                return entry;
              });
    }
  }

  /** Drops the entries of a shard, which may hold values of erased documents. */
  public void removeShard(ShardId shardId) {
    entries.invalidateAll(Objects.requireNonNullElse(keysByShard.remove(shardId), Set.of()));
  }

  public long getUsedBytes() {
    entries.cleanUp();
    return entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  private void registerKey(Key key) {
    keysByShard.compute(
        key.shardId,
        (_, keys) -> {
          Set<Key> updated = keys == null ? new HashSet<>(2) : keys;
          updated.add(key);
          return updated;
        });
  }

  private void unregisterKey(Key key) {
    keysByShard.computeIfPresent(
        key.shardId, (_, keys) -> keys.remove(key) && keys.isEmpty() ? null : keys);
  }
}
