package dev.convoy.server.store;

import dev.convoy.index.CompactionSpec;
import dev.convoy.model.Sha256;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.protocol.store.ObjectKey;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;

/**
 * The SHA-256 of each chunk of a stored sealed file. A region stores only files that it verified.
 */
record StoredFileDigest(long sizeBytes, int chunkBytes, List<String> chunkHashes)
    implements CompactionSpec.ReferenceFile {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Lists the sealed files of a manifest whose compaction point is {@code end}. */
  static List<StoredFileDigest> listSealedFiles(ObjectKey key, CommitManifest manifest, long end) {
    return manifest.getFilesList().stream()
        .filter(file -> SegmentFiles.getCompactionEnd(file.getName()) == end)
        .map(
            file ->
                new StoredFileDigest(
                    file.getSizeBytes(),
                    manifest.getChunkBytes(),
                    file.getChunksList().stream()
                        .map(name -> key.resolveSibling(name).contentHash())
                        .toList()))
        .toList();
  }

  @Override
  public boolean hasSameBytes(Path file) throws IOException {
    if (Files.size(file) != sizeBytes) {
      return false;
    }
    byte[] buffer = new byte[BUFFER_BYTES];
    MessageDigest digest = Sha256.createDigest();
    try (InputStream input = Files.newInputStream(file)) {
      for (String expected : chunkHashes) {
        for (int offset = 0; offset < chunkBytes; offset += BUFFER_BYTES) {
          int length = input.readNBytes(buffer, 0, Math.min(BUFFER_BYTES, chunkBytes - offset));
          digest.update(buffer, 0, length);
        }
        if (!HexFormat.of().formatHex(digest.digest()).equals(expected)) {
          return false;
        }
      }
      return input.read() < 0;
    }
  }
}
