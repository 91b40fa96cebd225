package dev.convoy.index.engine;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.ShardStatistics;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.segment.DecoderState;
import dev.convoy.index.engine.segment.Segment;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.model.CompactionStatus;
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
 * The in-memory state of a shard that is in use: the compacted prefix, then mapped segments, then
 * frozen tails, then the tail that takes records. Guarded by the engine's state lock.
 */
final class LoadedShard {
  private final DecoderReference decoder;
  private final DictionaryAccount dictionaries;
  private final EngineResources resources;
  private final List<FrozenTail> frozenTails = new ArrayList<>();
  private CompactedPrefix prefix;
  private List<Segment> segments;
  private SeqNoSet flushedDeletions;
  private Tail tail;

  /** Null until a record is applied, so that loading a shard reads no decoder state. */
  private @Nullable LogLineage lineage;

  /** A tail that takes no more records, with the shard's state at its end. */
  record FrozenTail(Tail tail, History history, RecordDecoder decoder, DecoderState decoderState) {}

  private LoadedShard(
      CompactedPrefix prefix,
      List<Segment> segments,
      DecoderReference decoder,
      DictionaryAccount dictionaries,
      EngineResources resources) {
    this.segments = List.copyOf(segments);
    this.prefix = prefix;
    flushedDeletions = readDeletions(segments);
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
    List<SegmentName> names = directory.listSegments();
    CompactedPrefix prefix =
        CompactedPrefix.open(
            directory.getPath(), names.stream().filter(SegmentName::isSealed).toList(), shardId);
    var segments = new ArrayList<Segment>();
    try {
      for (SegmentName name : names.subList(prefix.segments.size(), names.size())) {
        segments.add(Segment.open(directory.getPath(), name, shardId));
        if (segments.getLast().getRequiredEnd() > directory.getEnd()) {
          throw new CorruptDataException(
              "the segments from sequence number "
                  + directory.getEnd()
                  + " are missing in "
                  + directory.getPath());
        }
      }
      return new LoadedShard(prefix, segments, decoder, dictionaries, resources);
    } catch (IOException | RuntimeException failure) {
      prefix.release();
      segments.forEach(Segment::release);
      throw failure;
    }
  }

  private static SeqNoSet readDeletions(List<Segment> segments) {
    SeqNoSet deletions = SeqNoSet.EMPTY;
    for (Segment segment : segments) {
      long[] replaced = segment.readReplacedSeqNos();
      deletions = deletions.withAll(replaced, 0, replaced.length);
    }
    return deletions;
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
              getDecoder(),
              new DecoderState(getTailMapping(), getDecoder().saveState(), tail.endsWithReset()));
      frozenTails.add(frozen);
      tail =
          new Tail(
              resources, frozen.history.end(), frozen.history.endDigest(), tail.getDeletions());
    }
  }

  List<FrozenTail> listFrozenTails() {
    return List.copyOf(frozenTails);
  }

  /** Replaces the oldest frozen tail by its segment. */
  void addFlushedSegment(Segment segment) {
    frozenTails.getFirst().tail.retire(segment);
    flushedDeletions = frozenTails.removeFirst().tail.getDeletions();
    segments = Stream.concat(segments.stream(), Stream.of(segment)).toList();
    if (isFlushed()) {
      decoder.unpinDecoder();
      dictionaries.removeTails();
    }
  }

  /** Releases the segments and discards the tails. */
  void close() {
    prefix.release();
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

  /** Returns the state at {@code end}, which must be that of a flushed reset. */
  ShardCapture captureReset(long end) {
    List<Segment> covered =
        segments.stream().filter(segment -> segment.getName().end() <= end).toList();
    if (covered.isEmpty()
        || covered.getLast().getName().end() != end
        || !covered.getLast().endsWithReset()) {
      throw new IllegalArgumentException("no applied reset record has end " + end);
    }
    return new ShardCapture(
        prefix,
        covered,
        List.of(),
        readDeletions(covered),
        new DecoderReference(),
        null,
        covered.getLast().getMapping());
  }

  /** Replaces the prefix and the segments that {@code newPrefix} covers. */
  void replacePrefix(CompactedPrefix newPrefix) {
    List<Segment> remaining =
        segments.stream().filter(segment -> segment.getName().end() > newPrefix.getEnd()).toList();
    flushedDeletions = readDeletions(remaining);
    SeqNoSet deletions = flushedDeletions;
    for (Tail each : listTails()) {
      each.replaceEarlierDeletions(deletions);
      deletions = each.getDeletions();
    }
    newPrefix.retain();
    prefix.release();
    segments.subList(0, segments.size() - remaining.size()).forEach(Segment::release);
    prefix = newPrefix;
    segments = remaining;
  }

  List<SegmentName> listFileNames() {
    return Stream.concat(
            prefix.segments.stream().map(CompactedSegment::getName),
            segments.stream().map(Segment::getName))
        .toList();
  }

  long estimateFileHeapBytes() {
    return prefix.estimateHeapBytes()
        + segments.stream().mapToLong(Segment::estimateHeapBytes).sum();
  }

  RecordDecoder pinDecoder() {
    return decoder.pinDecoder(prefix, segments);
  }

  List<Segment> getSegments() {
    return segments;
  }

  LogLineage getLineage() {
    return ShardCapture.resolveLineage(lineage, prefix, segments);
  }

  LogLineage getFlushedLineage() {
    return ShardCapture.resolveLineage(null, prefix, segments);
  }

  RecordDecoder getDecoder() {
    return decoder.getDecoder(prefix, segments);
  }

  SeqNoSet getFlushedDeletions() {
    return flushedDeletions;
  }

  long getFlushedEnd() {
    return segments.isEmpty() ? prefix.getEnd() : segments.getLast().getName().end();
  }

  long getFlushedDigest() {
    return segments.isEmpty() ? prefix.summary.digest() : segments.getLast().getEndDigest();
  }

  long getLastResetEnd() {
    for (FrozenTail frozen : frozenTails.reversed()) {
      if (frozen.decoderState.endsWithReset()) {
        return frozen.history.end();
      }
    }
    int closedCount = segments.size() - listMergeableSegments().size();
    return closedCount == 0 ? prefix.getEnd() : segments.get(closedCount - 1).getName().end();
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
    } else if (prefix.getEnd() > 0) {
      mapping = prefix.summary.mapping();
    }
    return new ShardCapture(
        prefix, segments, tails, tail.getDeletions(), decoder.copyReference(), lineage, mapping);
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
    for (CompactedSegment segment : prefix.segments) {
      storedCount += segment.file.getDocumentCount();
      sizeBytes += segment.file.getSizeBytes();
    }
    return new ShardStatistics(
        storedCount - deletedCount,
        deletedCount,
        sizeBytes,
        prefix.segments.size() + segments.size());
  }

  CompactionStatus computeCompactionStatus() {
    long lastGarbageEnd = prefix.summary.lastGarbageEnd();
    long putCount = 0;
    for (Segment segment : segments) {
      putCount += segment.getDocumentCount() + segment.getPurgedCount();
      lastGarbageEnd = segment.hasReplacedDocuments() ? segment.getName().end() : lastGarbageEnd;
    }
    long end = getFlushedEnd();
    for (Tail each : listTails()) {
      putCount += each.getDocumentCount();
      end += each.getHistory().getOperationCount();
      lastGarbageEnd = each.hasReplacedDocuments() ? end : lastGarbageEnd;
    }
    long emptyOperationCount = end - prefix.getEnd() - putCount;
    return new CompactionStatus(
        prefix.getEnd(),
        getLastResetEnd(),
        computeStatistics().documentCount(),
        tail.getDeletions().countRange(0, Long.MAX_VALUE),
        lastGarbageEnd,
        prefix.summary.tombstoneCount() + emptyOperationCount,
        emptyOperationCount);
  }

  private List<Tail> listTails() {
    return Stream.concat(frozenTails.stream().map(FrozenTail::tail), Stream.of(tail)).toList();
  }
}
