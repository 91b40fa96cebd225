package dev.convoy.index.engine.segment;

import static dev.convoy.index.engine.column.ValueOrder.LEAF_SIZE;

import dev.convoy.index.engine.column.ColumnType;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.RadixSort;
import dev.convoy.index.engine.column.ValueOrder;
import dev.convoy.index.engine.segment.encoding.ArrayWriter;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import java.io.IOException;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.function.Supplier;

/** Writes and reads the {@link ValueOrder} of a numeric column, in hot and sealed segments. */
final class ValueOrderFormat {
  /** With fewer possible values, an integer is rarely an identifier. */
  static final int MIN_IDENTIFIER_SPAN = 4_096;

  /** A scan of fewer values is about as fast as a search of the order. */
  private static final int MIN_VALUE_COUNT = 4_096;

  /** The smallest and the largest eighth are always listed: selective ranges mostly lie there. */
  private static final int LISTED_FRACTION = 8;

  /** Among this many values, the average one is frequent enough for a scan. */
  private static final int MAX_UNLISTED_DISTINCT_COUNT = 1_024;

  /** From this many indexes per value on, gaps are smaller than the indexes themselves. */
  private static final int MIN_MEAN_LIST_LENGTH = 16;

  private final ValueBuffer buffer;
  private final int[] order;

  /** Equal exactly where the values of {@link #order} are. */
  private final long[] sortedKeys;

  /** {@code codes} are in the same order as the buffer's values, and may be its scratch array. */
  ValueOrderFormat(ValueBuffer buffer, long[] codes) {
    this.buffer = buffer;
    long minimum = Arrays.stream(codes, 0, buffer.count).min().orElseThrow();
    long[] keys = new long[buffer.count];
    order = new int[buffer.count];
    for (int index = 0; index < order.length; index++) {
      keys[index] = codes[index] - minimum;
      order[index] = index;
    }
    sortedKeys = RadixSort.sortByKey(keys, order, 0);
  }

  /** {@code isSortKey} tells whether the documents' order already answers ranges of the column. */
  static boolean isWorthWriting(ColumnType type, ValueBuffer buffer, boolean isSortKey) {
    return switch (type) {
      case NUMERIC -> !isSortKey && buffer.count >= MIN_VALUE_COUNT;
      case INTEGRAL -> buffer.count >= MIN_VALUE_COUNT || hasSpan(buffer, MIN_IDENTIFIER_SPAN);
      default -> false;
    };
  }

  static boolean hasSpan(ValueBuffer buffer, long minSpan) {
    LongSummaryStatistics span = Arrays.stream(buffer.values, 0, buffer.count).summaryStatistics();
    return Long.compareUnsigned(span.getMax() - span.getMin(), minSpan) >= 0;
  }

  /** The order must be the last part of {@code metadata}. */
  static ValueOrder readOrder(
      LongArray values, int valueCount, ByteReader metadata, Supplier<LongArray> arrays) {
    LongArray indexes = arrays.get();
    int leafCount = metadata.readVarInt();
    LongArray boundaries = arrays.get();
    ValueOrder.Unlisted unlisted =
        metadata.remaining() == 0
            ? ValueOrder.Unlisted.NONE
            : new ValueOrder.Unlisted(
                metadata.readVarInt(),
                metadata.readVarInt(),
                metadata.readVarInt(),
                arrays.get(),
                arrays.get());
    int unlistedCount = unlisted.to() - unlisted.from();
    if (unlisted.to() > valueCount
        || unlistedCount < unlisted.distinctCount()
        || leafCount != Math.ceilDiv(valueCount - unlistedCount, LEAF_SIZE)) {
      throw new CorruptDataException(
          "a value order of %d leaves and the unlisted ranks [%d, %d) does not have %d values"
              .formatted(leafCount, unlisted.from(), unlisted.to(), valueCount));
    }
    return new ValueOrder(values, valueCount, indexes, boundaries, unlisted, null);
  }

  /**
   * Overwrites the buffer's scratch array.
   *
   * @param lists writes an array that consists of long ascending lists
   * @param mayOmitRanks whether the format allows {@link ValueOrder.Unlisted}
   */
  void writeOrder(ByteWriter metadata, ArrayWriter arrays, ArrayWriter lists, boolean mayOmitRanks)
      throws IOException {
    int count = order.length;
    int from = count / LISTED_FRACTION;
    int to = count - from;
    while (from > 0 && !isFirstOfValue(from)) {
      from--;
    }
    while (to < count && !isFirstOfValue(to)) {
      to++;
    }
    int middleCount = countDistinct(from, to);
    boolean omitsRanks =
        mayOmitRanks && count >= MIN_VALUE_COUNT && middleCount <= MAX_UNLISTED_DISTINCT_COUNT;
    int skippedCount = omitsRanks ? to - from : 0;
    int listedCount = count - skippedCount;
    long[] indexes = buffer.scratchValues;
    for (int position = 0; position < listedCount; position++) {
      indexes[position] = order[position < from ? position : position + skippedCount];
    }
    int distinctCount =
        countDistinct(0, from) + countDistinct(to, count) + (omitsRanks ? 0 : middleCount);
    (distinctCount <= listedCount / MIN_MEAN_LIST_LENGTH ? lists : arrays)
        .writeArray(indexes, listedCount);

    int leafCount = Math.ceilDiv(listedCount, LEAF_SIZE);
    long[] boundaries = new long[listedCount == 0 ? 0 : leafCount + 1];
    Arrays.setAll(
        boundaries,
        leaf -> buffer.values[(int) indexes[Math.min(leaf * LEAF_SIZE, listedCount - 1)]]);
    metadata.writeVarLong(leafCount);
    arrays.writeArray(boundaries, boundaries.length);
    if (omitsRanks) {
      writeUnlisted(from, to, middleCount, metadata, arrays);
    }
  }

  /** Returns {@link ValueOrder#minSeqNos}. {@code seqNos} has an element for each value. */
  long[] computeMinSeqNos(long[] seqNos) {
    long[] minimums = new long[Math.ceilDiv(order.length, ValueOrder.SEQ_NO_BLOCK_SIZE)];
    Arrays.fill(minimums, Long.MAX_VALUE);
    for (int rank = 0; rank < order.length; rank++) {
      int block = rank / ValueOrder.SEQ_NO_BLOCK_SIZE;
      minimums[block] = Math.min(minimums[block], seqNos[order[rank]]);
    }
    return minimums;
  }

  private void writeUnlisted(
      int from, int to, int distinctCount, ByteWriter metadata, ArrayWriter arrays)
      throws IOException {
    long[] values = new long[distinctCount];
    long[] ends = new long[distinctCount];
    for (int rank = from + 1, index = 0; rank <= to; rank++) {
      if (rank == to || isFirstOfValue(rank)) {
        values[index] = buffer.values[order[rank - 1]];
        ends[index++] = rank;
      }
    }
    metadata.writeVarLong(from);
    metadata.writeVarLong(to);
    metadata.writeVarLong(distinctCount);
    arrays.writeArray(values, distinctCount);
    arrays.writeArray(ends, distinctCount);
  }

  private boolean isFirstOfValue(int rank) {
    return rank == 0 || sortedKeys[rank] != sortedKeys[rank - 1];
  }

  private int countDistinct(int from, int to) {
    int count = 0;
    for (int rank = from; rank < to; rank++) {
      count += isFirstOfValue(rank) ? 1 : 0;
    }
    return count;
  }
}
