package dev.convoy.server.shard;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.RecordBatch;
import dev.convoy.protocol.replication.log.SavedLog;
import java.io.BufferedOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.lucene.util.IOUtils;

/**
 * A temporary file with the last consecutive run of one copy's records that a replay of the log has
 * evicted. Used by one thread at a time.
 */
final class EvictedRecords implements AutoCloseable {
  private final Path path;
  private final CRC32C checksum = new CRC32C();
  private long byteCount;
  private long end;

  EvictedRecords(Path path) {
    this.path = path;
  }

  void appendRecords(List<RecordBatch> batches) {
    if (batches.getFirst().firstSeqNo() != end) {
      byteCount = 0;
      checksum.reset();
    }
    StandardOpenOption mode =
        byteCount == 0 ? StandardOpenOption.TRUNCATE_EXISTING : StandardOpenOption.APPEND;
    try (var output =
        new BufferedOutputStream(Files.newOutputStream(path, StandardOpenOption.CREATE, mode))) {
      for (RecordBatch batch : batches) {
        output.write(batch.bytes());
        checksum.update(batch.bytes());
        byteCount += batch.bytes().length;
        end = batch.end();
      }
    } catch (IOException failure) {
      // Without a cause, a missing file cannot pass for damage to the write-ahead log.
      throw new UncheckedIOException(new IOException("cannot write " + path + ": " + failure));
    }
  }

  /** Closing a stream of the result throws unless it has returned exactly the appended bytes. */
  SavedLog.Content getContent() {
    return byteCount == 0
        ? SavedLog.Content.EMPTY
        : new SavedLog.Content(byteCount, this::openFile);
  }

  @Override
  public void close() {
    IOUtils.deleteFilesIgnoringExceptions(path);
  }

  private InputStream openFile() throws IOException {
    var input = new CheckedInputStream(Files.newInputStream(path), new CRC32C());
    return new FilterInputStream(input) {
      @Override
      public void close() throws IOException {
        super.close();
        if (input.getChecksum().getValue() != checksum.getValue()) {
          throw new CorruptDataException(path + " has changed since it was written");
        }
      }
    };
  }
}
