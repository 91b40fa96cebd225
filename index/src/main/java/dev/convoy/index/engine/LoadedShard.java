package dev.convoy.index.engine;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardStatistics;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.segment.DecoderState;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.LogLineage;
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
  private final DecoderReference decoder;
  private final DictionaryAccount dictionaries;
  private final EngineResources resources;
  private final List<FrozenTail> frozenTails = new ArrayList<>();
  private List<Segment> segments;
  private SeqNoSet flushedDeletions;
  private Tail tail;

  /** Null until a record is applied, so that loading a shard reads no decoder state. */
  private @Nullable LogLineage lineage;

  /** A tail that takes no more records, with the shard's state at its end. */
  record FrozenTail(
      Tail tail,
      History history,
      SeqNoSet deletions,
      RecordDecoder decoder,
      DecoderState decoderState) {}

  private LoadedShard(
      List<Segment> segments,
      DecoderReference decoder,
      DictionaryAccount dictionaries,
      EngineResources resources) {
    this.segments = List.copyOf(segments);
    flushedDeletions = SeqNoSet.EMPTY;
    for (Segment segment : segments) {
      long[] replaced = segment.readReplacedSeqNos();
      flushedDeletions = flushedDeletions.withAll(replaced, 0, replaced.length);
    }
    this.decoder = decoder;
    this.dictionaries = dictionaries;
    this.resources = resources;
    tail = new Tail(resources, getFlushedEnd(), getFlushedDigest(), flushedDeletions);
  }

  static LoadedShard load(
      ShardDirectory directory,
      ShardId shardId,
      DecoderReference decoder,
      DictionaryAccount dictionaries,
      EngineResources resources)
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
      return new LoadedShard(segments, decoder, dictionaries, resources);
    } catch (IOException | RuntimeException failure) {
      segments.forEach(Segment::release);
      throw failure;
    }
  }

  void applyBatch(RecordBatch batch, RecordDecoder pinnedDecoder) {
    RecordDecoder current = pinnedDecoder;
    RecordCursor record = batch.openCursor();
    while (record.next()) {
      tail.appendRecord(record, current);
      if (tail.endsWithReset()) {
        freezeTail();
        current = current.createSuccessor();
        decoder.replaceDecoder(current);
      } else if (tail.shouldFreeze()) {
        freezeTail();
      }
    }
    lineage = current.getLineage();
    dictionaries.addTail(current);
    if (record.end() != batch.end()) {
      throw new CorruptDataException(
          "batch with end " + batch.end() + " has records up to " + record.end());
    }
  }

  void freezeTail() {
    if (!tail.isEmpty()) {
      var frozen =
          new FrozenTail(
              tail,
              tail.getHistory().createView(),
              tail.getDeletions(),
              getDecoder(),
              new DecoderState(getTailMapping(), getDecoder().saveState(), tail.endsWithReset()));
      frozenTails.add(frozen);
      tail =
          new Tail(resources, frozen.history.end(), frozen.history.endDigest(), frozen.deletions);
    }
  }

  List<FrozenTail> listFrozenTails() {
    return List.copyOf(frozenTails);
  }

  /** Replaces the oldest frozen tail by its segment. */
  void addFlushedSegment(Segment segment) {
    frozenTails.getFirst().tail.retire(segment);
    flushedDeletions = frozenTails.removeFirst().deletions;
    segments = Stream.concat(segments.stream(), Stream.of(segment)).toList();
    if (isFlushed()) {
      decoder.unpinDecoder();
      dictionaries.removeTails();
    }
  }

  /** Releases the segments and discards the tails. */
  void close() {
    segments.forEach(Segment::release);
    frozenTails.forEach(frozen -> frozen.tail.retire(null));
    tail.retire(null);
    dictionaries.removeTails();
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

  LogLineage getLineage() {
    return ShardCapture.resolveLineage(lineage, segments);
  }

  RecordDecoder getDecoder() {
    return decoder.getDecoder(segments);
  }

  SeqNoSet getFlushedDeletions() {
    return flushedDeletions;
  }

  long getFlushedEnd() {
    return segments.isEmpty() ? 0 : segments.getLast().getName().end();
  }

  long getFlushedDigest() {
    return segments.isEmpty() ? 0 : segments.getLast().getEndDigest();
  }

  long getLastResetEnd() {
    for (FrozenTail frozen : frozenTails.reversed()) {
      if (frozen.decoderState.endsWithReset()) {
        return frozen.history.end();
      }
    }
    int closedCount = segments.size() - listMergeableSegments().size();
    return closedCount == 0 ? 0 : segments.get(closedCount - 1).getName().end();
  }

  /**
   * Lists the segments after the last flushed reset. Earlier ones wait for a compaction, which
   * needs every document that was live at the reset.
   */
  List<Segment> listMergeableSegments() {
    int from = segments.size();
    while (from > 0 && !segments.get(from - 1).endsWithReset()) {
      from--;
    }
    return segments.subList(from, segments.size());
  }

  boolean isFlushed() {
    return frozenTails.isEmpty() && tail.isEmpty();
  }

  boolean shouldFlush() {
    return !frozenTails.isEmpty() || tail.shouldFlush();
  }

  long getUnflushedBytes() {
    long byteCount = tail.getHeapBytes() + dictionaries.getTailBytes();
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

  ShardCapture captureState() {
    var tails = new ArrayList<ShardCapture.TailView>(frozenTails.size() + 1);
    for (FrozenTail frozen : frozenTails) {
      tails.add(new ShardCapture.TailView(frozen.tail, frozen.history, frozen.decoder));
    }
    if (!tail.isEmpty()) {
      tails.add(new ShardCapture.TailView(tail, tail.getHistory().createView(), getDecoder()));
    }
    ShardSnapshot.LoggedMapping mapping = null;
    if (!tails.isEmpty()) {
      mapping = getTailMapping();
    } else if (!segments.isEmpty()) {
      mapping = segments.getLast().getMapping();
    }
    return new ShardCapture(
        segments, tails, tail.getDeletions(), decoder.copyReference(), lineage, mapping);
  }

  private ShardSnapshot.LoggedMapping getTailMapping() {
    return new ShardSnapshot.LoggedMapping(
        getDecoder().getMappingVersion(), getDecoder().getMapping().toJson());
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
