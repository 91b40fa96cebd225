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
  private Ranks ranks;
  private final boolean isDescending;
  private final long maxSize;
  private long sliceSize;

  /** The number of ranks that were skipped or taken. */
  private int offset;

  /** The numbers of ranks in the first slice, and in the largest that is worth reading. */
  record Limits(long firstSize, long maxSize) {}

  RankSlices(ValueOrder order, Ranks ranks, boolean isDescending, Limits limits) {
    this.order = order;
    this.ranks = ranks;
    this.isDescending = isDescending;
    this.sliceSize = Math.max(MIN_SLICE_SIZE, limits.firstSize);
    this.maxSize = limits.maxSize;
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

  /**
   * Drops most of the later values for which {@code isNeeded} fails. It must hold for a prefix of
   * the values, and for no others.
   */
  void dropUnneeded(LongPredicate isNeeded) {
    for (long size = MIN_SLICE_SIZE;
        size < Math.min(sliceSize, ranks.getCount() - offset);
        size *= GROWTH_FACTOR) {
      int end = offset + (int) size;
      if (!isNeeded.test(getValue(end))) {
        ranks =
            isDescending
                ? new Ranks(ranks.to() - end, ranks.to())
                : new Ranks(ranks.from(), ranks.from() + end);
        return;
      }
    }
  }

  boolean hasNext() {
    return offset < ranks.getCount();
  }

  Ranks getRemainingRanks() {
    return isDescending
        ? new Ranks(ranks.from(), ranks.to() - offset)
        : new Ranks(ranks.from() + offset, ranks.to());
  }

  long getNextValue() {
    return getValue(offset);
  }

  /** Returns null if the next slice is too large, or is not listed. */
  @Nullable Ranks takeSlice() {
    // A slice ends before the unlisted ranks, which the search may not need.
    Ranks remaining = getRemainingRanks();
    int listedCount =
        isDescending
            ? remaining.to() - order.unlisted().to()
            : order.unlisted().from() - remaining.from();
    int size = (int) Math.min(sliceSize, remaining.getCount());
    size = listedCount > 0 ? Math.min(size, listedCount) : size;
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
