package dev.convoy.model;

import java.util.zip.CRC32C;

/**
 * Iterates over concatenated log records without copying them.
 *
 * <p>A record holds the operations of one shard request. It is never split or rewritten, so every
 * copy in every region stores the same bytes. Format, in varints: body length, operation count (at
 * least 1), epoch, incarnation, request session, request number, then the body, which only the
 * index module interprets. A record that continues the previous record's branch has epoch 0 and no
 * incarnation.
 */
public final class RecordCursor {
  static final long CONTINUED_BRANCH = 0;

  private static final long DIGEST_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final ByteReader reader;
  private long firstSeqNo;
  private int operationCount;
  private int recordOffset;
  private int bodyOffset;
  private long epoch;
  private long term;
  private long sessionId;
  private long requestNumber;

  public RecordCursor(long firstSeqNo, byte[] bytes, int offset, int length) {
    this.reader = new ByteReader(bytes, offset, length);
    this.firstSeqNo = firstSeqNo;
  }

  /** Moves to the next record and returns whether there is one. */
  public boolean next() {
    if (reader.remaining() == 0) {
      return false;
    }
    firstSeqNo += operationCount;
    recordOffset = reader.position();
    bodyOffset = reader.skip(readHeader());
    return true;
  }

  /** Returns the length of the record whose header is at the start of {@code bytes}. */
  public static int readRecordLength(byte[] bytes) {
    var cursor = new RecordCursor(0, bytes, 0, bytes.length);
    return cursor.readHeader() + cursor.reader.position();
  }

  /** Returns the length of the body. */
  private int readHeader() {
    int bodyLength = reader.readVarInt();
    operationCount = reader.readVarInt();
    epoch = reader.readVarLong();
    term = continuesBranch() ? 0 : reader.readVarLong();
    sessionId = reader.readVarLong();
    requestNumber = reader.readVarLong();
    return bodyLength;
  }

  /** Returns the history digest after this record, given the digest before it (0 at the start). */
  public long extendDigest(long digest) {
    var checksum = new CRC32C();
    checksum.update(reader.array(), recordOffset, recordLength());
    return (Long.rotateLeft(digest, 29) + checksum.getValue() + 1) * DIGEST_MULTIPLIER;
  }

  /** Returns a copy of this record as a batch of its own. */
  public RecordBatch copyRecord() {
    var output = new ByteWriter(recordLength());
    output.writeBytes(array(), recordOffset, recordLength());
    return new RecordBatch(firstSeqNo, operationCount, output.array());
  }

  public long firstSeqNo() {
    return firstSeqNo;
  }

  public int operationCount() {
    return operationCount;
  }

  public long end() {
    return firstSeqNo + operationCount;
  }

  /** Returns whether the header omits the branch, which {@link LogLineage#getBranch} then gives. */
  public boolean continuesBranch() {
    return epoch == CONTINUED_BRANCH;
  }

  public long epoch() {
    return epoch;
  }

  /** Returns the {@link Branch#incarnation}. */
  public long term() {
    return term;
  }

  public RequestId requestId() {
    return new RequestId(sessionId, requestNumber);
  }

  public byte[] array() {
    return reader.array();
  }

  public int recordOffset() {
    return recordOffset;
  }

  public int recordLength() {
    return reader.position() - recordOffset;
  }

  public int bodyOffset() {
    return bodyOffset;
  }

  public int bodyLength() {
    return reader.position() - bodyOffset;
  }
}
