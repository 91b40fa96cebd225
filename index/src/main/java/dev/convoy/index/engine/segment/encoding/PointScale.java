package dev.convoy.index.engine.segment.encoding;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.jspecify.annotations.Nullable;

/**
 * Maps encoded geo points whose degrees have few decimal places to narrow integers, and back to the
 * same bits. A code has the latitude's distance from {@code minLatitude} above the {@code
 * longitudeBits} of the longitude's, both in units of one degree over {@code divisor}.
 */
public record PointScale(double divisor, long minLatitude, long minLongitude, int longitudeBits)
    implements ValueScale {
  /** With more places, Lucene's encoding is no wider. */
  private static final double MAX_DIVISOR = 1e6;

  /** Returns the smallest scale that restores every point and stores their codes, or null. */
  public static @Nullable PointScale encodeValues(long[] points, int count, long[] codes) {
    int minLatitude = Integer.MAX_VALUE;
    int minLongitude = Integer.MAX_VALUE;
    int maxLongitude = Integer.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      minLatitude = Math.min(minLatitude, (int) (points[index] >> Integer.SIZE));
      minLongitude = Math.min(minLongitude, (int) points[index]);
      maxLongitude = Math.max(maxLongitude, (int) points[index]);
    }
    for (double divisor = 1; divisor <= MAX_DIVISOR; divisor *= 10) {
      long west = scaleLongitude(minLongitude, divisor);
      long span = scaleLongitude(maxLongitude, divisor) - west;
      var scale =
          new PointScale(
              divisor,
              scaleLatitude(minLatitude, divisor),
              west,
              Long.SIZE - Long.numberOfLeadingZeros(span));
      if (scale.tryEncode(points, count, codes)) {
        return scale;
      }
    }
    return null;
  }

  public static @Nullable PointScale readFrom(ByteReader header) {
    long divisor = header.readVarLong();
    return divisor == 0
        ? null
        : new PointScale(
            (double) divisor, header.readZigZag(), header.readZigZag(), header.readByte());
  }

  public static void writeTo(ByteWriter header, @Nullable PointScale scale) {
    header.writeVarLong(scale == null ? 0 : (long) scale.divisor);
    if (scale != null) {
      header.writeZigZag(scale.minLatitude);
      header.writeZigZag(scale.minLongitude);
      header.writeByte(scale.longitudeBits);
    }
  }

  @Override
  public long decodeValue(long code) {
    double latitude = (double) (minLatitude + (code >>> longitudeBits)) / divisor;
    double longitude = (double) (minLongitude + (code & ((1L << longitudeBits) - 1))) / divisor;
    return (long) GeoEncodingUtils.encodeLatitude(latitude) << Integer.SIZE
        | Integer.toUnsignedLong(GeoEncodingUtils.encodeLongitude(longitude));
  }

  @Override
  public void decodeValues(long[] codes, int from, int to) {
    for (int index = from; index < to; index++) {
      codes[index] = decodeValue(codes[index]);
    }
  }

  private boolean tryEncode(long[] points, int count, long[] codes) {
    for (int index = 0; index < count; index++) {
      long point = points[index];
      codes[index] =
          (scaleLatitude((int) (point >> Integer.SIZE), divisor) - minLatitude) << longitudeBits
              | (scaleLongitude((int) point, divisor) - minLongitude);
      if (decodeValue(codes[index]) != point) {
        return false;
      }
    }
    return true;
  }

  private static long scaleLatitude(int encoded, double divisor) {
    return (long) Math.rint(GeoEncodingUtils.decodeLatitude(encoded) * divisor);
  }

  private static long scaleLongitude(int encoded, double divisor) {
    return (long) Math.rint(GeoEncodingUtils.decodeLongitude(encoded) * divisor);
  }
}
