package dev.convoy.index.search.aggregator;

import dev.convoy.index.search.match.DocumentSet;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;

/** Writes a given {@code result} for the root bucket, whatever documents it receives. */
public record FinishedAggregator(ByteReader result) implements Aggregator, Aggregator.Factory {
  @Override
  public Aggregator createAggregator(Scope scope) {
    return this;
  }

  @Override
  public void growTo(int bucketCount) {}

  @Override
  public SegmentCollector openSegment(DocumentSet matches) {
    return _ -> {};
  }

  @Override
  public boolean tryCollectMatches(DocumentSet matches) {
    return true;
  }

  @Override
  public void mergeSlice(Aggregator slice, int[] buckets) {}

  @Override
  public void writeTo(int bucket, ByteWriter output) {
    output.writeBytes(result.array(), result.position(), result.remaining());
  }
}
