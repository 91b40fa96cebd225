package dev.convoy.index.engine.block;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The decoded blocks of all open files. It admits by frequency, so a scan does not flush it. */
final class BlockCache {
  private static final long MAX_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 32, 8L << 20, 512L << 20);
  private static final int ENTRY_OVERHEAD_BYTES = 192;

  private static final Cache<Key, Entry> ENTRIES =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_BYTES)
          .<Key, Entry>weigher((_, entry) -> entry.heapBytes)
          .build();

  private BlockCache() {}

  /**
   * {@code decoderId} distinguishes the decodings of one block, and determines the value's type.
   */
  record Key(long fileId, long offset, int decoderId) {}

  record Entry(int blockIndex, Object value, int heapBytes) {}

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
