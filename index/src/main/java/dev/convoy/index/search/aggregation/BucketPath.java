package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.aggregator.MetricPath;
import dev.convoy.index.search.common.Options;
import dev.convoy.model.ConvoyException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A {@code buckets_path}: selects a number in each bucket of an aggregation. */
final class BucketPath {
  private static final Pattern KEYED_NAME = Pattern.compile("([^\\[]++)\\['(.*)'\\]");

  private final Accessor accessor;
  private final boolean isCount;

  /** What replaces the value of a bucket without documents, or of a metric without values. */
  enum GapPolicy {
    SKIP,
    INSERT_ZEROS,
    KEEP_VALUES;

    static GapPolicy parse(Options options) {
      return valueOf(
          options
              .getChoice("gap_policy", "skip", "insert_zeros", "keep_values")
              .toUpperCase(Locale.ROOT));
    }
  }

  @FunctionalInterface
  private interface Accessor {
    /** Returns null if a pipeline has given the bucket no result. */
    @Nullable Double findValue(Map.Entry<Object, Bucket> entry, RenderContext context);
  }

  /** Throws a 400 unless {@code path} names a number among {@code level}. */
  BucketPath(String path, Aggregations level) {
    accessor = resolveAccessor(path, level);
    isCount = path.equals("_count");
  }

  /** Returns NaN for a gap that is to be skipped, and null if the bucket has no such result. */
  @Nullable Double findValue(
      Map.Entry<Object, Bucket> entry, GapPolicy policy, RenderContext context) {
    Double value = accessor.findValue(entry, context);
    if (value == null) {
      return null;
    }
    boolean isEmpty =
        entry.getValue().getDocumentCount() == 0 && !isCount && policy != GapPolicy.KEEP_VALUES;
    if (Double.isFinite(value) && !isEmpty) {
      return value;
    }
    return policy == GapPolicy.INSERT_ZEROS ? 0 : Double.NaN;
  }

  /** Like {@link #findValue}, with NaN in place of null. */
  double getValue(Map.Entry<Object, Bucket> entry, GapPolicy policy, RenderContext context) {
    return Objects.requireNonNullElse(findValue(entry, policy, context), Double.NaN);
  }

  private static Accessor resolveAccessor(String path, Aggregations level) {
    if (path.equals("_count")) {
      return (entry, _) -> (double) entry.getValue().getDocumentCount();
    }
    for (String name : level.pipelines.listNames()) {
      if (path.equals(name) || path.startsWith(name + ".")) {
        String metric = path.equals(name) ? "value" : path.substring(name.length() + 1);
        if (level.pipelines.hasMetric(name, metric)) {
          return (entry, _) -> entry.getValue().findPipelineValue(name, metric);
        }
      }
    }
    Accessor nested = findNestedAccessor(path, level);
    if (nested != null) {
      return nested;
    }
    MetricPath metric = level.findPath(path);
    if (metric == null) {
      throw ConvoyException.illegalArgument("[buckets_path] [" + path + "] names no metric");
    }
    ToDoubleFunction<Bucket> function = level.createAccessor(metric);
    return (entry, _) -> function.applyAsDouble(entry.getValue());
  }

  /** Resolves {@code name._bucket_count}, {@code filter>rest} and {@code name['key']>rest}. */
  private static @Nullable Accessor findNestedAccessor(String path, Aggregations level) {
    String[] parts = path.replaceFirst("\\.(_count|_bucket_count)$", ">$1").split(">", 2);
    Matcher keyed = KEYED_NAME.matcher(parts[0]);
    String key = keyed.matches() ? keyed.group(2) : null;
    int index = level.findIndex(key == null ? parts[0] : keyed.group(1));
    if (parts.length < 2
        || index < 0
        || !(level.listAggregations().get(index) instanceof BucketAggregation child)) {
      return null;
    }
    if (key == null && parts[1].equals("_bucket_count")) {
      return (entry, context) ->
          (double) entry.getValue().getChildBuckets(index).listShown(context).size();
    }
    if ((key == null) != (child instanceof FilterAggregation)) {
      return null;
    }
    Accessor rest = resolveAccessor(parts[1], child.children);
    return (entry, context) -> {
      for (var inner : entry.getValue().getChildBuckets(index).listShown(context)) {
        if (key == null || child.formatKey(inner.getKey(), context).equals(key)) {
          return rest.findValue(inner, context);
        }
      }
      return null;
    };
  }
}
