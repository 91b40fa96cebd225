package dev.convoy.index.search.aggregation;

import dev.convoy.index.document.GeoPoint;
import dev.convoy.index.mapping.FieldType;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.BatchKeys;
import dev.convoy.index.search.aggregator.BucketPlan;
import dev.convoy.index.search.aggregator.BucketSelection;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.query.GeoQueries;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.lucene.util.SloppyMath;
import tools.jackson.databind.JsonNode;

/** One bucket per ring around an origin. {@code from} is inclusive and {@code to} is exclusive. */
final class GeoDistanceAggregation extends BucketAggregation {
  private final FieldSource source;
  private final GeoPoint origin;
  private final double unitMeters;
  private final List<Ring> rings;
  private final boolean keyed;

  private record Ring(String key, double from, double to) {
    static Ring parse(JsonNode range) {
      Options options = Options.parse("ranges", range, "from", "to", "key");
      double from = options.getDouble("from", 0);
      double to = options.getDouble("to", Double.POSITIVE_INFINITY);
      String key = (from == 0 ? "*" : from) + "-" + (options.has("to") ? to : "*");
      return new Ring(options.getString("key", key), from, to);
    }
  }

  GeoDistanceAggregation(JsonNode body, Aggregations children, long nowMillis) {
    super(children);
    Options options =
        Options.parse(
            "geo_distance", body, "field", "origin", "unit", "distance_type", "ranges", "keyed");
    options.getChoice("distance_type", "arc");
    source = new FieldSource("geo_distance", options, nowMillis, FieldType.GEO_POINT);
    origin = GeoPoint.parse(options.require("origin"));
    unitMeters = GeoQueries.getUnitMeters(options.getString("unit", "m"));
    keyed = options.getBoolean("keyed", false);
    rings = Options.toList(options.get("ranges")).stream().map(Ring::parse).toList();
    if (rings.isEmpty()) {
      throw Options.createError("[geo_distance] requires at least one element in [ranges]");
    }
    SearchLimits.checkLimit("[ranges] length", rings.size(), SearchLimits.MAX_CLAUSE_COUNT);
  }

  @Override
  void resolveOwnFields(FieldLookup lookup) {
    source.resolve(lookup);
  }

  @Override
  BucketPlan planBuckets(ShardContext shard, List<Aggregator.Factory> childFactories) {
    return new BucketPlan(
        shard,
        new PointKeys(source.openValues(shard), rings.size() - 1L, this::addRings),
        BucketSelection.withEmptyKeys(readsUnmatchedDocuments() ? rings.size() : 0),
        childFactories);
  }

  @Override
  List<Map.Entry<Object, Bucket>> selectBuckets(Buckets buckets, RenderContext context) {
    return buckets.listEntries(LongStream.range(0, rings.size()), context);
  }

  @Override
  String formatKey(Object key, RenderContext context) {
    return rings.get(((Long) key).intValue()).key;
  }

  @Override
  void renderBuckets(String name, Buckets buckets, RenderContext context) {
    context.startResult("geo_distance", name);
    context.startContainer("buckets", keyed);
    for (Map.Entry<Object, Bucket> entry : buckets.listShown(context)) {
      Ring ring = rings.get(((Long) entry.getKey()).intValue());
      context.startBucket(keyed ? ring.key : null);
      if (!keyed) {
        context.json.writeStringProperty("key", ring.key);
      }
      context.json.writeNumberProperty("from", ring.from);
      if (Double.isFinite(ring.to)) {
        context.json.writeNumberProperty("to", ring.to);
      }
      entry.getValue().renderAndClose(context);
    }
    context.endContainerAndResult(keyed);
  }

  private void addRings(long point, int row, BatchKeys keys, SearchBudget budget) {
    double distance =
        SloppyMath.haversinMeters(
                origin.latitude(),
                origin.longitude(),
                PointKeys.decodeLatitude(point),
                PointKeys.decodeLongitude(point))
            / unitMeters;
    for (int index = 0; index < rings.size(); index++) {
      if (distance >= rings.get(index).from && distance < rings.get(index).to) {
        keys.addKey(row, index, budget);
      }
    }
  }
}
