package dev.convoy.index.search.query;

import dev.convoy.index.document.GeoPoint;
import dev.convoy.index.engine.column.ValuePredicate;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.GeoUtils;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.util.SloppyMath;

/**
 * The encoded points within a distance of a center, by the same test as Lucene's distance queries.
 * Those first build a grid of the circle, which takes longer than most searches.
 *
 * @param box contains the circle
 * @param maxSortKey the radius on the scale of {@link SloppyMath#haversinSortKey}
 * @param axisLatitude where the circle is widest
 */
record Circle(
    ValuePredicate box, double latitude, double longitude, double maxSortKey, double axisLatitude)
    implements ValuePredicate {
  static Circle create(ValuePredicate box, GeoPoint center, double meters) {
    return new Circle(
        box,
        center.latitude(),
        center.longitude(),
        GeoUtils.distanceQuerySortKey(meters),
        Rectangle.axisLat(center.latitude(), meters));
  }

  @Override
  public int selectMatches(long[] values, int count, int[] indexes) {
    int matchCount = 0;
    for (int i = 0, boxCount = box.selectMatches(values, count, indexes); i < boxCount; i++) {
      long point = values[indexes[i]];
      indexes[matchCount] = indexes[i];
      matchCount +=
          SloppyMath.haversinSortKey(
                      decodeLatitude(point), decodeLongitude(point), latitude, longitude)
                  <= maxSortKey
              ? 1
              : 0;
    }
    return matchCount;
  }

  @Override
  public boolean mayMatchBetween(long minimum, long maximum) {
    return box.mayMatchBetween(minimum, maximum)
        && relateBounds(minimum, maximum) != PointValues.Relation.CELL_OUTSIDE_QUERY;
  }

  @Override
  public boolean matchesAllBetween(long minimum, long maximum) {
    return box.matchesAllBetween(minimum, maximum)
        && relateBounds(minimum, maximum) == PointValues.Relation.CELL_INSIDE_QUERY;
  }

  private PointValues.Relation relateBounds(long minimum, long maximum) {
    return GeoUtils.relate(
        decodeLatitude(minimum),
        decodeLatitude(maximum),
        decodeLongitude(minimum),
        decodeLongitude(maximum),
        latitude,
        longitude,
        maxSortKey,
        axisLatitude);
  }

  static double decodeLatitude(long point) {
    return GeoEncodingUtils.decodeLatitude((int) (point >> Integer.SIZE));
  }

  static double decodeLongitude(long point) {
    return GeoEncodingUtils.decodeLongitude((int) point);
  }
}
