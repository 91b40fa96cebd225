package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.InvertedIndex;
import dev.convoy.index.engine.column.LongArray;

/** Builds a keyword column. */
final class KeywordColumnBuilder extends TermColumnBuilder {
  private final String name;

  private int[] ids = new int[0];

  KeywordColumnBuilder(String name) {
    this.name = name;
  }

  @Override
  void addTermId(int document, int id, int position) {
    int index = allocateValue(document);
    if (index == ids.length) {
      ids = GrowableArrays.ensureIndex(ids, index);
    }
    ids[index] = id;
  }

  @Override
  long getHeapBytes() {
    return super.getHeapBytes() + (long) Integer.BYTES * ids.length;
  }

  @Override
  int normalizeValues(int from, int to) {
    TermOrder.sortByComparison(terms.createView(), ids, from, to);
    int end = from + 1;
    for (int index = end; index < to; index++) {
      if (ids[index] != ids[end - 1]) {
        ids[end++] = ids[index];
      }
    }
    return end;
  }

  @Override
  Column createColumn(DocumentIndex documentIndex) {
    TermOrder order = terms.getOrder();
    int valueCount = documentIndex.valueCount();
    var statistics =
        new InvertedIndex.Statistics(
            order.getTerms().termCount(), documentIndex.documentCount(), valueCount, valueCount);
    var index = new TailInvertedIndex(order, statistics, ids, getDocuments(), null);
    return new Column(
        name, ColumnType.KEYWORD, documentIndex, new LongArray.OfInts(ids), null, index, null);
  }
}
