package dev.convoy.index.engine.column;

import org.apache.lucene.search.DocIdSetIterator;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over documents and gives the index range of each one's values or positions.
 *
 * <p>One final class serves the three layouts of {@link DocumentIndex}, so that callers inline it.
 */
public final class ValueCursor extends DocIdSetIterator {
  private final @Nullable LongArray list;
  private final @Nullable RankBitmap bitmap;
  private final int from;
  private final int to;
  private final int documentCount;
  private int document = -1;
  private int start;
  private int end;

  ValueCursor(
      @Nullable LongArray list, @Nullable RankBitmap bitmap, int from, int to, int documentCount) {
    this.list = list;
    this.bitmap = bitmap;
    this.from = from;
    this.to = to;
    this.documentCount = documentCount;
    this.start = from;
    this.end = from;
  }

  /** Returns the index of the current document's first value. */
  public int getStart() {
    return start;
  }

  public int getValueCount() {
    return end - start;
  }

  /** Moves to {@code target}, in either direction, and returns whether it has a value. */
  public boolean advanceExact(int target) {
    boolean isBackward = target <= document;
    document = target;
    if (list != null) {
      start = findLowerBound(list, isBackward ? from : end, target);
      end = start < to && list.get(start) == target ? findEnd(list) : start;
      return end > start;
    }
    if (bitmap == null ? target >= to : !bitmap.contains(target)) {
      return false;
    }
    selectSingleValue();
    return true;
  }

  @Override
  public int advance(int target) {
    if (list != null) {
      return moveToValue(list, findLowerBound(list, end, target));
    }
    document = bitmap != null ? bitmap.findNext(target) : target < to ? target : -1;
    if (document < 0) {
      document = NO_MORE_DOCS;
    } else {
      selectSingleValue();
    }
    return document;
  }

  @Override
  public int nextDoc() {
    return list != null ? moveToValue(list, end) : advance(document + 1);
  }

  @Override
  public int docID() {
    return document;
  }

  @Override
  public long cost() {
    return documentCount;
  }

  private void selectSingleValue() {
    start = bitmap == null ? document : bitmap.getRank(document);
    end = start + 1;
  }

  private int moveToValue(LongArray documents, int index) {
    start = index;
    if (index == to) {
      end = to;
      document = NO_MORE_DOCS;
    } else {
      document = (int) documents.get(index);
      end = findEnd(documents);
    }
    return document;
  }

  private int findEnd(LongArray documents) {
    return documentCount == to - from
        ? start + 1
        : findLowerBound(documents, start + 1, document + 1);
  }

  private int findLowerBound(LongArray documents, int first, int target) {
    return findLowerBound(documents, first, to, target);
  }

  /** Returns the first index from {@code first} with a document >= target. */
  public static int findLowerBound(LongArray documents, int first, int to, int target) {
    return documents.findLowerBound(first, to, target);
  }
}
