package dev.convoy.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.VersionRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A small file that is replaced atomically: a version byte, the content, and the big-endian CRC32C
 * of both.
 */
public record RecordFile(Path path, VersionRange versions) {
  /** Durably replaces the file, in the newest version. After a failure it is as before. */
  public void write(byte[] content) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1 + content.length + Integer.BYTES);
    buffer.put((byte) versions.maxVersion()).put(content);
    buffer.putInt(computeChecksum(buffer.array(), buffer.position()));
    Path temporary = getTemporaryPath();
    Files.write(temporary, buffer.array(), CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(temporary, path, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(requireNonNull(path.toAbsolutePath().getParent()));
  }

  /**
   * Returns the content, or null if the file does not exist.
   *
   * @throws CorruptDataException if the checksum does not match
   * @throws dev.convoy.model.format.UnsupportedFormatException if the version is not readable
   */
  public byte @Nullable [] read() throws IOException {
    if (Files.notExists(path)) {
      return null;
    }
    byte[] bytes = Files.readAllBytes(path);
    int end = bytes.length - Integer.BYTES;
    if (end < 1 || ByteBuffer.wrap(bytes).getInt(end) != computeChecksum(bytes, end)) {
      throw new CorruptDataException("checksum mismatch in " + path);
    }
    versions.checkVersion(Byte.toUnsignedInt(bytes[0]));
    return Arrays.copyOfRange(bytes, 1, end);
  }

  /** Returns the file that {@link #write} creates or truncates, and then renames. */
  Path getTemporaryPath() {
    return path.resolveSibling(path.getFileName() + ".tmp");
  }

  private static int computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
