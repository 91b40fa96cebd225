package dev.convoy.index.engine.column;

import org.jspecify.annotations.Nullable;

/**
 * Assigns a column's values, which are in document order, to documents. Without {@code list} and
 * {@code bitmap}, value {@code i} belongs to document {@code i}.
 *
 * @param documentCount the number of documents that have a value
 * @param list the document of each value
 * @param bitmap the documents that have a value, where none has several
 */
public record DocumentIndex(
    int documentCount, int valueCount, @Nullable LongArray list, @Nullable RankBitmap bitmap) {
  public boolean isSingleValued() {
    return documentCount == valueCount;
  }

  public ValueCursor openCursor() {
    return new ValueCursor(list, bitmap, 0, valueCount, documentCount);
  }

  /** Returns the number of values in the documents before {@code document}. */
  public int countValuesBefore(int document) {
    if (list != null) {
      return document == 0 ? 0 : list.findLowerBound(0, valueCount, document);
    }
    if (bitmap != null) {
      return document >>> 6 < bitmap.wordCount() ? bitmap.getRank(document) : valueCount;
    }
    return Math.min(document, valueCount);
  }

  /** Copies the document of each value to {@code target}. */
  public void copyTo(long[] target) {
    if (list != null) {
      list.copyTo(target, 0, valueCount);
    } else if (bitmap != null) {
      bitmap.copyTo(target);
    } else {
      for (int index = 0; index < valueCount; index++) {
        target[index] = index;
      }
    }
  }
}
