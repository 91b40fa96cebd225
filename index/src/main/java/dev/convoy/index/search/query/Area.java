package dev.convoy.index.search.query;

import dev.convoy.index.engine.column.ValuePredicate;
import org.apache.lucene.geo.Component2D;
import org.apache.lucene.index.PointValues;

/**
 * The encoded points of a polygon, by the same test as Lucene's polygon queries, without their
 * grid.
 *
 * @param box contains the polygon
 */
public record Area(ValuePredicate box, Component2D shape) implements ValuePredicate {
  @Override
  public int selectMatches(long[] values, int count, int[] indexes) {
    int matchCount = 0;
    for (int i = 0, boxCount = box.selectMatches(values, count, indexes); i < boxCount; i++) {
      long point = values[indexes[i]];
      indexes[matchCount] = indexes[i];
      matchCount +=
          shape.contains(Circle.decodeLongitude(point), Circle.decodeLatitude(point)) ? 1 : 0;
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
    return shape.relate(
        Circle.decodeLongitude(minimum),
        Circle.decodeLongitude(maximum),
        Circle.decodeLatitude(minimum),
        Circle.decodeLatitude(maximum));
  }
}
