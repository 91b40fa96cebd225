package dev.convoy.index.engine.column;

import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.search.DocIdSetIterator;

/** Presents {@link ValueBounds} as a skip index with one level. */
final class BoundsSkipper extends DocValuesSkipper {
  private final ValueBounds bounds;
  private final int documentCount;
  private final int maxDoc;
  private int block;
  private int firstDocument = -1;
  private int lastDocument = -1;

  BoundsSkipper(ValueBounds bounds, int documentCount, int maxDoc) {
    this.bounds = bounds;
    this.documentCount = documentCount;
    this.maxDoc = maxDoc;
  }

  @Override
  public void advance(int target) {
    int shift = bounds.blockShift();
    for (int next = target; next < maxDoc; next = lastDocument + 1) {
      block = next >>> shift;
      firstDocument = block << shift;
      lastDocument = (int) Math.min(maxDoc, (block + 1L) << shift) - 1;
      if (docCount(0) > 0) {
        return;
      }
    }
    firstDocument = DocIdSetIterator.NO_MORE_DOCS;
    lastDocument = DocIdSetIterator.NO_MORE_DOCS;
  }

  @Override
  public int numLevels() {
    return 1;
  }

  @Override
  public int minDocID(int level) {
    return firstDocument;
  }

  @Override
  public int maxDocID(int level) {
    return lastDocument;
  }

  @Override
  public long minValue(int level) {
    return bounds.blockMinimums().get(block);
  }

  @Override
  public long minValue() {
    return bounds.minimum();
  }

  @Override
  public long maxValue(int level) {
    return bounds.blockMaximums().get(block);
  }

  @Override
  public long maxValue() {
    return bounds.maximum();
  }

  @Override
  public int docCount(int level) {
    return (int) bounds.blockDocumentCounts().get(block);
  }

  @Override
  public int docCount() {
    return documentCount;
  }
}
