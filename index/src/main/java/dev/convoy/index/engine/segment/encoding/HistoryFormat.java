package dev.convoy.index.engine.segment.encoding;

import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Writes and reads the {@link History} of a segment: the verbatim records, then their indexes. */
public final class HistoryFormat {
  private HistoryFormat() {}

  public static History read(SegmentInput input, ByteReader metadata) {
    long firstSeqNo = metadata.readVarLong();
    int operationCount = metadata.readVarInt();
    long endDigest = metadata.readLong();
    int start = metadata.readVarInt();
    int end = metadata.readVarInt();
    LongArray operationOffsets = PackedArray.read(input, metadata);
    var seekPoints =
        new History.SeekPoints(
            metadata.readVarInt(),
            PackedArray.read(input, metadata),
            PackedArray.read(input, metadata),
            PackedArray.read(input, metadata));
    // Skips the end of the indexes.
    metadata.readVarInt();
    var origins = new History.Origin[metadata.readCount()];
    Arrays.setAll(
        origins,
        _ ->
            new History.Origin(
                metadata.readVarLong(), metadata.readVarLong(), metadata.readVarLong()));
    return new History(
        firstSeqNo,
        operationCount,
        endDigest,
        end - start,
        (from, to) -> input.copyRange(start + from, start + to),
        operationOffsets,
        seekPoints,
        List.of(origins));
  }

  /** Writes the concatenation of adjacent histories. */
  public static void write(List<History> parts, SegmentOutput output, ByteWriter metadata)
      throws IOException {
    int start = output.getPosition();
    long[] operationOffsets = new long[parts.stream().mapToInt(History::operationCount).sum()];
    long[] seekSeqNos = new long[parts.stream().mapToInt(part -> part.seekPoints().count()).sum()];
    long[] seekOffsets = new long[seekSeqNos.length];
    long[] seekDigests = new long[seekSeqNos.length];
    int operationCount = 0;
    int pointCount = 0;
    for (History part : parts) {
      int base = output.getPosition() - start;
      History.SeekPoints points = part.seekPoints();
      copyOffsets(
          part.operationOffsets(), part.operationCount(), base, operationOffsets, operationCount);
      copyOffsets(points.offsets(), points.count(), base, seekOffsets, pointCount);
      points.seqNos().copyTo(seekSeqNos, pointCount, points.count());
      points.digests().copyTo(seekDigests, pointCount, points.count());
      operationCount += part.operationCount();
      pointCount += points.count();
      writeRecords(part, output);
    }
    metadata.writeVarLong(parts.getFirst().firstSeqNo());
    metadata.writeVarLong(operationCount);
    metadata.writeLong(parts.getLast().endDigest());
    metadata.writeVarLong(start);
    metadata.writeVarLong(output.getPosition());
    PackedArray.write(operationOffsets, operationCount, output, metadata);
    metadata.writeVarLong(pointCount);
    PackedArray.write(seekSeqNos, pointCount, output, metadata);
    PackedArray.write(seekOffsets, pointCount, output, metadata);
    PackedArray.write(seekDigests, pointCount, output, metadata);
    metadata.writeVarLong(output.getPosition());
    writeOrigins(parts, metadata);
  }

  private static void copyOffsets(
      LongArray source, int count, int base, long[] target, int targetOffset) {
    source.copyTo(target, targetOffset, count);
    for (int index = targetOffset; index < targetOffset + count; index++) {
      target[index] += base;
    }
  }

  private static void writeRecords(History history, SegmentOutput output) throws IOException {
    for (int from = 0; from < history.byteCount(); from += SegmentOutput.PAGE_BYTES) {
      byte[] bytes =
          history
              .bytes()
              .copyRange(from, Math.min(history.byteCount(), from + SegmentOutput.PAGE_BYTES));
      output.writeBytes(bytes, 0, bytes.length);
    }
  }

  private static void writeOrigins(List<History> parts, ByteWriter metadata) {
    var origins = new ArrayList<History.Origin>();
    for (History part : parts) {
      for (History.Origin origin : part.origins()) {
        if (origins.isEmpty()
            || origins.getLast().epoch() != origin.epoch()
            || origins.getLast().term() != origin.term()) {
          origins.add(origin);
        }
      }
    }
    metadata.writeVarLong(origins.size());
    for (History.Origin origin : origins) {
      metadata.writeVarLong(origin.firstSeqNo());
      metadata.writeVarLong(origin.epoch());
      metadata.writeVarLong(origin.term());
    }
  }
}
