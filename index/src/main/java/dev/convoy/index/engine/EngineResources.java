package dev.convoy.index.engine;

import dev.convoy.index.engine.segment.SegmentWriter;
import dev.convoy.index.write.WriteLimits;
import dev.convoy.model.MemoryBudget;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The limits that the engines of one node share. Thread-safe. */
public final class EngineResources {

  private static final long MAX_TAIL_BYTES = 48 << 20;
  private static final int MAX_SCRATCH_ENGINES = 4;

  final LoadedShardLimiter loadedShards;
  final SegmentWriter segmentWriter;
  final MergeSelector mergeSelector;
  final MemoryBudget dictionaries;

  /** The estimated heap at which one tail is frozen, so that its flush fits the writer's budget. */
  final long maxTailBytes;

  /** The heap above which a tail's columns are built a few at a time. */
  final long maxTailColumnBytes;

  final WriteLimits writeLimits;

  private final Predicate<Capability> isActive;

  /** See {@link OmittedColumns}. */
  final AtomicLong omittedColumnCost = new AtomicLong();

  /** Limits the segments whose omitted columns are being built, each of which holds a tail. */
  final Semaphore columnBuildPermits = new Semaphore(2, true);

  /** Called after a shard's documents may have been erased, so that caches drop its values. */
  volatile Consumer<ShardId> erasureListener = _ -> {};

  private volatile Consumer<Thread> lockWaitListener = _ -> {};

  private final Semaphore scratchEnginePermits = new Semaphore(MAX_SCRATCH_ENGINES, true);

  /** Creates resources that do not limit dictionaries. */
  public EngineResources(long loadedSegmentBytes, long segmentWriterBytes) {
    this(loadedSegmentBytes, segmentWriterBytes, new MemoryBudget("dictionaries", Long.MAX_VALUE));
  }

  public EngineResources(
      long loadedSegmentBytes, long segmentWriterBytes, MemoryBudget dictionaries) {
    this(loadedSegmentBytes, segmentWriterBytes, dictionaries, new WriteLimits(), _ -> true);
  }

  /** {@code isActive} tells which formats the cluster allows at the time of the call. */
  public EngineResources(
      long loadedSegmentBytes,
      long segmentWriterBytes,
      MemoryBudget dictionaries,
      WriteLimits writeLimits,
      Predicate<Capability> isActive) {
    this(
        loadedSegmentBytes,
        segmentWriterBytes,
        dictionaries,
        writeLimits,
        isActive,
        Integer.MAX_VALUE);
  }

  /**
   * {@code maxMergedValueCount} lowers the limit that the writer's budget sets for merges and
   * compactions.
   */
  EngineResources(
      long loadedSegmentBytes,
      long segmentWriterBytes,
      MemoryBudget dictionaries,
      WriteLimits writeLimits,
      Predicate<Capability> isActive,
      int maxMergedValueCount) {
    this.isActive = isActive;
    this.writeLimits = writeLimits;
    this.dictionaries = dictionaries;
    loadedShards = new LoadedShardLimiter(loadedSegmentBytes);
    segmentWriter = new SegmentWriter(segmentWriterBytes, isActive);
    mergeSelector =
        new MergeSelector(Math.min(maxMergedValueCount, segmentWriter.getMaxRewrittenValueCount()));
    // A value takes two or more bytes of a large source, and so four of a tail's estimate.
    maxTailBytes = Math.min(MAX_TAIL_BYTES, 4L * segmentWriter.getMaxValueCount());
    maxTailColumnBytes = Math.max(segmentWriterBytes, 2 * maxTailBytes);
  }

  boolean isActive(Capability capability) {
    return isActive.test(capability);
  }

  public void setErasureListener(Consumer<ShardId> listener) {
    erasureListener = listener;
  }

  /** {@code listener} gets the owner of an engine's lock for which the calling thread will wait. */
  public void setLockWaitListener(Consumer<Thread> listener) {
    lockWaitListener = listener;
  }

  void reportLockWait(@Nullable Thread owner) {
    if (owner != null) {
      lockWaitListener.accept(owner);
    }
  }

  /** Limits the temporary engines of rebuilds, each of which holds a tail and uses a core. */
  public Semaphore getScratchEnginePermits() {
    return scratchEnginePermits;
  }
}
