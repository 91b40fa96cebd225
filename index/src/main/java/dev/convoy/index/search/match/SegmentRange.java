package dev.convoy.index.search.match;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import java.util.function.LongPredicate;
import org.apache.lucene.index.LeafReaderContext;

/** The documents from {@code startDoc} up to {@code endDoc}, exclusive, of one segment. */
public record SegmentRange(LeafReaderContext leaf, int startDoc, int endDoc, SearchBudget budget) {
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
    };
  }

  /**
   * Returns a filter for the documents with a value of {@code field} that satisfies the predicate.
   */
  DocumentFilter openValueFilter(String field, LongPredicate predicate) {
    var column = new ColumnValues(leaf.reader(), field, budget);
    return (docs, count) -> {
      int valueCount = column.readBatch(docs, count);
      long[] values = column.getValues();
      int[] rows = column.getRows();
      int matchCount = 0;
      int lastMatchedRow = -1;
      for (int i = 0; i < valueCount; i++) {
        if (predicate.test(values[i]) && rows[i] != lastMatchedRow) {
          lastMatchedRow = rows[i];
          docs[matchCount++] = docs[lastMatchedRow];
        }
      }
      return matchCount;
    };
  }
}
