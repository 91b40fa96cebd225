package dev.convoy.index.engine.segment;

import dev.convoy.index.engine.block.BlockArrayWriter;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.index.engine.column.ValueIndex;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.model.ByteReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * The spatial index of a sealed segment: the points in Z-order, cut into cells with bounding boxes.
 * The value indexes of a cell ascend, so they are stored like postings.
 */
record GeoCells(int valueCount, LongArray order, LongArray minimums, LongArray maximums)
    implements ValueIndex {
  private static final int CELL_SIZE = 4 * LEAF_SIZE;

  static GeoCells read(ByteReader header, Supplier<LongArray> arrays) {
    return new GeoCells(header.readVarInt(), arrays.get(), arrays.get(), arrays.get());
  }

  static void write(ValueBuffer points, BlockArrayWriter arrays) throws IOException {
    int[] order = GeoPoints.sortInZOrder(points);
    int cellCount = Math.ceilDiv(order.length, CELL_SIZE);
    long[] minimums = new long[cellCount];
    long[] maximums = new long[cellCount];
    for (int cell = 0; cell < cellCount; cell++) {
      int end = Math.min(order.length, (cell + 1) * CELL_SIZE);
      Arrays.sort(order, cell * CELL_SIZE, end);
      var box = new GeoPoints.Box();
      for (int index = cell * CELL_SIZE; index < end; index++) {
        long point = points.values[order[index]];
        box.addPoint((int) (point >> Integer.SIZE), (int) point);
        points.scratchValues[index] = order[index];
      }
      minimums[cell] = packPoint(box.minLatitude, box.minLongitude);
      maximums[cell] = packPoint(box.maxLatitude, box.maxLongitude);
    }
    arrays.header().writeVarLong(order.length);
    arrays.writeAscendingLists(points.scratchValues, order.length, order.length);
    arrays.writeValues(minimums, cellCount);
    arrays.writeValues(maximums, cellCount);
  }

  /** Returns the value of a geo point column. */
  static long packPoint(int latitude, int longitude) {
    return ((long) latitude << Integer.SIZE) | Integer.toUnsignedLong(longitude);
  }

  @Override
  public LongArray getOrder() {
    return order;
  }

  @Override
  public Leaves findLeaves(ValuePredicate predicate, int maxLeafCount) {
    var leaves = new Leaves();
    LongArray minimumScanner = minimums.openScanner();
    LongArray maximumScanner = maximums.openScanner();
    int cellCount = Math.ceilDiv(valueCount, CELL_SIZE);
    for (int cell = 0; cell < cellCount && leaves.getCount() <= maxLeafCount; cell++) {
      long minimum = minimumScanner.get(cell);
      long maximum = maximumScanner.get(cell);
      if (predicate.mayMatchBetween(minimum, maximum)) {
        leaves.addLeaves(
            cell * (CELL_SIZE / LEAF_SIZE),
            Math.ceilDiv(Math.min(valueCount, (cell + 1) * CELL_SIZE), LEAF_SIZE),
            predicate.matchesAllBetween(minimum, maximum));
      }
    }
    return leaves;
  }
}
