package dev.convoy.storage.wal;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.convoy.storage.DurableFiles;
import dev.convoy.storage.wal.SegmentReader.UnsealedSegment;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Names the last synced batch in a file of its own. A sync marker shares its sector with that
 * batch, so the loss of both looks like an interrupted write. Unless {@link #syncFile} was called,
 * the file may lag or be missing, and then proves less.
 */
final class SyncedPosition implements Closeable {
  private static final String FILE_NAME = "synced";
  private static final int FILE_BYTES = 3 * Long.BYTES;

  private final FileChannel channel;

  SyncedPosition(Path directory) throws IOException {
    channel = FileChannel.open(directory.resolve(FILE_NAME), CREATE, WRITE);
  }

  /** Returns whether a batch after the last intact one of {@code segment} had been synced. */
  static boolean hasLostEnd(UnsealedSegment segment) throws IOException {
    Path path = segment.path().resolveSibling(FILE_NAME);
    if (!Files.exists(path) || Files.size(path) != FILE_BYTES) {
      return false;
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    long offset = content.getLong(Long.BYTES);
    return content.equals(encodePosition(segment.salt(), offset))
        && (offset > segment.lastBatchOffset() || segment.lastBatch().isEmpty());
  }

  void recordBatch(long salt, long offset) throws IOException {
    DurableFiles.writeFully(channel, encodePosition(salt, offset), 0);
  }

  void syncFile() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static ByteBuffer encodePosition(long salt, long offset) {
    return ByteBuffer.allocate(FILE_BYTES)
        .putLong(salt)
        .putLong(offset)
        .putLong(salt ^ offset)
        .flip();
  }
}
