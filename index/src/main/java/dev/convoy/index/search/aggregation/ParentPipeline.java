package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.Statistics;
import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.Json;
import java.text.DecimalFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Parses the pipeline aggregations that read, extend, filter or sort their parent's buckets. */
final class ParentPipeline {
  static final List<String> SEQUENTIAL_TYPES =
      List.of("cumulative_sum", "derivative", "moving_fn", "serial_diff");
  static final List<String> UNORDERED_TYPES =
      List.of("bucket_script", "bucket_selector", "bucket_sort");

  private static final Pattern MOVING_FUNCTION =
      Pattern.compile(
          "\\s*(?:return )?MovingFunctions\\.(min|max|sum|unweightedAvg)\\(values\\);?\\s*");

  private final String name;
  private final BucketAggregation parent;
  private final Options options;
  private final BucketPath.GapPolicy policy;
  private final @Nullable DecimalFormat format;

  private ParentPipeline(String name, BucketAggregation parent, Options options) {
    this.name = name;
    this.parent = parent;
    this.options = options;
    policy = BucketPath.GapPolicy.parse(options);
    format = PipelineResult.parseFormat(options);
  }

  static Pipelines.Step parse(
      String name, String type, JsonNode body, @Nullable BucketAggregation parent) {
    boolean isSequential = SEQUENTIAL_TYPES.contains(type);
    if (parent == null
        || parent instanceof FilterAggregation
        || (isSequential && parent.findKeyScale() == null)) {
      throw ConvoyException.illegalArgument(
          "[%s] [%s] requires a parent %s"
              .formatted(type, name, isSequential ? "histogram" : "with several buckets"));
    }
    Function<String, ParentPipeline> parser =
        keys -> new ParentPipeline(name, parent, Options.parse(type, body, keys.split(" ")));
    return switch (type) {
      case "cumulative_sum" -> parser.apply("buckets_path format").createCumulativeSum();
      case "derivative" -> parser.apply("buckets_path format gap_policy unit").createDerivative();
      case "serial_diff" -> parser.apply("buckets_path format gap_policy lag").createDifference();
      case "moving_fn" ->
          parser.apply("buckets_path format gap_policy script window shift").createMovingFunction();
      case "bucket_script" -> parser.apply("buckets_path format gap_policy script").createScript();
      case "bucket_selector" -> parser.apply("buckets_path gap_policy script").createSelector();
      default -> parser.apply("sort from size gap_policy").createSort();
    };
  }

  /** Returns the paths that the pipeline with {@code body} reads. */
  static List<String> listPaths(JsonNode body) {
    JsonNode paths = body.path("buckets_path");
    return Stream.concat(
            (paths.isObject() ? paths.valueStream() : Options.toList(paths).stream())
                .map(path -> Options.toText("buckets_path", path)),
            Options.toList(body.path("sort")).stream().map(ParentPipeline::getSortPath))
        .toList();
  }

  static String getSinglePath(Options options) {
    List<String> paths = options.getStrings("buckets_path");
    if (paths.size() != 1) {
      throw Options.createError("[buckets_path] requires exactly one path");
    }
    return paths.getFirst();
  }

  private Pipelines.Step createCumulativeSum() {
    var path = new BucketPath(getSinglePath(options), parent.children);
    return (buckets, context) -> {
      double sum = 0;
      for (Map.Entry<Object, Bucket> entry : buckets) {
        double value = path.getValue(entry, BucketPath.GapPolicy.INSERT_ZEROS, context);
        sum += Double.isNaN(value) ? 0 : value;
        putValue(entry, sum);
      }
      return buckets;
    };
  }

  private Pipelines.Step createDerivative() {
    var path = new BucketPath(getSinglePath(options), parent.children);
    LongFunction<Number> keyScale = Objects.requireNonNull(parent.findKeyScale());
    String unit = options.findString("unit");
    double unitMillis = unit == null ? 0 : (double) DateIntervals.parseUnitMillis(unit);
    return (buckets, context) -> {
      Double previous = null;
      double previousKey = 0;
      for (Map.Entry<Object, Bucket> entry : buckets) {
        Double value = path.findValue(entry, policy, context);
        double key = keyScale.apply((Long) entry.getKey()).doubleValue();
        if (value != null && previous != null) {
          Map<String, Double> metrics = new LinkedHashMap<>(Map.of("value", value - previous));
          if (unit != null) {
            metrics.put(
                "normalized_value", (value - previous) / ((key - previousKey) / unitMillis));
          }
          entry
              .getValue()
              .putPipelineResult(name, new PipelineResult("derivative", metrics, null, format));
        }
        previous = value;
        previousKey = key;
      }
      return buckets;
    };
  }

  private Pipelines.Step createDifference() {
    var path = new BucketPath(getSinglePath(options), parent.children);
    int lag = getPositive("lag", 1);
    return (buckets, context) -> {
      for (int i = lag; i < buckets.size(); i++) {
        double difference =
            path.getValue(buckets.get(i), policy, context)
                - path.getValue(buckets.get(i - lag), policy, context);
        if (!Double.isNaN(difference)) {
          putValue(buckets.get(i), difference);
        }
      }
      return buckets;
    };
  }

  private Pipelines.Step createMovingFunction() {
    var path = new BucketPath(getSinglePath(options), parent.children);
    int window = getPositive("window", 0);
    long shift = (int) options.getDouble("shift", 0);
    Matcher call =
        MOVING_FUNCTION.matcher(
            BucketScript.parseOptions(options.require("script")).getString("source"));
    if (!call.matches()) {
      throw ConvoyException.illegalArgument(
          "[moving_fn] supports only MovingFunctions.min, max, sum and unweightedAvg of values");
    }
    String metric = call.group(1).replace("unweightedAvg", "avg");
    return (buckets, context) -> {
      List<Map.Entry<Object, Bucket>> present =
          buckets.stream()
              .filter(entry -> !Double.isNaN(path.getValue(entry, policy, context)))
              .toList();
      double[] values =
          present.stream().mapToDouble(entry -> path.getValue(entry, policy, context)).toArray();
      for (int i = 0; i < values.length; i++) {
        context.budget.checkDeadline();
        var statistics = new Statistics();
        Arrays.stream(
                values,
                Math.clamp(i + shift - window, 0, values.length),
                Math.clamp(i + shift, 0, values.length))
            .forEach(statistics::addValue);
        putValue(present.get(i), statistics.getMetric(metric));
      }
      return buckets;
    };
  }

  private Pipelines.Step createScript() {
    Map<String, BucketPath> variables = parseVariables();
    ToDoubleFunction<double[]> script =
        BucketScript.compile(options.require("script"), List.copyOf(variables.keySet()), false);
    return (buckets, context) -> {
      for (Map.Entry<Object, Bucket> entry : buckets) {
        double[] values = readVariables(variables, entry, context);
        if (policy != BucketPath.GapPolicy.SKIP || Arrays.stream(values).noneMatch(Double::isNaN)) {
          putValue(entry, script.applyAsDouble(values));
        }
      }
      return buckets;
    };
  }

  private Pipelines.Step createSelector() {
    Map<String, BucketPath> variables = parseVariables();
    ToDoubleFunction<double[]> script =
        BucketScript.compile(options.require("script"), List.copyOf(variables.keySet()), true);
    return (buckets, context) ->
        buckets.stream()
            .filter(entry -> script.applyAsDouble(readVariables(variables, entry, context)) != 0)
            .toList();
  }

  private Pipelines.Step createSort() {
    int from = options.getCount("from", 0);
    int size = getPositive("size", Integer.MAX_VALUE);
    List<SortCriterion> criteria =
        Options.toList(options.get("sort")).stream().map(this::parseCriterion).toList();
    SearchLimits.checkLimit("[sort] length", criteria.size(), SearchLimits.MAX_SORT_KEY_COUNT);
    return (buckets, context) -> {
      List<Map.Entry<Object, Bucket>> sorted = new ArrayList<>(buckets);
      if (!criteria.isEmpty() && policy != BucketPath.GapPolicy.INSERT_ZEROS) {
        sorted.removeIf(
            entry ->
                criteria.stream()
                    .allMatch(
                        criterion ->
                            criterion.path != null
                                && Double.isNaN(criterion.path.getValue(entry, policy, context))));
      }
      // The sort is stable, so the last one decides first.
      criteria.reversed().forEach(criterion -> sorted.sort(createOrder(criterion, context)));
      return sorted.stream().skip(from).limit(size).toList();
    };
  }

  /** A bucket without the value is last in both directions. */
  private Comparator<Map.Entry<Object, Bucket>> createOrder(
      SortCriterion criterion, RenderContext context) {
    BucketPath path = criterion.path;
    if (path == null) {
      Comparator<Map.Entry<Object, Bucket>> order =
          Map.Entry.comparingByKey(parent.getShownKeyOrder(context));
      return criterion.isDescending ? order.reversed() : order;
    }
    // Double.compare puts NaN, which negation keeps, after every number.
    double sign = criterion.isDescending ? -1 : 1;
    return Comparator.comparingDouble(entry -> sign * path.getValue(entry, policy, context));
  }

  /** {@code path} is null for the key. */
  private record SortCriterion(@Nullable BucketPath path, boolean isDescending) {}

  private SortCriterion parseCriterion(JsonNode element) {
    String path = getSortPath(element);
    JsonNode order = element.path(path);
    Options direction =
        order.isObject()
            ? Options.parse("sort", order, "order")
            : Options.wrap(
                "sort", Json.MAPPER.createObjectNode().put("order", order.asString("asc")));
    return new SortCriterion(
        path.equals("_key") ? null : new BucketPath(path, parent.children),
        direction.getChoice("order", "asc", "desc").equals("desc"));
  }

  private static String getSortPath(JsonNode element) {
    return element.isObject()
        ? Options.getSingleEntry("sort", element).getKey()
        : Options.toText("sort", element);
  }

  private Map<String, BucketPath> parseVariables() {
    JsonNode paths = options.require("buckets_path");
    if (!paths.isObject()) {
      return Map.of("_value", new BucketPath(getSinglePath(options), parent.children));
    }
    SearchLimits.checkLimit("[buckets_path] length", paths.size(), SearchLimits.MAX_SORT_KEY_COUNT);
    Map<String, BucketPath> variables = new LinkedHashMap<>();
    paths.forEachEntry(
        (variable, path) ->
            variables.put(
                variable, new BucketPath(Options.toText(variable, path), parent.children)));
    return variables;
  }

  private double[] readVariables(
      Map<String, BucketPath> variables, Map.Entry<Object, Bucket> entry, RenderContext context) {
    return variables.values().stream()
        .mapToDouble(path -> path.getValue(entry, policy, context))
        .toArray();
  }

  private int getPositive(String key, int defaultValue) {
    int value = options.getCount(key, defaultValue);
    if (value == 0) {
      throw ConvoyException.illegalArgument("[%s] requires a positive [%s]".formatted(name, key));
    }
    return value;
  }

  private void putValue(Map.Entry<Object, Bucket> entry, double value) {
    entry.getValue().putPipelineResult(name, PipelineResult.createValue(value, format));
  }
}
