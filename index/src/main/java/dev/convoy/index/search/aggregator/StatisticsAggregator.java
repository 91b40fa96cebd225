package dev.convoy.index.search.aggregator;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link Statistics} that the sibling aggregations of one field show, and no others.
 */
public final class StatisticsAggregator implements Aggregator {
  /** The count and the two parts of the sum. */
  private static final int SUM_STRIDE = 3;

  private static final int REMAINDER_BYTES = 128;

  private final Plan plan;
  private final SearchBudget budget;
  private long[] sums = LongsRef.EMPTY_LONGS;

  /** The smallest and the largest stored value of each bucket. */
  private long[] extremes = LongsRef.EMPTY_LONGS;

  /** What the fixed-point sums cannot hold. Most aggregations have none. */
  private final IntObjectHashMap<ExactSum> remainders = new IntObjectHashMap<>();

  private int capacity;
  private int[] valueBuckets = IntsRef.EMPTY_INTS;
  private double[] numbers = new double[0];
  private long[] highs = LongsRef.EMPTY_LONGS;
  private long[] lows = LongsRef.EMPTY_LONGS;

  /** Collects the metrics that siblings need before the first aggregator is created. */
  public static final class Plan implements Factory {
    private final ValueSource source;
    private final boolean sumsIntegers;
    private final @Nullable FixedPoint units;
    private boolean needsCount;
    private boolean needsSum;
    private boolean needsExtremes;

    public Plan(ValueSource source, ShardContext shard) {
      this.source = source;
      ValueSource.Bounds bounds =
          source.type().isStoredAsLong()
              ? source.findBounds(shard)
              : new ValueSource.Bounds(0, 0, 0);
      double magnitude =
          bounds.isEmpty()
              ? 0
              : Math.max(
                  Math.abs(source.type().decodeDouble(bounds.minimum())),
                  Math.abs(source.type().decodeDouble(bounds.maximum())));
      // Each value counts as the nearest double, which below 2^53 is the integer itself.
      sumsIntegers =
          !source.type().isFloatingPoint()
              && source.type() != FieldType.UNSIGNED_LONG
              && magnitude < 0x1p53
              && magnitude * (double) bounds.valueCount() < 0x1p62;
      units =
          sumsIntegers ? new FixedPoint(1, 0) : FixedPoint.create(magnitude, bounds.valueCount());
    }

    /** Requests a metric by its name in {@link Statistics#getMetric}. */
    public void addMetric(String name) {
      boolean isExtreme = name.equals("min") || name.equals("max");
      needsExtremes |= isExtreme;
      needsCount |= !isExtreme;
      needsSum |= name.equals("sum") || name.equals("avg");
    }

    @Override
    public Aggregator createAggregator(Scope scope) {
      return new StatisticsAggregator(this, scope.budget());
    }

    @Override
    public boolean isCheap() {
      return true;
    }
  }

  private StatisticsAggregator(Plan plan, SearchBudget budget) {
    this.plan = plan;
    this.budget = budget;
  }

  @Override
  public void growTo(int bucketCount) {
    if (bucketCount <= capacity) {
      return;
    }
    int newCapacity = Math.max(bucketCount, capacity + capacity / 2);
    int sumCount = plan.needsCount ? Math.multiplyExact(SUM_STRIDE, newCapacity) : 0;
    int extremeCount = plan.needsExtremes ? Math.multiplyExact(2, newCapacity) : 0;
    budget.reserveBytes(
        Long.BYTES * ((long) sumCount - sums.length + extremeCount - extremes.length));
    sums = Arrays.copyOf(sums, sumCount);
    extremes = Arrays.copyOf(extremes, extremeCount);
    for (int index = 2 * capacity; index < extremeCount; index += 2) {
      extremes[index] = Long.MAX_VALUE;
      extremes[index + 1] = Long.MIN_VALUE;
    }
    capacity = newCapacity;
  }

  @Override
  public SegmentCollector openSegment(DocumentSet matches) {
    ColumnValues column = plan.source.openColumn(matches.getLeaf(), budget);
    boolean needsValues = plan.needsSum || plan.needsExtremes || !column.hasOneValuePerDocument();
    return batch -> {
      int count = needsValues ? column.readBatch(batch) : batch.getCount();
      if (batch.getCommonBucket() != DocumentBatch.MIXED) {
        addToBucket(batch.getCommonBucket(), column.getValues(), count);
      } else if (column.hasOneValuePerDocument()) {
        addToBuckets(batch.getBuckets(), column.getValues(), count);
      } else {
        valueBuckets = ArrayUtil.growNoCopy(valueBuckets, count);
        batch.copyBuckets(column.getRows(), count, valueBuckets);
        addToBuckets(valueBuckets, column.getValues(), count);
      }
    };
  }

  @Override
  public boolean tryCollectMatches(DocumentSet matches) {
    LeafReaderContext leaf = matches.getLeaf();
    Column column = plan.source.findColumn(leaf);
    // The bounds of a tail may include later documents.
    if (plan.needsSum
        || !matches.isWholeSegment()
        || plan.source.hasMissingValue()
        || column == null
        || ColumnValues.isTail(leaf.reader())) {
      return false;
    }
    if (plan.needsExtremes) {
      ValueBounds bounds = Objects.requireNonNull(column.bounds());
      extremes[0] = Math.min(extremes[0], bounds.minimum());
      extremes[1] = Math.max(extremes[1], bounds.maximum());
    }
    if (plan.needsCount) {
      sums[0] += column.documents().valueCount();
    }
    return true;
  }

  @Override
  public void mergeSlice(Aggregator slice, int[] buckets) {
    var other = (StatisticsAggregator) slice;
    for (int bucket = 0; bucket < buckets.length; bucket++) {
      int own = buckets[bucket];
      for (int part = 0; own >= 0 && plan.needsCount && part < SUM_STRIDE; part++) {
        sums[SUM_STRIDE * own + part] += other.sums[SUM_STRIDE * bucket + part];
      }
      if (own >= 0 && plan.needsExtremes) {
        extremes[2 * own] = Math.min(extremes[2 * own], other.extremes[2 * bucket]);
        extremes[2 * own + 1] = Math.max(extremes[2 * own + 1], other.extremes[2 * bucket + 1]);
      }
    }
    for (IntObjectHashMap.IntObjectCursor<ExactSum> remainder : other.remainders) {
      getRemainder(buckets[remainder.key]).addAll(remainder.value);
    }
  }

  @Override
  public double getMetric(int bucket, MetricPath path) {
    return createStatistics(bucket).getMetric(path.metricName());
  }

  @Override
  public void writeTo(int bucket, ByteWriter output) {
    createStatistics(bucket).writeTo(output);
  }

  private Statistics createStatistics(int bucket) {
    var statistics = new Statistics();
    if (plan.needsExtremes && extremes[2 * bucket] <= extremes[2 * bucket + 1]) {
      // Without a count, only whether it is zero is used.
      statistics.count = 1;
      statistics.min = plan.source.type().decodeDouble(extremes[2 * bucket]);
      statistics.max = plan.source.type().decodeDouble(extremes[2 * bucket + 1]);
    }
    if (plan.needsCount) {
      statistics.count = sums[SUM_STRIDE * bucket];
    }
    if (plan.needsSum && plan.units != null) {
      statistics.sum.addMultiple(sums[SUM_STRIDE * bucket + 1], plan.units.highUnit());
      statistics.sum.addMultiple(sums[SUM_STRIDE * bucket + 2], plan.units.lowUnit());
    }
    if (!remainders.isEmpty() && remainders.containsKey(bucket)) {
      statistics.sum.addAll(remainders.get(bucket));
    }
    return statistics;
  }

  private void addToBucket(int bucket, long[] values, int count) {
    if (plan.needsExtremes) {
      long minimum = extremes[2 * bucket];
      long maximum = extremes[2 * bucket + 1];
      for (int i = 0; i < count; i++) {
        minimum = Math.min(minimum, values[i]);
        maximum = Math.max(maximum, values[i]);
      }
      extremes[2 * bucket] = minimum;
      extremes[2 * bucket + 1] = maximum;
    }
    if (plan.needsCount) {
      sums[SUM_STRIDE * bucket] += count;
    }
    if (plan.needsSum && plan.sumsIntegers) {
      sums[SUM_STRIDE * bucket + 1] += sumValues(values, count);
    } else if (plan.needsSum) {
      splitValues(values, count, _ -> bucket);
      sums[SUM_STRIDE * bucket + 1] += sumValues(highs, count);
      sums[SUM_STRIDE * bucket + 2] += sumValues(lows, count);
    }
  }

  private void addToBuckets(int[] buckets, long[] values, int count) {
    if (plan.needsExtremes) {
      addExtremes(extremes, buckets, values, count);
    }
    long[] target = sums;
    if (plan.needsSum && plan.sumsIntegers) {
      for (int i = 0; i < count; i++) {
        int index = SUM_STRIDE * buckets[i];
        target[index]++;
        target[index + 1] += values[i];
      }
    } else if (plan.needsSum) {
      splitValues(values, count, i -> buckets[i]);
      addMultiples(target, buckets, highs, lows, count);
    } else if (plan.needsCount) {
      for (int i = 0; i < count; i++) {
        target[SUM_STRIDE * buckets[i]]++;
      }
    }
  }

  private static void addMultiples(
      long[] target, int[] buckets, long[] highs, long[] lows, int count) {
    for (int i = 0; i < count; i++) {
      int index = SUM_STRIDE * buckets[i];
      target[index]++;
      target[index + 1] += highs[i];
      target[index + 2] += lows[i];
    }
  }

  private static void addExtremes(long[] target, int[] buckets, long[] values, int count) {
    for (int i = 0; i < count; i++) {
      int index = 2 * buckets[i];
      target[index] = Math.min(target[index], values[i]);
      target[index + 1] = Math.max(target[index + 1], values[i]);
    }
  }

  private static long sumValues(long[] values, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += values[i];
    }
    return sum;
  }

  /** Fills {@link #highs} and {@link #lows}, and adds the rest of each value to its bucket. */
  private void splitValues(long[] values, int count, IntUnaryOperator buckets) {
    if (numbers.length < count) {
      numbers = new double[count];
      highs = new long[count];
      lows = new long[count];
    }
    plan.source.decodeNumbers(values, count, numbers);
    FixedPoint units = plan.units;
    if (units == null || units.splitNumbers(numbers, count, highs, lows)) {
      for (int i = 0; i < count; i++) {
        if (numbers[i] != 0) {
          getRemainder(buckets.applyAsInt(i)).add(numbers[i]);
        }
      }
    }
  }

  private ExactSum getRemainder(int bucket) {
    ExactSum remainder = remainders.get(bucket);
    if (remainder == null) {
      budget.reserveBytes(REMAINDER_BYTES);
      remainder = new ExactSum();
      remainders.put(bucket, remainder);
    }
    return remainder;
  }
}
