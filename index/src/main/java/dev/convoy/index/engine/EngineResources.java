package dev.convoy.index.engine;

import dev.convoy.index.engine.segment.SegmentWriter;
import java.util.concurrent.Semaphore;

/** The limits that the engines of one node share. Thread-safe. */
public final class EngineResources {
  /** Half of Linux's default {@code vm.max_map_count}. */
  private static final int MAX_MAPPING_COUNT = 32_768;

  /** A searched segment of 20 fields takes 6 to 12 KB. */
  private static final int HEAP_BYTES_PER_SEGMENT = 10 << 10;

  private static final long MAX_TAIL_BYTES = 48 << 20;
  private static final int MAX_SCRATCH_ENGINES = 4;

  final LoadedShardLimiter loadedShards;
  final SegmentWriter segmentWriter;

  /** The estimated heap at which one tail is frozen, so that its flush fits the writer's budget. */
  final long maxTailBytes;

  private final Semaphore scratchEnginePermits = new Semaphore(MAX_SCRATCH_ENGINES, true);

  public EngineResources(long loadedSegmentBytes, long segmentWriterBytes) {
    loadedShards =
        new LoadedShardLimiter(
            Math.min(loadedSegmentBytes / HEAP_BYTES_PER_SEGMENT, MAX_MAPPING_COUNT));
    segmentWriter = new SegmentWriter(segmentWriterBytes);
    // A value takes two or more bytes of a large source, and so four of a tail's estimate.
    maxTailBytes = Math.min(MAX_TAIL_BYTES, 4L * segmentWriter.getMaxValueCount());
  }

  /** Limits the temporary engines of rebuilds, each of which holds a tail and uses a core. */
  public Semaphore getScratchEnginePermits() {
    return scratchEnginePermits;
  }
}
