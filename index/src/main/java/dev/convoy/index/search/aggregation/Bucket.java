package dev.convoy.index.search.aggregation;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.util.List;

/** A document count and the states of the sub-aggregations over those documents. */
final class Bucket {
  private static final Aggregation.State[] NO_CHILDREN = {};

  private final List<String> childNames;
  private final Aggregation.State[] children;
  private long documentCount;

  Bucket(List<String> childNames, Aggregation.State[] children) {
    this.childNames = childNames;
    this.children = children;
  }

  /** Returns a bucket without sub-aggregations. */
  static Bucket ofCount(long documentCount) {
    var bucket = new Bucket(List.of(), NO_CHILDREN);
    bucket.documentCount = documentCount;
    return bucket;
  }

  long getDocumentCount() {
    return documentCount;
  }

  Aggregation.State getChild(int index) {
    return children[index];
  }

  void countDocuments(int count) {
    documentCount += count;
  }

  void writeTo(ByteWriter output, ShardContext shard) {
    output.writeVarLong(documentCount);
    for (Aggregation.State child : children) {
      child.writeTo(output, shard);
    }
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
  }
}
