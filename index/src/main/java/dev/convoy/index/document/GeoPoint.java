package dev.convoy.index.document;

import dev.convoy.index.document.Binding.Role;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.Json;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.geo.GeoUtils;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/**
 * A point in degrees. JSON spells it as {@code {"lat", "lon"}}, GeoJSON, {@code [lon, lat]}, {@code
 * "lat,lon"}, {@code "POINT (lon lat)"} or a geohash, which means the cell's south-west corner.
 */
public record GeoPoint(double latitude, double longitude) {
  public static final String GEOHASH_DIGITS = "0123456789bcdefghjkmnpqrstuvwxyz";
  private static final int MAX_GEOHASH_LENGTH = 12;
  private static final Pattern WELL_KNOWN_TEXT =
      Pattern.compile("(?i)POINT\\s*+\\(\\s*+(\\S++)\\s++([^\\s)]++)(\\s++[-+.\\de]++)?\\s*+\\)");
  private static final Pattern COMMA_SEPARATED =
      Pattern.compile("([^,]++),([^,]++)(,\\s*+[-+.\\deE]++)?");
  private static final Set<Set<String>> OBJECT_FORMS =
      Set.of(Set.of("lat", "lon"), Set.of("type", "coordinates"), Set.of("geohash"));

  public GeoPoint {
    GeoUtils.checkLatitude(latitude);
    GeoUtils.checkLongitude(longitude);
  }

  /** Parses any spelling, or throws a 400. */
  public static GeoPoint parse(JsonNode node) {
    try (JsonParser parser = Json.MAPPER.treeAsTokens(node)) {
      var parts = new EnumMap<Role, String>(Role.class);
      Consumer<Role> collector = role -> parts.put(role, parser.getString());
      if (parser.nextToken() == JsonToken.START_ARRAY) {
        parser.nextToken();
        readCoordinateArray(parser, collector);
      } else {
        readObjectOrString(parser, collector);
      }
      String text = parts.get(Role.VALUE);
      return text != null
          ? parseText(text)
          : parseCoordinates(
              parts.getOrDefault(Role.LATITUDE, ""), parts.getOrDefault(Role.LONGITUDE, ""));
    } catch (IllegalArgumentException e) {
      throw new ConvoyException(
          ErrorCode.PARSE, "failed to parse geo_point [" + node + "]: " + e.getMessage());
    }
  }

  /** Like {@link #parse}, but a geohash means the given corner of its cell. */
  public static GeoPoint parseCorner(JsonNode node, boolean north, boolean east) {
    GeoPoint southWest = parse(node);
    JsonNode value = node.has("geohash") ? node.get("geohash") : node;
    if (!value.isString()
        || !value.stringValue().chars().allMatch(symbol -> GEOHASH_DIGITS.indexOf(symbol) >= 0)) {
      return southWest;
    }
    int bitCount = 5 * Math.min(value.stringValue().length(), MAX_GEOHASH_LENGTH);
    return new GeoPoint(
        southWest.latitude + (north ? Math.scalb(180.0, -(bitCount / 2)) : 0),
        southWest.longitude + (east ? Math.scalb(360.0, -Math.ceilDiv(bitCount, 2)) : 0));
  }

  /** Parses the string spellings. Like the methods below, throws IllegalArgumentException. */
  static GeoPoint parseText(String text) {
    Matcher matcher = COMMA_SEPARATED.matcher(text.strip());
    if (matcher.matches()) {
      return parseCoordinates(matcher.group(1), matcher.group(2));
    }
    if (matcher.usePattern(WELL_KNOWN_TEXT).matches()) {
      return parseCoordinates(matcher.group(2), matcher.group(1));
    }
    return parseGeohash(text);
  }

  /** Checks the structure of a point and calls {@code consumer} at each token that holds a part. */
  static void readObjectOrString(JsonParser parser, Consumer<Role> consumer) {
    if (parser.currentToken() == JsonToken.VALUE_STRING) {
      consumer.accept(Role.VALUE);
      return;
    }
    checkArgument(parser.isExpectedStartObjectToken(), "expected an object, array or string");
    var names = new HashSet<String>();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      names.add(name);
      JsonToken token = parser.nextToken();
      boolean isString = token == JsonToken.VALUE_STRING;
      switch (name) {
        case "lat", "lon" -> {
          checkArgument(isString || token.isNumeric(), "[lat] and [lon] must be numbers");
          consumer.accept(name.equals("lat") ? Role.LATITUDE : Role.LONGITUDE);
        }
        case "geohash" -> {
          checkArgument(isString, "[geohash] must be a string");
          consumer.accept(Role.VALUE);
        }
        case "type" ->
            checkArgument(parser.getString().equalsIgnoreCase("Point"), "[type] must be Point");
        case "coordinates" -> {
          checkArgument(token == JsonToken.START_ARRAY, "[coordinates] must be an array");
          parser.nextToken();
          readCoordinateArray(parser, consumer);
        }
        default -> throw new IllegalArgumentException("unknown property [" + name + "]");
      }
    }
    checkArgument(
        OBJECT_FORMS.contains(names), "expected [lat, lon], [type, coordinates] or [geohash]");
  }

  /** Reads from an array's first element to its end. */
  static void readCoordinateArray(JsonParser parser, Consumer<Role> consumer) {
    List<Role> roles = List.of(Role.LONGITUDE, Role.LATITUDE, Role.ELEVATION);
    int count = 0;
    while (count < roles.size() && parser.currentToken().isNumeric()) {
      consumer.accept(roles.get(count++));
      parser.nextToken();
    }
    checkArgument(
        count >= 2 && parser.currentToken() == JsonToken.END_ARRAY,
        "expected an array of two or three numbers");
  }

  private static GeoPoint parseCoordinates(String latitude, String longitude) {
    try {
      return new GeoPoint(Double.parseDouble(latitude), Double.parseDouble(longitude));
    } catch (NumberFormatException notANumber) {
      throw new IllegalArgumentException("coordinates must be numbers", notANumber);
    }
  }

  private static GeoPoint parseGeohash(String geohash) {
    checkArgument(!geohash.isEmpty(), "empty geohash");
    // Bits alternately halve the longitude range and the latitude range.
    double[] corner = {-180, -90};
    double[] extent = {360, 180};
    for (int bit = 0; bit < 5 * Math.min(geohash.length(), MAX_GEOHASH_LENGTH); bit++) {
      int digit = GEOHASH_DIGITS.indexOf(geohash.charAt(bit / 5));
      checkArgument(digit >= 0, "unsupported symbol in geohash");
      extent[bit % 2] /= 2;
      corner[bit % 2] += extent[bit % 2] * ((digit >> (4 - bit % 5)) & 1);
    }
    return new GeoPoint(corner[1], corner[0]);
  }

  private static void checkArgument(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
