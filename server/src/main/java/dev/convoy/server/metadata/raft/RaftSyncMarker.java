package dev.convoy.server.metadata.raft;

import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file that names the last synced Raft entry. An invalid entry up to that one is damage, and a
 * later one is an interrupted write on which no acknowledgement depends.
 */
final class RaftSyncMarker implements Closeable {
  private static final int CONTENT_BYTES = 2 * Long.BYTES;
  private static final int FILE_BYTES = CONTENT_BYTES + Integer.BYTES;

  private final FileChannel channel;

  /** Creates {@code file} if it is missing, without syncing its directory. */
  RaftSyncMarker(Path file) throws IOException {
    channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** Returns null if the file is damaged or missing, as in the files of release 0.4.0. */
  static @Nullable LogEntryId readEntry(Path file) throws IOException {
    byte[] bytes = RaftFileAccess.readFileIfExists(file);
    if (bytes == null || bytes.length < FILE_BYTES) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    var entry = new LogEntryId(buffer.getLong(), buffer.getLong());
    return buffer.getInt() == computeChecksum(bytes) ? entry : null;
  }

  /** Overwrites the file in place and syncs it. The log must be durable up to {@code entry}. */
  void writeEntry(LogEntryId entry) throws IOException {
    ByteBuffer buffer =
        ByteBuffer.allocate(FILE_BYTES).putLong(entry.term()).putLong(entry.index());
    DurableFiles.writeAndSync(channel, buffer.putInt(computeChecksum(buffer.array())).flip(), 0);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static int computeChecksum(byte[] bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, CONTENT_BYTES);
    return (int) checksum.getValue();
  }
}
