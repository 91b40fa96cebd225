package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregation.Aggregation.State;
import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.MetricPath;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ConvoyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The named aggregations of a request, or those below one bucket aggregation. */
public final class Aggregations {
  private static final int STATE_BYTES = 160;

  private final List<String> names = new ArrayList<>();
  private final List<Aggregation> aggregations = new ArrayList<>();
  final Pipelines pipelines = new Pipelines();
  private int descendantCount;
  private boolean readsUnmatchedDocuments;
  private boolean combinesBuckets;

  private Aggregations() {}

  /** Parses the {@code aggs} or {@code aggregations} property of a request body. */
  public static Aggregations parse(JsonNode body, long nowMillis) {
    Aggregations root = parseLevel(body, nowMillis, 1);
    root.pipelines.resolveSteps(root, null);
    return root;
  }

  public boolean isEmpty() {
    return aggregations.isEmpty();
  }

  /** Returns whether a shard or a parent bucket without matches still adds to the result. */
  public boolean readsUnmatchedDocuments() {
    return readsUnmatchedDocuments;
  }

  /**
   * Returns whether the response shows the buckets of the only shard with matches as it selects
   * them.
   */
  public boolean mayKeepOnlyShownBuckets() {
    return !isEmpty() && !readsUnmatchedDocuments && !combinesBuckets;
  }

  public boolean needsScores() {
    return !isEmpty() && aggregations.stream().anyMatch(Aggregation::needsScores);
  }

  /** Throws a 400 unless the aggregations fit the mapping, and registers their fields. */
  public void resolveFields(FieldLookup lookup) {
    aggregations.forEach(aggregation -> aggregation.resolveFields(lookup));
  }

  /** Returns the serialized result of one shard. */
  public byte[] aggregateShard(ShardContext shard) throws IOException {
    List<Aggregator.Factory> factories = new ArrayList<>();
    Map<Object, Aggregator.Factory> siblings = new HashMap<>();
    for (Aggregation aggregation : aggregations) {
      factories.add(aggregation.planRoot(shard, siblings));
    }
    return shard.aggregateMatches(factories);
  }

  /** Merges the results of {@link #aggregateShard} and writes one property per aggregation. */
  public void render(
      List<byte[]> shardResults,
      RenderedFields fields,
      SearchBudget budget,
      boolean typedKeys,
      JsonOutput output) {
    var context = new RenderContext(output, fields, budget, typedKeys);
    mergeResults(shardResults, context).renderChildren(context);
  }

  /**
   * Like {@link #render}, for only the sub-aggregations of the first aggregation's bucket at an
   * index.
   */
  public IntConsumer openBucketRenderer(
      List<byte[]> shardResults, RenderedFields fields, SearchBudget budget, JsonOutput output) {
    var context = new RenderContext(output, fields, budget, false);
    List<Map.Entry<Object, Bucket>> buckets =
        mergeResults(shardResults, context).getChildBuckets(0).listShown(context);
    return index -> buckets.get(index).getValue().renderChildren(context);
  }

  private Bucket mergeResults(List<byte[]> shardResults, RenderContext context) {
    Bucket root = createBucket(context.budget);
    context.output.limitGrowth(context.budget);
    shardResults.forEach(result -> root.mergeFrom(new ByteReader(result), context));
    pipelines.applySteps(List.of(Map.entry(0L, root)), context);
    return root;
  }

  Bucket createBucket(SearchBudget budget) {
    budget.reserveBytes((aggregations.size() + 1L) * STATE_BYTES);
    return createEmptyBucket();
  }

  /** Reserves no memory, so a request may call it only a bounded number of times. */
  Bucket createEmptyBucket() {
    var states = new State[aggregations.size()];
    Arrays.setAll(states, i -> aggregations.get(i).createState());
    return new Bucket(names, states);
  }

  List<Aggregator.Factory> planShard(ShardContext shard) throws IOException {
    List<Aggregator.Factory> factories = new ArrayList<>();
    Map<Object, Aggregator.Factory> siblings = new HashMap<>();
    for (Aggregation aggregation : aggregations) {
      factories.add(aggregation.planShard(shard, siblings));
    }
    return factories;
  }

  /** Returns the position of the aggregation {@code name}, or -1. */
  int findIndex(String name) {
    return names.indexOf(name);
  }

  List<Aggregation> listAggregations() {
    return aggregations;
  }

  /**
   * Parses an {@code order} path: {@code name}, {@code name.metric} or {@code name[metric]}, after
   * any number of {@code filter>}.
   */
  MetricPath resolvePath(String path) {
    MetricPath resolved = findPath(path);
    if (resolved == null) {
      throw Options.createError("[order] path [" + path + "] names no metric of a sub-aggregation");
    }
    return resolved;
  }

  @Nullable MetricPath findPath(String path) {
    for (int i = 0; i < names.size(); i++) {
      MetricPath resolved =
          path.startsWith(names.get(i)) ? findPath(i, path.substring(names.get(i).length())) : null;
      if (resolved != null) {
        return resolved;
      }
    }
    return null;
  }

  /** Returns the accessor of {@code path} in the coordinator's buckets. */
  ToDoubleFunction<Bucket> createAccessor(MetricPath path) {
    MetricPath nested = path.nested();
    if (nested == null) {
      return bucket -> bucket.getChild(path.childIndex()).getMetric(path.metricName());
    }
    ToDoubleFunction<State> accessor =
        ((FilterAggregation) aggregations.get(path.childIndex())).createChildAccessor(nested);
    return bucket -> accessor.applyAsDouble(bucket.getChild(path.childIndex()));
  }

  private @Nullable MetricPath findPath(int childIndex, String suffix) {
    Aggregation child = aggregations.get(childIndex);
    if (suffix.startsWith(">") && child instanceof FilterAggregation filter) {
      MetricPath nested = filter.children.findPath(suffix.substring(1));
      return nested == null ? null : new MetricPath(childIndex, "", nested);
    }
    String name = null;
    if (suffix.isEmpty()) {
      name = child.resolveMetricName(null);
    } else if (suffix.startsWith(".")) {
      name = child.resolveMetricName(suffix.substring(1));
    } else if (suffix.startsWith("[") && suffix.endsWith("]")) {
      name = child.resolveMetricName(suffix.substring(1, suffix.length() - 1));
    }
    return name == null ? null : new MetricPath(childIndex, name, null);
  }

  private static Aggregations parseLevel(JsonNode parent, long nowMillis, int depth) {
    var level = new Aggregations();
    if (parent.has("aggs") && parent.has("aggregations")) {
      throw Options.createError("[aggs] must not appear together with [aggregations]");
    }
    JsonNode node = parent.path(parent.has("aggs") ? "aggs" : "aggregations");
    if (node.isMissingNode()) {
      return level;
    }
    SearchLimits.checkLimit("aggregation nesting depth", depth, SearchLimits.MAX_NESTING_DEPTH);
    for (Map.Entry<String, JsonNode> entry : Options.requireObject("aggs", node).properties()) {
      Map.Entry<String, JsonNode> definition =
          Options.getSingleEntry(entry.getKey(), entry.getValue(), "aggs", "aggregations");
      Aggregations children = parseLevel(entry.getValue(), nowMillis, depth + 1);
      String type = definition.getKey();
      if (type.equals("composite") && depth > 1) {
        throw ConvoyException.illegalArgument("[composite] must not have a parent aggregation");
      }
      Aggregation aggregation =
          Pipelines.isPipeline(type)
              ? null
              : parseAggregation(type, definition.getValue(), children, nowMillis);
      if (aggregation instanceof BucketAggregation buckets) {
        children.pipelines.resolveSteps(children, buckets);
      } else if (children.descendantCount > 0) {
        throw Options.createError("aggregation [" + type + "] does not accept sub-aggregations");
      }
      if (aggregation == null) {
        level.pipelines.addDefinition(entry.getKey(), definition);
      } else {
        level.names.add(entry.getKey());
        level.aggregations.add(aggregation);
        level.readsUnmatchedDocuments |= aggregation.readsUnmatchedDocuments();
      }
      level.combinesBuckets |=
          children.combinesBuckets || aggregation instanceof AutoDateAggregation;
      level.descendantCount += 1 + children.descendantCount;
      SearchLimits.checkLimit(
          "the number of aggregations", level.descendantCount, SearchLimits.MAX_AGGREGATION_COUNT);
    }
    return level;
  }

  private static Aggregation parseAggregation(
      String type, JsonNode body, Aggregations children, long nowMillis) {
    return switch (type) {
      case "terms" -> new TermsAggregation(body, children, nowMillis);
      case "histogram", "date_histogram" ->
          new HistogramAggregation(type, body, children, nowMillis);
      case "auto_date_histogram" -> new AutoDateAggregation(body, children, nowMillis);
      case "range", "date_range" -> new RangeAggregation(type, body, children, nowMillis);
      case "filter", "missing" -> new FilterAggregation(type, body, children, nowMillis);
      case "filters" -> new FiltersAggregation(body, children, nowMillis);
      case "_collapse_groups" -> new GroupsAggregation(type, body, children);
      case "multi_terms" -> new MultiTermsAggregation(body, children, nowMillis);
      case "composite" -> new CompositeAggregation(body, children, nowMillis);
      case "geohash_grid", "geotile_grid" ->
          new GeoGridAggregation(type, body, children, nowMillis);
      case "geo_distance" -> new GeoDistanceAggregation(body, children, nowMillis);
      case "geo_bounds", "geo_centroid" -> PointSummary.parse(type, body, nowMillis);
      case "extended_stats" -> ExtendedStatistics.parse(body, nowMillis);
      case "weighted_avg" -> WeightedAverage.parse(body, nowMillis);
      case "top_metrics" -> new TopMetricsAggregation(body, nowMillis);
      case "stats", "min", "max", "sum", "avg", "value_count" ->
          new StatisticsAggregation(type, body, nowMillis);
      case "cardinality" -> new CardinalityAggregation(body, nowMillis);
      case "percentiles", "percentile_ranks" -> new PercentilesAggregation(type, body, nowMillis);
      case "top_hits" -> new TopHitsAggregation(body, nowMillis);
      default -> throw Options.createError("unknown or unsupported aggregation [" + type + "]");
    };
  }
}
