package dev.convoy.index.engine.column;

import org.apache.lucene.internal.hppc.IntArrayList;

/**
 * The indexes of a column's geo points, ordered so that close points are adjacent, and cut into
 * leaves with known bounds. The points themselves stay in the column, whose document index has no
 * bitmap.
 */
public interface ValueIndex {
  int LEAF_SIZE = 64;

  /** The leaves all of whose points match a predicate, and those that may hold a match. */
  record Leaves(IntArrayList whole, IntArrayList partial) {
    public Leaves() {
      this(new IntArrayList(), new IntArrayList());
    }

    public int getCount() {
      return whole.size() + partial.size();
    }

    /** Adds the leaves from {@code from} up to {@code to}. */
    public void addLeaves(int from, int to, boolean isWhole) {
      for (int leaf = from; leaf < to; leaf++) {
        (isWhole ? whole : partial).add(leaf);
      }
    }
  }

  LongArray getOrder();

  /** May stop once it has found more than {@code maxLeafCount} leaves. */
  Leaves findLeaves(ValuePredicate predicate, int maxLeafCount);

  /** Visits the value indexes in {@code leaves} of a column with {@code valueCount} values. */
  default void visitLeaves(IntArrayList leaves, int valueCount, ValueOrder.IndexConsumer consumer) {
    LongArray order = getOrder().openScanner();
    int[] indexes = new int[LEAF_SIZE];
    for (int index = 0; index < leaves.size(); index++) {
      int from = leaves.get(index) * LEAF_SIZE;
      int count = Math.min(LEAF_SIZE, valueCount - from);
      order.copyRange(from, count, indexes);
      consumer.acceptIndexes(indexes, count);
    }
  }
}
