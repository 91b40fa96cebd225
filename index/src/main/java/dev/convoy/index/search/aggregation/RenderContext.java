package dev.convoy.index.search.aggregation;

import dev.convoy.index.search.common.JsonOutput;
import dev.convoy.index.search.common.SearchBudget;
import dev.convoy.index.search.common.SearchLimits;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The output of a response's aggregations, and the count of its buckets. */
final class RenderContext {
  private static final int RENDERED_RESULT_BYTES = 128;

  final JsonOutput output;
  final JsonGenerator json;
  final RenderedFields fields;
  final SearchBudget budget;
  private final boolean typedKeys;
  private int bucketCount;

  RenderContext(JsonOutput output, RenderedFields fields, SearchBudget budget, boolean typedKeys) {
    this.output = output;
    this.json = output.getGenerator();
    this.fields = fields;
    this.budget = budget;
    this.typedKeys = typedKeys;
  }

  /** Opens the object of an aggregation. Typed clients need {@code type} to deserialize it. */
  void startResult(String type, String name) {
    budget.reserveBytes(RENDERED_RESULT_BYTES + 2L * name.length());
    json.writeObjectPropertyStart(typedKeys ? type + "#" + name : name);
  }

  /** Writes null in place of a number that JSON cannot represent. */
  void writeFinite(String property, double value) {
    if (Double.isFinite(value)) {
      json.writeNumberProperty(property, value);
    } else {
      json.writeNullProperty(property);
    }
  }

  /** Opens an object if {@code keyed}, and otherwise an array. */
  void startContainer(String property, boolean keyed) {
    json.writeName(property);
    if (keyed) {
      json.writeStartObject();
    } else {
      json.writeStartArray();
    }
  }

  /** Opens the object of a bucket, as the property {@code key} unless that is null. */
  void startBucket(@Nullable String key) {
    checkBucketCount(++bucketCount);
    if (key != null) {
      json.writeName(key);
    }
    json.writeStartObject();
  }

  static void checkBucketCount(int count) {
    if (count > SearchLimits.MAX_BUCKET_COUNT) {
      throw new ConvoyException(
          ErrorCode.TOO_MANY_BUCKETS,
          "the response would have more than [" + SearchLimits.MAX_BUCKET_COUNT + "] buckets");
    }
  }

  /** Closes what {@link #startContainer} and {@link #startResult} opened. */
  void endContainerAndResult(boolean keyed) {
    if (keyed) {
      json.writeEndObject();
    } else {
      json.writeEndArray();
    }
    json.writeEndObject();
  }
}
