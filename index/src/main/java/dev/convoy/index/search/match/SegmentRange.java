package dev.convoy.index.search.match;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import org.apache.lucene.index.LeafReaderContext;

/**
 * The documents from {@code startDoc} up to {@code endDoc}, exclusive, of one segment.
 *
 * @param neededMatchCount about how many matches the search reads before it stops. It only selects
 *     between an index, which yields all matches at once, and a scan.
 */
public record SegmentRange(
    LeafReaderContext leaf, int startDoc, int endDoc, long neededMatchCount, SearchBudget budget) {
  /** Creates a range all of whose matches are needed. */
  public SegmentRange(LeafReaderContext leaf, int startDoc, int endDoc, SearchBudget budget) {
    this(leaf, startDoc, endDoc, Integer.MAX_VALUE, budget);
  }

  public int getSize() {
    return endDoc - startDoc;
  }

  /** Tests each value of {@code field} in a window. */
  DocumentBits openValueBits(String field, ValuePredicate predicate) {
    Column column = ColumnValues.findColumn(leaf.reader(), field);
    return new ColumnScan(
        new ColumnValues(leaf.reader(), field, budget),
        column == null ? null : column.bounds(),
        prepareTest(predicate));
  }

  /** Returns every document of the range. */
  DocumentSource openSource() {
    return new DocumentSource() {
      private int nextDoc = startDoc;

      @Override
      public int readBatch(int[] docs, int maxCount) {
        int count = Math.min(maxCount, endDoc - nextDoc);
        for (int i = 0; i < count; i++) {
          docs[i] = nextDoc + i;
        }
        nextDoc += count;
        return count;
      }

      @Override
      public int countRemaining() {
        return endDoc - nextDoc;
      }

      @Override
      public boolean isRemaining(int doc) {
        return doc >= nextDoc && doc < endDoc;
      }
    };
  }

  /**
   * Returns a filter for the documents with a value of {@code field} that satisfies the predicate.
   */
  DocumentFilter openValueFilter(String field, ValuePredicate predicate) {
    var column = new ColumnValues(leaf.reader(), field, budget);
    ValuePredicate test = prepareTest(predicate);
    DocumentFilter filter = (docs, count) -> column.retainMatches(docs, count, test);
    return column.isDerived() ? new DocumentFilter.Expensive(filter) : filter;
  }

  /** A small range would not repay building a bit set. */
  private ValuePredicate prepareTest(ValuePredicate predicate) {
    return getSize() > ColumnValues.BATCH_SIZE ? Members.create(predicate, budget) : predicate;
  }
}
