package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.DocumentBatch;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.Values;
import dev.convoy.model.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/** One key per range of stored values: its index. Ranges may overlap. */
public final class RangeKeys implements KeySource {
  /** Up to this many boundaries, comparing a batch with each beats a search per value. */
  private static final int MAX_COMPARED_COUNT = 12;

  private static final int PADDED_COUNT = 3;

  private final ValueSource source;
  private final int rangeCount;

  /**
   * Piece {@code i} holds the values that reach exactly {@code i} of these ascending boundaries.
   */
  private final long[] boundaries;

  private final int[][] rangesByPiece;

  /**
   * {@link #rangesByPiece} with {@link #PADDED_COUNT} elements per piece, which are copied without
   * a branch.
   */
  private final int @Nullable [] paddedRanges;

  /** Whether each piece is in exactly one range. */
  private final boolean isPartition;

  /**
   * Creates keys for the ranges from {@code starts[i]} up to {@code ends[i]}.
   *
   * @param starts tests whether a stored value reaches a bound; monotonic
   */
  public RangeKeys(
      ValueSource source,
      List<LongPredicate> starts,
      List<LongPredicate> ends,
      ShardContext shard) {
    this.source = source;
    rangeCount = starts.size();
    ValueSource.Bounds bounds = source.findBounds(shard);
    var found = new TreeSet<Long>();
    for (int range = 0; range < rangeCount && !bounds.isEmpty(); range++) {
      findBoundary(starts.get(range), bounds).ifPresent(found::add);
      findBoundary(ends.get(range), bounds).ifPresent(found::add);
    }
    boundaries = found.stream().mapToLong(Long::longValue).toArray();
    rangesByPiece = new int[boundaries.length + 1][];
    for (int piece = 0; piece < rangesByPiece.length; piece++) {
      long value = piece == 0 ? bounds.minimum() : boundaries[piece - 1];
      rangesByPiece[piece] =
          IntStream.range(0, rangeCount)
              .filter(range -> starts.get(range).test(value) && !ends.get(range).test(value))
              .toArray();
      shard.getBudget().reserveBytes((long) Integer.BYTES * rangesByPiece[piece].length);
    }
    isPartition = Arrays.stream(rangesByPiece).allMatch(ranges -> ranges.length == 1);
    paddedRanges =
        Arrays.stream(rangesByPiece).anyMatch(ranges -> ranges.length > PADDED_COUNT)
            ? null
            : Arrays.stream(rangesByPiece)
                .flatMapToInt(ranges -> Arrays.stream(Arrays.copyOf(ranges, PADDED_COUNT)))
                .toArray();
  }

  @Override
  public long getMinKey() {
    return 0;
  }

  @Override
  public long getMaxKey() {
    return rangeCount - 1L;
  }

  @Override
  public Reader openSegment(LeafReaderContext leaf, SearchBudget budget) {
    ColumnValues column = source.openColumn(leaf, budget);
    BlockBounds bounds = BlockBounds.open(source, leaf);
    long[] keysByPiece =
        isPartition ? Arrays.stream(rangesByPiece).mapToLong(ranges -> ranges[0]).toArray() : null;
    return new Reader() {
      private long[] pieces = LongsRef.EMPTY_LONGS;

      @Override
      public void readKeys(DocumentBatch batch, BatchKeys keys) {
        if (bounds != null
            && bounds.tryLoad(batch)
            && findPiece(bounds.minimum) == findPiece(bounds.maximum)) {
          int[] ranges = rangesByPiece[findPiece(bounds.minimum)];
          keys.clear();
          if (ranges.length == 1) {
            keys.setCommonKey(batch, ranges[0]);
          }
          if (ranges.length <= 1) {
            return;
          }
        }
        int valueCount = column.readBatch(batch);
        long[] values = column.getValues();
        long[] valuePieces = ArrayUtil.growNoCopy(pieces, valueCount);
        pieces = valuePieces;
        findPieces(values, valueCount, valuePieces);
        if (keysByPiece != null) {
          for (int i = 0; i < valueCount; i++) {
            values[i] = keysByPiece[(int) valuePieces[i]];
          }
          keys.setValues(column, valueCount);
        } else {
          addRanges(valuePieces, column.getRows(), valueCount, keys, budget);
        }
        if (!column.isSingleValued()) {
          keys.removeDuplicates();
        }
      }
    };
  }

  @Override
  public void writeKey(long key, ByteWriter output) {
    Values.write(output, key);
  }

  private void addRanges(
      long[] pieces, int[] rows, int count, BatchKeys keys, SearchBudget budget) {
    if (paddedRanges != null) {
      int[] keyRows = keys.resetToList(PADDED_COUNT * count, budget);
      long[] ranges = keys.getKeys();
      int keyCount = 0;
      for (int i = 0; i < count; i++) {
        int piece = (int) pieces[i];
        for (int lane = 0; lane < PADDED_COUNT; lane++) {
          keyRows[keyCount + lane] = rows[i];
          ranges[keyCount + lane] = paddedRanges[PADDED_COUNT * piece + lane];
        }
        keyCount += rangesByPiece[piece].length;
      }
      keys.truncate(keyCount);
      return;
    }
    keys.clear();
    for (int i = 0; i < count; i++) {
      if (i == 0 || rows[i] != rows[i - 1] || pieces[i] != pieces[i - 1]) {
        for (int range : rangesByPiece[(int) pieces[i]]) {
          keys.addKey(rows[i], range, budget);
        }
      }
    }
  }

  private void findPieces(long[] values, int count, long[] pieces) {
    if (boundaries.length > MAX_COMPARED_COUNT) {
      for (int i = 0; i < count; i++) {
        pieces[i] = findPiece(values[i]);
      }
      return;
    }
    Arrays.fill(pieces, 0, count, boundaries.length);
    for (long boundary : boundaries) {
      for (int i = 0; i < count; i++) {
        // The sign bit says whether the value is below the boundary, even if the difference
        // overflows.
        long difference = values[i] - boundary;
        pieces[i] += (difference ^ ((values[i] ^ boundary) & (difference ^ values[i]))) >> 63;
      }
    }
  }

  private int findPiece(long value) {
    int index = Arrays.binarySearch(boundaries, value);
    return index < 0 ? ~index : index + 1;
  }

  /** Returns the first value that satisfies {@code isReached}, unless none or all do. */
  private static OptionalLong findBoundary(LongPredicate isReached, ValueSource.Bounds bounds) {
    long low = bounds.minimum();
    long high = bounds.maximum();
    if (isReached.test(low) || !isReached.test(high)) {
      return OptionalLong.empty();
    }
    while (low + 1 != high) {
      long middle = low + ((high - low) >>> 1);
      if (isReached.test(middle)) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return OptionalLong.of(high);
  }
}
