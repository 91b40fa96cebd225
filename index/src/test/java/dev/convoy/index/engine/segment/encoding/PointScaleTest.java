package dev.convoy.index.engine.segment.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PointScaleTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, 6})
  void decimalDegreesAreRestoredExactly(int places) {
    var random = new SplittableRandom(places);
    long units = (long) Math.pow(10, places);
    long[] points = new long[5_000];
    Arrays.setAll(
        points,
        _ ->
            encodePoint(
                BigDecimal.valueOf(random.nextLong(-90 * units, 90 * units), places).doubleValue(),
                BigDecimal.valueOf(random.nextLong(-180 * units, 180 * units), places)
                    .doubleValue()));
    points[0] = encodePoint(90, 180);
    points[1] = encodePoint(-90, -180);
    long[] codes = new long[points.length];
    var header = new ByteWriter(16);
    PointScale.writeTo(header, PointScale.encodeValues(points, points.length, codes));

    PointScale scale = PointScale.readFrom(new ByteReader(header.toByteArray()));
    assertThat(scale.divisor()).isEqualTo((double) units);
    scale.decodeValues(codes, 0, codes.length);
    assertThat(codes).isEqualTo(points);

    points[7] = encodePoint(12.3456785, 0);
    assertThat(PointScale.encodeValues(points, points.length, codes)).isNull();
  }

  private static long encodePoint(double latitude, double longitude) {
    return (long) GeoEncodingUtils.encodeLatitude(latitude) << Integer.SIZE
        | Integer.toUnsignedLong(GeoEncodingUtils.encodeLongitude(longitude));
  }
}
