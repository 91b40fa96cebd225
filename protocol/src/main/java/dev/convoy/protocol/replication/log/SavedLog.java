package dev.convoy.protocol.replication.log;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.format.VersionRange;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import java.util.zip.Checksum;

/**
 * The unflushed records of a failed copy, taken out of the shared log. They can exceed the heap, so
 * they are written and read as a stream. The layout is in docs/formats-node.md.
 */
public final class SavedLog {
  private static final int FORMAT_VERSION = 1;
  private static final VersionRange READABLE_VERSIONS =
      new VersionRange("a saved log", 1, FORMAT_VERSION);

  /** Enough for a history of several hundred thousand terms. */
  private static final int MAX_HEADER_BYTES = 4 << 20;

  private static final int MAX_RECORD_HEADER_BYTES = 64;
  private static final int BUFFER_BYTES = 1 << 20;

  private final Content content;
  private final TermHistory history;
  private final long committedEnd;
  private final long start;
  private final long end;
  private final int headerLength;

  /** Bytes that can be read repeatedly. */
  public record Content(long length, Opener opener) {
    public static final Content EMPTY = of(new byte[0]);

    static Content of(byte[] bytes) {
      return new Content(bytes.length, () -> new ByteArrayInputStream(bytes));
    }
  }

  /** Opens a {@link Content} at its first byte. */
  @FunctionalInterface
  public interface Opener {
    InputStream open() throws IOException;
  }

  private SavedLog(Content content, ByteReader header) {
    this.content = content;
    READABLE_VERSIONS.checkVersion(header.readByte());
    history = TermHistory.read(header);
    committedEnd = header.readVarLong();
    start = header.readVarLong();
    end = start + header.readVarLong();
    long recordBytes = header.readVarLong();
    headerLength = header.position();
    if (headerLength + recordBytes + Long.BYTES != content.length) {
      throw new CorruptDataException("a saved log has the wrong length " + content.length);
    }
  }

  /**
   * Writes the records of {@code copy}.
   *
   * @param evictedRecords the last consecutive run of records that the replay has evicted
   */
  public static void write(RecoveredCopy copy, Content evictedRecords, OutputStream output)
      throws IOException {
    Content prefix = copy.hasEvictedRecords() ? evictedRecords : Content.EMPTY;
    List<RecordBatch> batches = copy.window.listBatchesBefore(copy.getEnd());
    var header = new ByteWriter(1024);
    header.writeByte(FORMAT_VERSION);
    copy.history.write(header);
    header.writeVarLong(copy.summarizeLog().committedEnd());
    header.writeVarLong(copy.getLogStart());
    header.writeVarLong(copy.getEnd() - copy.getLogStart());
    header.writeVarLong(prefix.length + copy.window.getByteCount());
    var checked = new CheckedOutputStream(output, new CRC32C());
    checked.write(header.toByteArray());
    try (InputStream input = prefix.opener.open()) {
      input.transferTo(checked);
    }
    for (RecordBatch batch : batches) {
      checked.write(batch.bytes());
    }
    var trailer = new ByteWriter(Long.BYTES);
    trailer.writeLong(checked.getChecksum().getValue());
    output.write(trailer.toByteArray());
  }

  /** Verifies all of {@code content}, and keeps only its header in memory. */
  public static SavedLog read(Content content) throws IOException {
    try (InputStream input = content.opener.open()) {
      var checksum = new CRC32C();
      long length = content.length - Long.BYTES;
      byte[] header = readBytes(input, Math.clamp(length, 1, MAX_HEADER_BYTES), checksum);
      verifyRest(input, length - header.length, checksum);
      return new SavedLog(content, new ByteReader(header));
    }
  }

  /** Like {@link #write}, for a copy without evicted records. */
  public static byte[] encode(RecoveredCopy copy) {
    try {
      var output = new ByteArrayOutputStream();
      write(copy, Content.EMPTY, output);
      return output.toByteArray();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  public static SavedLog decode(byte[] bytes) {
    try {
      return read(Content.of(bytes));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  /** Returns the sequence number of the first record. */
  public long getStart() {
    return start;
  }

  public LostLog getBound() {
    return new LostLog(history.findTerm(end), end, committedEnd);
  }

  /** Like the other method, for a base whose files take no further records. */
  public void replayInto(RecoveredCopy base, Predicate<RecordBatch> tryApply) {
    replayInto(base, tryApply, () -> false);
  }

  /**
   * Appends the records that continue {@code base}, a committed prefix of the shard, up to the
   * first one that {@code tryApply} rejects. Uncommitted records below the end of {@code base} may
   * have been replaced in a later term, and then none continues it. After an exception, {@code
   * base} and its files must be discarded.
   *
   * @param tryFlush is called after each committed record, and returns whether it has added all
   *     applied records to the files of {@code base}
   */
  public void replayInto(
      RecoveredCopy base, Predicate<RecordBatch> tryApply, BooleanSupplier tryFlush) {
    long baseEnd = base.getEnd();
    if (baseEnd > committedEnd) {
      return;
    }
    base.isLogged = false;
    base.history = history;
    try (var input = new BufferedInputStream(content.opener.open())) {
      // The disk may have changed the file since it was verified.
      var checksum = new CRC32C();
      readBytes(input, headerLength, checksum);
      long remainingBytes = content.length - Long.BYTES - headerLength;
      for (long seqNo = start; remainingBytes > 0; ) {
        RecordBatch record = readRecord(input, seqNo, remainingBytes, checksum);
        remainingBytes -= record.bytes().length;
        seqNo = record.end();
        if (record.end() > baseEnd) {
          if (record.firstSeqNo() != base.getEnd() || !tryApply.test(record)) {
            break;
          }
          base.window.append(record);
          if (record.end() <= committedEnd && tryFlush.getAsBoolean()) {
            base.recordFlush();
          }
        }
      }
      verifyRest(input, remainingBytes, checksum);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    base.committedEnd = Math.min(committedEnd, base.getEnd());
  }

  private static RecordBatch readRecord(
      BufferedInputStream input, long seqNo, long maxBytes, Checksum checksum) throws IOException {
    input.mark(MAX_RECORD_HEADER_BYTES);
    int length = RecordCursor.readRecordLength(input.readNBytes(MAX_RECORD_HEADER_BYTES));
    input.reset();
    byte[] bytes = readBytes(input, (int) Math.clamp(length, 1L, maxBytes), checksum);
    var cursor = new RecordCursor(seqNo, bytes, 0, bytes.length);
    cursor.next();
    return new RecordBatch(seqNo, cursor.operationCount(), bytes);
  }

  private static byte[] readBytes(InputStream input, int length, Checksum checksum)
      throws IOException {
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length) {
      throw new CorruptDataException("a saved log is truncated");
    }
    checksum.update(bytes);
    return bytes;
  }

  /** Reads the last {@code length} bytes before the checksum, and then compares that. */
  private static void verifyRest(InputStream input, long length, Checksum checksum)
      throws IOException {
    for (long remaining = length; remaining > 0; remaining -= BUFFER_BYTES) {
      readBytes(input, (int) Math.min(remaining, BUFFER_BYTES), checksum);
    }
    long expected = checksum.getValue();
    if (new ByteReader(readBytes(input, Long.BYTES, checksum)).readLong() != expected) {
      throw new CorruptDataException("a saved log fails its checksum");
    }
  }
}
