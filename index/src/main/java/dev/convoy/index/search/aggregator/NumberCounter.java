package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * Counts the numbers of one bucket for a {@link Distribution}.
 *
 * <p>It starts with a hash table. Once the numbers prove that the result drops at least some bits,
 * the remaining bits index an array over their range, which needs no hashing or probing. If the
 * first numbers are nearly all distinct, the sample for that proof is only listed.
 */
final class NumberCounter {
  /**
   * With this many keys, enough of them usually stay distinct to prove how many bits are dropped.
   */
  private static final int MAX_TABLE_SIZE = Distribution.CAPACITY * 3 / 2;

  private static final int CELL_BITS = 15;

  private static final int FIRST_SAMPLE_SIZE = 48;

  private final SearchBudget budget;
  private final Distribution result = new Distribution();

  /** The result drops at least this many bits. */
  private int shift;

  /** A key and its count per slot, with linear probing. A count of 0 marks an empty slot. */
  private long[] slots = new long[2 * 8];

  private int size;
  private long tableAddCount;

  /** Numbers that are not counted yet. Null unless it is being filled. */
  private long @Nullable [] sample;

  private int sampleSize;

  /** The counts of the keys from {@code firstCell << cellShift} on. */
  private int[] cells = IntsRef.EMPTY_INTS;

  private long firstCell;
  private int cellShift;

  NumberCounter(SearchBudget budget) {
    this.budget = budget;
  }

  /** Counts the double with these raw bits. */
  void addBits(long bits) {
    long cell = (bits >> cellShift) - firstCell;
    if (Long.compareUnsigned(cell, cells.length) < 0) {
      cells[(int) cell]++;
    } else if (sample != null) {
      addToSample(sample, bits);
    } else {
      addToTable(bits & (-1L << shift));
      if (++tableAddCount == FIRST_SAMPLE_SIZE && size > FIRST_SAMPLE_SIZE * 15 / 16) {
        sample = growSample(LongsRef.EMPTY_LONGS, FIRST_SAMPLE_SIZE);
      }
    }
  }

  /** Returns the counts so far. */
  Distribution getResult() {
    if (sample != null) {
      sortSample(sample);
      sample = null;
    }
    flushTable();
    if (cells.length > 0) {
      long[] keys = new long[cells.length];
      long[] counts = new long[cells.length];
      int count = 0;
      for (int cell = 0; cell < cells.length; cell++) {
        keys[count] = (firstCell + cell) << cellShift;
        counts[count] = cells[cell];
        count += -cells[cell] >>> 31;
      }
      cells = IntsRef.EMPTY_INTS;
      result.addCounts(keys, counts, count, cellShift, budget);
    }
    return result;
  }

  private void addToSample(long[] numbers, long bits) {
    numbers[sampleSize++] = bits;
    if (sampleSize == MAX_TABLE_SIZE) {
      if (tryMoveToCells(numbers)) {
        countSample();
      } else {
        sortSample(numbers);
        // Numbers that repeat are hashed faster.
        sample = result.getDroppedBitCount() == 0 ? null : numbers;
      }
    } else if (sampleSize == numbers.length) {
      sample = growSample(numbers, Math.min(4 * sampleSize, MAX_TABLE_SIZE));
    }
  }

  /** Nearly distinct numbers are sorted faster than they are hashed. */
  private void sortSample(long[] numbers) {
    Arrays.sort(numbers, 0, sampleSize);
    long[] counts = new long[sampleSize];
    Arrays.fill(counts, 1);
    result.addCounts(numbers, counts, sampleSize, shift, budget);
    shift = result.getDroppedBitCount();
    sampleSize = 0;
  }

  private long[] growSample(long[] numbers, int length) {
    budget.reserveBytes((long) Long.BYTES * (length - numbers.length));
    return Arrays.copyOf(numbers, length);
  }

  private void countSample() {
    long[] numbers = sample;
    sample = null;
    for (int i = 0; numbers != null && i < sampleSize; i++) {
      addBits(numbers[i]);
    }
  }

  private void addToTable(long key) {
    int slot = findSlot(key);
    if (slots[slot + 1]++ == 0) {
      slots[slot] = key;
      if (++size == MAX_TABLE_SIZE) {
        if (cells.length > 0 || !tryMoveToCells(listTableKeys())) {
          flushTable();
        }
      } else if (4 * size > slots.length) {
        growTable();
      }
    }
  }

  private int findSlot(long key) {
    long[] table = slots;
    // Truncated doubles differ only in their high bits.
    long hash = (key ^ (key >>> 32)) * 0x9E3779B97F4A7C15L;
    int slot = (int) (hash >>> 40) & (table.length - 2);
    while (table[slot] != key && table[slot + 1] != 0) {
      slot = (slot + 2) & (table.length - 1);
    }
    return slot;
  }

  private void growTable() {
    long[] previous = slots;
    int length = (previous.length < ColumnValues.BATCH_SIZE ? 2 : 4) * previous.length;
    budget.reserveBytes((long) Long.BYTES * (length - previous.length));
    slots = new long[length];
    for (int index = 0; index < previous.length; index += 2) {
      if (previous[index + 1] != 0) {
        int slot = findSlot(previous[index]);
        slots[slot] = previous[index];
        slots[slot + 1] = previous[index + 1];
      }
    }
  }

  private long[] listTableKeys() {
    long[] keys = new long[size + 1];
    int count = 0;
    for (int slot = 0; slot < slots.length; slot += 2) {
      keys[count] = slots[slot];
      count += (int) (-slots[slot + 1] >>> 63);
    }
    return Arrays.copyOf(keys, size);
  }

  /**
   * Creates cells for the range of the positive keys, if more keys than the capacity stay distinct
   * with cells of half their width. The result then drops at least the cells' bits.
   */
  private boolean tryMoveToCells(long[] keys) {
    long minimum = Long.MAX_VALUE;
    long maximum = 0;
    for (long key : keys) {
      minimum = key > 0 ? Math.min(minimum, key) : minimum;
      maximum = Math.max(maximum, key);
    }
    if (minimum >= maximum) {
      return false;
    }
    int newShift =
        Math.max(1, Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) - CELL_BITS);
    var used = new FixedBitSet((2 << CELL_BITS) + 2);
    for (long key : keys) {
      if (key > 0) {
        used.set((int) ((key >> (newShift - 1)) - (minimum >> (newShift - 1))));
      }
    }
    if (used.cardinality() <= Distribution.CAPACITY && newShift > shift) {
      return false;
    }
    cellShift = Math.max(shift, newShift);
    firstCell = minimum >> cellShift;
    int cellCount = (int) ((maximum >> cellShift) - firstCell) + 1;
    budget.reserveBytes((long) Integer.BYTES * cellCount);
    cells = new int[cellCount];
    long[] previous = slots;
    slots = new long[2 * 8];
    size = 0;
    shift = cellShift;
    for (int index = 0; index < previous.length; index += 2) {
      long cell = (previous[index] >> cellShift) - firstCell;
      if (previous[index + 1] != 0 && cell >= 0 && cell < cellCount) {
        cells[(int) cell] += (int) previous[index + 1];
      } else if (previous[index + 1] != 0) {
        long key = previous[index] & (-1L << shift);
        addToTable(key);
        slots[findSlot(key) + 1] += previous[index + 1] - 1;
      }
    }
    return true;
  }

  private void flushTable() {
    if (size > 0) {
      long[] keys = listTableKeys();
      Arrays.sort(keys);
      long[] counts = new long[size];
      for (int index = 0; index < size; index++) {
        counts[index] = slots[findSlot(keys[index]) + 1];
      }
      result.addCounts(keys, counts, size, shift, budget);
      shift = result.getDroppedBitCount();
      Arrays.fill(slots, 0);
      size = 0;
    }
  }
}
