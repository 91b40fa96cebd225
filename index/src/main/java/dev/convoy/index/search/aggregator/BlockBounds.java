package dev.convoy.index.search.aggregator;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.search.common.DocumentBatch;
import java.util.function.LongBinaryOperator;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** Bounds the values of a batch by the bounds of its column's blocks, without reading them. */
final class BlockBounds {
  /** Reading a block's bounds costs about as much as reading this many values. */
  private static final int MIN_VALUES_PER_BLOCK = 16;

  private final ValueBounds bounds;
  private final int maxDoc;
  long minimum;
  long maximum;
  int runEndDoc;

  private BlockBounds(ValueBounds bounds, int maxDoc) {
    this.maxDoc = maxDoc;
    this.bounds = bounds;
  }

  /** Returns null unless each document of the segment has a value. */
  static @Nullable BlockBounds open(ValueSource source, LeafReaderContext leaf) {
    Column column = source.findColumn(leaf);
    ValueBounds bounds = column == null ? null : column.bounds();
    if (column == null
        || bounds == null
        || source.convertsIntegers()
        || column.documents().documentCount() < leaf.reader().maxDoc()) {
      return null;
    }
    return new BlockBounds(
        new ValueBounds(
            bounds.minimum(),
            bounds.maximum(),
            bounds.blockShift(),
            bounds.blockMinimums().openScanner(),
            bounds.blockMaximums().openScanner(),
            bounds.blockDocumentCounts()),
        leaf.reader().maxDoc());
  }

  /**
   * For descending values, returns the common key of the blocks from that of {@code doc} up to
   * {@link #runEndDoc}, which it sets. A block without a common key is a run of its own.
   */
  long findRun(int doc, LongBinaryOperator findCommonKey) {
    int last = doc >>> bounds.blockShift();
    int blockCount = ((maxDoc - 1) >>> bounds.blockShift()) + 1;
    long first = bounds.getMaximum(last);
    long key = findCommonKey.applyAsLong(bounds.getMinimum(last), first);
    int step = key == IntervalKeys.NO_KEY ? 0 : 1;
    for (boolean grows = true; step > 0; step = grows ? 2 * step : step / 2) {
      boolean isInRun =
          step < blockCount - last
              && findCommonKey.applyAsLong(bounds.getMinimum(last + step), first) == key;
      last += isInRun ? step : 0;
      grows &= isInRun;
    }
    runEndDoc = (int) Math.min(maxDoc, (last + 1L) << bounds.blockShift());
    return key;
  }

  /** Sets {@link #minimum} and {@link #maximum}. Returns false if the batch is too sparse. */
  boolean tryLoad(DocumentBatch batch) {
    int first = batch.getFirstDoc() >>> bounds.blockShift();
    int last = batch.getLastDoc() >>> bounds.blockShift();
    if ((last - first + 1) * MIN_VALUES_PER_BLOCK > batch.getCount()) {
      return false;
    }
    minimum = Long.MAX_VALUE;
    maximum = Long.MIN_VALUE;
    for (int block = first; block <= last; block++) {
      minimum = Math.min(minimum, bounds.getMinimum(block));
      maximum = Math.max(maximum, bounds.getMaximum(block));
    }
    return true;
  }
}
