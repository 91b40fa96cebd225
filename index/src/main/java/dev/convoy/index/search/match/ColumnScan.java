package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Finds the documents with a matching value by testing the blocks that their bounds leave open. */
final class ColumnScan implements DocumentBits {
  private final ColumnValues column;
  private final @Nullable ValueBounds bounds;
  private final ValuePredicate predicate;
  private final DocumentBatch batch = new DocumentBatch();
  private int[] indexes = IntsRef.EMPTY_INTS;

  ColumnScan(ColumnValues column, @Nullable ValueBounds bounds, ValuePredicate predicate) {
    this.column = column;
    this.bounds = bounds;
    this.predicate = predicate;
  }

  @Override
  public void setBits(int from, int to, long[] words) {
    for (int start = from; start < to; start += batch.getCount()) {
      batch.setRange(
          start, Math.min(to - start, ColumnValues.BATCH_SIZE - start % ColumnValues.BATCH_SIZE));
      int offset = start - Words.getBase(from);
      if (bounds != null) {
        int block = start >>> bounds.blockShift();
        long minimum = bounds.getMinimum(block);
        long maximum = bounds.getMaximum(block);
        if (minimum > maximum || !predicate.mayMatchBetween(minimum, maximum)) {
          continue;
        }
        if (column.hasOneValuePerDocument() && predicate.matchesAllBetween(minimum, maximum)) {
          new FixedBitSet(words, words.length << 6).set(offset, offset + batch.getCount());
          continue;
        }
      }
      testBatch(offset, words);
    }
  }

  private void testBatch(int offset, long[] words) {
    int valueCount = column.readBatch(batch);
    long[] values = column.getValues();
    if (predicate instanceof ValuePredicate.Range range
        && column.hasOneValuePerDocument()
        && (offset | valueCount) % Long.SIZE == 0) {
      for (int index = 0; index < valueCount; index += Long.SIZE) {
        words[(offset + index) >>> 6] |= range.testWord(values, index);
      }
      return;
    }
    indexes = ArrayUtil.growNoCopy(indexes, valueCount);
    int matchCount = predicate.selectMatches(values, valueCount, indexes);
    int[] rows = column.getRows();
    for (int i = 0; i < matchCount; i++) {
      int bit = offset + rows[indexes[i]];
      words[bit >>> 6] |= 1L << bit;
    }
  }
}
