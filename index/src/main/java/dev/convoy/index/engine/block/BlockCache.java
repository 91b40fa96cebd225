package dev.convoy.index.engine.block;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The decoded blocks of all open files of the process. It admits by frequency, so a scan does not
 * flush it.
 */
public final class BlockCache {
  private static final long DEFAULT_MAX_BYTES = 16 << 20;
  private static final int MAX_PREFETCH_COUNT = 64;
  private static final int ENTRY_OVERHEAD_BYTES = 192;

  private static final Cache<Key, Entry> ENTRIES =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(DEFAULT_MAX_BYTES)
          .<Key, Entry>weigher((_, entry) -> entry.heapBytes)
          .build();

  private static volatile @Nullable Prefetcher prefetcher;

  private BlockCache() {}

  private record Prefetcher(Executor executor, Semaphore permits) {}

  /**
   * {@code decoderId} distinguishes the decodings of one block, and determines the value's type.
   */
  record Key(long fileId, long offset, int decoderId) {}

  record Entry(int blockIndex, Object value, int heapBytes) {}

  /**
   * Sets the heap limit, and enables prefetching. {@code prefetchExecutor} must not queue tasks.
   */
  public static void configureCache(long maxBytes, Executor prefetchExecutor) {
    ENTRIES.policy().eviction().orElseThrow().setMaximum(maxBytes);
    prefetcher = new Prefetcher(prefetchExecutor, new Semaphore(MAX_PREFETCH_COUNT));
  }

  /** Drops {@code read} if no thread is available. The caller then reads the block on demand. */
  static void startPrefetch(Runnable read) {
    Prefetcher current = prefetcher;
    if (current == null || !current.permits.tryAcquire()) {
      return;
    }
    try {
      current.executor.execute(
          () -> {
            try {
              read.run();
            } finally {
              current.permits.release();
            }
          });
    } catch (RejectedExecutionException _) {
      current.permits.release();
    }
  }

  static @Nullable Entry findEntry(Key key) {
    return ENTRIES.getIfPresent(key);
  }

  /** Holds no lock while {@code decoder} reads, so concurrent misses may decode a block twice. */
  static Entry loadEntry(
      BlockFile file, Key key, int blockIndex, IntFunction<? extends Decoded<?>> decoder) {
    Entry entry = findEntry(key);
    if (entry != null) {
      return entry;
    }
    Decoded<?> decoded;
    try {
      decoded = decoder.apply(blockIndex);
    } catch (IndexOutOfBoundsException | IllegalArgumentException malformed) {
      throw file.createError("malformed block at offset " + key.offset + ": " + malformed);
    }
    entry =
        new Entry(
            blockIndex,
            decoded.value(),
            Math.toIntExact(decoded.heapBytes() + ENTRY_OVERHEAD_BYTES));
    ENTRIES.put(key, entry);
    return entry;
  }

  static void removeEntry(Key key) {
    ENTRIES.invalidate(key);
  }
}
