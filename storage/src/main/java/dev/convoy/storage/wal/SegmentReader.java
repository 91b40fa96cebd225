package dev.convoy.storage.wal;

import static dev.convoy.storage.wal.SegmentFormat.BATCH_CHECKSUM_OFFSET;
import static dev.convoy.storage.wal.SegmentFormat.BATCH_HEADER_BYTES;
import static dev.convoy.storage.wal.SegmentFormat.BATCH_LENGTH_OFFSET;
import static dev.convoy.storage.wal.SegmentFormat.SEGMENT_HEADER_BYTES;

import dev.convoy.model.CorruptDataException;
import dev.convoy.storage.wal.WriteAheadLog.Replayer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Replays one segment and checks it against the invariants of {@link SegmentFormat}. */
final class SegmentReader {
  private static final int SCAN_BYTES = 1 << 16;

  /** A segment that was being written when the log closed or crashed. */
  record UnsealedSegment(Path path, long salt, long lastBatchOffset, List<byte[]> lastBatch) {
    /**
     * Makes the replayed frames durable and discards what follows them. The last batch is written
     * again because, after a failed fsync, the page cache can hold it without marking it dirty.
     */
    void seal() throws IOException {
      try (SegmentWriter writer = new SegmentWriter(path, salt, lastBatchOffset)) {
        if (!lastBatch.isEmpty()) {
          writer.writeBatch(lastBatch);
        }
        writer.seal();
      }
    }
  }

  private final Path path;
  private final FileChannel channel;
  private final long segment;
  private final long fileSize;
  private final long salt;

  private SegmentReader(Path path, FileChannel channel, long segment, boolean toleratesDamage)
      throws IOException {
    this.path = path;
    this.channel = channel;
    this.segment = segment;
    this.fileSize = channel.size();
    ByteBuffer header = readBytes(0, SEGMENT_HEADER_BYTES);
    long headerSalt = header.getLong(2 * Long.BYTES);
    int version = Byte.toUnsignedInt(header.get(Long.BYTES - 1)) - '0';
    if (header.equals(SegmentFormat.encodeSegmentHeader(version, segment, headerSalt))) {
      SegmentFormat.READABLE_VERSIONS.checkVersion(version);
      salt = headerSalt;
    } else if (toleratesDamage) {
      salt = readBytes(SEGMENT_HEADER_BYTES, Long.BYTES).getLong() ^ SEGMENT_HEADER_BYTES;
    } else {
      throw new CorruptDataException(path + " has a corrupt header");
    }
  }

  /**
   * Replays every intact batch, and runs {@code gapListener} wherever synced data may be missing.
   * Returns whether the segment is sealed.
   */
  static boolean scan(Path directory, long segment, Replayer replayer, Runnable gapListener)
      throws IOException {
    Path path = SegmentFormat.resolvePath(directory, segment);
    try (FileChannel channel = FileChannel.open(path)) {
      return new SegmentReader(path, channel, segment, true).scanBatches(replayer, gapListener);
    } catch (CorruptDataException _) {
      gapListener.run();
      return false;
    }
  }

  /** Returns null if the segment is sealed. */
  static @Nullable UnsealedSegment replay(Path directory, long segment, Replayer replayer)
      throws IOException {
    Path path = SegmentFormat.resolvePath(directory, segment);
    try (FileChannel channel = FileChannel.open(path)) {
      return new SegmentReader(path, channel, segment, false).replayBatches(replayer);
    }
  }

  private @Nullable UnsealedSegment replayBatches(Replayer replayer) throws IOException {
    long offset = SEGMENT_HEADER_BYTES;
    long lastBatchOffset = offset;
    ByteBuffer lastBatch = ByteBuffer.allocate(BATCH_HEADER_BYTES);
    for (ByteBuffer batch = readBatch(offset); batch != null; batch = readBatch(offset)) {
      int length = batch.getInt(BATCH_LENGTH_OFFSET);
      if (length == SegmentFormat.SEAL_MARKER) {
        return null;
      }
      if (length == SegmentFormat.SYNC_MARKER) {
        break;
      }
      splitFrames(batch).forEach(frame -> replayer.replay(segment, frame));
      lastBatch = batch;
      lastBatchOffset = offset;
      offset = SegmentFormat.alignOffset(offset + batch.limit());
    }
    if (findTagAfter(offset) >= 0) {
      throw new CorruptDataException(path + " has a corrupt synced batch at offset " + offset);
    }
    return new UnsealedSegment(path, salt, lastBatchOffset, splitFrames(lastBatch));
  }

  /** Returns null unless a complete batch with a valid checksum starts at {@code offset}. */
  private @Nullable ByteBuffer readBatch(long offset) throws IOException {
    ByteBuffer header = readBytes(offset, BATCH_HEADER_BYTES);
    long size = BATCH_HEADER_BYTES + (long) Math.max(header.getInt(BATCH_LENGTH_OFFSET), 0);
    if (header.getLong(0) != (salt ^ offset)) {
      return null;
    }
    if (size > Math.min(fileSize - offset, FileWriteAheadLog.MAX_QUEUED_BYTES)) {
      throw new CorruptDataException(path + " ends within the batch at offset " + offset);
    }
    ByteBuffer batch = readBytes(offset, (int) size);
    boolean valid =
        batch.getInt(BATCH_CHECKSUM_OFFSET) == SegmentFormat.computeBatchChecksum(batch);
    return valid ? batch : null;
  }

  private boolean scanBatches(Replayer replayer, Runnable gapListener) throws IOException {
    for (long offset = SEGMENT_HEADER_BYTES; offset >= 0; ) {
      ByteBuffer batch = readBatch(offset);
      if (batch == null) {
        gapListener.run();
        offset = findTagAfter(offset);
      } else if (batch.getInt(BATCH_LENGTH_OFFSET) <= 0) {
        return batch.getInt(BATCH_LENGTH_OFFSET) == SegmentFormat.SEAL_MARKER;
      } else {
        splitFrames(batch).forEach(frame -> replayer.replay(segment, frame));
        offset = SegmentFormat.alignOffset(offset + batch.limit());
      }
    }
    return false;
  }

  /** Returns the offset of the next batch tag, or -1 if there is none. */
  private long findTagAfter(long invalidOffset) throws IOException {
    for (long start = invalidOffset + Long.BYTES; start < fileSize; start += SCAN_BYTES) {
      ByteBuffer bytes = readBytes(start, (int) Math.min(SCAN_BYTES, fileSize - start));
      for (int index = 0; index + Long.BYTES <= bytes.limit(); index += Long.BYTES) {
        if (bytes.getLong(index) == (salt ^ (start + index))) {
          return start + index;
        }
      }
    }
    return -1;
  }

  private ByteBuffer readBytes(long offset, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (bytes.hasRemaining()) {
      if (channel.read(bytes, offset + bytes.position()) < 0) {
        throw new CorruptDataException(path + " was truncated to " + fileSize + " bytes");
      }
    }
    return bytes.flip();
  }

  private static List<byte[]> splitFrames(ByteBuffer batch) {
    List<byte[]> frames = new ArrayList<>();
    batch.position(BATCH_HEADER_BYTES);
    while (batch.hasRemaining()) {
      byte[] frame = new byte[batch.getInt()];
      batch.get(frame);
      frames.add(frame);
    }
    return frames;
  }
}
