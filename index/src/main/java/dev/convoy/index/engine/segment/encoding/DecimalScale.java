package dev.convoy.index.engine.segment.encoding;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Maps sortable floats or doubles with few decimal places to small integers, and back to the same
 * bits. The code of a negative number is the complement of its magnitude's, which keeps -0.0.
 */
public record DecimalScale(double divisor, boolean isFloat) implements ValueScale {
  private static final double MAX_DIVISOR = 1e9;

  /** Larger codes would save little, and could exceed the precision of a double. */
  private static final double MAX_CODE = 0x1p44;

  /**
   * Returns the smallest scale that restores every value, and stores the values' codes. Returns
   * null if there is none, which shows at the first value of an integer or a date.
   */
  public static @Nullable DecimalScale encodeValues(long[] values, int count, long[] codes) {
    long highBits = 0;
    for (int index = 0; index < count; index++) {
      highBits |= values[index] ^ (int) values[index];
    }
    for (double divisor = 1; divisor <= MAX_DIVISOR; divisor *= 10) {
      var scale = new DecimalScale(divisor, highBits == 0);
      if (scale.tryEncode(values, count, codes)) {
        return scale;
      }
    }
    return null;
  }

  public static @Nullable DecimalScale readFrom(ByteReader metadata) {
    long divisor = metadata.readVarLong();
    return divisor == 0 ? null : new DecimalScale((double) divisor, metadata.readBoolean());
  }

  public static void writeTo(ByteWriter metadata, @Nullable DecimalScale scale) {
    metadata.writeVarLong(scale == null ? 0 : (long) scale.divisor);
    if (scale != null) {
      metadata.writeBoolean(scale.isFloat);
    }
  }

  /** The sortable form of a negative number is the complement of its magnitude's too. */
  @Override
  public long decodeValue(long code) {
    long sign = code >> (Long.SIZE - 1);
    double magnitude = (double) (code ^ sign) / divisor;
    return sign
        ^ (isFloat
            ? Float.floatToRawIntBits((float) magnitude)
            : Double.doubleToRawLongBits(magnitude));
  }

  @Override
  public void decodeValues(long[] codes, int from, int to) {
    if (isFloat) {
      for (int index = from; index < to; index++) {
        codes[index] = decodeValue(codes[index]);
      }
      return;
    }
    // Without the branch, the compiler vectorizes this loop.
    double unit = divisor;
    for (int index = from; index < to; index++) {
      long sign = codes[index] >> (Long.SIZE - 1);
      codes[index] = sign ^ Double.doubleToRawLongBits((double) (codes[index] ^ sign) / unit);
    }
  }

  private boolean tryEncode(long[] values, int count, long[] codes) {
    for (int index = 0; index < count; index++) {
      long sign = values[index] >> (Long.SIZE - 1);
      long bits = values[index] ^ sign;
      double code =
          Math.rint(
              divisor
                  * (isFloat ? Float.intBitsToFloat((int) bits) : Double.longBitsToDouble(bits)));
      codes[index] = (long) code ^ sign;
      if (code > MAX_CODE || decodeValue(codes[index]) != values[index]) {
        return false;
      }
    }
    return true;
  }
}
