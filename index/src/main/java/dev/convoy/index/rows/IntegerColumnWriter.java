package dev.convoy.index.rows;

import dev.convoy.index.document.BitWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes the integer columns of one block. Rows that are sorted by a key form runs in every field
 * that depends on it, so columns of one length share the runs of the column that gains most.
 */
public final class IntegerColumnWriter {
  /** A read counts the bits before its index, so longer columns have no runs. */
  private static final int MAX_RUN_BITMAP_BITS = 1024;

  private final Map<Integer, PreparedColumn> bestRunsByLength = new HashMap<>();
  private final List<long[]> writtenBitmaps = new ArrayList<>();

  /** Call it for all columns before the first is written. {@code values} must not change. */
  public PreparedColumn prepareColumn(long[] values) {
    return prepareColumn(values, IntegerColumnReader.INDEXES);
  }

  /** The reader needs the same {@code predictor}, of which the values may be a linear function. */
  public PreparedColumn prepareColumn(long[] values, IntegerColumn predictor) {
    var column = new PreparedColumn(values, IntegerEncoding.selectEncoding(values, predictor));
    if (column.runGainBits > 0) {
      bestRunsByLength.merge(
          values.length,
          column,
          (best, added) -> added.runGainBits > best.runGainBits ? added : best);
    }
    return column;
  }

  public void writeColumn(PreparedColumn column, BitWriter output) {
    long[] values = column.values;
    IntegerEncoding best = column.encoding;
    PreparedColumn shared = bestRunsByLength.get(values.length);
    if (shared != null && best.getBitCount() > values.length) {
      best = best.selectSmaller(IntegerEncoding.Runs.of(values, shared.runStarts));
    }
    if (column.encoding.getBitCount() - column.runGainBits < best.getBitCount()) {
      IntegerEncoding ownRuns = IntegerEncoding.Runs.of(values, column.runStarts);
      best = ownRuns.getBitCount() + values.length < best.getBitCount() ? ownRuns : best;
    }
    best.writeTo(output, writtenBitmaps);
  }

  /** Writes the encoding that is fastest to decode. */
  public static void writePacked(long[] values, BitWriter output) {
    IntegerEncoding.Packed.of(values).writeTo(output, List.of());
  }

  /** A column with its best encoding without runs, and its runs of equal values. */
  public static final class PreparedColumn {
    private final long[] values;
    private final IntegerEncoding encoding;
    private final long[] runStarts;
    private final long runGainBits;

    private PreparedColumn(long[] values, IntegerEncoding encoding) {
      this.values = values;
      this.encoding = encoding;
      int count = values.length;
      if (count < 2 || count > MAX_RUN_BITMAP_BITS || encoding.getBitCount() <= count) {
        runStarts = new long[0];
        runGainBits = 0;
        return;
      }
      runStarts = new long[Math.ceilDiv(count, Long.SIZE)];
      runStarts[0] = 1;
      for (int index = 1; index < count; index++) {
        runStarts[index >> 6] |= (values[index] == values[index - 1] ? 0L : 1L) << index;
      }
      int repeatCount = count - IntegerColumnReader.countSetBits(runStarts, count - 1);
      runGainBits = encoding.getBitCount() * repeatCount / count - count;
    }
  }
}
