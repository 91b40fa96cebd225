package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RankBitmap;
import dev.convoy.index.engine.column.ValueOrder;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import java.io.IOException;
import java.util.Arrays;

/** Turns unordered indexes of a column's values into the documents of a range that have them. */
final class ValueIndexCollector implements ValueOrder.IndexConsumer {
  /** Collecting more takes longer than a trial may. */
  private static final int MAX_TRIAL_COUNT = 1 << 16;

  private final DocumentIndex documents;
  private final SegmentRange range;
  private final boolean isIdentity;

  /** The value indexes of {@link #range}, in place of documents. */
  private final SegmentRange indexRange;

  private final DocumentSet.Builder indexes;
  private int batchCount;

  /** {@code expectedCount} includes the indexes outside {@code range}. */
  ValueIndexCollector(DocumentIndex documents, SegmentRange range, long expectedCount) {
    if (expectedCount > MAX_TRIAL_COUNT) {
      range.budget().abortTrial();
    }
    this.documents = documents;
    this.range = range;
    isIdentity = documents.list() == null && documents.bitmap() == null;
    indexRange =
        isIdentity
            ? range
            : new SegmentRange(
                range.leaf(),
                documents.countValuesBefore(range.startDoc()),
                range.endDoc() == range.leaf().reader().maxDoc()
                    ? documents.valueCount()
                    : documents.countValuesBefore(range.endDoc()),
                range.budget());
    indexes = new DocumentSet.Builder(indexRange, Float.NaN);
    indexes.expectUnordered(expectedCount * indexRange.getSize() / documents.valueCount());
  }

  @Override
  public void acceptIndexes(int[] batch, int count) {
    if (++batchCount % ColumnValues.BATCH_SIZE == 0) {
      range.budget().checkDeadline();
    }
    int start = indexRange.startDoc();
    int size = indexRange.getSize();
    int keptCount = count;
    if (start > 0 || size < documents.valueCount()) {
      keptCount = 0;
      for (int i = 0; i < count; i++) {
        int offset = batch[i] - start;
        batch[keptCount] = batch[i];
        keptCount += (~offset & (offset - size)) >>> 31;
      }
    }
    indexes.addDocuments(batch, keptCount);
  }

  /** Ends the collection, and passes the indexes on in ascending batches. */
  void visitIndexes(ValueOrder.IndexConsumer consumer) throws IOException {
    int[] copy = new int[ColumnValues.BATCH_SIZE];
    indexes
        .buildUnordered()
        .visitBatches(
            0,
            Integer.MAX_VALUE,
            new DocumentBatch(),
            batch -> {
              System.arraycopy(batch.getDocs(), 0, copy, 0, batch.getCount());
              consumer.acceptIndexes(copy, batch.getCount());
            });
  }

  /** Ends the collection. */
  DocumentSet buildDocuments() throws IOException {
    if (isIdentity) {
      return indexes.buildUnordered();
    }
    var builder = new DocumentSet.Builder(range, Float.NaN);
    RankBitmap bitmap = documents.bitmap();
    LongArray list = documents.list() == null ? null : documents.list().openScanner();
    long[] listed = new long[list == null ? 0 : ColumnValues.BATCH_SIZE];
    visitIndexes(
        (batch, count) -> {
          if (bitmap != null) {
            bitmap.selectBits(batch, count);
          } else if (list != null) {
            list.gather(batch, count, listed);
            Arrays.setAll(batch, i -> (int) listed[i]);
          }
          builder.addDocuments(batch, count);
        });
    // Several values of one document repeat it.
    return documents.isSingleValued() ? builder.build() : builder.buildUnordered();
  }
}
