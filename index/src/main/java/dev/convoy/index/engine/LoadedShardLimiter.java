package dev.convoy.index.engine;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Bounds the number of mapped segments, and with it their heap, by second-chance eviction of whole
 * shards. A shard with unflushed operations stays loaded.
 */
final class LoadedShardLimiter {

  private static final int MAX_FAILED_PROBE_COUNT = 64;

  private final long maxSegmentCount;
  private final LinkedHashMap<ShardEngine, Integer> segmentCounts = new LinkedHashMap<>();
  private long totalSegmentCount;

  LoadedShardLimiter(long maxSegmentCount) {
    this.maxSegmentCount = maxSegmentCount;
  }

  /** Never unloads {@code engine}. The caller may hold its locks: other engines' are only tried. */
  synchronized void registerEngine(ShardEngine engine, int segmentCount) {
    removeEngine(engine);
    totalSegmentCount += segmentCount;
    int failedProbeCount = 0;
    while (totalSegmentCount > maxSegmentCount
        && failedProbeCount < MAX_FAILED_PROBE_COUNT
        && !segmentCounts.isEmpty()) {
      Map.Entry<ShardEngine, Integer> oldest = segmentCounts.firstEntry();
      if (oldest.getKey().tryUnload()) {
        removeEngine(oldest.getKey());
      } else {
        segmentCounts.putLast(oldest.getKey(), oldest.getValue());
        failedProbeCount++;
      }
    }
    segmentCounts.put(engine, segmentCount);
  }

  synchronized void removeEngine(ShardEngine engine) {
    totalSegmentCount -= Objects.requireNonNullElse(segmentCounts.remove(engine), 0);
  }
}
