package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.ValueBounds;
import java.util.Arrays;

/** Builds a numeric, sequence number or geo point column. */
final class NumberColumnBuilder extends ColumnBuilder {
  private final String name;
  private final ColumnType type;
  private final NarrowArray values = new NarrowArray(/* isSigned= */ true);
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;

  NumberColumnBuilder(String name, ColumnType type) {
    this.name = name;
    this.type = type;
  }

  void addValue(int document, long value) {
    values.set(allocateValue(document), value);
    minimum = Math.min(minimum, value);
    maximum = Math.max(maximum, value);
  }

  @Override
  long getHeapBytes() {
    return super.getHeapBytes() + values.getHeapBytes();
  }

  @Override
  int normalizeValues(int from, int to) {
    NarrowArray.View view = values.createView();
    long[] sorted = new long[to - from];
    Arrays.setAll(sorted, index -> view.get(from + index));
    Arrays.sort(sorted);
    for (int index = from; index < to; index++) {
      values.set(index, sorted[index - from]);
    }
    return to;
  }

  @Override
  Column createColumn(DocumentIndex documentIndex) {
    ValueBounds bounds =
        type == ColumnType.GEO_POINT
            ? null
            : ValueBounds.ofSingleBlock(minimum, maximum, documentIndex.documentCount());
    return new Column(name, type, documentIndex, values.createView(), bounds, null);
  }
}
