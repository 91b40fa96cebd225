package dev.convoy.index.search.aggregation;

import dev.convoy.model.ByteReader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A document count and the states of the sub-aggregations over those documents. */
final class Bucket {

  private final List<String> childNames;
  private final Aggregation.State[] children;
  private long documentCount;
  private Map<String, PipelineResult> pipelineResults = Map.of();

  Bucket(List<String> childNames, Aggregation.State[] children) {
    this.childNames = childNames;
    this.children = children;
  }

  long getDocumentCount() {
    return documentCount;
  }

  Aggregation.State getChild(int index) {
    return children[index];
  }

  BucketAggregation.Buckets getChildBuckets(int index) {
    return (BucketAggregation.Buckets) children[index];
  }

  void putPipelineResult(String name, PipelineResult result) {
    if (pipelineResults.isEmpty()) {
      pipelineResults = new LinkedHashMap<>();
    }
    pipelineResults.put(name, result);
  }

  @Nullable Double findPipelineValue(String name, String metric) {
    PipelineResult result = pipelineResults.get(name);
    return result == null ? null : result.metrics().get(metric);
  }

  void mergeFrom(ByteReader input, RenderContext context) {
    documentCount += input.readVarLong();
    for (Aggregation.State child : children) {
      child.mergeFrom(input, context);
    }
  }

  /** Writes the count and the sub-aggregations, and closes the bucket's object. */
  void renderAndClose(RenderContext context) {
    context.json.writeNumberProperty("doc_count", documentCount);
    renderChildren(context);
    context.json.writeEndObject();
  }

  void renderChildren(RenderContext context) {
    for (int i = 0; i < children.length; i++) {
      children[i].render(childNames.get(i), context);
    }
    pipelineResults.forEach((name, result) -> result.render(name, context));
  }
}
