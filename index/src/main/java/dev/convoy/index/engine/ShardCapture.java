package dev.convoy.index.engine;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.DocumentSource;
import dev.convoy.index.document.FieldVisitor;
import dev.convoy.index.document.Operation;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.document.SplitSource;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.index.engine.tail.TailIndexer;
import dev.convoy.model.LogLineage;
import dev.convoy.model.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's state at one applied end. It is taken under the state lock and turned into a view
 * outside it, so indexing never delays {@code apply}.
 */
record ShardCapture(
    CompactedPrefix prefix,
    List<Segment> segments,
    List<TailView> tails,
    SeqNoSet deletions,
    DecoderReference decoder,
    @Nullable LogLineage appliedLineage,
    ShardSnapshot.@Nullable LoggedMapping mapping)
    implements DocumentSource {
  record TailView(Tail tail, History history, RecordDecoder decoder) {}

  /** Brings the tails' columns up to date. See {@link ViewCache} for the locking. */
  ShardView createView(
      ShardId shardId, ShardId sourceId, LongSupplier erasedEnd, TailIndexer.Scope scope) {
    var leaves = new ArrayList<ShardView.Leaf>(segments.size() + tails.size());
    for (Segment segment : segments) {
      leaves.add(new ShardView.Leaf(segment.getHistory(), segment, segment.getPurgedCount()));
    }
    for (TailView view : tails) {
      leaves.add(
          new ShardView.Leaf(
              view.history,
              view.tail.getIndexer(scope).indexHistory(view.history, view.decoder),
              0));
    }
    return new ShardView(
        shardId,
        sourceId,
        erasedEnd,
        leaves,
        this,
        leaves.isEmpty() ? prefix.getEnd() : leaves.getLast().history().end());
  }

  /**
   * Returns this state with {@code segment} in place of the oldest tail, which it was flushed from.
   */
  ShardCapture replaceOldestTail(Segment segment) {
    long tailEnd = tails.getFirst().history.end();
    long[] laterSeqNos =
        IntStream.range(0, segment.getDocumentCount())
            .mapToLong(document -> segment.getSeqNos().get(document))
            .filter(seqNo -> seqNo >= tailEnd)
            .toArray();
    DecoderReference newDecoder = decoder.copyReference();
    if (tails.size() == 1) {
      newDecoder.unpinDecoder();
    }
    return new ShardCapture(
        prefix,
        Stream.concat(segments.stream(), Stream.of(segment)).toList(),
        List.copyOf(tails.subList(1, tails.size())),
        deletions.withAll(laterSeqNos, 0, laterSeqNos.length),
        newDecoder,
        appliedLineage,
        mapping);
  }

  void retainFiles() {
    prefix.retain();
    segments.forEach(Segment::retain);
  }

  void releaseFiles() {
    prefix.release();
    segments.forEach(Segment::release);
  }

  static LogLineage resolveLineage(
      @Nullable LogLineage appliedLineage, CompactedPrefix prefix, List<Segment> segments) {
    if (appliedLineage != null) {
      return appliedLineage;
    }
    return segments.isEmpty() ? prefix.getLineage() : segments.getLast().getLineage();
  }

  LogLineage getLineage() {
    return resolveLineage(appliedLineage, prefix, segments);
  }

  /** Returns the decoder that has the dictionary of operation {@code seqNo}. */
  RecordDecoder getDecoder(long seqNo) {
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      if (segment.endsWithReset() && seqNo < segment.getName().end()) {
        return segment.getDecoder();
      }
    }
    for (TailView view : tails) {
      if (seqNo < view.history.end()) {
        return view.decoder;
      }
    }
    return decoder.getDecoder(prefix, segments);
  }

  @Override
  public byte[] readSource(Operation operation) {
    return getDecoder(operation.seqNo()).readSource(operation);
  }

  @Override
  public SplitSource splitSource(Operation operation) {
    return getDecoder(operation.seqNo()).splitSource(operation);
  }

  @Override
  public void visitValues(Operation operation, FieldVisitor visitor) {
    getDecoder(operation.seqNo()).visitValues(operation, visitor);
  }
}
