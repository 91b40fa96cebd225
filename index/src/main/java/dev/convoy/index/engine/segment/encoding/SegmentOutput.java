package dev.convoy.index.engine.segment.encoding;

import static dev.convoy.index.engine.segment.encoding.SegmentInput.BLOCK_BYTES;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.format.Capability;
import dev.convoy.model.format.VersionRange;
import dev.convoy.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Writes a checksummed file, which {@link SegmentInput} reads.
 *
 * <p>Layout, little-endian: the body; the metadata; the CRC32C of each 64 KiB page of the body; the
 * body length, the format version and the magic number; the CRC32C of everything after the body.
 */
public final class SegmentOutput implements Closeable {
  static final int MAGIC = 0x47535643;
  static final int FIRST_VERSION = 4;

  /** Its body ends with the checksum of each block of the data before. */
  static final int VERSION = 5;

  static final VersionRange READABLE_VERSIONS =
      new VersionRange("a segment file", FIRST_VERSION, VERSION);
  static final int PAGE_BYTES = 1 << 16;
  static final int FOOTER_BYTES = 4 * Integer.BYTES;

  /** The largest argument of {@link #reserveBytes}. */
  static final int MAX_RESERVED_BYTES = 2048;

  private static final int BUFFER_BYTES = 4 * PAGE_BYTES;

  /** One fsync of a whole merged segment would stall the write-ahead log's for seconds. */
  private static final int SYNC_INTERVAL_BYTES = 16 * BUFFER_BYTES;

  private final FileChannel channel;
  private final byte[] buffer = new byte[BUFFER_BYTES + MAX_RESERVED_BYTES];
  private final IntsRefBuilder pageChecksums = new IntsRefBuilder();
  private final int version;

  /** Null in the first version, and once the data has ended. */
  private @Nullable IntsRefBuilder blockChecksums;

  private int bufferedCount;
  private int writtenCount;

  /** {@code hasBlockChecksums} requires {@link Capability#SEARCH_INDEXES}. */
  public SegmentOutput(Path path, boolean hasBlockChecksums) throws IOException {
    version = hasBlockChecksums ? VERSION : FIRST_VERSION;
    blockChecksums = hasBlockChecksums ? new IntsRefBuilder() : null;
    channel = DurableFiles.openForOverwrite(path);
  }

  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  public int getPosition() {
    return Math.addExact(writtenCount, bufferedCount);
  }

  byte[] getBuffer() {
    return buffer;
  }

  /** Returns the offset in {@link #getBuffer} at which the caller stores the next bytes. */
  int reserveBytes(int count) throws IOException {
    if (bufferedCount >= BUFFER_BYTES) {
      writePages(BUFFER_BYTES);
      if (writtenCount % SYNC_INTERVAL_BYTES == 0) {
        channel.force(false);
      }
    }
    bufferedCount += count;
    return bufferedCount - count;
  }

  public void writeInt(int value) throws IOException {
    BitUtil.VH_LE_INT.set(buffer, reserveBytes(Integer.BYTES), value);
  }

  void writeLong(long value) throws IOException {
    BitUtil.VH_LE_LONG.set(buffer, reserveBytes(Long.BYTES), value);
  }

  public void writeBytes(byte[] bytes, int offset, int length) throws IOException {
    for (int copied = 0; copied < length; copied += MAX_RESERVED_BYTES) {
      int count = Math.min(MAX_RESERVED_BYTES, length - copied);
      System.arraycopy(bytes, offset + copied, buffer, reserveBytes(count), count);
    }
  }

  /** Completes and fsyncs the file. Returns a checksum that depends on all of its bytes. */
  public int finishFile(ByteWriter metadata) throws IOException {
    IntsRefBuilder table = blockChecksums;
    if (table != null) {
      addBlockChecksums(bufferedCount);
      blockChecksums = null;
      for (int block = 0; block < table.length(); block++) {
        // The index makes an intact block at a wrong offset fail the check.
        writeInt(table.intAt(block) ^ block);
      }
    }
    writePages(bufferedCount);
    int length = metadata.length() + pageChecksums.length() * Integer.BYTES + FOOTER_BYTES;
    ByteBuffer trailer = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    trailer.put(metadata.array(), 0, metadata.length());
    for (int page = 0; page < pageChecksums.length(); page++) {
      trailer.putInt(pageChecksums.intAt(page));
    }
    trailer.putInt(writtenCount).putInt(version).putInt(MAGIC);
    int checksum = computeChecksum(trailer.slice(0, trailer.position()));
    DurableFiles.writeAndSync(channel, trailer.putInt(checksum).flip(), writtenCount);
    return checksum;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void addBlockChecksums(int count) {
    for (int offset = 0; blockChecksums != null && offset < count; offset += BLOCK_BYTES) {
      blockChecksums.append(
          SegmentInput.computeChecksum(buffer, offset, Math.min(BLOCK_BYTES, count - offset)));
    }
  }

  private void writePages(int count) throws IOException {
    addBlockChecksums(count);
    for (int offset = 0; offset < count; offset += PAGE_BYTES) {
      pageChecksums.append(
          computeChecksum(ByteBuffer.wrap(buffer, offset, Math.min(PAGE_BYTES, count - offset))));
    }
    DurableFiles.writeFully(channel, ByteBuffer.wrap(buffer, 0, count), writtenCount);
    writtenCount = Math.addExact(writtenCount, count);
    bufferedCount -= count;
    System.arraycopy(buffer, count, buffer, 0, bufferedCount);
  }
}
