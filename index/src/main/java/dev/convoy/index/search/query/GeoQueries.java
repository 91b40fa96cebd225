package dev.convoy.index.search.query;

import dev.convoy.index.document.GeoPoint;
import dev.convoy.index.engine.column.Column;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.mapping.MappedField;
import dev.convoy.index.search.common.ColumnValues;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Fields;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.document.LatLonDocValuesField;
import org.apache.lucene.document.LatLonPoint;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.geo.LatLonGeometry;
import org.apache.lucene.geo.Polygon;
import org.apache.lucene.geo.Rectangle;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.ConstantScoreQuery;
import org.apache.lucene.search.IndexOrDocValuesQuery;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import tools.jackson.databind.JsonNode;

/** Queries on {@code geo_point} fields. */
public final class GeoQueries {
  private static final Pattern DISTANCE = Pattern.compile("([0-9.eE+-]+) ?([a-zA-Z]*)");

  private GeoQueries() {}

  /** Returns the length of a distance unit such as {@code km}. */
  public static double getUnitMeters(String unit) {
    return switch (unit) {
      case "mm", "millimeters" -> 0.001;
      case "cm", "centimeters" -> 0.01;
      case "", "m", "meters" -> 1;
      case "km", "kilometers" -> 1_000;
      case "in", "inch" -> 0.0254;
      case "ft", "feet" -> 0.3048;
      case "yd", "yards" -> 0.9144;
      case "mi", "miles" -> 1_609.344;
      case "NM", "nmi", "nauticalmiles" -> 1_852;
      default -> throw Options.createError("unknown distance unit [" + unit + "]");
    };
  }

  /** Parses a box in the spellings of {@code geo_bounding_box}. */
  public static ValuePredicate.Box parseBounds(JsonNode node) {
    return createBoxPredicate(parseBox(node));
  }

  static Query compileBoundingBox(JsonNode body, FieldLookup lookup) {
    String type = "geo_bounding_box";
    FieldClause clause = parseClause(type, body);
    String name = lookup.getMapping().resolveColumn(clause.field());
    Rectangle box = parseBox(clause.options().require(clause.field()));
    Query docValuesQuery =
        LatLonDocValuesField.newSlowBoxQuery(name, box.minLat, box.maxLat, box.minLon, box.maxLon);
    Query pointQuery =
        LatLonPoint.newBoxQuery(name, box.minLat, box.maxLat, box.minLon, box.maxLon);
    var query =
        new ValueQuery(
            name, createBoxPredicate(box), chooseByLayout(name, box, pointQuery, docValuesQuery));
    return applyClauseOptions(type, clause, lookup, query);
  }

  static Query compilePolygon(JsonNode body, FieldLookup lookup) {
    String type = "geo_polygon";
    FieldClause clause = parseClause(type, body);
    String name = lookup.getMapping().resolveColumn(clause.field());
    List<JsonNode> points =
        Options.toList(
            Options.parse(type, clause.options().require(clause.field()), "points").get("points"));
    SearchLimits.checkLimit("[points] length", points.size(), SearchLimits.MAX_CLAUSE_COUNT);
    List<GeoPoint> ring = new ArrayList<>(points.stream().map(GeoPoint::parse).toList());
    if (!ring.isEmpty() && !ring.getFirst().equals(ring.getLast())) {
      ring.add(ring.getFirst());
    }
    var polygon =
        new Polygon(
            ring.stream().mapToDouble(GeoPoint::latitude).toArray(),
            ring.stream().mapToDouble(GeoPoint::longitude).toArray());
    Rectangle box = Rectangle.fromPolygon(new Polygon[] {polygon});
    DeferredQuery.SegmentResolver resolver =
        chooseByLayout(
            name,
            box,
            LatLonPoint.newPolygonQuery(name, polygon),
            LatLonDocValuesField.newSlowPolygonQuery(name, polygon));
    return applyClauseOptions(
        type,
        clause,
        lookup,
        new ValueQuery(
            name, new Area(createBoxPredicate(box), LatLonGeometry.create(polygon)), resolver));
  }

  static Query compileDistance(JsonNode body, FieldLookup lookup) {
    String type = "geo_distance";
    FieldClause clause = parseClause(type, body, "distance", "distance_type");
    String name = lookup.getMapping().resolveColumn(clause.field());
    clause.options().getChoice("distance_type", "arc", "plane");
    GeoPoint center = GeoPoint.parse(clause.options().require(clause.field()));
    double meters = parseMeters(clause.options().getString("distance"));
    Query docValuesQuery =
        LatLonDocValuesField.newSlowDistanceQuery(
            name, center.latitude(), center.longitude(), meters);
    Query pointQuery =
        LatLonPoint.newDistanceQuery(name, center.latitude(), center.longitude(), meters);
    Rectangle box = Rectangle.fromPointDistance(center.latitude(), center.longitude(), meters);
    var query =
        new ValueQuery(
            name,
            Circle.create(createBoxPredicate(box), center, meters),
            chooseByLayout(name, box, pointQuery, docValuesQuery));
    return applyClauseOptions(type, clause, lookup, query);
  }

  /**
   * A hot segment has points, a sealed one a value index, and a memory tail neither. {@code box}
   * contains all matches.
   */
  private static DeferredQuery.SegmentResolver chooseByLayout(
      String name, Rectangle box, Query pointQuery, Query docValuesQuery) {
    var indexed = new IndexOrDocValuesQuery(pointQuery, docValuesQuery);
    return reader -> {
      Column column = ColumnValues.findColumn(reader, name);
      if (column == null || column.valueIndex() == null) {
        return docValuesQuery;
      }
      return column.points() != null
          ? indexed
          : new ConstantScoreQuery(
              new BooleanQuery.Builder()
                  .add(
                      new ValueIndexQuery(column, createBoxPredicate(box)),
                      BooleanClause.Occur.FILTER)
                  .add(docValuesQuery, BooleanClause.Occur.FILTER)
                  .build());
    };
  }

  /**
   * Matches the same encoded edges as Lucene's box queries. For those, no point is at a latitude of
   * exactly 90 or a longitude of exactly 180.
   */
  private static ValuePredicate.Box createBoxPredicate(Rectangle box) {
    long bottom = box.minLat == 90 ? 1L << 31 : GeoEncodingUtils.encodeLatitudeCeil(box.minLat);
    long top = GeoEncodingUtils.encodeLatitude(box.maxLat) + 1L;
    long left = box.minLon == 180 ? 1L << 31 : GeoEncodingUtils.encodeLongitudeCeil(box.minLon);
    long right = GeoEncodingUtils.encodeLongitude(box.maxLon) + 1L;
    long wrapCount = box.crossesDateline() ? 1L << Integer.SIZE : 0;
    return new ValuePredicate.Box((int) bottom, top - bottom, (int) left, right - left + wrapCount);
  }

  private static FieldClause parseClause(String type, JsonNode body, String... specificKeys) {
    List<String> keys = new ArrayList<>(List.of("boost", "ignore_unmapped", "validation_method"));
    keys.addAll(List.of(specificKeys));
    String name = Options.getSingleEntry(type, body, keys.toArray(String[]::new)).getKey();
    Options options = Options.wrap(type, body);
    options.getChoice("validation_method", "strict");
    return new FieldClause(name, options);
  }

  private static double parseMeters(String text) {
    Matcher matcher = DISTANCE.matcher(text.strip());
    double meters =
        matcher.matches()
            ? Options.parseDecimal("distance", matcher.group(1)).doubleValue()
                * getUnitMeters(matcher.group(2))
            : 0;
    if (meters <= 0) {
      throw Options.createError("[distance] must be a positive length but was [" + text + "]");
    }
    return meters;
  }

  private static Rectangle parseBox(JsonNode node) {
    String type = "geo_bounding_box";
    if (node.has("top")) {
      Options edges = Options.parse(type, node, "top", "bottom", "left", "right");
      return createBox(
          edges.getDouble("bottom"), edges.getDouble("top"),
          edges.getDouble("left"), edges.getDouble("right"));
    }
    boolean startsLeft = !node.has("top_right");
    String topKey = startsLeft ? "top_left" : "top_right";
    String bottomKey = startsLeft ? "bottom_right" : "bottom_left";
    Options corners = Options.parse(type, node, topKey, bottomKey);
    GeoPoint top = GeoPoint.parseCorner(corners.require(topKey), true, !startsLeft);
    GeoPoint bottom = GeoPoint.parseCorner(corners.require(bottomKey), false, startsLeft);
    return createBox(
        bottom.latitude(),
        top.latitude(),
        (startsLeft ? top : bottom).longitude(),
        (startsLeft ? bottom : top).longitude());
  }

  private static Rectangle createBox(double bottom, double top, double left, double right) {
    if (top < bottom) {
      throw ConvoyException.illegalArgument(
          "[geo_bounding_box] top [%s] is below bottom [%s]".formatted(top, bottom));
    }
    return new Rectangle(bottom, top, left, right);
  }

  private static Query applyClauseOptions(
      String type, FieldClause clause, FieldLookup lookup, Query query) {
    String name = clause.field();
    MappedField field = TermQueries.findSearchableField(lookup.getMapping(), name);
    if (field == null) {
      if (!clause.options().getBoolean("ignore_unmapped", false)) {
        lookup.reportMismatch(
            name,
            new ConvoyException(ErrorCode.QUERY_SHARD, "failed to find geo field [" + name + "]"));
      }
      return MatchNoDocsQuery.INSTANCE;
    }
    if (field.type() != FieldType.GEO_POINT) {
      throw Fields.createTypeError(field, type);
    }

    return QueryCompiler.applyBoost(query, clause.options());
  }
}
