package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import org.apache.lucene.util.LongsRef;

/**
 * A count per distinct number. Above its capacity it drops the fewest low bits of each number that
 * make them fit, which is a function of the set of numbers alone.
 */
public final class Distribution {
  static final int CAPACITY = 8_192;

  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  /** The bits of the doubles, truncated toward zero. They ascend as signed longs. */
  private long[] keys = LongsRef.EMPTY_LONGS;

  private long[] counts = LongsRef.EMPTY_LONGS;
  private int size;
  private int droppedBitCount;
  private long totalCount;
  private int reservedSize;

  int getDroppedBitCount() {
    return droppedBitCount;
  }

  public double computePercentile(double percent) {
    return computePercentiles(new double[] {percent})[0];
  }

  /** Returns the percentage of the numbers that are at most {@code value}, or NaN. */
  public double computeRank(double value) {
    long count = 0;
    for (int index = 0; index < size; index++) {
      count += Double.longBitsToDouble(keys[index]) <= value ? counts[index] : 0;
    }
    return 100.0 * (double) count / (double) totalCount;
  }

  /**
   * Percentile p is the number with zero-based rank {@code floor(p / 100 * totalCount)}, or NaN.
   * {@code percents} must ascend.
   */
  public double[] computePercentiles(double[] percents) {
    int negativeCount = 0;
    while (negativeCount < size && keys[negativeCount] < 0) {
      negativeCount++;
    }
    var results = new double[percents.length];
    long cumulativeCount = 0;
    for (int i = 0, position = 0, index = -1; i < percents.length; i++) {
      long rank = (long) (percents[i] / 100 * (double) totalCount);
      for (; position < size && cumulativeCount <= rank; position++) {
        // The keys of negative numbers ascend with their magnitude.
        index = position < negativeCount ? negativeCount - 1 - position : position;
        cumulativeCount += counts[index];
      }
      results[i] = index < 0 ? Double.NaN : Double.longBitsToDouble(keys[index]);
    }
    return results;
  }

  /** Adds counts by ascending key, from which {@code addedDroppedBitCount} bits were dropped. */
  void addCounts(
      long[] addedKeys,
      long[] addedCounts,
      int addedSize,
      int addedDroppedBitCount,
      SearchBudget budget) {
    long[] mergedKeys = new long[size + addedSize];
    long[] mergedCounts = new long[size + addedSize];
    int own = 0;
    int added = 0;
    while (own < size && added < addedSize) {
      // A mask selects the smaller key, because a branch would be unpredictable.
      long left = keys[own];
      long right = addedKeys[added];
      long difference = right - left;
      long takesAdded = (difference ^ ((right ^ left) & (difference ^ right))) >> 63;
      mergedKeys[own + added] = left ^ ((left ^ right) & takesAdded);
      mergedCounts[own + added] = (counts[own] & ~takesAdded) | (addedCounts[added] & takesAdded);
      added -= (int) takesAdded;
      own += 1 + (int) takesAdded;
    }
    System.arraycopy(keys, own, mergedKeys, own + added, size - own);
    System.arraycopy(counts, own, mergedCounts, own + added, size - own);
    System.arraycopy(addedKeys, added, mergedKeys, size + added, addedSize - added);
    System.arraycopy(addedCounts, added, mergedCounts, size + added, addedSize - added);
    for (int index = 0; index < addedSize; index++) {
      totalCount += addedCounts[index];
    }
    droppedBitCount =
        findDroppedBitCount(mergedKeys, Math.max(droppedBitCount, addedDroppedBitCount));
    size = combineEqualKeys(mergedKeys, mergedCounts, -1L << droppedBitCount);
    keys = size == mergedKeys.length ? mergedKeys : Arrays.copyOf(mergedKeys, size);
    counts = size == mergedKeys.length ? mergedCounts : Arrays.copyOf(mergedCounts, size);
    budget.reserveBytes((long) ENTRY_BYTES * Math.max(0, size - reservedSize));
    reservedSize = Math.max(size, reservedSize);
  }

  void addAll(Distribution other, SearchBudget budget) {
    addCounts(other.keys, other.counts, other.size, other.droppedBitCount, budget);
  }

  void writeTo(ByteWriter output) {
    output.writeVarLong(droppedBitCount);
    output.writeVarLong(size);
    for (int index = 0; index < size; index++) {
      output.writeLong(keys[index]);
      output.writeVarLong(counts[index]);
    }
  }

  /** The keys may be written in any order. */
  public void mergeFrom(ByteReader input, SearchBudget budget) {
    int addedDroppedBitCount = input.readVarInt();
    long[] addedKeys = new long[input.readCount()];
    long[] addedCounts = new long[addedKeys.length];
    boolean isSorted = true;
    for (int index = 0; index < addedKeys.length; index++) {
      addedKeys[index] = input.readLong();
      addedCounts[index] = input.readVarLong();
      isSorted &= index == 0 || addedKeys[index - 1] < addedKeys[index];
    }
    if (!isSorted) {
      long[] unsortedKeys = addedKeys.clone();
      long[] unsortedCounts = addedCounts.clone();
      Arrays.sort(addedKeys);
      for (int index = 0; index < addedKeys.length; index++) {
        addedCounts[Arrays.binarySearch(addedKeys, unsortedKeys[index])] = unsortedCounts[index];
      }
    }
    addCounts(addedKeys, addedCounts, addedKeys.length, addedDroppedBitCount, budget);
  }

  /** Truncates the keys by {@code mask}, and returns the number of distinct ones. */
  private static int combineEqualKeys(long[] keys, long[] counts, long mask) {
    int last = -1;
    long previous = keys.length == 0 ? 0 : ~(keys[0] & mask);
    long sum = 0;
    for (int index = 0; index < keys.length; index++) {
      long key = keys[index] & mask;
      long isNew = ((key ^ previous) | -(key ^ previous)) >> 63;
      last -= (int) isNew;
      sum = (sum & ~isNew) + counts[index];
      keys[last] = key;
      counts[last] = sum;
      previous = key;
    }
    return last + 1;
  }

  /** Two neighbors stay distinct until their highest different bit is dropped. */
  private static int findDroppedBitCount(long[] ascendingKeys, int minCount) {
    if (ascendingKeys.length <= CAPACITY) {
      return minCount;
    }
    int[] gapCounts = new int[Long.SIZE + 1];
    for (int index = 1; index < ascendingKeys.length; index++) {
      gapCounts[
          Long.SIZE - Long.numberOfLeadingZeros(ascendingKeys[index - 1] ^ ascendingKeys[index])]++;
    }
    int distinctCount = 1;
    for (int bitCount = Long.SIZE; bitCount > minCount; bitCount--) {
      distinctCount += gapCounts[bitCount];
      if (distinctCount > CAPACITY) {
        return bitCount;
      }
    }
    return minCount;
  }
}
