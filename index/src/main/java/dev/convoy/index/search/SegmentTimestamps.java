package dev.convoy.index.search;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValueBounds;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.index.search.common.ColumnValues;
import java.util.Objects;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/** The {@code @timestamp} column of one segment. */
final class SegmentTimestamps {
  final LeafReaderContext leaf;
  final long min;
  final long max;
  private final boolean isDense;
  private final boolean isSorted;
  private final @Nullable Column column;

  SegmentTimestamps(LeafReaderContext leaf) {
    LeafReader reader = leaf.reader();
    this.column = ColumnValues.findColumn(reader, Mapping.TIMESTAMP_FIELD);
    ValueBounds bounds = column == null ? null : column.bounds();
    this.leaf = leaf;
    this.min = bounds == null ? Long.MAX_VALUE : bounds.minimum();
    this.max = bounds == null ? Long.MIN_VALUE : bounds.maximum();
    this.isDense =
        column != null && bounds != null && column.documents().documentCount() == reader.maxDoc();
    this.isSorted = isDense && reader.getMetaData().sort() != null;
  }

  /** Returns whether each document has one timestamp, and the timestamps descend. */
  boolean isSorted() {
    return isSorted;
  }

  /** Returns whether each document has a timestamp. */
  boolean isDense() {
    return isDense;
  }

  boolean mayIntersect(long rangeMin, long rangeMax) {
    return rangeMin <= max && rangeMax >= min;
  }

  boolean isWithin(long rangeMin, long rangeMax) {
    return isDense && rangeMin <= min && rangeMax >= max;
  }

  /** Returns the number of leading documents of a sorted segment that are above {@code limit}. */
  int countAbove(long limit) {
    if (limit >= max || limit < min) {
      return limit >= max ? 0 : leaf.reader().maxDoc();
    }
    int low = 0;
    int high = leaf.reader().maxDoc();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Objects.requireNonNull(column).values().get(middle) > limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Like {@link #countAbove}, but includes the documents at {@code limit}. */
  int countAtOrAbove(long limit) {
    return limit <= min ? leaf.reader().maxDoc() : countAbove(limit - 1);
  }
}
