package dev.convoy.index.search.aggregator;

import org.jspecify.annotations.Nullable;

/**
 * Selects a metric among the sub-aggregations of a bucket.
 *
 * @param metricName for a bucket aggregation, the name of its document count
 * @param nested the rest of a path that passes through a single-bucket aggregation
 */
public record MetricPath(int childIndex, String metricName, @Nullable MetricPath nested) {}
