package dev.convoy.index.search;

import dev.convoy.index.engine.column.ValueOrder;
import dev.convoy.index.engine.column.ValueOrder.Ranks;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Cuts a range of a {@link ValueOrder} into growing slices, in the direction of a sort. */
final class RankSlices {
  private static final int MIN_SLICE_SIZE = 16;
  private static final int GROWTH_FACTOR = 4;

  private final ValueOrder order;
  private final Ranks ranks;
  private final boolean isDescending;
  private long sliceSize;

  /** The number of ranks that were skipped or taken. */
  private int offset;

  RankSlices(ValueOrder order, Ranks ranks, boolean isDescending, long firstSliceSize) {
    this.order = order;
    this.ranks = ranks;
    this.isDescending = isDescending;
    this.sliceSize = Math.max(MIN_SLICE_SIZE, firstSliceSize);
  }

  /** {@code isSkipped} must hold for a prefix of the values, and for no others. */
  void skipWhile(LongPredicate isSkipped) {
    int high = hasNext() && isSkipped.test(getNextValue()) ? ranks.getCount() : offset;
    while (offset < high) {
      int middle = (offset + high) >>> 1;
      if (isSkipped.test(getValue(middle))) {
        offset = middle + 1;
      } else {
        high = middle;
      }
    }
  }

  boolean hasNext() {
    return offset < ranks.getCount();
  }

  long getNextValue() {
    return getValue(offset);
  }

  /** Returns null if the next slice would exceed {@code maxSize}, or is not listed. */
  @Nullable Ranks takeSlice(long maxSize) {
    int size = (int) Math.min(sliceSize, ranks.getCount() - offset);
    int from = isDescending ? ranks.to() - offset - size : ranks.from() + offset;
    var slice = new Ranks(from, from + size);
    offset += size;
    sliceSize *= GROWTH_FACTOR;
    return size <= maxSize && order.isListed(slice) ? slice : null;
  }

  private long getValue(int distance) {
    return order.getValue(isDescending ? ranks.to() - 1 - distance : ranks.from() + distance);
  }
}
