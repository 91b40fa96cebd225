package dev.convoy.index.engine.column;

import java.util.Arrays;
import org.apache.lucene.util.LongsRef;

/**
 * A test of column values. Each implementation has its own loop, without a virtual call or an
 * unpredictable branch per value. Equal predicates match the same values.
 */
public interface ValuePredicate {
  /** Writes the indexes of the matches among the first {@code count} values; returns how many. */
  int selectMatches(long[] values, int count, int[] indexes);

  /** Returns false if no value within the bounds matches. Points are bounded per dimension. */
  boolean mayMatchBetween(long minimum, long maximum);

  /** Returns true only if every value within the bounds matches. */
  default boolean matchesAllBetween(long minimum, long maximum) {
    return false;
  }

  /** The values from {@code min} to {@code max}, inclusive. */
  record Range(long min, long max) implements ValuePredicate {
    @Override
    public int selectMatches(long[] values, int count, int[] indexes) {
      int matchCount = 0;
      for (int i = 0; i < count; i++) {
        indexes[matchCount] = i;
        matchCount += (int) (~findBorrow(max - min, values[i] - min) >>> 63);
      }
      return matchCount;
    }

    @Override
    public boolean mayMatchBetween(long minimum, long maximum) {
      return minimum <= max && maximum >= min;
    }

    @Override
    public boolean matchesAllBetween(long minimum, long maximum) {
      return min <= minimum && maximum <= max;
    }

    /** Returns one bit for each of the 64 values from index {@code from} on. */
    public long testWord(long[] values, int from) {
      long span = max - min;
      long failures = 0;
      for (int i = 0; i < Long.SIZE; i++) {
        failures = failures >>> 1 | (findBorrow(span, values[from + i] - min) & Long.MIN_VALUE);
      }
      return ~failures;
    }

    /**
     * The sign says whether {@code offset} exceeds {@code span}, unsigned. {@link
     * Long#compareUnsigned} would branch.
     */
    private static long findBorrow(long span, long offset) {
      return (~span & offset) | ((~span | offset) & (span - offset));
    }
  }

  /** Any of the {@code ascending} values, which fill their array. */
  record AnyOf(LongsRef ascending) implements ValuePredicate {
    private static final int MAX_LINEAR_COUNT = 8;

    /** Sorts {@code values} in place. */
    public static AnyOf create(long[] values) {
      Arrays.sort(values);
      return new AnyOf(new LongsRef(values, 0, values.length));
    }

    @Override
    public int selectMatches(long[] values, int count, int[] indexes) {
      int matchCount = 0;
      for (int i = 0; i < count; i++) {
        indexes[matchCount] = i;
        matchCount += countEqual(values[i]);
      }
      return matchCount;
    }

    @Override
    public boolean mayMatchBetween(long minimum, long maximum) {
      int index = Arrays.binarySearch(ascending.longs, minimum);
      return index >= 0 || (~index < ascending.length && ascending.longs[~index] <= maximum);
    }

    private int countEqual(long value) {
      if (ascending.length > MAX_LINEAR_COUNT) {
        return ~Arrays.binarySearch(ascending.longs, value) >>> 31;
      }
      int equalCount = 0;
      for (long member : ascending.longs) {
        equalCount |= Long.numberOfLeadingZeros(member ^ value) >>> 6;
      }
      return equalCount;
    }
  }

  /**
   * The encoded points within {@code latitudeCount} and {@code longitudeCount} steps from a corner.
   * Longitudes wrap around at the dateline.
   */
  record Box(int latitude, long latitudeCount, int longitude, long longitudeCount)
      implements ValuePredicate {
    @Override
    public int selectMatches(long[] values, int count, int[] indexes) {
      int matchCount = 0;
      for (int i = 0; i < count; i++) {
        long latitudeExcess = countSteps(latitude, (int) (values[i] >> 32)) - latitudeCount;
        long longitudeExcess = countSteps(longitude, (int) values[i]) - longitudeCount;
        indexes[matchCount] = i;
        matchCount += (int) ((latitudeExcess & longitudeExcess) >>> 63);
      }
      return matchCount;
    }

    @Override
    public boolean mayMatchBetween(long minimum, long maximum) {
      return overlaps(latitude, latitudeCount, (int) (minimum >> 32), (int) (maximum >> 32))
          && overlaps(longitude, longitudeCount, (int) minimum, (int) maximum);
    }

    @Override
    public boolean matchesAllBetween(long minimum, long maximum) {
      return covers(latitude, latitudeCount, (int) (minimum >> 32), (int) (maximum >> 32))
          && covers(longitude, longitudeCount, (int) minimum, (int) maximum);
    }

    private static boolean covers(int start, long stepCount, int minimum, int maximum) {
      return countSteps(start, minimum) + countSteps(minimum, maximum) < stepCount;
    }

    private static boolean overlaps(int start, long stepCount, int minimum, int maximum) {
      return countSteps(start, minimum) < stepCount || (minimum <= start && start <= maximum);
    }

    private static long countSteps(int from, int to) {
      return Integer.toUnsignedLong(to - from);
    }
  }
}
