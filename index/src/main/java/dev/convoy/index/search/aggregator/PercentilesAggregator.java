package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.model.ByteWriter;

/** Collects a {@link Distribution} per bucket. The name of a metric is its percent or value. */
public final class PercentilesAggregator implements Aggregator {
  private static final int STATE_BYTES = 256;

  /** Up to this many distributions, their capacity bounds the heap. */
  private static final int MAX_BOUNDED_COUNT = 64;

  private final ValueSource source;
  private final boolean computesRanks;
  private final SearchBudget budget;
  private final BucketStates<NumberCounter> counters;
  private double[] numbers = new double[0];

  /** Creates the aggregators of one field. */
  public record Plan(ValueSource source, boolean computesRanks) implements Factory {
    @Override
    public Aggregator createAggregator(Scope scope) {
      return new PercentilesAggregator(this, scope.budget());
    }

    @Override
    public boolean growsWithDocuments(int bucketCount, long documentCount) {
      return bucketCount > MAX_BOUNDED_COUNT;
    }
  }

  private PercentilesAggregator(Plan plan, SearchBudget budget) {
    this.source = plan.source;
    this.computesRanks = plan.computesRanks;
    this.budget = budget;
    this.counters = new BucketStates<>(() -> new NumberCounter(budget), STATE_BYTES, budget);
  }

  @Override
  public void growTo(int bucketCount) {
    counters.growTo(bucketCount);
  }

  @Override
  public SegmentCollector openSegment(DocumentSet matches) {
    ColumnValues column = source.openColumn(matches.getLeaf(), budget);
    return batch -> {
      int valueCount = column.readBatch(batch);
      double[] decoded = numbers.length < valueCount ? new double[valueCount] : numbers;
      numbers = decoded;
      source.decodeNumbers(column.getValues(), valueCount, decoded);
      if (batch.getCommonBucket() != DocumentBatch.MIXED) {
        NumberCounter counter = counters.getState(batch.getCommonBucket());
        for (int i = 0; i < valueCount; i++) {
          counter.addBits(Double.doubleToRawLongBits(decoded[i]));
        }
        return;
      }
      int[] rows = column.getRows();
      int[] buckets = batch.getBuckets();
      for (int i = 0; i < valueCount; i++) {
        counters.getState(buckets[rows[i]]).addBits(Double.doubleToRawLongBits(decoded[i]));
      }
    };
  }

  @Override
  public void finishSlice() {
    counters.forEachState(NumberCounter::getResult);
  }

  @Override
  public void mergeSlice(Aggregator slice, int[] buckets) {
    counters.mergeSlice(
        ((PercentilesAggregator) slice).counters,
        buckets,
        (own, other) -> own.getResult().addAll(other.getResult(), budget));
  }

  @Override
  public double getMetric(int bucket, MetricPath path) {
    Distribution distribution = counters.getState(bucket).getResult();
    double argument = Double.parseDouble(path.metricName());
    return computesRanks
        ? distribution.computeRank(argument)
        : distribution.computePercentile(argument);
  }

  @Override
  public void writeTo(int bucket, ByteWriter output) {
    counters.getState(bucket).getResult().writeTo(output);
  }
}
