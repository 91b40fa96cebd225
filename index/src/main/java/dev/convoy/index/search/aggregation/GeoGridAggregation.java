package dev.convoy.index.search.aggregation;

import dev.convoy.index.document.GeoPoint;
import dev.convoy.index.engine.column.ValuePredicate;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.query.GeoQueries;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One bucket per cell of a {@code geohash_grid} or a {@code geotile_grid}, the fullest first. */
final class GeoGridAggregation extends BucketAggregation {
  private static final int GEOHASH_DIGIT_BITS = 5;
  private static final long EVEN_BITS = 0x5555555555555555L;
  private static final List<BucketSelection.Criterion> ORDER =
      List.of(
          new BucketSelection.Criterion(false, null, true),
          new BucketSelection.Criterion(true, null, true));

  private final String type;
  private final boolean isGeohash;
  private final FieldSource source;
  private final int precision;
  private final int size;
  private final int shardSize;
  private final ValuePredicate.@Nullable Box bounds;

  GeoGridAggregation(String type, JsonNode body, Aggregations children, long nowMillis) {
    super(children);
    Options options =
        Options.parse(type, body, "field", "precision", "size", "shard_size", "bounds");
    this.type = type;
    isGeohash = type.equals("geohash_grid");
    source = new FieldSource(type, options, nowMillis, FieldType.GEO_POINT);
    precision = options.getCount("precision", isGeohash ? 5 : 7);
    SearchLimits.checkLimit("[precision]", precision, isGeohash ? 12 : 29);
    size = options.getCount("size", 10_000);
    shardSize = Math.max(size, options.getCount("shard_size", (int) (size * 1.5 + 10)));
    bounds = options.has("bounds") ? GeoQueries.parseBounds(options.get("bounds")) : null;
    if (size == 0 || (isGeohash && precision == 0)) {
      throw Options.createError(
          "[%s] requires [%s] to be at least 1".formatted(type, size == 0 ? "size" : "precision"));
    }
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  @Override
  BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories) {
    var converter = new PointKeys.Converter(isGeohash ? this::findGeohash : this::findTile);
    var cells =
        new PointKeys(
            source.openValues(shard),
            (1L << (precision * (isGeohash ? GEOHASH_DIGIT_BITS : 2))) - 1,
            bounds == null
                ? converter
                : (point, row, keys, budget) -> {
                  if (bounds.matchesAllBetween(point, point)) {
                    converter.addKeys(point, row, keys, budget);
                  }
                });
    return new BucketPlan(
        shard, cells, new BucketSelection(shardSize, ORDER, new long[0], false), childFactories);
  }

  @Override
  List<Map.Entry<Object, Bucket>> selectBuckets(Buckets buckets, RenderContext context) {
    return buckets.sortEntries(createComparator(ORDER)).stream().limit(size).toList();
  }

  @Override
  String formatKey(Object key, RenderContext context) {
    long cell = (Long) key;
    if (!isGeohash) {
      return precision + "/" + (cell >>> precision) + "/" + (cell & ((1L << precision) - 1));
    }
    var geohash = new StringBuilder();
    for (int digit = precision - 1; digit >= 0; digit--) {
      geohash.append(
          GeoPoint.GEOHASH_DIGITS.charAt((int) (cell >>> (digit * GEOHASH_DIGIT_BITS)) & 31));
    }
    return geohash.toString();
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    context.startResult(type, name);
    context.startContainer("buckets", false);
    for (Map.Entry<Object, Bucket> entry : buckets.listShown(context)) {
      context.startBucket(null);
      context.json.writeStringProperty("key", formatKey(entry.getKey(), context));
      entry.getValue().renderAndClose(context);
    }
    context.endContainerAndResult(false);
  }

  private long findGeohash(long point) {
    long unsigned = point ^ 0x8000000080000000L;
    return (Long.expand(unsigned >>> Integer.SIZE, EVEN_BITS) | Long.expand(unsigned, ~EVEN_BITS))
        >>> (Long.SIZE - precision * GEOHASH_DIGIT_BITS);
  }

  /** Returns the column above the row. */
  private long findTile(long point) {
    long column =
        Integer.toUnsignedLong((int) point ^ Integer.MIN_VALUE) >>> (Integer.SIZE - precision);
    int band = (int) (point >> (Integer.SIZE + Mercator.BAND_BITS)) + Mercator.BAND_COUNT / 2;
    long row = findRow(Mercator.BAND_EDGES[band]);
    if (row != findRow(Mercator.BAND_EDGES[band + 1])) {
      row = findRow(Mercator.projectLatitude(PointKeys.decodeLatitude(point)));
    }
    return column << precision | row;
  }

  private long findRow(double projected) {
    long rowCount = 1L << precision;
    return Math.clamp((long) (projected * (double) rowCount), 0, rowCount - 1);
  }

  /** The projection of the edges of narrow bands, most of which lie in one row of tiles. */
  private static final class Mercator {
    static final int BAND_BITS = 17;
    static final int BAND_COUNT = 1 << (Integer.SIZE - BAND_BITS);
    static final double[] BAND_EDGES =
        IntStream.rangeClosed(0, BAND_COUNT)
            .mapToDouble(band -> projectLatitude(180.0 * band / BAND_COUNT - 90))
            .toArray();

    /** Returns 0 for the top of the map and 1 for its bottom. */
    static double projectLatitude(double degrees) {
      double sine = Math.sin(Math.toRadians(degrees));
      return 0.5 - Math.log((1 + sine) / (1 - sine)) / (4 * Math.PI);
    }
  }
}
