package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RadixSort;
import dev.convoy.index.engine.column.ValueIndex;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.engine.segment.encoding.ArrayWriter;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;
import org.apache.lucene.internal.hppc.IntArrayList;

/**
 * An index over a column of integers, in ascending order of value.
 *
 * @param boundaries the first value of each leaf, then the largest value
 */
record SortedValues(LongArray order, int leafCount, LongArray boundaries) implements ValueIndex {
  /** With fewer possible values, a term is frequent enough for a scan to find its matches soon. */
  private static final int MIN_VALUE_SPAN = 4_096;

  static boolean isWorthWriting(ValueBuffer buffer) {
    return hasSpan(buffer, MIN_VALUE_SPAN);
  }

  static boolean hasSpan(ValueBuffer buffer, long minSpan) {
    LongSummaryStatistics span = Arrays.stream(buffer.values, 0, buffer.count).summaryStatistics();
    return Long.compareUnsigned(span.getMax() - span.getMin(), minSpan) >= 0;
  }

  static SortedValues read(ByteReader metadata, Supplier<LongArray> arrays) {
    return new SortedValues(arrays.get(), metadata.readVarInt(), arrays.get());
  }

  static void write(ValueBuffer buffer, ByteWriter metadata, ArrayWriter arrays)
      throws IOException {
    long[] keys = new long[buffer.count];
    int[] order = new int[buffer.count];
    for (int index = 0; index < order.length; index++) {
      keys[index] = buffer.values[index] ^ Long.MIN_VALUE;
      order[index] = index;
    }
    RadixSort.sortByKey(keys, order, 0);
    new LongArray.OfInts(order).copyTo(buffer.scratchValues, 0, order.length);
    arrays.writeArray(buffer.scratchValues, order.length);

    int leafCount = Math.ceilDiv(order.length, LEAF_SIZE);
    long[] boundaries = new long[leafCount + 1];
    Arrays.setAll(
        boundaries, leaf -> buffer.values[order[Math.min(leaf * LEAF_SIZE, order.length - 1)]]);
    metadata.writeVarLong(leafCount);
    arrays.writeArray(boundaries, boundaries.length);
  }

  @Override
  public LongArray getOrder() {
    return order;
  }

  @Override
  public void findLeaves(ValuePredicate predicate, int maxLeafCount, IntArrayList leaves) {
    findLeaves(0, leafCount, predicate, maxLeafCount, leaves);
  }

  private void findLeaves(
      int from, int to, ValuePredicate predicate, int maxLeafCount, IntArrayList leaves) {
    if (leaves.size() > maxLeafCount
        || !predicate.mayMatchBetween(boundaries.get(from), boundaries.get(to))) {
      return;
    }
    if (to - from == 1) {
      leaves.add(from);
    } else {
      int middle = (from + to) >>> 1;
      findLeaves(from, middle, predicate, maxLeafCount, leaves);
      findLeaves(middle, to, predicate, maxLeafCount, leaves);
    }
  }
}
