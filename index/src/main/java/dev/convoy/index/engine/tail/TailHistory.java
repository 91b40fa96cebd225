package dev.convoy.index.engine.tail;

import dev.convoy.index.engine.column.History;
import dev.convoy.index.engine.column.LongArray;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Accumulates a {@link History} in the heap. Not thread-safe. */
public final class TailHistory {
  private static final int SEEK_POINT_INTERVAL_BYTES = 2048;

  private final long firstSeqNo;
  private final ByteWriter bytes = new ByteWriter(0);
  private int[] operationOffsets = new int[0];
  private int operationCount;
  private long digest;
  private long[] seekSeqNos = new long[0];
  private int[] seekOffsets = new int[0];
  private long[] seekDigests = new long[0];
  private int seekPointCount;
  private int nextSeekOffset;
  private List<History.Origin> origins = List.of();
  private long epoch = -1;
  private long term = -1;

  public TailHistory(long firstSeqNo, long digestBefore) {
    this.firstSeqNo = firstSeqNo;
    this.digest = digestBefore;
  }

  /** Adds an operation of the record that the next {@link #appendRecord} appends. */
  public void addOperation(int offsetInRecord) {
    operationOffsets = GrowableArrays.ensureIndex(operationOffsets, operationCount);
    operationOffsets[operationCount++] = bytes.length() + offsetInRecord;
  }

  public void appendRecord(RecordCursor record) {
    if (bytes.length() >= nextSeekOffset) {
      addSeekPoint(record.firstSeqNo());
    }
    if (record.epoch() != epoch || record.term() != term) {
      epoch = record.epoch();
      term = record.term();
      origins = new ArrayList<>(origins);
      origins.add(new History.Origin(record.firstSeqNo(), epoch, term));
    }
    bytes.writeBytes(record.array(), record.recordOffset(), record.recordLength());
    digest = record.extendDigest(digest);
  }

  public int getOperationCount() {
    return operationCount;
  }

  public int getByteCount() {
    return bytes.length();
  }

  public long getHeapBytes() {
    return bytes.array().length + (long) Integer.BYTES * operationOffsets.length;
  }

  /** Returns an immutable view of the records so far. */
  public History createView() {
    byte[] array = bytes.array();
    return new History(
        firstSeqNo,
        operationCount,
        digest,
        bytes.length(),
        new HeapBytes(array),
        new LongArray.OfInts(operationOffsets),
        new History.SeekPoints(
            seekPointCount,
            new LongArray.OfLongs(seekSeqNos),
            new LongArray.OfInts(seekOffsets),
            new LongArray.OfLongs(seekDigests)),
        origins);
  }

  /** Returns a copy of {@code history} that a {@link TailIndexer} can read. */
  public static History copyToHeap(History history) {
    long[] operationOffsets = new long[history.operationCount()];
    history.operationOffsets().copyTo(operationOffsets, 0, operationOffsets.length);
    return new History(
        history.firstSeqNo(),
        history.operationCount(),
        history.endDigest(),
        history.byteCount(),
        new HeapBytes(history.bytes().copyRange(0, history.byteCount())),
        new LongArray.OfLongs(operationOffsets),
        history.seekPoints(),
        history.origins());
  }

  private void addSeekPoint(long seqNo) {
    seekSeqNos = GrowableArrays.ensureIndex(seekSeqNos, seekPointCount);
    seekOffsets = GrowableArrays.ensureIndex(seekOffsets, seekPointCount);
    seekDigests = GrowableArrays.ensureIndex(seekDigests, seekPointCount);
    seekSeqNos[seekPointCount] = seqNo;
    seekOffsets[seekPointCount] = bytes.length();
    seekDigests[seekPointCount++] = digest;
    nextSeekOffset = bytes.length() + SEEK_POINT_INTERVAL_BYTES;
  }

  record HeapBytes(byte[] array) implements History.ByteSource {
    @Override
    public byte[] copyRange(int from, int to) {
      return Arrays.copyOfRange(array, from, to);
    }
  }
}
