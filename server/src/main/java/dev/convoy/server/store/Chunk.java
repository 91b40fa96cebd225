package dev.convoy.server.store;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.protocol.store.ObjectKey;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The part of a file that one object holds: the unit of transfer, verification and resumption. */
record Chunk(StoredFile file, int index, long offset, int length) {
  /** Splits the files by their sizes, so it also applies before their chunks have been named. */
  static List<Chunk> splitFiles(CommitManifest manifest) {
    List<Chunk> chunks = new ArrayList<>();
    for (StoredFile file : manifest.getFilesList()) {
      int index = 0;
      for (long offset = 0; offset < file.getSizeBytes(); offset += manifest.getChunkBytes()) {
        int length = (int) Math.min(manifest.getChunkBytes(), file.getSizeBytes() - offset);
        chunks.add(new Chunk(file, index++, offset, length));
      }
    }
    return chunks;
  }

  ObjectKey getKey(ObjectKey manifestKey) {
    return manifestKey.resolveSibling(file.getChunks(index));
  }

  byte[] readFromFile(Path path) throws IOException {
    try (RandomAccessFile input = new RandomAccessFile(path.toFile(), "r")) {
      byte[] content = new byte[length];
      input.seek(offset);
      try {
        input.readFully(content);
      } catch (IOException failure) {
        throw new CorruptDataException(
            "cannot read %d bytes at offset %d of %s: %s".formatted(length, offset, path, failure));
      }
      return content;
    }
  }
}
