package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import org.apache.lucene.index.LeafReaderContext;

/** One key per interval of stored values. A batch whose blocks lie in one interval is not read. */
public abstract class IntervalKeys implements KeySource {
  /** The result of {@link #findCommonKey} for values that may have different keys. */
  protected static final long NO_KEY = Long.MIN_VALUE;

  protected final ValueSource source;

  protected IntervalKeys(ValueSource source) {
    this.source = source;
  }

  /**
   * Replaces the first {@code count} stored values by their keys. May overwrite {@code scratch}.
   */
  protected abstract void convertValues(long[] values, int count, double[] scratch);

  /** Returns the key of all stored values within the bounds, or {@link #NO_KEY}. Never throws. */
  protected abstract long findCommonKey(long minimum, long maximum);

  @Override
  public final Reader openSegment(LeafReaderContext leaf, SearchBudget budget) {
    ColumnValues column = source.openColumn(leaf, budget);
    BlockBounds bounds = BlockBounds.open(source, leaf);
    return new Reader() {
      private double[] scratch = new double[0];

      @Override
      public void readKeys(DocumentBatch batch, BatchKeys keys) {
        long commonKey =
            bounds != null && bounds.tryLoad(batch)
                ? findCommonKey(bounds.minimum, bounds.maximum)
                : NO_KEY;
        if (commonKey != NO_KEY) {
          keys.setCommonKey(batch, commonKey);
          return;
        }
        int valueCount = column.readBatch(batch);
        scratch = scratch.length < valueCount ? new double[valueCount] : scratch;
        convertValues(column.getValues(), valueCount, scratch);
        keys.setValues(column, valueCount);
        if (!column.isSingleValued()) {
          keys.removeDuplicates();
        }
      }
    };
  }
}
