package dev.convoy.index.search;

import dev.convoy.index.mapping.Mapping;
import java.io.IOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.jspecify.annotations.Nullable;

/** The {@code @timestamp} column of one segment. It relies on random access to doc values. */
final class SegmentTimestamps {
  private final LeafReader reader;
  private final long min;
  private final long max;
  private final boolean isDense;
  private final boolean isSorted;
  private @Nullable SortedNumericDocValues values;

  SegmentTimestamps(LeafReader reader) throws IOException {
    DocValuesSkipper bounds = reader.getDocValuesSkipper(Mapping.TIMESTAMP_FIELD);
    this.reader = reader;
    this.min = bounds == null ? Long.MAX_VALUE : bounds.minValue();
    this.max = bounds == null ? Long.MIN_VALUE : bounds.maxValue();
    this.isDense = bounds != null && bounds.docCount() == reader.maxDoc();
    this.isSorted = reader.getMetaData().sort() != null;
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
  int countAbove(long limit) throws IOException {
    if (limit >= max || limit < min) {
      return limit >= max ? 0 : reader.maxDoc();
    }
    int low = 0;
    int high = reader.maxDoc();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (hasValueWithin(middle, limit + 1, Long.MAX_VALUE)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Like {@link #countAbove}, but includes the documents at {@code limit}. */
  int countAtOrAbove(long limit) throws IOException {
    return limit <= min ? reader.maxDoc() : countAbove(limit - 1);
  }

  boolean hasValueWithin(int doc, long rangeMin, long rangeMax) throws IOException {
    if (values == null) {
      values = DocValues.getSortedNumeric(reader, Mapping.TIMESTAMP_FIELD);
    }
    for (int count = values.advanceExact(doc) ? values.docValueCount() : 0; count > 0; count--) {
      long value = values.nextValue();
      if (value >= rangeMin) {
        return value <= rangeMax;
      }
    }
    return false;
  }
}
