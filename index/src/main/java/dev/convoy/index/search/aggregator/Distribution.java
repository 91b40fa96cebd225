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
    for (int own = 0, added = 0, index = 0; index < mergedKeys.length; index++) {
      boolean takesOwn = added == addedSize || (own < size && keys[own] <= addedKeys[added]);
      mergedKeys[index] = takesOwn ? keys[own] : addedKeys[added];
      mergedCounts[index] = takesOwn ? counts[own++] : addedCounts[added++];
    }
    for (int index = 0; index < addedSize; index++) {
      totalCount += addedCounts[index];
    }
    droppedBitCount =
        findDroppedBitCount(mergedKeys, Math.max(droppedBitCount, addedDroppedBitCount));
    size = 0;
    for (int index = 0; index < mergedKeys.length; index++) {
      long key = mergedKeys[index] & (-1L << droppedBitCount);
      if (size > 0 && mergedKeys[size - 1] == key) {
        mergedCounts[size - 1] += mergedCounts[index];
      } else {
        mergedKeys[size] = key;
        mergedCounts[size++] = mergedCounts[index];
      }
    }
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
