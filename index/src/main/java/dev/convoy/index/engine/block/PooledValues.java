package dev.convoy.index.engine.block;

import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.segment.encoding.PooledArray;
import org.jspecify.annotations.Nullable;

/**
 * Reads an array of a sealed file from the page pool where that has it, and otherwise from the
 * file. Both give the same values, so races on the access statistics affect only the time.
 */
public final class PooledValues implements LongArray {
  /** The block length of a source that loads the pool by itself. */
  public static final int NO_BLOCKS = 0;

  // A batch of this size and density is part of a scan.
  private static final int MIN_SCAN_COUNT = 128;
  private static final int MAX_SCAN_STRIDE = 16;

  private final PooledArray pool;
  private final LongArray source;
  private final int blockLength;

  /** The source, or in a scanner its scanner, which is opened by the first miss. */
  private @Nullable LongArray reader;

  private int missedBlockStart = Integer.MIN_VALUE / 2;

  private PooledValues(
      PooledArray pool, LongArray source, int blockLength, @Nullable LongArray reader) {
    this.pool = pool;
    this.source = source;
    this.blockLength = blockLength;
    this.reader = reader;
  }

  /** {@code source} is read in blocks of {@code blockLength} elements, which is a power of two. */
  public static LongArray wrap(@Nullable PooledArray pool, LongArray source, int blockLength) {
    return pool == null ? source : new PooledValues(pool, source, blockLength, source);
  }

  public static boolean isPooled(LongArray array, int index) {
    return array instanceof PooledValues pooled && pooled.pool.contains(index);
  }

  /** Pages are evicted in the order in which they were loaded, so the first stands for all. */
  @Override
  public boolean isDerived() {
    return source.isDerived() && !pool.contains(0);
  }

  @Override
  public LongArray openScanner() {
    return new PooledValues(pool, source, blockLength, null);
  }

  @Override
  public long get(int index) {
    long value = pool.findValue(index);
    return value != PooledArray.ABSENT ? value : readAbsentValue(index);
  }

  @Override
  public void gather(int[] indexes, int count, long[] target) {
    if (count > 0 && !pool.contains(indexes[0]) && !pool.contains(indexes[count - 1])) {
      getReader().gather(indexes, count, target);
      boolean isScan =
          count > MIN_SCAN_COUNT && indexes[count - 1] - indexes[0] < MAX_SCAN_STRIDE * count;
      for (int position = 0; position < count; position++) {
        recordMiss(indexes[position], isScan);
      }
      return;
    }
    for (int next = 0; (next = pool.gatherValues(indexes, next, count, target)) < count; next++) {
      target[next] = readAbsentValue(indexes[next]);
    }
  }

  @Override
  public void copyRange(int from, int count, long[] target, int offset) {
    if (!pool.tryCopyRange(from, count, target, offset)) {
      getReader().copyRange(from, count, target, offset);
      recordMisses(from, count);
    }
  }

  @Override
  public void copyRange(int from, int count, int[] target) {
    if (!pool.tryCopyRange(from, count, target)) {
      getReader().copyRange(from, count, target);
      recordMisses(from, count);
    }
  }

  @Override
  public int findLowerBound(int from, int to, long target) {
    int start = from;
    while (start < to) {
      int found = pool.findLowerBound(start, to, target);
      if (found == PooledArray.ABSENT_INDEX) {
        break;
      }
      if (found >= 0) {
        return found;
      }
      start = pool.getPageEnd(start);
    }
    if (start >= to) {
      return Math.max(from, to);
    }
    int found = getReader().findLowerBound(start, to, target);
    recordMiss(Math.min(found, to - 1), /* isScan= */ false);
    return found;
  }

  private long readAbsentValue(int index) {
    long value = getReader().get(index);
    recordMiss(index, /* isScan= */ false);
    return value;
  }

  private LongArray getReader() {
    if (reader == null) {
      reader = source.openScanner();
    }
    return reader;
  }

  private void recordMisses(int from, int count) {
    for (int index = from; blockLength != NO_BLOCKS && index < from + count; ) {
      recordMiss(index, /* isScan= */ count > MIN_SCAN_COUNT);
      index = (index & -blockLength) + blockLength;
    }
  }

  private void recordMiss(int index, boolean isScan) {
    if (blockLength != NO_BLOCKS && (index & -blockLength) != missedBlockStart) {
      missedBlockStart = index & -blockLength;
      if (!pool.contains(index)) {
        pool.recordMiss(index, source, blockLength, isScan);
      }
    }
  }
}
