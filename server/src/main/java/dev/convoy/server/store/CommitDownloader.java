package dev.convoy.server.store;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.convoy.model.Sha256;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.storage.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/**
 * Writes a stored commit into a directory, fetching only the chunks that differ on disk.
 *
 * @param reservedBytes free disk space that a download leaves, because a node exits when its log
 *     cannot grow
 */
record CommitDownloader(CommitRepository repository, TransferPool pool, long reservedBytes) {

  void download(StoredCommit commit, Path directory, Recovery recovery)
      throws IOException, InterruptedException {
    ObjectKey manifestKey = ObjectKey.parse(commit.getManifestKey());
    CommitManifest manifest = repository.readManifest(manifestKey);
    recovery.startAttempt(manifest);
    Set<String> createdFiles = prepareFiles(directory, manifest);
    pool.runForEach(
        Chunk.splitFiles(manifest),
        chunk -> {
          ObjectKey key = chunk.getKey(manifestKey);
          Path path = directory.resolve(chunk.file().getName());
          if (createdFiles.contains(chunk.file().getName())
              || !Sha256.computeHex(chunk.readFromFile(path)).equals(key.contentHash())) {
            checkFreeSpace(directory);
            writeChunk(path, chunk, repository.readObject(key));
          }
          recovery.recordChunk(chunk);
        });
    for (StoredFile file : manifest.getFilesList()) {
      IOUtils.fsync(directory.resolve(file.getName()), false);
    }
    DurableFiles.syncDirectory(directory);
  }

  private void checkFreeSpace(Path directory) throws IOException {
    long freeBytes = directory.toFile().getUsableSpace();
    if (freeBytes < reservedBytes) {
      throw new IOException(
          "%s has %d free bytes, but a download must leave %d"
              .formatted(directory, freeBytes, reservedBytes));
    }
  }

  /** Leaves exactly the manifest's files, at their final sizes. Returns the names of new ones. */
  private static Set<String> prepareFiles(Path directory, CommitManifest manifest)
      throws IOException {
    DurableFiles.createDirectories(directory);
    Map<String, Long> missingSizes = new HashMap<>();
    manifest.getFilesList().forEach(file -> missingSizes.put(file.getName(), file.getSizeBytes()));
    try (Stream<Path> existing = Files.list(directory)) {
      for (Path path : existing.toList()) {
        if (!missingSizes.remove(path.getFileName().toString(), Files.size(path))) {
          IOUtils.rm(path);
        }
      }
    }
    for (Map.Entry<String, Long> missing : missingSizes.entrySet()) {
      try (var file = new RandomAccessFile(directory.resolve(missing.getKey()).toFile(), "rw")) {
        file.setLength(missing.getValue());
      }
    }
    return missingSizes.keySet();
  }

  private static void writeChunk(Path path, Chunk chunk, byte[] content) throws IOException {
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      DurableFiles.writeFully(channel, ByteBuffer.wrap(content), chunk.offset());
      // Bounds the dirty pages, whose write-back would otherwise delay the write-ahead log's syncs.
      channel.force(false);
    }
  }
}
