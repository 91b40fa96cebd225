package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.Statistics;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ConvoyException;
import java.text.DecimalFormat;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The pipeline aggregations of one level. They run on the coordinator, after the merge. */
final class Pipelines {
  private static final List<String> SIBLING_TYPES =
      List.of("avg_bucket", "max_bucket", "min_bucket", "stats_bucket", "sum_bucket");
  private static final List<String> STATISTICS = List.of("count", "min", "max", "avg", "sum");
  private static final int RESULT_BYTES = 160;

  private final Map<String, Map.Entry<String, JsonNode>> definitionsByName = new LinkedHashMap<>();

  /** Each follows those whose results it reads. */
  private final List<Step> steps = new ArrayList<>();

  /** Adds results to some buckets, and returns the buckets that remain, in their order. */
  @FunctionalInterface
  interface Step {
    List<Map.Entry<Object, Bucket>> apply(
        List<Map.Entry<Object, Bucket>> buckets, RenderContext context);
  }

  static boolean isPipeline(String type) {
    return SIBLING_TYPES.contains(type)
        || ParentPipeline.SEQUENTIAL_TYPES.contains(type)
        || ParentPipeline.UNORDERED_TYPES.contains(type);
  }

  void addDefinition(String name, Map.Entry<String, JsonNode> definition) {
    definitionsByName.put(name, definition);
  }

  Set<String> listNames() {
    return definitionsByName.keySet();
  }

  boolean hasMetric(String name, String metric) {
    Map.Entry<String, JsonNode> definition = getDefinition(name);
    return switch (definition.getKey()) {
      case "bucket_selector", "bucket_sort" -> false;
      case "stats_bucket" -> STATISTICS.contains(metric);
      default ->
          metric.equals("value")
              || (metric.equals("normalized_value") && definition.getValue().has("unit"));
    };
  }

  /** Parses the definitions. {@code parent} is null for the aggregations of the request itself. */
  void resolveSteps(Aggregations level, @Nullable BucketAggregation parent) {
    Set<String> resolved = new HashSet<>();
    for (String name : listNames()) {
      addSteps(name, level, parent, resolved, 1);
    }
  }

  List<Map.Entry<Object, Bucket>> applySteps(
      List<Map.Entry<Object, Bucket>> buckets, RenderContext context) {
    List<Map.Entry<Object, Bucket>> remaining = buckets;
    for (Step step : steps) {
      context.budget.checkDeadline();
      context.budget.reserveBytes((long) RESULT_BYTES * remaining.size());
      remaining = step.apply(remaining, context);
    }
    return remaining;
  }

  private void addSteps(
      String name,
      Aggregations level,
      @Nullable BucketAggregation parent,
      Set<String> resolved,
      int depth) {
    if (resolved.contains(name)) {
      return;
    }
    if (depth > SearchLimits.MAX_NESTING_DEPTH) {
      throw ConvoyException.illegalArgument("the [buckets_path] of [" + name + "] is cyclic");
    }
    String type = getDefinition(name).getKey();
    JsonNode body = getDefinition(name).getValue();
    var paths = new TreeSet<>(ParentPipeline.listPaths(body));
    for (String other : listNames()) {
      String firstMetricPath = paths.ceiling(other + ".");
      if (paths.contains(other)
          || (firstMetricPath != null && firstMetricPath.startsWith(other + "."))) {
        addSteps(other, level, parent, resolved, depth + 1);
      }
    }
    resolved.add(name);
    steps.add(
        SIBLING_TYPES.contains(type)
            ? parseSibling(name, type, body, level)
            : ParentPipeline.parse(name, type, body, parent));
  }

  private Map.Entry<String, JsonNode> getDefinition(String name) {
    return Objects.requireNonNull(definitionsByName.get(name));
  }

  private static Step parseSibling(String name, String type, JsonNode body, Aggregations level) {
    Options options = Options.parse(type, body, "buckets_path", "gap_policy", "format");
    String path = ParentPipeline.getSinglePath(options);
    String[] parts = path.replaceFirst("\\._count$", ">_count").split(">", 2);
    int index = level.findIndex(parts[0]);
    if (parts.length < 2
        || index < 0
        || !(level.listAggregations().get(index) instanceof BucketAggregation sibling)
        || sibling instanceof FilterAggregation) {
      throw ConvoyException.illegalArgument(
          "[buckets_path] [" + path + "] must start at an aggregation with several buckets");
    }
    var values = new BucketPath(parts[1], sibling.children);
    BucketPath.GapPolicy policy = BucketPath.GapPolicy.parse(options);
    DecimalFormat format = PipelineResult.parseFormat(options);
    return (buckets, context) -> {
      for (Map.Entry<Object, Bucket> entry : buckets) {
        Map<Object, Double> valuesByKey = new LinkedHashMap<>();
        for (var inner : entry.getValue().getChildBuckets(index).listShown(context)) {
          valuesByKey.put(inner.getKey(), values.getValue(inner, policy, context));
        }
        valuesByKey.values().removeIf(value -> value.isNaN());
        entry
            .getValue()
            .putPipelineResult(
                name,
                summarizeValues(
                    type,
                    valuesByKey,
                    key -> sibling.formatKey(key, context),
                    format,
                    context.budget));
      }
      return buckets;
    };
  }

  private static PipelineResult summarizeValues(
      String type,
      Map<Object, Double> valuesByKey,
      Function<Object, String> keyFormatter,
      @Nullable DecimalFormat format,
      SearchBudget budget) {
    var statistics = new Statistics();
    valuesByKey.values().forEach(statistics::addValue);
    String metric = type.substring(0, type.indexOf('_'));
    if (metric.equals("stats")) {
      Map<String, Double> metrics = new LinkedHashMap<>();
      STATISTICS.forEach(statistic -> metrics.put(statistic, statistics.getMetric(statistic)));
      return new PipelineResult(type, metrics, null, format);
    }
    double value = statistics.getMetric(metric);
    if (metric.equals("avg") || metric.equals("sum")) {
      return PipelineResult.createValue(value, format);
    }
    List<Object> keys =
        valuesByKey.entrySet().stream()
            .filter(entry -> entry.getValue() == value)
            .map(Map.Entry::getKey)
            .toList();
    budget.reserveBytes((long) Long.BYTES * keys.size());
    return new PipelineResult(
        "bucket_metric_value",
        Map.of("value", value),
        () -> keys.stream().map(keyFormatter),
        format);
  }
}
