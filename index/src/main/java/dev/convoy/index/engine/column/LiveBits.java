package dev.convoy.index.engine.column;

import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** The live documents of a leaf with deletions. */
public interface LiveBits extends Bits {
  /**
   * Returns the deleted documents in ascending order, or null if testing {@code testCount}
   * documents with {@link #get} is cheaper. The caller must not modify the array.
   */
  int @Nullable [] listDeletedDocuments(int testCount);
}
