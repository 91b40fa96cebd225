package dev.convoy.index.engine.column;

import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The verbatim log records of one tail or segment, with the indexes for random access. Immutable.
 *
 * @param endDigest the digest of the shard's history up to {@link #end}
 * @param operationOffsets the offset of each operation in {@code bytes}
 * @param origins one entry for the first record and one for each change of epoch or term
 */
public record History(
    long firstSeqNo,
    int operationCount,
    long endDigest,
    int byteCount,
    ByteSource bytes,
    LongArray operationOffsets,
    SeekPoints seekPoints,
    List<Origin> origins) {

  /** Immutable bytes in the heap or in a file. */
  public interface ByteSource {
    byte[] copyRange(int from, int to);
  }

  /**
   * The first sequence number, offset and preceding digest of some records, including the first.
   */
  public record SeekPoints(int count, LongArray seqNos, LongArray offsets, LongArray digests) {}

  /** The epoch and term of the operations from {@code firstSeqNo} on. */
  public record Origin(long firstSeqNo, long epoch, long term) {}

  public long end() {
    return firstSeqNo + operationCount;
  }

  /** Returns bytes that start with the operation. A record header may follow it. */
  public byte[] copyOperation(long seqNo) {
    return bytes.copyRange(getOffset(seqNo), getOffset(seqNo + 1));
  }

  /** Returns the offset of an operation, or the byte count for {@link #end}. */
  public int getOffset(long seqNo) {
    return seqNo == end() ? byteCount : (int) operationOffsets.get((int) (seqNo - firstSeqNo));
  }

  public Origin getOrigin(long seqNo) {
    int index = origins.size() - 1;
    while (origins.get(index).firstSeqNo > seqNo) {
      index--;
    }
    return origins.get(index);
  }

  /** Implements {@code ShardIndex.readHistory} for a {@code fromSeqNo} within this history. */
  public @Nullable HistorySlice readSlice(long fromSeqNo, int maxBytes) {
    if (fromSeqNo == end()) {
      return new HistorySlice(endDigest, RecordBatch.empty(fromSeqNo));
    }
    int point = findFloor(seekPoints.seqNos, fromSeqNo);
    int from = (int) seekPoints.offsets.get(point);
    int to = point + 1 < seekPoints.count ? (int) seekPoints.offsets.get(point + 1) : byteCount;
    var cursor =
        new RecordCursor(seekPoints.seqNos.get(point), bytes.copyRange(from, to), 0, to - from);
    long digest = seekPoints.digests.get(point);
    while (cursor.next()) {
      if (cursor.firstSeqNo() == fromSeqNo) {
        return new HistorySlice(
            digest, readRecords(fromSeqNo, from + cursor.recordOffset(), maxBytes));
      }
      digest = cursor.extendDigest(digest);
    }
    return null;
  }

  private RecordBatch readRecords(long seqNo, int from, int maxBytes) {
    // A cursor needs whole records, so the copy extends to the next seek point.
    int nextPoint = findFloor(seekPoints.offsets, (long) from + Math.max(0, maxBytes)) + 1;
    int to = nextPoint < seekPoints.count ? (int) seekPoints.offsets.get(nextPoint) : byteCount;
    byte[] records = bytes.copyRange(from, to);
    var cursor = new RecordCursor(seqNo, records, 0, records.length);
    int length = 0;
    int count = 0;
    while (cursor.next() && (length == 0 || length + cursor.recordLength() <= maxBytes)) {
      length += cursor.recordLength();
      count += cursor.operationCount();
    }
    return new RecordBatch(
        seqNo, count, length == records.length ? records : Arrays.copyOf(records, length));
  }

  /** Returns the last seek point whose element of {@code keys} is at most {@code key}. */
  private int findFloor(LongArray keys, long key) {
    int low = 0;
    int high = seekPoints.count - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (keys.get(middle) <= key) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
