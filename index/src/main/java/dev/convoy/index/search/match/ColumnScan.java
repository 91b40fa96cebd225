package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRef;

/** Finds the documents with a matching value by testing every value of a column. */
final class ColumnScan implements DocumentBits {
  private final ColumnValues column;
  private final ValuePredicate predicate;
  private final DocumentBatch batch = new DocumentBatch();
  private int[] indexes = IntsRef.EMPTY_INTS;

  ColumnScan(ColumnValues column, ValuePredicate predicate) {
    this.column = column;
    this.predicate = predicate;
  }

  @Override
  public void setBits(int from, int to, long[] words) {
    for (int start = from; start < to; start += batch.getCount()) {
      batch.setRange(
          start, Math.min(to - start, ColumnValues.BATCH_SIZE - start % ColumnValues.BATCH_SIZE));
      int valueCount = column.readBatch(batch);
      indexes = ArrayUtil.growNoCopy(indexes, valueCount);
      int matchCount = predicate.selectMatches(column.getValues(), valueCount, indexes);
      int[] rows = column.getRows();
      int offset = start - Words.getBase(from);
      for (int i = 0; i < matchCount; i++) {
        int bit = offset + rows[indexes[i]];
        words[bit >>> 6] |= 1L << bit;
      }
    }
  }
}
