package dev.convoy.protocol.replication;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.format.VersionRange;
import java.util.function.Predicate;

/**
 * The unflushed records of a failed copy, taken out of the shared log. The layout is in
 * docs/formats-node.md.
 */
public final class SavedLog {
  private static final int FORMAT_VERSION = 1;
  private static final VersionRange READABLE_VERSIONS =
      new VersionRange("a saved log", 1, FORMAT_VERSION);

  private final TermHistory history;
  private final long committedEnd;
  private final RecordBatch records;

  private SavedLog(TermHistory history, long committedEnd, RecordBatch records) {
    this.history = history;
    this.committedEnd = committedEnd;
    this.records = records;
  }

  public static byte[] encode(RecoveredCopy copy) {
    long start = copy.window.getStart();
    RecordBatch records =
        start < copy.getEnd()
            ? copy.window.read(start, copy.getEnd(), Integer.MAX_VALUE)
            : RecordBatch.empty(start);
    var output = new ByteWriter(records.bytes().length + 1024);
    output.writeByte(FORMAT_VERSION);
    copy.history.write(output);
    output.writeVarLong(copy.summarizeLog().committedEnd());
    output.writeVarLong(start);
    output.writeVarLong(records.operationCount());
    output.writeByteArray(records.bytes());
    return ChecksummedBytes.seal(output);
  }

  public static SavedLog decode(byte[] bytes) {
    ByteReader input = ChecksummedBytes.openContent(bytes, READABLE_VERSIONS);
    return new SavedLog(
        TermHistory.read(input),
        input.readVarLong(),
        new RecordBatch(input.readVarLong(), input.readVarInt(), input.readByteArray()));
  }

  /** Returns the sequence number of the first record. */
  public long getStart() {
    return records.firstSeqNo();
  }

  public LostLog getBound() {
    return new LostLog(history.findTerm(records.end()), records.end(), committedEnd);
  }

  /**
   * Appends the records that continue {@code base}, a committed prefix of the shard, up to the
   * first one that {@code tryApply} rejects. Uncommitted records below the end of {@code base} may
   * have been replaced in a later term, and then none continues it.
   */
  public void replayInto(RecoveredCopy base, Predicate<RecordBatch> tryApply) {
    long baseEnd = base.getEnd();
    if (baseEnd > committedEnd) {
      return;
    }
    base.isLogged = false;
    base.history = history;
    for (RecordCursor cursor = records.openCursor(); cursor.next(); ) {
      if (cursor.end() > baseEnd) {
        RecordBatch record = cursor.copyRecord();
        if (record.firstSeqNo() != base.getEnd() || !tryApply.test(record)) {
          break;
        }
        base.window.append(record);
      }
    }
    base.committedEnd = Math.min(committedEnd, base.getEnd());
  }
}
