package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.IntervalKeys;
import dev.convoy.index.search.aggregator.KeySource;
import dev.convoy.index.search.aggregator.ValueSource;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/** The ways to find a histogram's intervals for a batch, from the fastest to the most general. */
final class HistogramKeys {
  private static final double MAX_EXACT_KEY = 0x1p52;

  private static final int CELLS_PER_SPAN = 64;

  private HistogramKeys() {}

  /**
   * Returns keys for intervals of one width: key {@code k = floor((number - origin) / width)}
   * stands for the interval {@code firstInterval + k * intervalStep}.
   */
  static KeySource openUniform(
      ValueSource values,
      ValueSource.Bounds bounds,
      double origin,
      double width,
      long firstInterval,
      long intervalStep,
      HistogramAggregation.Intervals fallback) {
    LongUnaryOperator findKey =
        stored -> (long) Math.floor((values.type().decodeDouble(stored) - origin) / width);
    long minKey = findKey.applyAsLong(bounds.minimum());
    long maxKey = findKey.applyAsLong(bounds.maximum());
    if (bounds.isEmpty() || Math.abs((double) minKey) + Math.abs((double) maxKey) > MAX_EXACT_KEY) {
      return openGeneral(values, fallback);
    }
    return new IntervalKeys(values) {
      @Override
      public long getMinKey() {
        return minKey;
      }

      @Override
      public long getMaxKey() {
        return maxKey;
      }

      @Override
      protected void convertValues(long[] keys, int count, double[] numbers) {
        source.decodeNumbers(keys, count, numbers);
        divideNumbers(numbers, count, origin, width, keys);
      }

      @Override
      protected long findCommonKey(long minimum, long maximum) {
        long key = findKey.applyAsLong(minimum);
        return key == findKey.applyAsLong(maximum) ? key : NO_KEY;
      }

      @Override
      public void writeKey(long key, ByteWriter output) {
        Values.write(output, firstInterval + key * intervalStep);
      }
    };
  }

  /**
   * Returns keys for stored dates that lie in spans of any lengths.
   *
   * @param starts the first date of each span; no value is below the first
   * @param intervals the interval of each span, which several may share
   */
  static KeySource openListed(ValueSource values, long[] starts, long[] intervals) {
    long[] distinct = Arrays.stream(intervals).sorted().distinct().toArray();
    long[] keysBySpan =
        Arrays.stream(intervals).map(interval -> Arrays.binarySearch(distinct, interval)).toArray();
    // Few cells contain the start of a span, so finding a value's span rarely takes a step.
    long length = starts[starts.length - 1] - starts[0];
    int cellShift =
        Long.SIZE - Long.numberOfLeadingZeros(length / ((long) CELLS_PER_SPAN * starts.length));
    int[] spansByCell = new int[(int) (length >>> cellShift) + 2];
    for (int cell = 0, span = 0; cell < spansByCell.length; cell++) {
      while (span + 1 < starts.length
          && starts[span + 1] <= starts[0] + ((long) cell << cellShift)) {
        span++;
      }
      spansByCell[cell] = span;
    }
    return new IntervalKeys(values) {
      @Override
      public long getMinKey() {
        return 0;
      }

      @Override
      public long getMaxKey() {
        return distinct.length - 1L;
      }

      @Override
      protected void convertValues(long[] keys, int count, double[] scratch) {
        for (int i = 0; i < count; i++) {
          int span =
              spansByCell[
                  (int) Math.min((keys[i] - starts[0]) >>> cellShift, spansByCell.length - 1)];
          while (span + 1 < starts.length && keys[i] >= starts[span + 1]) {
            span++;
          }
          keys[i] = keysBySpan[span];
        }
      }

      @Override
      protected long findCommonKey(long minimum, long maximum) {
        int span = findSpan(minimum);
        return span == findSpan(maximum) ? keysBySpan[span] : NO_KEY;
      }

      @Override
      public void writeKey(long key, ByteWriter output) {
        Values.write(output, distinct[(int) key]);
      }

      private int findSpan(long value) {
        int index = Arrays.binarySearch(starts, value);
        return index < 0 ? ~index - 1 : index;
      }
    };
  }

  /** Returns keys that are the intervals themselves. Only a matching value can be out of range. */
  static KeySource openGeneral(ValueSource values, HistogramAggregation.Intervals intervals) {
    return new IntervalKeys(values) {
      @Override
      protected void convertValues(long[] keys, int count, double[] scratch) {
        for (int i = 0; i < count; i++) {
          keys[i] = intervals.findInterval(source.type().decodeDouble(keys[i]));
        }
      }

      @Override
      protected long findCommonKey(long minimum, long maximum) {
        return NO_KEY;
      }

      @Override
      public void writeKey(long key, ByteWriter output) {
        Values.write(output, key);
      }
    };
  }

  private static void divideNumbers(
      double[] numbers, int count, double origin, double width, long[] keys) {
    for (int i = 0; i < count; i++) {
      keys[i] = (long) Math.floor((numbers[i] - origin) / width);
    }
  }
}
