package dev.convoy.index.engine.segment.encoding;

import org.jspecify.annotations.Nullable;

/**
 * A two-way set-associative cache of immutable arrays that {@link SegmentInput} has verified. It is
 * consulted for each integer that a search reads, so it takes no lock and records no access. A race
 * only loses an entry.
 */
public final class VerifiedCache {
  private static final long DEFAULT_MAX_BYTES = 16 << 20;

  /** The slot, the entry and the header of its array. */
  private static final int ENTRY_OVERHEAD_BYTES = 56;

  /** Copies of the blocks of all mapped segments of the process. */
  static final VerifiedCache BLOCKS = new VerifiedCache(SegmentInput.BLOCK_BYTES, 50);

  /**
   * By page of a file in the first version, the checksums of its blocks. A miss costs about as much
   * as 64 in {@link #BLOCKS}.
   */
  static final VerifiedCache BLOCK_CHECKSUMS =
      new VerifiedCache(SegmentInput.BLOCKS_PER_PAGE * Integer.BYTES, 50);

  private final int valueBytes;
  private final int sharePercent;
  private volatile @Nullable Entry[] slots;

  /** Its final fields make the value visible to a thread that finds it through a data race. */
  private record Entry(long key, byte[] value) {}

  private VerifiedCache(int valueBytes, int sharePercent) {
    this.valueBytes = valueBytes;
    this.sharePercent = sharePercent;
    slots = allocateSlots(DEFAULT_MAX_BYTES);
  }

  /** Empties both caches, and limits their heap to {@code maxBytes} together. */
  public static void configureCaches(long maxBytes) {
    BLOCKS.slots = BLOCKS.allocateSlots(maxBytes);
    BLOCK_CHECKSUMS.slots = BLOCK_CHECKSUMS.allocateSlots(maxBytes);
  }

  byte @Nullable [] findValue(long key) {
    @Nullable Entry[] current = slots;
    int slot = selectSlot(key, current.length);
    Entry entry = current[slot];
    if (entry != null && entry.key == key) {
      return entry.value;
    }
    entry = current[slot + 1];
    return entry != null && entry.key == key ? entry.value : null;
  }

  /** Evicts the older entry of the key's set. The caller must not modify {@code value}. */
  void putValue(long key, byte[] value) {
    @Nullable Entry[] current = slots;
    int slot = selectSlot(key, current.length);
    current[slot + 1] = current[slot];
    current[slot] = new Entry(key, value);
  }

  private @Nullable Entry[] allocateSlots(long totalBytes) {
    long slotCount = totalBytes / 100 * sharePercent / (valueBytes + ENTRY_OVERHEAD_BYTES);
    return new Entry[Math.clamp(slotCount, 2, 1 << 28) & ~1];
  }

  private static int selectSlot(long key, int slotCount) {
    return (int) Math.unsignedMultiplyHigh(key * 0x9E3779B97F4A7C15L, slotCount) & ~1;
  }
}
