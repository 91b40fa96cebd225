package dev.convoy.index.search.aggregator;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnLeafReader;
import dev.convoy.index.engine.column.ColumnSet;
import dev.convoy.index.engine.column.ValueOrder;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import java.util.Arrays;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;

/** One key per interval of stored values. A batch whose blocks lie in one interval is not read. */
public abstract class IntervalKeys implements KeySource {
  /** The result of {@link #findCommonKey} for values that may have different keys. */
  protected static final long NO_KEY = Long.MIN_VALUE;

  /**
   * Finding where an interval ends in a {@link ValueOrder} costs as much as reading this many
   * values.
   */
  private static final int VALUES_PER_SEARCH = 2_048;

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
  public final boolean tryCountSegment(LeafReaderContext leaf, CountVisitor visitor) {
    Column column = source.findColumn(leaf);
    long span = getMaxKey() - getMinKey();
    boolean isCheaper =
        column != null
            && column.documents().isSingleValued()
            && span >= 0
            && span < column.documents().valueCount() / VALUES_PER_SEARCH
            && !source.hasMissingValue()
            && !source.convertsIntegers()
            && !isOrdered(leaf);
    ValueOrder order = column != null && isCheaper ? column.findValueOrder() : null;
    if (order == null) {
      return false;
    }
    long maximum = order.getValue(order.valueCount() - 1);
    for (int rank = 0, end; rank < order.valueCount(); rank = end) {
      long first = order.getValue(rank);
      long key = findCommonKey(first, first);
      long last = first;
      for (long step = Long.highestOneBit(maximum - first); step != 0; step >>>= 1) {
        last +=
            Long.compareUnsigned(step, maximum - last) <= 0
                    && findCommonKey(first, last + step) == key
                ? step
                : 0;
      }
      end = order.findRanks(Long.MIN_VALUE, last).to();
      visitor.visitCount(key, end - rank);
    }
    return true;
  }

  private boolean isOrdered(LeafReaderContext leaf) {
    return source.field().equals(ColumnSet.TIMESTAMP_FIELD)
        && ((ColumnLeafReader) leaf.reader()).getColumns().isSortedByTimestamp();
  }

  @Override
  public final Reader openSegment(LeafReaderContext leaf, SearchBudget budget) {
    ColumnValues column = source.openColumn(leaf, budget);
    BlockBounds bounds = BlockBounds.open(source, leaf);
    boolean isOrdered = isOrdered(leaf);
    return new Reader() {
      private double[] scratch = new double[0];
      private int[] unknownDocs = IntsRef.EMPTY_INTS;

      // The documents below runEndDoc, from the last one that was read, have runKey.
      private int runEndDoc;
      private long runKey;

      @Override
      public void readKeys(DocumentBatch batch, BatchKeys keys) {
        long commonKey = NO_KEY;
        if (bounds != null && isOrdered) {
          if (batch.getFirstDoc() >= runEndDoc) {
            runKey = bounds.findRun(batch.getFirstDoc(), IntervalKeys.this::findCommonKey);
            runEndDoc = bounds.runEndDoc;
          }
          commonKey = batch.getLastDoc() < runEndDoc ? runKey : NO_KEY;
        } else if (bounds != null && bounds.tryLoad(batch)) {
          commonKey = findCommonKey(bounds.minimum, bounds.maximum);
        }
        if (commonKey != NO_KEY) {
          keys.setCommonKey(batch, commonKey);
          return;
        }
        if (bounds != null && isOrdered && !batch.isRange()) {
          readOrderedKeys(batch, bounds, keys);
          return;
        }
        int valueCount = column.readBatch(batch);
        convertBatch(valueCount);
        keys.setValues(column, valueCount);
        if (!column.isSingleValued()) {
          keys.removeDuplicates();
        }
      }

      private void convertBatch(int valueCount) {
        scratch = scratch.length < valueCount ? new double[valueCount] : scratch;
        convertValues(column.getValues(), valueCount, scratch);
      }

      // Finds how far the key of a document's block reaches, and reads only the blocks between.
      private void readOrderedKeys(DocumentBatch batch, BlockBounds blocks, BatchKeys keys) {
        int[] docs = batch.getDocs();
        int count = batch.getCount();
        long[] target = keys.resetToOnePerDocument(count);
        unknownDocs = ArrayUtil.growNoCopy(unknownDocs, count);
        int unknownCount = 0;
        for (int row = 0, end; row < count; row = end) {
          if (docs[row] >= runEndDoc) {
            runKey = blocks.findRun(docs[row], IntervalKeys.this::findCommonKey);
            runEndDoc = blocks.runEndDoc;
          }
          end = docs[count - 1] < runEndDoc ? count : row + 1;
          while (end < count && docs[end] < runEndDoc) {
            end++;
          }
          Arrays.fill(target, row, end, runKey);
          if (runKey == NO_KEY) {
            System.arraycopy(docs, row, unknownDocs, unknownCount, end - row);
            unknownCount += end - row;
          }
        }
        convertBatch(column.readBatch(unknownDocs, unknownCount));
        for (int row = 0, next = 0; next < unknownCount; row++) {
          target[row] = target[row] == NO_KEY ? column.getValues()[next++] : target[row];
        }
      }
    };
  }
}
