package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteWriter;
import org.apache.lucene.index.LeafReaderContext;

/** One key per distinct number: its stored value. */
record NumberKeys(ValueSource source, ValueSource.Bounds bounds) implements KeySource {
  /** The stored value of the floating-point number whose key is that of zero. */
  private static final long NEGATIVE_ZERO = -1;

  @Override
  public long getMinKey() {
    return bounds.minimum();
  }

  @Override
  public long getMaxKey() {
    return source.type().isFloatingPoint() && bounds.maximum() == NEGATIVE_ZERO
        ? 0
        : bounds.maximum();
  }

  @Override
  public Reader openSegment(LeafReaderContext leaf, SearchBudget budget) {
    ColumnValues column = source.openColumn(leaf, budget);
    boolean mayHaveNegativeZero = source.type().isFloatingPoint() && bounds.minimum() < 0;
    return (batch, keys) -> {
      int valueCount = column.readBatch(batch);
      long[] values = column.getValues();
      for (int i = 0; mayHaveNegativeZero && i < valueCount; i++) {
        values[i] = values[i] == NEGATIVE_ZERO ? 0 : values[i];
      }
      keys.setValues(column, valueCount);
      if (!column.isSingleValued()) {
        keys.removeDuplicates();
      }
    };
  }

  @Override
  public boolean hasOrderedKeys() {
    return true;
  }

  @Override
  public void writeKey(long key, ByteWriter output) {
    Values.write(output, source.decodeKey(key));
  }
}
