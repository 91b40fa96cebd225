package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.ValueBounds;
import java.util.Arrays;

/** Builds a numeric, sequence number or geo point column. */
final class NumberColumnBuilder extends ColumnBuilder {
  private final String name;
  private final ColumnType type;
  private long[] values = new long[0];
  private long minimum = Long.MAX_VALUE;
  private long maximum = Long.MIN_VALUE;

  NumberColumnBuilder(String name, ColumnType type) {
    this.name = name;
    this.type = type;
  }

  void addValue(int document, long value) {
    int index = allocateValue(document);
    if (index == values.length) {
      values = GrowableArrays.ensureIndex(values, index);
    }
    values[index] = value;
    minimum = Math.min(minimum, value);
    maximum = Math.max(maximum, value);
  }

  @Override
  long getHeapBytes() {
    return super.getHeapBytes() + (long) Long.BYTES * values.length;
  }

  @Override
  int normalizeValues(int from, int to) {
    Arrays.sort(values, from, to);
    return to;
  }

  @Override
  Column createColumn(DocumentIndex documentIndex) {
    ValueBounds bounds =
        type == ColumnType.GEO_POINT
            ? null
            : ValueBounds.ofSingleBlock(minimum, maximum, documentIndex.documentCount());
    return new Column(name, type, documentIndex, new LongArray.OfLongs(values), bounds, null, null);
  }
}
