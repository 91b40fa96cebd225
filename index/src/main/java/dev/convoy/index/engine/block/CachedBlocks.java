package dev.convoy.index.engine.block;

import dev.convoy.model.CorruptDataException;
import java.lang.ref.WeakReference;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The blocks of a {@link BlockList} in decoded form, through the shared cache. Thread-safe. */
public final class CachedBlocks<T> {
  private static final WeakReference<BlockCache.@Nullable Entry> NO_ENTRY =
      new WeakReference<BlockCache.@Nullable Entry>(null);

  /** A read from the page cache is faster than this, and than a hand-off to another thread. */
  private static final long MIN_DISK_READ_NANOS = 80_000;

  private final BlockList blocks;
  private final int decoderId;
  private final IntFunction<Decoded<T>> decoder;

  /** Saves sequential readers the cache lookup. It is weak so that an idle file holds no blocks. */
  private volatile WeakReference<BlockCache.@Nullable Entry> lastEntry = NO_ENTRY;

  /**
   * Creates a view whose {@code decoder} reads and decodes the block at an index.
   *
   * @param decoderId non-negative or {@link BlockCache#COLUMN_DECODER_ID}, and different for each
   *     decoder of the same {@code blocks}
   */
  public CachedBlocks(BlockList blocks, int decoderId, IntFunction<Decoded<T>> decoder) {
    this.blocks = blocks;
    this.decoderId = decoderId;
    this.decoder = decoder;
  }

  @SuppressWarnings("unchecked")
  public T getBlock(int index) {
    BlockCache.Entry entry = lastEntry.get();
    if (entry == null || entry.blockIndex() != index) {
      entry = BlockCache.loadEntry(blocks.file(), createKey(index), index, decoder);
      lastEntry = new WeakReference<>(entry);
    }
    return (T) entry.value();
  }

  /** Loads blocks in order until one comes from the disk, then starts the others in parallel. */
  public void prefetchBlocks(int[] indexes) {
    boolean isCold = false;
    for (int index : indexes) {
      if (isCold) {
        BlockCache.startPrefetch(() -> prefetchBlock(index));
      } else {
        long startNanos = System.nanoTime();
        prefetchBlock(index);
        isCold = System.nanoTime() - startNanos >= MIN_DISK_READ_NANOS;
      }
    }
  }

  /** Returns whether the last requested block is {@code index} or adjacent to it. */
  public boolean isNearLastBlock(int index) {
    BlockCache.Entry entry = lastEntry.get();
    return entry != null && Math.abs(entry.blockIndex() - index) <= 1;
  }

  public boolean isCached(int index) {
    return BlockCache.findEntry(createKey(index)) != null;
  }

  private void prefetchBlock(int index) {
    try {
      var _ = BlockCache.loadEntry(blocks.file(), createKey(index), index, decoder);
    } catch (CorruptDataException | IllegalStateException _) {
      // getBlock reports the damage to a caller that needs the block. A closed file has no caller.
    }
  }

  private BlockCache.Key createKey(int index) {
    return new BlockCache.Key(blocks.file().getId(), blocks.getOffset(index), decoderId);
  }
}
