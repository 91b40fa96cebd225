package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.BatchKeys;
import dev.convoy.index.search.aggregator.KeySource;
import dev.convoy.index.search.aggregator.ValueSource;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteWriter;
import java.util.function.LongUnaryOperator;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.index.LeafReaderContext;

/** The keys of a {@code geo_point} field, from 0 to {@code maxKey}. */
record PointKeys(ValueSource source, long maxKey, Assigner assigner) implements KeySource {
  /** Gives each point one key. */
  record Converter(LongUnaryOperator keys) implements Assigner {
    @Override
    public void addKeys(long point, int row, BatchKeys target, SearchBudget budget) {
      target.addKey(row, keys.applyAsLong(point), budget);
    }
  }

  /** Assigns points to keys. Thread-safe. */
  @FunctionalInterface
  interface Assigner {
    /** Adds the keys of {@code point}, which has the encoded latitude above the longitude. */
    void addKeys(long point, int row, BatchKeys keys, SearchBudget budget);
  }

  static double decodeLatitude(long point) {
    return GeoEncodingUtils.decodeLatitude((int) (point >> Integer.SIZE));
  }

  static double decodeLongitude(long point) {
    return GeoEncodingUtils.decodeLongitude((int) point);
  }

  @Override
  public long getMinKey() {
    return 0;
  }

  @Override
  public long getMaxKey() {
    return maxKey;
  }

  @Override
  public Reader openSegment(LeafReaderContext leaf, SearchBudget budget) {
    ColumnValues column = source.openColumn(leaf, budget);
    return (batch, keys) -> {
      int valueCount = column.readBatch(batch);
      long[] points = column.getValues();
      int[] rows = column.getRows();
      if (assigner instanceof Converter converter) {
        for (int i = 0; i < valueCount; i++) {
          points[i] = converter.keys.applyAsLong(points[i]);
        }
        keys.setValues(column, valueCount);
      } else {
        keys.clear();
        for (int i = 0; i < valueCount; i++) {
          assigner.addKeys(points[i], rows[i], keys, budget);
        }
      }
      if (!column.isSingleValued()) {
        keys.removeDuplicates();
      }
    };
  }

  @Override
  public void writeKey(long key, ByteWriter output) {
    Values.write(output, key);
  }
}
