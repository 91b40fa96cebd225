package dev.convoy.index.engine;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Bounds the number of mapped segments and their heap by second-chance eviction of whole shards. A
 * shard with unflushed operations stays loaded.
 */
final class LoadedShardLimiter {

  private static final int MAX_FAILED_PROBE_COUNT = 64;

  /** Half of Linux's default {@code vm.max_map_count}. */
  private static final int MAX_MAPPING_COUNT = 32_768;

  private final long maxHeapBytes;
  private final LinkedHashMap<ShardEngine, Usage> usages = new LinkedHashMap<>();
  private long totalSegmentCount;
  private long totalHeapBytes;

  private record Usage(int segmentCount, long heapBytes) {}

  LoadedShardLimiter(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Never unloads {@code engine}. The caller may hold its locks: other engines' are only tried. */
  synchronized void registerEngine(ShardEngine engine, LoadedShard shard) {
    removeEngine(engine);
    var usage = new Usage(shard.listFileNames().size(), shard.estimateFileHeapBytes());
    totalSegmentCount += usage.segmentCount;
    totalHeapBytes += usage.heapBytes;
    int failedProbeCount = 0;
    while ((totalSegmentCount > MAX_MAPPING_COUNT || totalHeapBytes > maxHeapBytes)
        && failedProbeCount < MAX_FAILED_PROBE_COUNT
        && !usages.isEmpty()) {
      Map.Entry<ShardEngine, Usage> oldest = usages.firstEntry();
      if (oldest.getKey().tryUnload()) {
        removeEngine(oldest.getKey());
      } else {
        usages.putLast(oldest.getKey(), oldest.getValue());
        failedProbeCount++;
      }
    }
    usages.put(engine, usage);
  }

  synchronized void removeEngine(ShardEngine engine) {
    Usage usage = usages.remove(engine);
    if (usage != null) {
      totalSegmentCount -= usage.segmentCount;
      totalHeapBytes -= usage.heapBytes;
    }
  }
}
