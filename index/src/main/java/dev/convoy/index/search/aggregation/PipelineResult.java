package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.common.Options;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ConvoyException;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a pipeline aggregation adds to a bucket.
 *
 * @param keys the buckets that have the value of {@code min_bucket} or {@code max_bucket}. They are
 *     formatted one at a time, as the response can take them.
 */
record PipelineResult(
    String type,
    Map<String, Double> metrics,
    @Nullable Supplier<Stream<String>> keys,
    @Nullable DecimalFormat format) {
  static PipelineResult createValue(double value, @Nullable DecimalFormat format) {
    return new PipelineResult("simple_value", Map.of("value", value), null, format);
  }

  static @Nullable DecimalFormat parseFormat(Options options) {
    String pattern = options.findString("format");
    if (pattern == null) {
      return null;
    }
    SearchLimits.checkLimit("[format] length", pattern.length(), SearchLimits.MAX_PATTERN_LENGTH);
    try {
      return new DecimalFormat(pattern, DecimalFormatSymbols.getInstance(Locale.ROOT));
    } catch (IllegalArgumentException invalid) {
      throw ConvoyException.illegalArgument("invalid [format]: " + invalid.getMessage());
    }
  }

  void render(String name, RenderContext context) {
    context.startResult(type, name);
    metrics.forEach(
        (metric, value) -> {
          if (metric.equals("count")) {
            context.json.writeNumberProperty(metric, value.longValue());
            return;
          }
          context.writeFinite(metric, value);
          if (format != null && Double.isFinite(value)) {
            context.json.writeStringProperty(metric + "_as_string", format.format(value));
          }
        });
    if (keys != null) {
      context.json.writeArrayPropertyStart("keys");
      keys.get().forEach(context.json::writeString);
      context.json.writeEndArray();
    }
    context.json.writeEndObject();
  }
}
