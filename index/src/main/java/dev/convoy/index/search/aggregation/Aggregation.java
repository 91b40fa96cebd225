package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.Aggregator;
import dev.convoy.index.search.aggregator.ShardContext;
import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.model.ByteReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One node of a request's aggregation tree.
 *
 * <p>Each shard runs an {@link Aggregator}, which writes its result. The coordinator merges what
 * the shards wrote into a {@link State}, and renders that.
 */
interface Aggregation {
  /** Throws a 400 unless the aggregation fits the mapping, and registers its fields. */
  void resolveFields(FieldLookup lookup);

  State createState();

  /** Prepares the shard side. {@code siblings} lets aggregations of one parent share a factory. */
  Aggregator.Factory planShard(ShardContext shard, Map<Object, Aggregator.Factory> siblings)
      throws IOException;

  /**
   * Like {@link #planShard}, for an aggregation whose only parent bucket has all of the matches.
   */
  default Aggregator.Factory planRoot(ShardContext shard, Map<Object, Aggregator.Factory> siblings)
      throws IOException {
    return planShard(shard, siblings);
  }

  /** Returns the metrics by which a parent can order its buckets. */
  default List<String> listMetricNames() {
    return List.of();
  }

  /**
   * Returns the name by which {@link State#getMetric} and {@link Aggregator#getMetric} know a
   * metric, or null if there is no such metric.
   *
   * @param metricName null selects the only metric
   */
  default @Nullable String resolveMetricName(@Nullable String metricName) {
    List<String> names = listMetricNames();
    String selected = metricName == null && names.size() == 1 ? names.getFirst() : metricName;
    return selected != null && names.contains(selected) ? selected : null;
  }

  default boolean readsUnmatchedDocuments() {
    return false;
  }

  default boolean needsScores() {
    return false;
  }

  /** The result for one parent bucket. */
  interface State {

    void mergeFrom(ByteReader input, RenderContext context);

    /** Writes the result as the property {@code name}. */
    void render(String name, RenderContext context);

    /**
     * Returns a metric of {@link #resolveMetricName}, which is not finite for the minimum, maximum
     * or average of no values.
     */
    default double getMetric(String metricName) {
      throw new IllegalStateException("no metric " + metricName);
    }
  }
}
