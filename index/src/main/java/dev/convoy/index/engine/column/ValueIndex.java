package dev.convoy.index.engine.column;

import org.apache.lucene.internal.hppc.IntArrayList;

/**
 * The indexes of a column's geo points, ordered so that close values are adjacent, and cut into
 * leaves with known bounds. The values themselves stay in the column, whose document index has no
 * bitmap.
 */
public interface ValueIndex {
  int LEAF_SIZE = 64;

  LongArray getOrder();

  /** Returns true only if every value of {@code leaf} matches. */
  default boolean matchesWholeLeaf(int leaf, ValuePredicate predicate) {
    return false;
  }

  /**
   * Adds the leaves that may hold a match to {@code leaves}. Stops once it has more than {@code
   * maxLeafCount}.
   */
  void findLeaves(ValuePredicate predicate, int maxLeafCount, IntArrayList leaves);
}
