package dev.convoy.server.store;

import dev.convoy.index.engine.segment.CommitVerifier;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32;

/**
 * A local file whose chunks are uploaded. A second read can return other bytes than the first, so
 * each chunk is compared with the checksum that it had when the file was verified. Damage raises
 * {@link ShardReadException}. Thread-safe.
 */
final class VerifiedFile {
  private final ShardId shardId;
  private final Path path;
  private final int chunkBytes;
  private final List<CRC32> chunkChecksums = new ArrayList<>();
  private long verifiedBytes;

  /** Reads the whole file, if it is a segment. */
  VerifiedFile(ShardId shardId, Path path, int chunkBytes) {
    this.shardId = shardId;
    this.path = path;
    this.chunkBytes = chunkBytes;
    if (SegmentFiles.isSegment(path)) {
      ShardReadException.attributeFailure(
          shardId,
          () -> {
            CommitVerifier.verifyFile(path, this::addVerifiedBytes);
            return path;
          });
    }
  }

  byte[] readChunk(Chunk chunk) throws IOException {
    if (!SegmentFiles.isSegment(path)) {
      return chunk.readFromFile(path);
    }
    return ShardReadException.attributeFailure(
        shardId,
        () -> {
          byte[] content = chunk.readFromFile(path);
          var checksum = new CRC32();
          checksum.update(content);
          if (chunk.file().getSizeBytes() != verifiedBytes
              || checksum.getValue() != chunkChecksums.get(chunk.index()).getValue()) {
            throw new CorruptDataException(
                "chunk %d of %s has changed since its verification".formatted(chunk.index(), path));
          }
          return content;
        });
  }

  private void addVerifiedBytes(byte[] bytes) {
    for (int offset = 0; offset < bytes.length; ) {
      int chunkOffset = (int) (verifiedBytes % chunkBytes);
      if (chunkOffset == 0) {
        chunkChecksums.add(new CRC32());
      }
      int length = Math.min(bytes.length - offset, chunkBytes - chunkOffset);
      chunkChecksums.getLast().update(bytes, offset, length);
      offset += length;
      verifiedBytes += length;
    }
  }
}
