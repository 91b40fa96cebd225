package dev.convoy.index.search.hit;

import dev.convoy.index.document.GeoPoint;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Values;
import dev.convoy.index.search.query.GeoQueries;
import dev.convoy.model.Json;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One element of {@code sort}, independent of any mapping.
 *
 * @param mode how a field with several values is reduced to one
 * @param missing {@code _first}, {@code _last} or a substitute value
 * @param origin present if the key is the distance from this point
 */
public record SortKey(
    String field,
    boolean descending,
    Mode mode,
    String missing,
    @Nullable FieldType unmappedType,
    @Nullable GeoPoint origin,
    double unitMeters) {
  static final String SCORE = "_score";
  static final String FIRST = "_first";
  static final String LAST = "_last";
  private static final String DISTANCE = "_geo_distance";

  /** The {@code mode} option. */
  public enum Mode {
    MIN,
    MAX,
    SUM,
    AVG
  }

  static SortKey create(String field, boolean descending) {
    return new SortKey(field, descending, descending ? Mode.MAX : Mode.MIN, LAST, null, null, 1);
  }

  /** Parses {@code "field"}, {@code {"field": "desc"}} or {@code {"field": {options}}}. */
  static SortKey parse(JsonNode node) {
    if (node.isString()) {
      return create(node.asString(), node.asString().equals(SCORE));
    }
    Map.Entry<String, JsonNode> entry = Options.getSingleEntry("sort", node);
    String field = entry.getKey();
    JsonNode value = entry.getValue();
    if (field.equals(DISTANCE)) {
      return parseDistance(value);
    }
    JsonNode body = value.isObject() ? value : Json.MAPPER.createObjectNode().set("order", value);
    Options options = Options.parse("sort", body, "order", "mode", "missing", "unmapped_type");
    String typeName = options.findString("unmapped_type");
    FieldType unmappedType =
        typeName == null
            ? null
            : FieldType.findByJsonName(typeName.equals("date_nanos") ? "date" : typeName);
    if (typeName != null && unmappedType == null) {
      throw Options.createError("unsupported [unmapped_type] value [" + typeName + "]");
    }
    boolean descending = options.has("order") ? isDescending(options) : field.equals(SCORE);
    String missing = options.getString("missing", LAST);
    return new SortKey(field, descending, parseMode(options), missing, unmappedType, null, 1);
  }

  /** Returns this key on the value of an array by which {@code collapse} groups. */
  SortKey withSmallestValue() {
    return new SortKey(field, descending, Mode.MIN, missing, unmappedType, origin, unitMeters);
  }

  /** Returns whether {@code missing} names a value. */
  public boolean hasSubstitute() {
    return !missing.equals(FIRST) && !missing.equals(LAST);
  }

  boolean isArithmetic() {
    return mode == Mode.SUM || mode == Mode.AVG;
  }

  public boolean isDescendingScore() {
    return descending && field.equals(SCORE);
  }

  /** Orders two values of this key. Only a missing keyword is null. */
  int compare(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      int order = Boolean.compare(left == null, right == null);
      return missing.equals(FIRST) ? -order : order;
    }
    int order = Values.compare(left, right);
    return descending ? -order : order;
  }

  private static SortKey parseDistance(JsonNode body) {
    String field =
        Options.getSingleEntry(
                DISTANCE,
                body,
                "order",
                "mode",
                "unit",
                "distance_type",
                "ignore_unmapped",
                "validation_method")
            .getKey();
    Options options = Options.wrap(DISTANCE, body);
    options.getChoice("distance_type", "arc");
    options.getChoice("validation_method", "strict");
    // Java clients wrap the origin in an array. One of numbers is itself a point.
    JsonNode origin = options.require(field);
    if (origin.isArray() && !origin.isEmpty() && !origin.path(0).isNumber()) {
      if (origin.size() > 1) {
        throw Options.createError("[" + DISTANCE + "] takes one point for [" + field + "]");
      }
      origin = origin.path(0);
    }
    return new SortKey(
        field,
        isDescending(options),
        parseMode(options),
        LAST,
        options.getBoolean("ignore_unmapped", false) ? FieldType.GEO_POINT : null,
        GeoPoint.parse(origin),
        GeoQueries.getUnitMeters(options.getString("unit", "m")));
  }

  private static boolean isDescending(Options options) {
    return options.getChoice("order", "asc", "desc").equals("desc");
  }

  private static Mode parseMode(Options options) {
    if (!options.has("mode")) {
      return isDescending(options) ? Mode.MAX : Mode.MIN;
    }
    return Mode.valueOf(
        options.getChoice("mode", "min", "max", "sum", "avg").toUpperCase(Locale.ROOT));
  }
}
