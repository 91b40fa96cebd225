package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.DocumentIndex;
import dev.convoy.index.engine.column.LongArray;
import org.jspecify.annotations.Nullable;

/** Appends one field's values in document order. Not thread-safe. */
abstract class ColumnBuilder {
  /** The document of each value. Null while value {@code i} belongs to document {@code i}. */
  private @Nullable NarrowArray documents;

  private int valueCount;
  private int documentCount;
  private int lastDocument = -1;

  /** The index of the first value that {@link #normalizeValues} may still reorder. */
  private int unfinishedStart;

  private @Nullable Column column;

  /** Returns an immutable view. Must be called between documents. */
  final Column buildColumn() {
    if (column == null) {
      finishDocument();
      LongArray list = documents == null ? null : documents.createView();
      column = createColumn(new DocumentIndex(documentCount, valueCount, list, null));
    }
    return column;
  }

  long getHeapBytes() {
    return documents == null ? 0 : documents.getHeapBytes();
  }

  /** Returns the index at which the caller stores the document's next value. */
  final int allocateValue(int document) {
    column = null;
    if (document != lastDocument) {
      finishDocument();
      lastDocument = document;
      documentCount++;
    }
    if (documents == null && document != valueCount) {
      documents = createIdentity(valueCount);
    }
    if (documents != null) {
      documents.set(valueCount, document);
    }
    return valueCount++;
  }

  final int getLastDocument() {
    return lastDocument;
  }

  /** Orders the several values of one document. Returns their end after removing duplicates. */
  abstract int normalizeValues(int from, int to);

  abstract Column createColumn(DocumentIndex documentIndex);

  private static NarrowArray createIdentity(int count) {
    var identity = new NarrowArray(/* isSigned= */ false);
    for (int index = 0; index < count; index++) {
      identity.set(index, index);
    }
    return identity;
  }

  private void finishDocument() {
    if (valueCount - unfinishedStart > 1) {
      valueCount = normalizeValues(unfinishedStart, valueCount);
    }
    unfinishedStart = valueCount;
  }
}
