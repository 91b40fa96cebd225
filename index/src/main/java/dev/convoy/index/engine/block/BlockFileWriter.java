package dev.convoy.index.engine.block;

import dev.convoy.model.ByteWriter;
import dev.convoy.storage.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.lucene.util.BitUtil;

/**
 * Streams the file that {@link BlockFile} reads: the blocks of each section, a directory of the
 * sections, and a footer. docs/formats-sealed.md specifies the bytes.
 */
public final class BlockFileWriter implements Closeable {
  static final int MAGIC = 0x53535643;
  public static final int LATEST_VERSION = 2;
  static final int FOOTER_BYTES = 5 * Integer.BYTES;

  private static final int BUFFER_BYTES = 256 << 10;

  /** One fsync of a whole file would stall the write-ahead log's for seconds. */
  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  private final int version;
  private final FileChannel channel;

  /** A CRC32C of blocks that end in their own CRC32C would depend on their lengths alone. */
  private final CRC32 bodyChecksum = new CRC32();

  private final OutputStream output;
  private final ByteWriter directory = new ByteWriter(4096);
  private long position;
  private long syncedPosition;
  private long sectionStart;

  public BlockFileWriter(Path path, int version) throws IOException {
    this.version = version;
    channel = DurableFiles.openForOverwrite(path);
    output =
        new BufferedOutputStream(
            new CheckedOutputStream(Channels.newOutputStream(channel), bodyChecksum), BUFFER_BYTES);
  }

  /** Includes {@code fileOffset}, so that an intact block at a wrong offset fails the check. */
  static int computeChecksum(byte[] bytes, int offset, int length, long fileOffset) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) (checksum.getValue() ^ fileOffset);
  }

  int getVersion() {
    return version;
  }

  public long getPosition() {
    return position;
  }

  /**
   * Ends the section that consists of the blocks since the previous call.
   *
   * @param header locates the section's blocks
   * @param isResident whether {@code header} is in the directory, and so in the heap while the file
   *     is open. Otherwise it is the section's last block.
   */
  public void finishSection(SectionType type, String name, ByteWriter header, boolean isResident)
      throws IOException {
    if (!isResident) {
      writeBlock(header.array(), header.length());
    }
    directory.writeVarLong(type.kind());
    directory.writeVarLong(type.version());
    directory.writeBoolean(type.isRequired());
    directory.writeString(name);
    directory.writeVarLong(sectionStart);
    directory.writeVarLong(position - sectionStart);
    directory.writeVarLong(header.length());
    directory.writeBoolean(isResident);
    if (isResident) {
      directory.writeBytes(header.array(), 0, header.length());
    }
    sectionStart = position;
  }

  /** Completes and fsyncs the file. Returns a checksum that depends on all of its bytes. */
  public int finishFile() throws IOException {
    output.flush();
    ByteBuffer trailer =
        ByteBuffer.allocate(directory.length() + FOOTER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    trailer.put(directory.array(), 0, directory.length()).putInt((int) bodyChecksum.getValue());
    trailer.putInt(directory.length()).putInt(version).putInt(MAGIC);
    int checksum = computeChecksum(trailer.array(), 0, trailer.position(), position);
    DurableFiles.writeAndSync(channel, trailer.putInt(checksum).flip(), position);
    return checksum;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  void writeBlock(byte[] content, int length) throws IOException {
    byte[] checksum = new byte[Integer.BYTES];
    BitUtil.VH_LE_INT.set(checksum, 0, computeChecksum(content, 0, length, position));
    output.write(content, 0, length);
    output.write(checksum);
    position += length + (long) Integer.BYTES;
    if (position - syncedPosition >= SYNC_INTERVAL_BYTES) {
      channel.force(false);
      syncedPosition = position;
    }
  }
}
