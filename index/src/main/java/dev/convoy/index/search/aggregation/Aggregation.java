package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.common.FieldLookup;
import dev.convoy.index.search.common.Scores;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;

/**
 * One node of a request's aggregation tree.
 *
 * <p>Each shard collects its documents into a fresh {@link State} and writes it out. The
 * coordinator merges what the shards wrote into another fresh state, and renders that.
 */
interface Aggregation {
  /** Throws a 400 unless the aggregation fits the mapping, and registers its fields. */
  void resolveFields(FieldLookup lookup);

  State createState();

  SegmentCollector openSegment(ShardContext shard, LeafReaderContext leaf, Scores scores)
      throws IOException;

  /** Returns the metrics by which a parent can order its buckets. */
  default List<String> listMetricNames() {
    return List.of();
  }

  /**
   * Returns the accessor of a metric, or null if there is none of that name.
   *
   * @param metricName null selects the only metric
   */
  default @Nullable ToDoubleFunction<State> findMetric(@Nullable String metricName) {
    List<String> names = listMetricNames();
    String selected = metricName == null && names.size() == 1 ? names.getFirst() : metricName;
    return selected != null && names.contains(selected) ? state -> state.getMetric(selected) : null;
  }

  default boolean readsUnmatchedDocuments() {
    return false;
  }

  default boolean needsScores() {
    return false;
  }

  /**
   * Receives batches of documents in ascending order, once for each parent bucket that holds them.
   */
  @FunctionalInterface
  interface SegmentCollector {
    /**
     * Adds each document to its state, which comes from this aggregation's {@link #createState}.
     */
    void collect(int[] docs, State[] states, int count) throws IOException;
  }

  /** The result for one parent bucket. */
  interface State {
    void writeTo(ByteWriter output, ShardContext shard);

    void mergeFrom(ByteReader input, RenderContext context);

    /** Writes the result as the property {@code name}. */
    void render(String name, RenderContext context);

    /**
     * Returns one of {@link #listMetricNames}, which is not finite for the minimum, maximum or
     * average of no values.
     */
    default double getMetric(String metricName) {
      throw new IllegalStateException("no metric " + metricName);
    }
  }
}
