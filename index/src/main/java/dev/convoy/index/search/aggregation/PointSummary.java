package dev.convoy.index.search.aggregation;

import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.common.Options;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ConvoyException;
import java.util.List;
import org.apache.lucene.geo.GeoEncodingUtils;
import tools.jackson.databind.JsonNode;

/** The result of {@code geo_bounds} or {@code geo_centroid}, kept as encoded coordinates. */
final class PointSummary implements Summary {
  private static final String CENTROID = "geo_centroid";

  private final String type;
  private final boolean wrapsLongitude;
  private final Coordinates latitudes = new Coordinates();
  private final Coordinates westLongitudes = new Coordinates();
  private final Coordinates eastLongitudes = new Coordinates();

  private static final class Coordinates {
    long count;
    long sum;
    int min = Integer.MAX_VALUE;
    int max = Integer.MIN_VALUE;

    void add(long addedCount, long addedSum, int addedMin, int addedMax) {
      count += addedCount;
      sum += addedSum;
      min = Math.min(min, addedMin);
      max = Math.max(max, addedMax);
    }
  }

  private PointSummary(String type, boolean wrapsLongitude) {
    this.type = type;
    this.wrapsLongitude = wrapsLongitude;
  }

  static Aggregation parse(String type, JsonNode body, long nowMillis) {
    Options options =
        type.equals(CENTROID)
            ? Options.parse(type, body, "field")
            : Options.parse(type, body, "field", "wrap_longitude");
    boolean wrapsLongitude = options.getBoolean("wrap_longitude", true);
    return new SummaryAggregation(
        new FieldSource(type, options, nowMillis, FieldType.GEO_POINT),
        null,
        List.of(),
        () -> new PointSummary(type, wrapsLongitude));
  }

  @Override
  public void addValue(FieldType fieldType, long point, double weight) {
    int latitude = (int) (point >> Integer.SIZE);
    int longitude = (int) point;
    latitudes.add(1, latitude, latitude, latitude);
    (longitude < 0 ? westLongitudes : eastLongitudes).add(1, longitude, longitude, longitude);
  }

  @Override
  public void writeTo(ByteWriter output) {
    for (Coordinates coordinates : List.of(latitudes, westLongitudes, eastLongitudes)) {
      output.writeVarLong(coordinates.count);
      output.writeZigZag(coordinates.sum);
      output.writeZigZag(coordinates.min);
      output.writeZigZag(coordinates.max);
    }
  }

  @Override
  public void mergeFrom(ByteReader input) {
    for (Coordinates coordinates : List.of(latitudes, westLongitudes, eastLongitudes)) {
      long count = input.readVarLong();
      long sum = input.readZigZag();
      if (((coordinates.sum + sum) ^ coordinates.sum) < 0
          && (sum ^ coordinates.sum) >= 0
          && type.equals(CENTROID)) {
        throw ConvoyException.illegalArgument("[geo_centroid] has too many points in one bucket");
      }
      coordinates.add(count, sum, (int) input.readZigZag(), (int) input.readZigZag());
    }
  }

  @Override
  public void render(String name, RenderContext context) {
    context.startResult(type, name);
    double count = (double) latitudes.count;
    if (type.equals(CENTROID)) {
      if (count > 0) {
        double longitudeSum = (double) (westLongitudes.sum + eastLongitudes.sum);
        renderPoint(context, "location", (double) latitudes.sum / count, longitudeSum / count);
      }
      context.json.writeNumberProperty("count", latitudes.count);
    } else if (count > 0) {
      renderBounds(context);
    }
    context.json.writeEndObject();
  }

  /** The box crosses the dateline if that makes it narrower. */
  private void renderBounds(RenderContext context) {
    int left = Math.min(westLongitudes.min, eastLongitudes.min);
    int right = Math.max(westLongitudes.max, eastLongitudes.max);
    if (wrapsLongitude
        && westLongitudes.count > 0
        && eastLongitudes.count > 0
        && Integer.toUnsignedLong(westLongitudes.max - eastLongitudes.min) < (long) right - left) {
      left = eastLongitudes.min;
      right = westLongitudes.max;
    }
    context.json.writeObjectPropertyStart("bounds");
    renderPoint(context, "top_left", latitudes.max, left);
    renderPoint(context, "bottom_right", latitudes.min, right);
    context.json.writeEndObject();
  }

  private static void renderPoint(
      RenderContext context, String name, double encodedLatitude, double encodedLongitude) {
    context.json.writeObjectPropertyStart(name);
    context.json.writeNumberProperty("lat", encodedLatitude * GeoEncodingUtils.decodeLatitude(1));
    context.json.writeNumberProperty("lon", encodedLongitude * GeoEncodingUtils.decodeLongitude(1));
    context.json.writeEndObject();
  }
}
