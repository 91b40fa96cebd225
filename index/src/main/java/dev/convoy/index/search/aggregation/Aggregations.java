package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregation.Aggregation.SegmentCollector;
import dev.convoy.index.search.aggregation.Aggregation.State;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.Scores;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.index.search.query.SnapshotSearcher;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The named aggregations of a request, or those below one bucket aggregation. */
public final class Aggregations {
  private static final int STATE_BYTES = 160;

  private final List<String> names = new ArrayList<>();
  private final List<Aggregation> aggregations = new ArrayList<>();
  private int descendantCount;
  private boolean readsUnmatchedDocuments;

  /** Receives a shard's matching documents, in ascending order per segment. */
  @FunctionalInterface
  public interface DocumentCollector {
    void collect(int[] docs, int count) throws IOException;
  }

  private Aggregations() {}

  /** Parses the {@code aggs} or {@code aggregations} property of a request body. */
  public static Aggregations parse(JsonNode body, long nowMillis) {
    return parseLevel(body, nowMillis, 1);
  }

  public boolean isEmpty() {
    return aggregations.isEmpty();
  }

  /** Returns whether a shard or a parent bucket without matches still adds to the result. */
  public boolean readsUnmatchedDocuments() {
    return readsUnmatchedDocuments;
  }

  public boolean needsScores() {
    return !isEmpty() && aggregations.stream().anyMatch(Aggregation::needsScores);
  }

  /** Throws a 400 unless the aggregations fit the mapping, and registers their fields. */
  public void resolveFields(FieldLookup lookup) {
    aggregations.forEach(aggregation -> aggregation.resolveFields(lookup));
  }

  public ShardCollector openShard(
      SnapshotSearcher searcher, FieldLookup lookup, SearchBudget budget) {
    return new ShardCollector(new ShardContext(searcher, lookup, budget));
  }

  /**
   * Merges the results of {@link ShardCollector#finish} and writes one property per aggregation.
   */
  public void render(
      List<byte[]> shardResults,
      RenderedFields fields,
      SearchBudget budget,
      boolean typedKeys,
      JsonOutput output) {
    Bucket root = createBucket(budget);
    output.limitGrowth(budget);
    var context = new RenderContext(output, fields, budget, typedKeys);
    shardResults.forEach(result -> root.mergeFrom(new ByteReader(result), context));
    root.renderChildren(context);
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

  BucketBatch openSegment(ShardContext shard, LeafReaderContext leaf, Scores scores)
      throws IOException {
    var collectors = new SegmentCollector[aggregations.size()];
    for (int i = 0; i < collectors.length; i++) {
      collectors[i] = aggregations.get(i).openSegment(shard, leaf, scores);
    }
    return new BucketBatch(collectors, shard.budget);
  }

  /**
   * Returns the accessor of an {@code order} path: {@code name}, {@code name.metric} or {@code
   * name[metric]}, after any number of {@code filter>}.
   */
  ToDoubleFunction<Bucket> resolveMetric(String path) {
    ToDoubleFunction<Bucket> metric = findMetric(path);
    if (metric == null) {
      throw Options.createError("[order] path [" + path + "] names no metric of a sub-aggregation");
    }
    return metric;
  }

  @Nullable ToDoubleFunction<Bucket> findMetric(String path) {
    for (int i = 0; i < names.size(); i++) {
      ToDoubleFunction<State> metric =
          path.startsWith(names.get(i))
              ? findMetric(aggregations.get(i), path.substring(names.get(i).length()))
              : null;
      if (metric != null) {
        int childIndex = i;
        return bucket -> metric.applyAsDouble(bucket.getChild(childIndex));
      }
    }
    return null;
  }

  private static @Nullable ToDoubleFunction<State> findMetric(
      Aggregation aggregation, String suffix) {
    if (suffix.isEmpty()) {
      return aggregation.findMetric(null);
    }
    if (suffix.startsWith(".")) {
      return aggregation.findMetric(suffix.substring(1));
    }
    if (suffix.startsWith("[") && suffix.endsWith("]")) {
      return aggregation.findMetric(suffix.substring(1, suffix.length() - 1));
    }
    return suffix.startsWith(">") && aggregation instanceof FilterAggregation filter
        ? filter.findChildMetric(suffix.substring(1))
        : null;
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
      level.names.add(entry.getKey());
      level.aggregations.add(
          parseAggregation(
              definition.getKey(), definition.getValue(), children, nowMillis, depth == 1));
      level.readsUnmatchedDocuments |= level.aggregations.getLast().readsUnmatchedDocuments();
      level.descendantCount += 1 + children.descendantCount;
      SearchLimits.checkLimit(
          "the number of aggregations", level.descendantCount, SearchLimits.MAX_AGGREGATION_COUNT);
    }
    return level;
  }

  private static Aggregation parseAggregation(
      String type, JsonNode body, Aggregations children, long nowMillis, boolean isTopLevel) {
    Aggregation aggregation =
        switch (type) {
          case "terms" -> new TermsAggregation(body, children, nowMillis, isTopLevel);
          case "histogram", "date_histogram" ->
              new HistogramAggregation(type, body, children, nowMillis);
          case "range", "date_range" -> new RangeAggregation(type, body, children, nowMillis);
          case "filter" -> new FilterAggregation(body, children, nowMillis);
          case "stats", "min", "max", "sum", "avg", "value_count" ->
              new StatisticsAggregation(type, body, nowMillis);
          case "cardinality" -> new CardinalityAggregation(body, nowMillis, isTopLevel);
          case "percentiles" -> new PercentilesAggregation(body, nowMillis);
          case "top_hits" -> new TopHitsAggregation(body, nowMillis);
          default -> throw Options.createError("unknown or unsupported aggregation [" + type + "]");
        };
    if (!children.isEmpty() && !(aggregation instanceof BucketAggregation)) {
      throw Options.createError("aggregation [" + type + "] does not accept sub-aggregations");
    }
    return aggregation;
  }

  /** Aggregates one shard. */
  public final class ShardCollector {
    private final ShardContext shard;
    private final Bucket root;

    private ShardCollector(ShardContext shard) {
      this.shard = shard;
      this.root = createBucket(shard.budget);
    }

    public DocumentCollector openSegment(LeafReaderContext leaf, Scores scores) throws IOException {
      BucketBatch batch = Aggregations.this.openSegment(shard, leaf, scores);
      return (docs, count) -> batch.addAll(docs, count, root);
    }

    public byte[] finish() {
      var output = new ByteWriter(STATE_BYTES);
      root.writeTo(output, shard);
      return output.toByteArray();
    }
  }
}
