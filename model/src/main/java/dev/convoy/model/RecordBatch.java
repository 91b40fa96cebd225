package dev.convoy.model;

import java.util.Arrays;
import java.util.List;

/**
 * Consecutive, whole log records of one shard (see {@link RecordCursor}). Nobody modifies {@code
 * bytes}.
 */
public record RecordBatch(long firstSeqNo, int operationCount, byte[] bytes) {
  private static final int MAX_HEADER_BYTES = 60;

  /** Builds a batch of one record. */
  public static RecordBatch ofRecord(
      long firstSeqNo,
      int operationCount,
      long epoch,
      long term,
      RequestId requestId,
      ByteWriter body) {
    var header = new ByteWriter(MAX_HEADER_BYTES);
    header.writeVarLong(body.length());
    header.writeVarLong(operationCount);
    header.writeVarLong(epoch);
    if (epoch != RecordCursor.CONTINUED_BRANCH) {
      header.writeVarLong(term);
    }
    header.writeVarLong(requestId.sessionId());
    header.writeVarLong(requestId.number());
    byte[] bytes = Arrays.copyOf(header.array(), header.length() + body.length());
    System.arraycopy(body.array(), 0, bytes, header.length(), body.length());
    return new RecordBatch(firstSeqNo, operationCount, bytes);
  }

  /** Builds the next record of the log with {@code lineage}, omitting a branch that continues. */
  public static RecordBatch ofNextRecord(
      LogLineage lineage, int operationCount, Branch branch, RequestId requestId, ByteWriter body) {
    boolean continuesBranch = !branch.isInitialLevel() && branch.equals(lineage.getLastBranch());
    long epoch = continuesBranch ? RecordCursor.CONTINUED_BRANCH : branch.epoch();
    return ofRecord(lineage.getEnd(), operationCount, epoch, branch.incarnation(), requestId, body);
  }

  public static RecordBatch empty(long seqNo) {
    return new RecordBatch(seqNo, 0, new byte[0]);
  }

  /** Joins a non-empty list of adjacent batches. */
  public static RecordBatch concatenate(List<RecordBatch> batches) {
    RecordBatch first = batches.getFirst();
    if (batches.size() == 1) {
      return first;
    }
    int byteCount = 0;
    for (RecordBatch batch : batches) {
      byteCount += batch.bytes.length;
    }
    var output = new ByteWriter(byteCount);
    for (RecordBatch batch : batches) {
      output.writeBytes(batch.bytes, 0, batch.bytes.length);
    }
    int operationCount = Math.toIntExact(batches.getLast().end() - first.firstSeqNo);
    return new RecordBatch(first.firstSeqNo, operationCount, output.array());
  }

  /** Returns the sequence number after the last operation. */
  public long end() {
    return firstSeqNo + operationCount;
  }

  public RecordCursor openCursor() {
    return new RecordCursor(firstSeqNo, bytes, 0, bytes.length);
  }

  /** Returns the history digest after this batch, given the digest before it. */
  public long extendDigest(long digestBefore) {
    long digest = digestBefore;
    for (RecordCursor cursor = openCursor(); cursor.next(); ) {
      digest = cursor.extendDigest(digest);
    }
    return digest;
  }

  /** Returns the offset of the record that starts at {@code seqNo}, or -1 if none does. */
  public int findOffset(long seqNo) {
    if (seqNo == end()) {
      return bytes.length;
    }
    for (RecordCursor cursor = openCursor(); cursor.next() && cursor.firstSeqNo() <= seqNo; ) {
      if (cursor.firstSeqNo() == seqNo) {
        return cursor.recordOffset();
      }
    }
    return -1;
  }

  /** Returns the records from {@code from} to {@code to}, which must be record boundaries. */
  public RecordBatch slice(long from, long to) {
    if (from == firstSeqNo && to == end()) {
      return this;
    }
    int startOffset = findOffset(from);
    int endOffset = findOffset(to);
    if (startOffset < 0 || endOffset < startOffset) {
      throw new IllegalArgumentException(
          "range [%d, %d) is not on record boundaries of batch [%d, %d)"
              .formatted(from, to, firstSeqNo, end()));
    }
    return new RecordBatch(
        from, (int) (to - from), Arrays.copyOfRange(bytes, startOffset, endOffset));
  }
}
