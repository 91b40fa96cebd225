package dev.convoy.index.engine;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the number of loaded shards, and with it the process's memory mappings and the heap that
 * decoders take, by second-chance eviction. A shard with unflushed operations stays loaded.
 */
final class LoadedShardLimiter {
  /** Shared by all engines, because the kernel limits mappings per process. */
  static final LoadedShardLimiter PROCESS_WIDE = new LoadedShardLimiter(2048);

  private static final int MAX_PROBE_COUNT = 64;

  private final int maxLoadedCount;
  private final SequencedSet<ShardEngine> engines = new LinkedHashSet<>();

  LoadedShardLimiter(int maxLoadedCount) {
    this.maxLoadedCount = maxLoadedCount;
  }

  /** The caller may hold its own locks: other engines' locks are only tried. */
  synchronized void registerEngine(ShardEngine engine) {
    for (int probe = 0; probe < MAX_PROBE_COUNT && engines.size() >= maxLoadedCount; probe++) {
      ShardEngine oldest = engines.removeFirst();
      if (!oldest.tryUnload()) {
        engines.addLast(oldest);
      }
    }
    engines.addLast(engine);
  }

  synchronized void removeEngine(ShardEngine engine) {
    engines.remove(engine);
  }
}
