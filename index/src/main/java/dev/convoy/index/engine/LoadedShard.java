package dev.convoy.index.engine;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardStatistics;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.index.engine.tail.TailIndexer;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory state of a shard that is in use: mapped segments, then frozen tails, then the tail
 * that takes records. Guarded by the engine's state lock.
 */
final class LoadedShard {
  private final RecordDecoder decoder;
  private final List<FrozenTail> frozenTails = new ArrayList<>();
  private List<Segment> segments;
  private SeqNoSet flushedDeletions;
  private Tail tail;

  /** A tail that takes no more records, with the shard's state at its end. */
  record FrozenTail(Tail tail, History history, SeqNoSet deletions, byte[] decoderState) {}

  /** The records of a tail, whose columns the indexer has yet to bring up to date. */
  record TailView(History history, TailIndexer indexer) {}

  /** Everything that a view needs. It is turned into one outside the state lock. */
  record Capture(
      List<Segment> segments,
      List<TailView> tails,
      SeqNoSet deletions,
      RecordDecoder decoder,
      ShardSnapshot.@Nullable LoggedMapping mapping) {
    ShardView createView(ShardId shardId) {
      var leaves = new ArrayList<ShardView.Leaf>(segments.size() + tails.size());
      for (Segment segment : segments) {
        leaves.add(new ShardView.Leaf(segment.getHistory(), segment, segment.getPurgedCount()));
      }
      for (TailView tail : tails) {
        leaves.add(
            new ShardView.Leaf(tail.history, tail.indexer.indexHistory(tail.history, decoder), 0));
      }
      return new ShardView(shardId, leaves, segments, deletions, decoder, mapping);
    }
  }

  private LoadedShard(List<Segment> segments, @Nullable RecordDecoder currentDecoder) {
    this.segments = List.copyOf(segments);
    flushedDeletions = SeqNoSet.EMPTY;
    for (Segment segment : segments) {
      long[] replaced = segment.readReplacedSeqNos();
      flushedDeletions = flushedDeletions.withAll(replaced, 0, replaced.length);
    }
    if (currentDecoder != null) {
      decoder = currentDecoder;
    } else {
      decoder =
          segments.isEmpty()
              ? new RecordDecoder()
              : RecordDecoder.load(segments.getLast().readDecoderState());
    }
    tail = new Tail(getFlushedEnd(), getFlushedDigest(), flushedDeletions);
  }

  /** Maps the segments. {@code currentDecoder}, if given, has scanned exactly their records. */
  static LoadedShard load(
      ShardDirectory directory, ShardId shardId, @Nullable RecordDecoder currentDecoder)
      throws IOException {
    var segments = new ArrayList<Segment>();
    try {
      for (SegmentName name : directory.listSegments()) {
        segments.add(Segment.open(directory.getPath(), name, shardId));
        if (segments.getLast().getRequiredEnd() > directory.getEnd()) {
          throw new CorruptDataException(
              "the segments from sequence number "
                  + directory.getEnd()
                  + " are missing in "
                  + directory.getPath());
        }
      }
      return new LoadedShard(segments, currentDecoder);
    } catch (IOException | RuntimeException failure) {
      segments.forEach(Segment::release);
      throw failure;
    }
  }

  void applyBatch(RecordBatch batch) {
    RecordCursor record = batch.openCursor();
    while (record.next()) {
      tail.appendRecord(record, decoder);
      if (tail.shouldFreeze()) {
        freezeTail();
      }
    }
    if (record.end() != batch.end()) {
      throw new CorruptDataException(
          "batch with end " + batch.end() + " has records up to " + record.end());
    }
  }

  void freezeTail() {
    if (!tail.isEmpty()) {
      var frozen =
          new FrozenTail(
              tail, tail.getHistory().createView(), tail.getDeletions(), decoder.saveState());
      frozenTails.add(frozen);
      tail = new Tail(frozen.history.end(), frozen.history.endDigest(), frozen.deletions);
    }
  }

  List<FrozenTail> listFrozenTails() {
    return List.copyOf(frozenTails);
  }

  /** Replaces the oldest frozen tail by its segment. */
  void addFlushedSegment(Segment segment) {
    flushedDeletions = frozenTails.removeFirst().deletions;
    segments = Stream.concat(segments.stream(), Stream.of(segment)).toList();
  }

  /** Replaces the segments that {@code merged} covers. */
  void addMergedSegment(Segment merged) {
    var result = new ArrayList<>(List.of(merged));
    for (Segment segment : segments) {
      if (segment.getName().end() <= merged.getName().firstSeqNo()
          || segment.getName().end() > merged.getName().end()) {
        result.add(segment);
      } else {
        segment.release();
      }
    }
    result.sort(Comparator.comparingLong(segment -> segment.getName().end()));
    segments = List.copyOf(result);
  }

  List<Segment> getSegments() {
    return segments;
  }

  RecordDecoder getDecoder() {
    return decoder;
  }

  SeqNoSet getFlushedDeletions() {
    return flushedDeletions;
  }

  long getFlushedEnd() {
    return segments.isEmpty() ? 0 : segments.getLast().getHistory().end();
  }

  long getFlushedDigest() {
    return segments.isEmpty() ? 0 : segments.getLast().getHistory().endDigest();
  }

  boolean shouldFlush() {
    return !frozenTails.isEmpty() || tail.shouldFlush();
  }

  long getUnflushedBytes() {
    long byteCount = tail.getHeapBytes();
    for (FrozenTail frozen : frozenTails) {
      byteCount += frozen.tail.getHeapBytes();
    }
    return byteCount;
  }

  /** Returns the segment that holds {@code seqNo}, or null if a tail holds it. */
  @Nullable Segment findSegment(long seqNo) {
    for (Segment segment : segments) {
      if (seqNo < segment.getName().end()) {
        return segment;
      }
    }
    return null;
  }

  History getTailHistory(long seqNo) {
    for (FrozenTail frozen : frozenTails) {
      if (seqNo < frozen.history.end()) {
        return frozen.history;
      }
    }
    return tail.getHistory().createView();
  }

  Capture captureState() {
    var tails = new ArrayList<TailView>(frozenTails.size() + 1);
    for (FrozenTail frozen : frozenTails) {
      tails.add(new TailView(frozen.history, frozen.tail.getIndexer()));
    }
    if (!tail.isEmpty()) {
      tails.add(new TailView(tail.getHistory().createView(), tail.getIndexer()));
    }
    boolean isEmpty = segments.isEmpty() && tails.isEmpty();
    return new Capture(
        segments,
        tails,
        tail.getDeletions(),
        decoder,
        isEmpty
            ? null
            : new ShardSnapshot.LoggedMapping(
                decoder.getMappingVersion(), decoder.getMapping().toJson()));
  }

  /** Needs no columns, so monitoring does not make an unsearched copy index its tail. */
  ShardStatistics computeStatistics() {
    long storedCount = tail.getDocumentCount();
    long deletedCount = tail.getDeletions().countRange(0, Long.MAX_VALUE);
    long sizeBytes = tail.getHistory().getByteCount();
    for (FrozenTail frozen : frozenTails) {
      storedCount += frozen.tail.getDocumentCount();
      sizeBytes += frozen.history.byteCount();
    }
    for (Segment segment : segments) {
      storedCount += segment.getDocumentCount();
      deletedCount -= segment.getPurgedCount();
      sizeBytes += segment.getSizeBytes();
    }
    return new ShardStatistics(
        storedCount - deletedCount, deletedCount, sizeBytes, segments.size());
  }
}
