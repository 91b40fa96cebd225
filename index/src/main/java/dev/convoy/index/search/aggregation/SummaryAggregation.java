package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketStates;
import dev.convoy.index.search.aggregator.MetricPath;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.aggregator.ValueSource;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes a {@link Summary} per bucket.
 *
 * @param weights a document without a weight is skipped
 */
record SummaryAggregation(
    FieldSource source,
    @Nullable FieldSource weights,
    List<String> metricNames,
    Supplier<Summary> factory)
    implements Aggregation {
  private static final int STATE_BYTES = 160;

  @Override
  public void resolveFields(FieldLookup lookup) {
    source.resolve(lookup);
    if (weights != null) {
      weights.resolve(lookup);
    }
  }

  @Override
  public List<String> listMetricNames() {
    return metricNames;
  }

  @Override
  public State createState() {
    return factory.get();
  }

  @Override
  public Aggregator.Factory planShard(
      ShardContext shard, Map<Object, Aggregator.Factory> siblings) {
    ValueSource values = source.openValues(shard);
    ValueSource weightValues = weights == null ? null : weights.openValues(shard);
    return scope ->
        new SummaryAggregator(
            values,
            weightValues,
            new BucketStates<>(factory, STATE_BYTES, scope.budget()),
            scope.budget());
  }

  private record SummaryAggregator(
      ValueSource values,
      @Nullable ValueSource weights,
      BucketStates<Summary> summaries,
      SearchBudget budget)
      implements Aggregator {
    @Override
    public void growTo(int bucketCount) {
      summaries.growTo(bucketCount);
    }

    @Override
    public SegmentCollector openSegment(DocumentSet matches) {
      ColumnValues column = values.openColumn(matches.getLeaf(), budget);
      ColumnValues weightColumn =
          weights == null ? null : weights.openColumn(matches.getLeaf(), budget);
      FieldType type = values.type();
      return batch -> {
        double[] rowWeights = weightColumn == null ? null : readWeights(weightColumn, batch);
        int valueCount = column.readBatch(batch);
        long[] stored = column.getValues();
        int[] rows = column.getRows();
        for (int i = 0; i < valueCount; i++) {
          double weight = rowWeights == null ? 1 : rowWeights[rows[i]];
          if (!Double.isNaN(weight)) {
            summaries.getState(batch.getBucket(rows[i])).addValue(type, stored[i], weight);
          }
        }
      };
    }

    @Override
    public void mergeSlice(Aggregator slice, int[] buckets) {
      var buffer = new ByteWriter(STATE_BYTES);
      summaries.mergeSlice(
          ((SummaryAggregator) slice).summaries,
          buckets,
          (own, other) -> {
            buffer.truncate(0);
            other.writeTo(buffer);
            own.mergeFrom(new ByteReader(buffer.array(), 0, buffer.length()));
          });
    }

    @Override
    public double getMetric(int bucket, MetricPath path) {
      return summaries.getState(bucket).getMetric(path.metricName());
    }

    @Override
    public void writeTo(int bucket, ByteWriter output) {
      summaries.getState(bucket).writeTo(output);
    }

    /** Returns the weight of each row, or NaN. */
    private double[] readWeights(ColumnValues column, DocumentBatch batch) {
      ValueSource source = Objects.requireNonNull(weights);
      var rowWeights = new double[batch.getCount()];
      Arrays.fill(rowWeights, Double.NaN);
      for (int i = column.readBatch(batch) - 1; i >= 0; i--) {
        int row = column.getRows()[i];
        if (!Double.isNaN(rowWeights[row])) {
          throw ConvoyException.illegalArgument(
              "a document has several weights in [" + source.field() + "]");
        }
        rowWeights[row] = source.type().decodeDouble(column.getValues()[i]);
      }
      return rowWeights;
    }
  }
}
