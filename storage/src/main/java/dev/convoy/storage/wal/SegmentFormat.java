package dev.convoy.storage.wal;

import dev.convoy.model.format.VersionRange;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Locale;
import java.util.zip.CRC32C;

/**
 * The layout of a log segment. Integers are big-endian.
 *
 * <pre>
 * segment: int64 magic and version, int64 segment number, int64 random salt, int64 CRC32C,
 *          batches, zeros
 * batch:   int64 salt XOR file offset, int32 CRC32C of what follows, int32 length, frames,
 *          padding to a multiple of 8 bytes
 * frame:   int32 length, bytes
 * </pre>
 *
 * <p>These invariants distinguish an interrupted write from damage to synced data:
 *
 * <ol>
 *   <li>A batch is written only after the previous one was synced, so a batch tag at any offset
 *       proves that every byte before it was durable. The salt keeps frames from imitating a tag.
 *   <li>The file is zero-filled and synced beyond a batch and the following header before the batch
 *       is written, so reaching the end of the file means that it was truncated.
 *   <li>A segment is sealed after its successor was created and before the successor gets a batch,
 *       so the newest segment is never sealed and no batch follows an unsealed segment.
 * </ol>
 */
final class SegmentFormat {
  /** "CNVYWAL" in ASCII. The next byte is the version plus {@code '0'}. */
  static final long MAGIC = 0x434E565957414CL;

  static final int VERSION = 1;
  static final VersionRange READABLE_VERSIONS =
      new VersionRange("a segment of the write-ahead log", 1, VERSION);

  static final int SEGMENT_HEADER_BYTES = 32;
  static final int BATCH_CHECKSUM_OFFSET = 8;
  static final int BATCH_LENGTH_OFFSET = 12;
  static final int BATCH_HEADER_BYTES = 16;

  /** The length of a header that only proves the previous sync. The next batch overwrites it. */
  static final int SYNC_MARKER = 0;

  /** The length of the header that ends a segment. */
  static final int SEAL_MARKER = -1;

  static final String SUFFIX = ".wal";

  private SegmentFormat() {}

  static Path resolvePath(Path directory, long segment) {
    return directory.resolve(String.format(Locale.ROOT, "%012d%s", segment, SUFFIX));
  }

  static ByteBuffer encodeSegmentHeader(int version, long segment, long salt) {
    ByteBuffer header = ByteBuffer.allocate(SEGMENT_HEADER_BYTES);
    header.putLong(MAGIC << Byte.SIZE | ('0' + version)).putLong(segment).putLong(salt);
    return header.putLong(computeChecksum(header.slice(0, header.position()))).flip();
  }

  /** {@code batch} holds a header and its frames, without padding, up to its limit. */
  static int computeBatchChecksum(ByteBuffer batch) {
    return computeChecksum(batch.slice(BATCH_LENGTH_OFFSET, batch.limit() - BATCH_LENGTH_OFFSET));
  }

  static long alignOffset(long offset) {
    return (offset + Long.BYTES - 1) & -Long.BYTES;
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
