package dev.convoy.index.search.aggregation;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.SearchBudget;
import java.util.List;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.PriorityQueue;

/**
 * Counts one segment's documents by the ordinals of a keyword column. The segments' terms are then
 * merged in ascending order, which reads each dictionary sequentially and needs no hash table.
 */
final class TermCounts {
  /** Counters are allocated in pages, so that a few matches do not pay for a million terms. */
  private static final int PAGE_SIZE = 256;

  private final InvertedIndex terms;
  private final ColumnValues values;
  private final SearchBudget budget;
  private final int[][] pages;

  TermCounts(Column column, ColumnValues values, SearchBudget budget) {
    this.terms = Objects.requireNonNull(column.terms());
    this.values = values;
    this.budget = budget;
    this.pages = new int[Math.ceilDiv(terms.getStatistics().termCount(), PAGE_SIZE)][];
  }

  /** Passes each distinct term, which is valid only during the call, and its document count. */
  static void mergeSegments(List<TermCounts> segments, ObjLongConsumer<BytesRef> visitor) {
    PriorityQueue<Cursor> queue =
        new PriorityQueue<>(segments.size()) {
          @Override
          protected boolean lessThan(Cursor left, Cursor right) {
            return left.term.compareTo(right.term) < 0;
          }
        };
    for (TermCounts segment : segments) {
      Cursor cursor = segment.new Cursor();
      if (cursor.nextTerm()) {
        queue.add(cursor);
      }
    }
    var term = new BytesRefBuilder();
    while (queue.size() > 0) {
      term.copyBytes(queue.top().term);
      long documentCount = 0;
      do {
        documentCount += queue.top().documentCount;
        if (queue.top().nextTerm()) {
          queue.updateTop();
        } else {
          queue.pop();
        }
      } while (queue.size() > 0 && queue.top().term.bytesEquals(term.get()));
      visitor.accept(term.get(), documentCount);
    }
  }

  void addDocuments(int[] docs, int docCount) {
    int valueCount = values.readBatch(docs, docCount);
    long[] ids = values.getValues();
    for (int i = 0; i < valueCount; i++) {
      int ordinal = terms.getOrdinal((int) ids[i]);
      int[] page = pages[ordinal / PAGE_SIZE];
      if (page == null) {
        budget.reserveBytes((long) Integer.BYTES * PAGE_SIZE);
        page = new int[PAGE_SIZE];
        pages[ordinal / PAGE_SIZE] = page;
      }
      // A keyword column holds each of a document's terms once.
      page[ordinal % PAGE_SIZE]++;
    }
  }

  /** Steps through the terms that have documents. */
  private final class Cursor {
    private final InvertedIndex.TermReader reader = terms.openTermReader();
    private int ordinal = -1;
    BytesRef term = new BytesRef();
    int documentCount;

    boolean nextTerm() {
      while (++ordinal / PAGE_SIZE < pages.length) {
        int[] page = pages[ordinal / PAGE_SIZE];
        if (page == null) {
          ordinal += PAGE_SIZE - 1;
          continue;
        }
        if (ordinal % PAGE_SIZE == 0) {
          budget.checkDeadline();
        }
        documentCount = page[ordinal % PAGE_SIZE];
        if (documentCount > 0) {
          term = reader.readTerm(terms.getId(ordinal));
          return true;
        }
      }
      return false;
    }
  }
}
