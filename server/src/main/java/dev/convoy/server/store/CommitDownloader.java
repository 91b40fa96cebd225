package dev.convoy.server.store;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.convoy.model.CorruptDataException;
import dev.convoy.model.Sha256;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.storage.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Writes a stored commit into a directory, fetching only the chunks that differ on disk. */
record CommitDownloader(
    CommitRepository repository,
    TransferPool pool,
    DownloadSpace space,
    IOConsumer<Path> fileSync) {
  CommitDownloader(CommitRepository repository, TransferPool pool, DownloadSpace space) {
    this(repository, pool, space, path -> IOUtils.fsync(path, false));
  }

  void download(
      StoredCommit commit, Predicate<StoredFile> filter, Path directory, Recovery recovery)
      throws IOException, InterruptedException {
    ObjectKey manifestKey = ObjectKey.parse(commit.getManifestKey());
    CommitManifest whole = readManifest(manifestKey, directory);
    CommitManifest manifest =
        whole.toBuilder()
            .clearFiles()
            .addAllFiles(whole.getFilesList().stream().filter(filter).toList())
            .build();
    recovery.startAttempt(manifest);
    List<Chunk> missingChunks = findMissingChunks(manifestKey, manifest, directory, recovery);
    var unwrittenBytes = new AtomicLong(missingChunks.stream().mapToLong(Chunk::length).sum());
    var firstDamage = new AtomicReference<@Nullable DamagedObjectException>();
    space.reserve(directory, unwrittenBytes.get());
    try {
      pool.runForEach(
          missingChunks,
          chunk -> {
            // The log and other copies grow without a reservation.
            space.checkFreeSpace(directory, chunk.length());
            try {
              writeChunk(directory, chunk, repository.readObject(chunk.getKey(manifestKey)));
            } catch (DamagedObjectException damage) {
              if (!DamagedObjectException.isProvenCauseOf(damage)) {
                throw damage;
              }
              // The other chunks may be all that is left of the shard.
              firstDamage.compareAndSet(null, damage);
              return;
            }
            space.release(chunk.length());
            unwrittenBytes.addAndGet(-chunk.length());
            recovery.recordChunk(chunk);
          });
    } finally {
      space.release(unwrittenBytes.get());
    }
    for (StoredFile file : manifest.getFilesList()) {
      syncOrDelete(directory.resolve(file.getName()));
    }
    DamagedObjectException damage = firstDamage.get();
    if (damage != null) {
      throw damage;
    }
    pool.runForEach(
        Chunk.splitFiles(manifest).stream().filter(chunk -> chunk.index() == 0).toList(),
        chunk -> verifyFile(directory, chunk, manifestKey));
    DurableFiles.syncDirectory(directory);
  }

  private CommitManifest readManifest(ObjectKey key, Path directory) throws IOException {
    try {
      return repository.readManifest(key);
    } catch (DamagedObjectException damage) {
      if (DamagedObjectException.isProvenCauseOf(damage)) {
        // The files of an earlier attempt may belong to another history.
        prepareFiles(directory, CommitManifest.getDefaultInstance());
      }
      throw damage;
    }
  }

  private List<Chunk> findMissingChunks(
      ObjectKey manifestKey, CommitManifest manifest, Path directory, Recovery recovery)
      throws IOException, InterruptedException {
    Set<String> createdFiles = prepareFiles(directory, manifest);
    List<Chunk> missingChunks = Collections.synchronizedList(new ArrayList<>());
    List<Chunk> existingChunks = new ArrayList<>();
    for (Chunk chunk : Chunk.splitFiles(manifest)) {
      (createdFiles.contains(chunk.file().getName()) ? missingChunks : existingChunks).add(chunk);
    }
    pool.runForEach(
        existingChunks,
        chunk -> {
          byte[] content = chunk.readFromFile(directory.resolve(chunk.file().getName()));
          if (Sha256.computeHex(content).equals(chunk.getKey(manifestKey).contentHash())) {
            recovery.recordChunk(chunk);
          } else {
            missingChunks.add(chunk);
          }
        });
    return missingChunks;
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

  /** A file that was corrupt before its upload is reported through its first chunk. */
  private static void verifyFile(Path directory, Chunk firstChunk, ObjectKey manifestKey)
      throws IOException {
    try {
      SegmentFiles.verifyIfSegment(directory.resolve(firstChunk.file().getName()));
    } catch (CorruptDataException corruption) {
      throw new DamagedObjectException(
          firstChunk.getKey(manifestKey), "belongs to a corrupt file: " + corruption.getMessage());
    }
  }

  private void writeChunk(Path directory, Chunk chunk, byte[] content) throws IOException {
    Path path = directory.resolve(chunk.file().getName());
    try (FileChannel channel = FileChannel.open(path, WRITE)) {
      DurableFiles.writeFully(channel, ByteBuffer.wrap(content), chunk.offset());
    }
    // Bounds the dirty pages, whose write-back would otherwise delay the write-ahead log's syncs.
    syncOrDelete(path);
  }

  /**
   * After a failed sync the page cache holds data that the disk lacks, and a retry would keep it.
   */
  private void syncOrDelete(Path path) throws IOException {
    try {
      fileSync.accept(path);
    } catch (ClosedByInterruptException cancellation) {
      throw cancellation;
    } catch (IOException failure) {
      IOUtils.deleteFilesIgnoringExceptions(path);
      throw failure;
    }
  }
}
