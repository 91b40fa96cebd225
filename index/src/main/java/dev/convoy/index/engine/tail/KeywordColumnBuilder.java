package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.InvertedIndex;

/** Builds a keyword column. */
final class KeywordColumnBuilder extends TermColumnBuilder {
  private final String name;

  private final NarrowArray ids = new NarrowArray(/* isSigned= */ false);

  KeywordColumnBuilder(String name) {
    this.name = name;
  }

  @Override
  void addTermId(int document, int id) {
    ids.set(allocateValue(document), id);
  }

  @Override
  long getHeapBytes() {
    return super.getHeapBytes() + ids.getHeapBytes();
  }

  @Override
  int normalizeValues(int from, int to) {
    int[] sorted = new int[to - from];
    ids.createView().copyRange(from, sorted.length, sorted);
    TermOrder.sortByComparison(terms.createView(), sorted, 0, sorted.length);
    int end = from;
    for (int index = 0; index < sorted.length; index++) {
      if (index == 0 || sorted[index] != sorted[index - 1]) {
        ids.set(end++, sorted[index]);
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
    NarrowArray.View view = ids.createView();
    var index = new TailInvertedIndex(order, statistics, view, documentIndex.list(), null);
    return new Column(name, ColumnType.KEYWORD, documentIndex, view, null, index);
  }
}
