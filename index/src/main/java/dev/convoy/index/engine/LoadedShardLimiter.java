package dev.convoy.index.engine;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.convoy.index.engine.segment.SegmentName;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the mapped segments, the open sealed files and their heap by second-chance eviction of
 * whole shards. A shard with unflushed operations stays loaded.
 */
final class LoadedShardLimiter {

  private static final int MAX_FAILED_PROBE_COUNT = 64;

  /** Half of Linux's default {@code vm.max_map_count}. */
  private static final int MAX_MAPPING_COUNT = 32_768;

  /** Leaves the other descriptors to connections, the log and the term directory. */
  private static final long MAX_DESCRIPTOR_COUNT =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount()
          / 2;

  private final long maxHeapBytes;
  private final LinkedHashMap<ShardEngine, Usage> usages = new LinkedHashMap<>();
  private long totalMappingCount;
  private long totalDescriptorCount;
  private long totalHeapBytes;

  private record Usage(long mappingCount, long descriptorCount, long heapBytes) {}

  LoadedShardLimiter(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
  }

  /** Never unloads {@code engine}. The caller may hold its locks: other engines' are only tried. */
  synchronized void registerEngine(ShardEngine engine, LoadedShard shard) {
    removeEngine(engine);
    List<SegmentName> names = shard.listFileNames();
    long sealedCount = names.stream().filter(SegmentName::isSealed).count();
    var usage = new Usage(names.size() - sealedCount, sealedCount, shard.estimateFileHeapBytes());
    totalMappingCount += usage.mappingCount;
    totalDescriptorCount += usage.descriptorCount;
    totalHeapBytes += usage.heapBytes;
    int failedProbeCount = 0;
    while ((totalMappingCount > MAX_MAPPING_COUNT
            || totalDescriptorCount > MAX_DESCRIPTOR_COUNT
            || totalHeapBytes > maxHeapBytes)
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
      totalMappingCount -= usage.mappingCount;
      totalDescriptorCount -= usage.descriptorCount;
      totalHeapBytes -= usage.heapBytes;
    }
  }
}
