package dev.convoy.index.engine;

import dev.convoy.index.ShardSnapshot.LoggedMapping;
import dev.convoy.index.document.CompressedBlock;
import dev.convoy.index.document.RecordDecoder;
import dev.convoy.index.engine.segment.SealedSegment;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.index.mapping.Mapping;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.LogLineage;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Each id's record at a reset, in place of the history before it. Thread-safe. */
final class CompactedPrefix {
  static final CompactedPrefix EMPTY = new CompactedPrefix(List.of());

  final List<CompactedSegment> segments;
  final Summary summary;
  private volatile @Nullable LogLineage lineage;
  private volatile SoftReference<@Nullable Mapping> mapping =
      new SoftReference<@Nullable Mapping>(null);

  /**
   * What the last file stores about the whole prefix, ahead of the decoder's state. See {@link
   * CompactionStatus}.
   */
  record Summary(long digest, long lastGarbageEnd, long tombstoneCount, LoggedMapping mapping) {
    private static Summary readFrom(ByteReader input) {
      return new Summary(
          input.readLong(),
          input.readVarLong(),
          input.readVarLong(),
          new LoggedMapping(input.readVarLong(), input.readString().intern()));
    }

    byte[] encodeBlock(RecordDecoder nextDecoder) {
      var output = new ByteWriter(1024);
      output.writeLong(digest);
      output.writeVarLong(lastGarbageEnd);
      output.writeVarLong(tombstoneCount);
      output.writeVarLong(mapping.version());
      output.writeString(mapping.json());
      byte[] state = nextDecoder.saveState();
      CompressedBlock.writeTo(output, state, state.length);
      return output.toByteArray();
    }
  }

  private CompactedPrefix(List<CompactedSegment> segments) {
    this.segments = segments;
    summary =
        segments.isEmpty()
            ? new Summary(0, 0, 0, new LoggedMapping(0, ""))
            : Summary.readFrom(openSummaryBlock());
  }

  /** The caller gets one reference to the files. */
  static CompactedPrefix open(Path directory, List<SegmentName> names, ShardId shardId)
      throws IOException {
    var segments = new ArrayList<CompactedSegment>();
    try {
      for (SegmentName name : names) {
        segments.add(new CompactedSegment(shardId, SealedSegment.open(directory, name, shardId)));
      }
      return segments.isEmpty() ? EMPTY : new CompactedPrefix(List.copyOf(segments));
    } catch (IOException | RuntimeException failure) {
      segments.forEach(segment -> segment.file.release());
      throw failure;
    }
  }

  void retain() {
    segments.forEach(segment -> segment.file.retain());
  }

  void release() {
    segments.forEach(segment -> segment.file.release());
  }

  long getEnd() {
    return segments.isEmpty() ? 0 : segments.getLast().getName().end();
  }

  /** Returns a new decoder for the records after this prefix. */
  RecordDecoder loadNextDecoder() {
    if (segments.isEmpty()) {
      return new RecordDecoder();
    }
    ByteReader input = openSummaryBlock();
    var _ = Summary.readFrom(input);
    ByteReader state = CompressedBlock.readFrom(input);
    return RecordDecoder.loadWithoutDictionary(
        Arrays.copyOfRange(state.array(), state.position(), state.array().length));
  }

  LogLineage getLineage() {
    LogLineage result = lineage;
    if (result == null) {
      result = loadNextDecoder().getLineage();
      lineage = result;
    }
    return result;
  }

  Mapping getMapping() {
    Mapping result = mapping.get();
    if (result == null) {
      result = loadNextDecoder().getMapping();
      mapping = new SoftReference<>(result);
    }
    return result;
  }

  long estimateHeapBytes() {
    long heapBytes = 0;
    for (CompactedSegment segment : segments) {
      heapBytes += segment.file.estimateHeapBytes();
    }
    return heapBytes;
  }

  CompactedSegment findSegment(long seqNo) {
    int index = 0;
    while (segments.get(index).getName().end() <= seqNo) {
      index++;
    }
    return segments.get(index);
  }

  @Nullable StoredOrigins findOrigins(String id) {
    for (CompactedSegment segment : segments) {
      StoredOrigins found = segment.findOrigins(id);
      if (found != null) {
        return found;
      }
    }
    return null;
  }

  private ByteReader openSummaryBlock() {
    SealedSegment last = segments.getLast().file;
    return new ByteReader(last.readEngineBlock(last.getEngineBlockCount() - 1));
  }
}
