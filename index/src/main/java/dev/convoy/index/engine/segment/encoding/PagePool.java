package dev.convoy.index.engine.segment.encoding;

import static dev.convoy.index.engine.segment.encoding.SegmentOutput.PAGE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.sun.management.OperatingSystemMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Off-heap frames for the verified pages of all mapped segments of the process, and for the {@link
 * PooledArray}s of sealed ones. The kernel never fills a frame from a segment file, so a page is
 * verified once and then read in place.
 *
 * <p>Readers take no lock and write nothing. They read a page's entry, then its frame, and discard
 * the bytes unless {@link PageTable#isCurrent} still finds that entry. An entry holds the frame's
 * address and a serial number, and is cleared before the frame is overwritten. Frames are never
 * returned to the system, so an outdated address is always readable.
 *
 * <p>Eviction is first in, first out. {@link SegmentInput} loads a page again if it is still hot.
 */
@SuppressWarnings("restricted")
public final class PagePool {
  static final long NO_ENTRY = 0;
  static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(PAGE_BYTES);

  private static final long DEFAULT_CAPACITY_BYTES = 64 << 20;
  private static final long SLAB_BYTES = 8 << 20;
  private static final long HUGE_PAGE_BYTES = 2 << 20;

  private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final ValueLayout.OfLong LITTLE_ENDIAN_LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);

  private static final Object LOCK = new Object();

  /** By entry, oldest first. Like the following fields, it is written under {@link #LOCK}. */
  private static final LinkedHashMap<Long, Page> RESIDENT_PAGES = new LinkedHashMap<>();

  private static final ArrayDeque<Long> FREE_ADDRESSES = new ArrayDeque<>();
  private static volatile long maxFrameCount = DEFAULT_CAPACITY_BYTES / PAGE_BYTES;

  /** Includes the frames that are being loaded. */
  private static volatile long usedFrameCount;

  private static int lastSerialNumber;

  private record Page(PageTable table, int index, int remainingRounds) {}

  /** The entries of one file's pages. Thread-safe. */
  static final class PageTable {
    private final long[] entries;
    private boolean isClosed;

    /** Stays reachable while the pool holds a page. */
    @SuppressWarnings("unused")
    private final Object owner;

    PageTable(int pageCount, Object owner) {
      this.owner = owner;
      entries = new long[pageCount];
    }

    /** Returns {@link #NO_ENTRY} unless the file has this page and the pool holds it. */
    long findEntry(int page) {
      return page < entries.length ? (long) ENTRY.getAcquire(entries, page) : NO_ENTRY;
    }

    /** Returns whether the earlier reads through {@code entry} saw the bytes of {@code page}. */
    boolean isCurrent(int page, long entry) {
      VarHandle.acquireFence();
      return entries[page] == entry;
    }

    /**
     * Lets {@code loader} fill and verify a frame, which may evict another page. Returns false if
     * no frame is available. If {@code loader} throws, the page stays absent.
     */
    boolean tryLoadPage(int page, Consumer<MemorySegment> loader) {
      return tryLoadPage(page, 0, loader);
    }

    /**
     * The page returns to the end of the queue {@code extraRoundCount} times before its eviction.
     */
    boolean tryLoadPage(int page, int extraRoundCount, Consumer<MemorySegment> loader) {
      long address = acquireFrame();
      if (address == 0) {
        return false;
      }
      boolean isPublished = false;
      try {
        loader.accept(ADDRESS_SPACE.asSlice(address, PAGE_BYTES));
        isPublished = tryPublishFrame(new Page(this, page, extraRoundCount), address);
      } finally {
        if (!isPublished) {
          releaseFrame(address);
        }
      }
      return true;
    }

    /** Drops every page, and overwrites its frame. */
    void close() {
      synchronized (LOCK) {
        isClosed = true;
      }
      for (int page = 0; page < entries.length; page++) {
        long entry = findEntry(page);
        if (entry != NO_ENTRY && tryEvictPage(entry)) {
          releaseFrame(getAddress(entry));
        }
      }
    }

    private boolean tryPublishFrame(Page page, long address) {
      synchronized (LOCK) {
        if (isClosed || entries[page.index] != NO_ENTRY) {
          return false;
        }
        long entry = (long) ++lastSerialNumber << Integer.SIZE | address >>> PAGE_SHIFT;
        RESIDENT_PAGES.put(entry, page);
        ENTRY.setRelease(entries, page.index, entry);
        return true;
      }
    }
  }

  private PagePool() {}

  /** Returns a quarter of the heap, or of the remaining memory of the machine or container. */
  public static long selectCapacityBytes(long heapBytes) {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.clamp(memoryBytes - heapBytes, 0, heapBytes) / 4;
  }

  /** Drops every page, and limits the frames to {@code capacityBytes}. */
  public static void configurePool(long capacityBytes) {
    synchronized (LOCK) {
      maxFrameCount = capacityBytes / PAGE_BYTES;
      while (!RESIDENT_PAGES.isEmpty()) {
        releaseFrame(evictOldestPage());
      }
    }
  }

  public static long getUsedBytes() {
    return usedFrameCount * PAGE_BYTES;
  }

  static long getMaxFrameCount() {
    return maxFrameCount;
  }

  static boolean hasFreeFrame() {
    return usedFrameCount < maxFrameCount;
  }

  static long getLong(long entry, int offsetInPage) {
    return ADDRESS_SPACE.get(LITTLE_ENDIAN_LONG, getAddress(entry) + offsetInPage);
  }

  static byte getByte(long entry, int offsetInPage) {
    return ADDRESS_SPACE.get(JAVA_BYTE, getAddress(entry) + offsetInPage);
  }

  static void copyBytes(long entry, int offsetInPage, byte[] target, int targetOffset, int length) {
    MemorySegment.copy(
        ADDRESS_SPACE, JAVA_BYTE, getAddress(entry) + offsetInPage, target, targetOffset, length);
  }

  private static long getAddress(long entry) {
    return (entry & 0xFFFF_FFFFL) << PAGE_SHIFT;
  }

  /** Returns 0 if the pool is full of frames that are being loaded. */
  private static long acquireFrame() {
    synchronized (LOCK) {
      if (hasFreeFrame() && (!FREE_ADDRESSES.isEmpty() || tryAllocateSlab())) {
        usedFrameCount = Math.incrementExact(usedFrameCount);
        return FREE_ADDRESSES.pop();
      }
      return RESIDENT_PAGES.isEmpty() ? 0 : evictOldestPage();
    }
  }

  /** The zeros keep an erased document out of the process's memory. */
  private static void releaseFrame(long address) {
    ADDRESS_SPACE.asSlice(address, PAGE_BYTES).fill((byte) 0);
    synchronized (LOCK) {
      FREE_ADDRESSES.push(address);
      usedFrameCount = Math.decrementExact(usedFrameCount);
    }
  }

  private static long evictOldestPage() {
    Map.Entry<Long, Page> oldest = RESIDENT_PAGES.firstEntry();
    for (; oldest.getValue().remainingRounds > 0; oldest = RESIDENT_PAGES.firstEntry()) {
      Page page = oldest.getValue();
      RESIDENT_PAGES.putLast(
          oldest.getKey(), new Page(page.table, page.index, page.remainingRounds - 1));
    }
    var _ = tryEvictPage(oldest.getKey());
    return getAddress(oldest.getKey());
  }

  /** If it returns true, the caller owns the frame and may overwrite it. */
  private static boolean tryEvictPage(long entry) {
    synchronized (LOCK) {
      Page page = RESIDENT_PAGES.remove(entry);
      if (page != null) {
        ENTRY.setRelease(page.table.entries, page.index, NO_ENTRY);
        VarHandle.storeStoreFence();
      }
      return page != null;
    }
  }

  /** If the system has no memory at an address that fits an entry, the pool stops growing. */
  private static boolean tryAllocateSlab() {
    long start = NativeMemory.allocateAligned(HUGE_PAGE_BYTES, SLAB_BYTES);
    if (start == 0 || (start + SLAB_BYTES) >>> (Integer.SIZE + PAGE_SHIFT) != 0) {
      maxFrameCount = usedFrameCount;
      return false;
    }
    NativeMemory.adviseRange(start, SLAB_BYTES, NativeMemory.ADVICE_HUGE_PAGES);
    for (long address = start; address < start + SLAB_BYTES; address += PAGE_BYTES) {
      FREE_ADDRESSES.add(address);
    }
    return true;
  }
}
