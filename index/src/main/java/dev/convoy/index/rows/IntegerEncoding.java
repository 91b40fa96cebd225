package dev.convoy.index.rows;

import dev.convoy.index.document.BitWriter;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BitUtil;

/**
 * One way to store a sequence of integers, with its size. Arithmetic wraps around, so every
 * encoding is exact for any values. The heuristics affect only the size.
 */
sealed interface IntegerEncoding {
  /** Returns the size, with an estimate for the header. */
  long getBitCount();

  /** {@code runBitmaps} has the bitmaps that {@code output} already holds. */
  void writeTo(BitWriter output, List<long[]> runBitmaps);

  default IntegerEncoding selectSmaller(IntegerEncoding other) {
    return other.getBitCount() < getBitCount() ? other : this;
  }

  /** Returns the smallest encoding without runs. */
  static IntegerEncoding selectEncoding(long[] values, IntegerColumn predictor) {
    IntegerEncoding flat = selectFlatEncoding(values);
    return flat.getBitCount() < Line.MIN_FLAT_BITS ? flat : Line.fitLine(values, predictor, flat);
  }

  private static IntegerEncoding selectFlatEncoding(long[] values) {
    Packed packed = Packed.of(values);
    return packed.width == 0 ? packed : Exceptions.removeOutliers(packed);
  }

  private static int computeWidth(long unsignedValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
  }

  /** Differences of one width from a base. */
  record Packed(long[] values, long min, long max, int width) implements IntegerEncoding {
    private static final int HEADER_BITS = 12;

    static Packed of(long[] values) {
      long min = values.length == 0 ? 0 : values[0];
      long max = min;
      for (long value : values) {
        min = Math.min(min, value);
        max = Math.max(max, value);
      }
      return new Packed(values, min, max, computeWidth(max - min));
    }

    @Override
    public long getBitCount() {
      return (long) values.length * width
          + HEADER_BITS
          + computeWidth(BitUtil.zigZagEncode(getBase()));
    }

    @Override
    public void writeTo(BitWriter output, List<long[]> runBitmaps) {
      output.writeBits(IntegerColumnReader.PACKED, IntegerColumnReader.ENCODING_BITS);
      writeValues(output);
    }

    private void writeValues(BitWriter output) {
      long base = getBase();
      long encodedBase = BitUtil.zigZagEncode(base);
      output.writeGamma(computeWidth(encodedBase));
      output.writeWideBits(encodedBase, computeWidth(encodedBase));
      output.writeGamma(width);
      output.writePackedValues(values, 0, values.length, base, width);
    }

    private long getBase() {
      return min >= 0 && computeWidth(max) == width ? 0 : min;
    }
  }

  /** Outliers are listed apart, so that they do not widen the other values. */
  record Exceptions(Packed regular, Packed indexes, Packed exceptions) implements IntegerEncoding {
    private static final int EXTRA_HEADER_BITS = 48;

    /** Considers keeping the values near the minimum, or those near a typical value. */
    private static IntegerEncoding removeOutliers(Packed packed) {
      long[] values = packed.values;
      long[] samples = {values[0], values[values.length / 2], values[values.length - 1]};
      Arrays.sort(samples);
      IntegerEncoding nearMin = keepValuesNear(packed, packed.min, 0);
      return samples[1] == packed.min
          ? nearMin
          : nearMin.selectSmaller(keepValuesNear(packed, samples[1], 1));
    }

    private static IntegerEncoding keepValuesNear(Packed packed, long center, int signBits) {
      long[] values = packed.values;
      int[] countsByWidth = new int[Long.SIZE + 1];
      for (long value : values) {
        countsByWidth[computeWidth(Math.abs(value - center))]++;
      }
      long exceptionBits = packed.width + (long) computeWidth(values.length - 1);
      long bestBits = (long) values.length * packed.width - EXTRA_HEADER_BITS;
      int bestWidth = 0;
      int exceptionCount = 0;
      int widerCount = values.length;
      for (int width = 0; width < packed.width; width++) {
        widerCount -= countsByWidth[width];
        long bits =
            (width == 0 ? 0L : width + (long) signBits) * values.length
                + widerCount * exceptionBits;
        if (bits < bestBits) {
          bestBits = bits;
          bestWidth = width;
          exceptionCount = widerCount;
        }
      }
      if (exceptionCount == 0) {
        return packed;
      }
      long[] regular = values.clone();
      long[] indexes = new long[exceptionCount];
      long[] exceptions = new long[exceptionCount];
      int foundCount = 0;
      for (int index = 0; index < values.length; index++) {
        if (computeWidth(Math.abs(values[index] - center)) > bestWidth) {
          indexes[foundCount] = index;
          exceptions[foundCount++] = values[index];
          regular[index] = center;
        }
      }
      return packed.selectSmaller(
          new Exceptions(Packed.of(regular), Packed.of(indexes), Packed.of(exceptions)));
    }

    @Override
    public long getBitCount() {
      return regular.getBitCount() + indexes.getBitCount() + exceptions.getBitCount() + Byte.SIZE;
    }

    @Override
    public void writeTo(BitWriter output, List<long[]> runBitmaps) {
      output.writeBits(IntegerColumnReader.EXCEPTIONS, IntegerColumnReader.ENCODING_BITS);
      output.writeGamma(indexes.values.length);
      regular.writeValues(output);
      indexes.writeValues(output);
      exceptions.writeValues(output);
    }
  }

  /** Differences from a multiple of the predictor, for ordered or correlated values. */
  record Line(float slope, IntegerEncoding residuals) implements IntegerEncoding {
    private static final int MIN_FLAT_BITS = 256;
    private static final int SAMPLE_COUNT = 7;

    /** Takes the median slope of some distant pairs, which a few late events do not move. */
    private static IntegerEncoding fitLine(
        long[] values, IntegerColumn predictor, IntegerEncoding flat) {
      int distance = values.length / 2;
      float[] slopes = new float[SAMPLE_COUNT];
      for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
        int index = (int) ((long) distance * sample / SAMPLE_COUNT);
        long step = predictor.getValue(index + distance) - predictor.getValue(index);
        slopes[sample] =
            step == 0 ? 0 : (float) (values[index + distance] - values[index]) / (float) step;
      }
      Arrays.sort(slopes);
      if (slopes[1] * slopes[SAMPLE_COUNT - 2] <= 0) {
        return flat;
      }
      float slope = slopes[SAMPLE_COUNT / 2];
      long origin = predictor.getValue(0);
      long[] residuals = new long[values.length];
      for (int index = 0; index < values.length; index++) {
        residuals[index] =
            values[index]
                - IntegerColumnReader.predictValue(slope, predictor.getValue(index) - origin);
      }
      return flat.selectSmaller(new Line(slope, selectFlatEncoding(residuals)));
    }

    @Override
    public long getBitCount() {
      return Float.SIZE + residuals.getBitCount();
    }

    @Override
    public void writeTo(BitWriter output, List<long[]> runBitmaps) {
      output.writeBits(IntegerColumnReader.LINE, IntegerColumnReader.ENCODING_BITS);
      output.writeBits(Integer.toUnsignedLong(Float.floatToIntBits(slope)), Float.SIZE);
      residuals.writeTo(output, runBitmaps);
    }
  }

  /** The first value of each run, and the differences of the others from it. */
  record Runs(int count, long[] starts, IntegerEncoding firstValues, IntegerEncoding differences)
      implements IntegerEncoding {
    static Runs of(long[] values, long[] starts) {
      long[] firstValues = new long[IntegerColumnReader.countSetBits(starts, values.length - 1)];
      long[] differences = new long[values.length - firstValues.length];
      int runCount = 0;
      for (int index = 0; index < values.length; index++) {
        if (IntegerColumnReader.isBitSet(starts, index)) {
          firstValues[runCount++] = values[index];
        } else {
          differences[index - runCount] = values[index] - firstValues[runCount - 1];
        }
      }
      return new Runs(
          values.length,
          starts,
          selectEncoding(firstValues, IntegerColumnReader.INDEXES),
          selectFlatEncoding(differences));
    }

    /** Excludes the bitmap, which columns can share. */
    @Override
    public long getBitCount() {
      return Byte.SIZE + firstValues.getBitCount() + differences.getBitCount();
    }

    @Override
    public void writeTo(BitWriter output, List<long[]> runBitmaps) {
      output.writeBits(IntegerColumnReader.RUNS, IntegerColumnReader.ENCODING_BITS);
      int bitmapIndex = runBitmaps.indexOf(starts);
      output.writeGamma(bitmapIndex < 0 ? runBitmaps.size() : bitmapIndex);
      if (bitmapIndex < 0) {
        runBitmaps.add(starts);
        for (int index = 0; index < starts.length; index++) {
          output.writeWideBits(starts[index], Math.min(Long.SIZE, count - index * Long.SIZE));
        }
      }
      firstValues.writeTo(output, runBitmaps);
      differences.writeTo(output, runBitmaps);
    }
  }
}
