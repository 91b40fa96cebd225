package dev.convoy.storage.wal;

import static dev.convoy.storage.wal.SegmentFormat.BATCH_CHECKSUM_OFFSET;
import static dev.convoy.storage.wal.SegmentFormat.BATCH_HEADER_BYTES;
import static dev.convoy.storage.wal.SegmentFormat.SEGMENT_HEADER_BYTES;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.convoy.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends batches to one segment, keeping the invariants of {@link SegmentFormat}. */
final class SegmentWriter implements Closeable {
  /** An fdatasync that overwrites allocated blocks writes no file system metadata. */
  static final int ZERO_FILL_BYTES = 1 << 20;

  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(16 << 10).asReadOnlyBuffer();
  private static final SecureRandom SALT_GENERATOR = new SecureRandom();

  private final FileChannel channel;
  private final long salt;
  private final ByteBuffer reusableBuffer = ByteBuffer.allocate(256 << 10);
  private long position;
  private long lastBatchOffset;
  private long fileSize;

  SegmentWriter(Path path, long salt, long position) throws IOException {
    this.fileSize = Files.size(path);
    this.channel = FileChannel.open(path, WRITE);
    this.salt = salt;
    this.position = position;
  }

  /** Creates an empty segment atomically and durably, from {@code zeroFile} if there is one. */
  static SegmentWriter create(Path directory, long segment, @Nullable Path zeroFile)
      throws IOException {
    long salt = SALT_GENERATOR.nextLong();
    Path temporary = zeroFile == null ? directory.resolve("next.tmp") : zeroFile;
    try (FileChannel channel =
        zeroFile == null
            ? FileChannel.open(temporary, CREATE, TRUNCATE_EXISTING, WRITE)
            : FileChannel.open(zeroFile, WRITE)) {
      DurableFiles.writeFully(channel, ZEROS, 0);
      DurableFiles.writeFully(
          channel, SegmentFormat.encodeSegmentHeader(SegmentFormat.VERSION, segment, salt), 0);
      channel.force(true);
    }
    Path path = SegmentFormat.resolvePath(directory, segment);
    Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(directory);
    return new SegmentWriter(path, salt, SEGMENT_HEADER_BYTES);
  }

  /**
   * Writes {@code frames}, at least one, as a batch and syncs it. A failed call may be repeated,
   * because it writes every unsynced byte again.
   */
  void writeBatch(List<byte[]> frames) throws IOException {
    int length = 0;
    for (byte[] frame : frames) {
      length += Integer.BYTES + frame.length;
    }
    long end = SegmentFormat.alignOffset(position + BATCH_HEADER_BYTES + length);
    if (end + BATCH_HEADER_BYTES > fileSize) {
      fileSize = appendZeros(channel, fileSize, end + ZERO_FILL_BYTES);
    }
    writeAtPosition(length, frames);
    channel.force(false);
    lastBatchOffset = position;
    position = end;
  }

  /** Records, without another sync, that the last batch is durable. */
  void writeSyncMarker(SyncedPosition synced) throws IOException {
    writeAtPosition(SegmentFormat.SYNC_MARKER, List.of());
    synced.recordBatch(salt, lastBatchOffset);
  }

  long getPosition() {
    return position;
  }

  void seal() throws IOException {
    writeAtPosition(SegmentFormat.SEAL_MARKER, List.of());
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void writeAtPosition(int length, List<byte[]> frames) throws IOException {
    int size = BATCH_HEADER_BYTES + Math.max(length, 0);
    ByteBuffer batch =
        size <= reusableBuffer.capacity() ? reusableBuffer.clear() : ByteBuffer.allocate(size);
    batch.putLong(salt ^ position).putInt(0).putInt(length);
    for (byte[] frame : frames) {
      batch.putInt(frame.length).put(frame);
    }
    batch.flip().putInt(BATCH_CHECKSUM_OFFSET, SegmentFormat.computeBatchChecksum(batch));
    DurableFiles.writeFully(channel, batch, position);
  }

  /** Extends a file of {@code fileSize} bytes durably, and returns its new size. */
  static long appendZeros(FileChannel channel, long fileSize, long minimumSize) throws IOException {
    long size = fileSize;
    for (; size < minimumSize; size += ZEROS.capacity()) {
      DurableFiles.writeFully(channel, ZEROS, size);
    }
    channel.force(false);
    return size;
  }
}
