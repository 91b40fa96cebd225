package dev.convoy.protocol.replication.log;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.format.VersionRange;
import java.util.zip.CRC32C;

/**
 * The envelope of a small file: a version byte, the content, and the CRC32C of both as an int64.
 */
public final class ChecksummedBytes {
  private ChecksummedBytes() {}

  /** Appends the checksum to {@code output}, which starts with the version. */
  public static byte[] seal(ByteWriter output) {
    output.writeLong(computeChecksum(output.array(), output.length()));
    return output.toByteArray();
  }

  /** Verifies the checksum and then the version, and returns a reader of the content. */
  public static ByteReader openContent(byte[] bytes, VersionRange versions) {
    int length = bytes.length - Long.BYTES;
    if (length < 1
        || new ByteReader(bytes, length, Long.BYTES).readLong() != computeChecksum(bytes, length)) {
      throw new CorruptDataException(versions.formatName() + " fails its checksum");
    }
    var input = new ByteReader(bytes, 0, length);
    versions.checkVersion(input.readByte());
    return input;
  }

  private static long computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return checksum.getValue();
  }
}
