package dev.convoy.index.engine.segment.encoding;

import static dev.convoy.index.engine.segment.encoding.SegmentOutput.PAGE_BYTES;

import dev.convoy.index.document.BitUnpacker;
import dev.convoy.index.document.BitWriter;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.model.ByteWriter;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * A copy of an array in the {@link PagePool}, as fields of one width. Any of its pages can be
 * absent, so each read reports how far it got. Thread-safe.
 */
public final class PooledArray {
  /** The result of {@link #findValue} for an absent page. An element can equal it too. */
  public static final long ABSENT = Long.MIN_VALUE;

  public static final int ABSENT_INDEX = -1;
  public static final int LATER_INDEX = -2;

  /** A shorter array would waste most of its frame. */
  public static final int MIN_LENGTH = 4096;

  private static final int BATCH_SIZE = 1024;
  private static final int LOAD_BATCH_SIZE = 4 * BATCH_SIZE;

  /** A wider field may not fit one load, unless it starts at a byte. */
  private static final int MAX_UNALIGNED_WIDTH = 57;

  /** A derived page takes ten times as long to load as a stored one, so it stays longer. */
  private static final int DERIVED_EXTRA_ROUND_COUNT = 3;

  private static final int MAX_POOL_SHARE_DIVISOR = 4;
  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[(BATCH_SIZE + 2) * Long.BYTES]);

  private final int length;
  private final long base;
  private final int width;
  private final long mask;
  private final int pageLength;
  private final PagePool.PageTable pages;

  /** By page, the misses since it was last loaded. A race only loses an increment. */
  private final short[] missCounts;

  /** Each element less {@code base} must fit {@code minWidth} bits. */
  public PooledArray(int length, long base, int minWidth) {
    this.length = length;
    this.base = base;
    width = minWidth > MAX_UNALIGNED_WIDTH ? Long.SIZE : Math.max(1, minWidth);
    mask = -1L >>> -width;
    // The load of the last field must end within the frame.
    int usableBytes = width == Long.SIZE ? PAGE_BYTES : PAGE_BYTES - Long.BYTES;
    pageLength = usableBytes * Byte.SIZE / width / BATCH_SIZE * BATCH_SIZE;
    pages = new PagePool.PageTable(Math.ceilDiv(length, pageLength), this);
    missCounts = new short[Math.ceilDiv(length, pageLength)];
  }

  /** Returns whether the pool has room for the whole array beside others. */
  public boolean fitsPool() {
    return missCounts.length <= PagePool.getMaxFrameCount() / MAX_POOL_SHARE_DIVISOR;
  }

  public boolean contains(int index) {
    return pages.findEntry(index / pageLength) != PagePool.NO_ENTRY;
  }

  /** Returns the index after the last element of the page of {@code index}. */
  public int getPageEnd(int index) {
    return (int) Math.min(length, (index / pageLength + 1L) * pageLength);
  }

  /** Returns the element, or {@link #ABSENT}. */
  public long findValue(int index) {
    int page = index / pageLength;
    long entry = pages.findEntry(page);
    if (entry == PagePool.NO_ENTRY || index < 0) {
      return ABSENT;
    }
    long value = readField(entry, index - page * pageLength);
    return pages.isCurrent(page, entry) ? value : ABSENT;
  }

  /**
   * Sets {@code target[i]} to the element at {@code indexes[i]}, from {@code from} up to {@code
   * to}. Returns the first {@code i} whose page is absent, or {@code to}.
   */
  public int gatherValues(int[] indexes, int from, int to, long[] target) {
    for (int done = from; done < to; ) {
      int page = indexes[done] / pageLength;
      long entry = pages.findEntry(page);
      int pageStart = page * pageLength;
      int next = done;
      for (; entry != PagePool.NO_ENTRY && next < to; next++) {
        int indexInPage = indexes[next] - pageStart;
        if (Integer.compareUnsigned(indexInPage, pageLength) >= 0) {
          break;
        }
        target[next] = readField(entry, indexInPage);
      }
      if (next == done || !pages.isCurrent(page, entry)) {
        return done;
      }
      done = next;
    }
    return to;
  }

  /**
   * Like {@link LongArray#findLowerBound} within the page of {@code from}, which must be below
   * {@code to}. Returns {@link #LATER_INDEX} if every element of the range in that page is smaller,
   * and {@link #ABSENT_INDEX} if the page is absent.
   */
  public int findLowerBound(int from, int to, long target) {
    int page = from / pageLength;
    long entry = pages.findEntry(page);
    if (entry == PagePool.NO_ENTRY || from < 0) {
      return ABSENT_INDEX;
    }
    int pageStart = page * pageLength;
    int end = Math.min(to - pageStart, pageLength);
    int low = end == pageLength && readField(entry, end - 1) < target ? end : from - pageStart;
    int high = low;
    for (int step = 1; high < end && readField(entry, high) < target; step <<= 1) {
      low = high + 1;
      high += step;
    }
    for (high = Math.min(high, end); low < high; ) {
      int middle = (low + high) >>> 1;
      if (readField(entry, middle) < target) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return !pages.isCurrent(page, entry)
        ? ABSENT_INDEX
        : low == end ? LATER_INDEX : pageStart + low;
  }

  /** Like {@link LongArray#copyRange}. Returns false if a page is absent. */
  public boolean tryCopyRange(int from, int count, long[] target, int offset) {
    byte[] bytes = SCRATCH.get();
    for (int done = 0, partLength; done < count; done += partLength) {
      partLength = tryCopyFields(from + done, count - done, bytes);
      if (partLength == 0) {
        return false;
      }
      BitUnpacker.unpackValues(
          bytes, getBitOffset(from + done), width, base, target, offset + done, partLength);
    }
    return true;
  }

  /** The same for elements that fit an int. */
  public boolean tryCopyRange(int from, int count, int[] target) {
    byte[] bytes = SCRATCH.get();
    for (int done = 0, partLength; done < count; done += partLength) {
      partLength = tryCopyFields(from + done, count - done, bytes);
      if (partLength == 0) {
        return false;
      }
      BitUnpacker.unpackValues(
          bytes, getBitOffset(from + done), width, (int) base, target, done, partLength);
    }
    return true;
  }

  /**
   * Counts a read of one block of {@code source} for the absent element {@code index}, and loads
   * the page once that has paid for itself. A full pool admits no page for one scan.
   */
  public void recordMiss(int index, LongArray source, int blockLength, boolean isScan) {
    int page = index / pageLength;
    int blockCount = Math.ceilDiv(getPageEnd(index) - page * pageLength, blockLength);
    int maxMissCount =
        PagePool.hasFreeFrame()
            ? blockCount / (isScan && source.isDerived() ? 4 : 1)
            : blockCount * (source.isDerived() ? 1 : 3);
    if (++missCounts[page] > maxMissCount + 1) {
      ReadTrial.abortCurrent();
      missCounts[page] = 0;
      loadPage(page, source.openScanner(), source.isDerived());
    }
  }

  /** Loads every absent page of a derived array. */
  public void loadPages(LongArray source) {
    for (int page = 0; page < missCounts.length; page++) {
      loadPage(page, source, /* isDerived= */ true);
    }
  }

  /** Drops every page, and overwrites its frame. No page is loaded afterwards. */
  public void close() {
    pages.close();
  }

  private void loadPage(int page, LongArray source, boolean isDerived) {
    int start = page * pageLength;
    if (contains(start)) {
      return;
    }
    var fields = new BitWriter();
    long[] batch = new long[Math.min(LOAD_BATCH_SIZE, getPageEnd(start) - start)];
    for (int from = start, count; from < getPageEnd(start); from += count) {
      count = Math.min(batch.length, getPageEnd(start) - from);
      source.copyRange(from, count, batch, 0);
      fields.writePackedValues(batch, 0, count, base, width);
    }
    var bytes = new ByteWriter(PAGE_BYTES);
    fields.copyTo(bytes);
    var _ =
        pages.tryLoadPage(
            page,
            isDerived ? DERIVED_EXTRA_ROUND_COUNT : 0,
            frame -> {
              MemorySegment.copy(bytes.array(), 0, frame, ValueLayout.JAVA_BYTE, 0, bytes.length());
              frame.asSlice(bytes.length()).fill((byte) 0);
            });
  }

  private long readField(long entry, int indexInPage) {
    int bit = indexInPage * width;
    return base + ((PagePool.getLong(entry, bit >>> 3) >>> (bit & 7)) & mask);
  }

  /** Every page starts at a whole byte. */
  private int getBitOffset(int index) {
    return (index * width) & 7;
  }

  /** Copies the bytes of up to {@code maxCount} fields of one page. Returns their count, or 0. */
  private int tryCopyFields(int from, int maxCount, byte[] target) {
    int page = from / pageLength;
    long entry = pages.findEntry(page);
    if (entry == PagePool.NO_ENTRY || from < 0) {
      return 0;
    }
    int indexInPage = from - page * pageLength;
    int count = Math.min(Math.min(maxCount, BATCH_SIZE), pageLength - indexInPage);
    int start = (indexInPage * width) >>> 3;
    int end = Math.ceilDiv((indexInPage + count) * width, Byte.SIZE);
    PagePool.copyBytes(entry, start, target, 0, end - start);
    return pages.isCurrent(page, entry) ? count : 0;
  }
}
