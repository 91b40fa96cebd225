package dev.convoy.server.store;

import com.google.protobuf.ByteString;
import dev.convoy.index.CommitFiles;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StoredFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Stores a local commit. It reads only the files that the store lacks, and stores only verified
 * bytes. A damaged file raises {@link ShardReadException}.
 */
record CommitUploader(String nodeName, TransferPool pool) {
  static final int CHUNK_BYTES = 8 << 20;

  StoredCommit upload(ShardId shardId, CommitFiles commit, CommitWriter writer)
      throws IOException, InterruptedException {
    Map<StoredFile, StoredFile> uploadedFiles = new HashMap<>();
    for (StoredFile file : writer.listIntactBaseFiles()) {
      uploadedFiles.put(file.toBuilder().clearChunks().build(), file);
    }
    CommitManifest.Builder manifest =
        CommitManifest.newBuilder()
            .setFormatVersion(CommitRepository.FORMAT_VERSION)
            .setChunkBytes(CHUNK_BYTES);
    List<Path> paths = commit.listFiles().stream().sorted().toList();
    for (Path path : paths) {
      StoredFile file = describeFile(path);
      manifest.addFiles(uploadedFiles.getOrDefault(file, file));
    }
    Map<Path, VerifiedFile> verifiedFiles = new ConcurrentHashMap<>();
    return writer.writeCommit(
        summarizeCommit(commit),
        manifest.build(),
        pool,
        chunk ->
            verifiedFiles
                .computeIfAbsent(
                    paths.getFirst().resolveSibling(chunk.file().getName()),
                    path -> new VerifiedFile(shardId, path, CHUNK_BYTES))
                .readChunk(chunk));
  }

  /** Returns the description of {@code commit}, without a manifest key or size. */
  static StoredCommit summarizeCommit(CommitFiles commit) {
    long historyStart =
        commit.listFiles().stream()
            .mapToLong(path -> SegmentFiles.getCompactionEnd(path.getFileName().toString()))
            .max()
            .orElse(0);
    return StoredCommit.newBuilder()
        .setEnd(commit.getEnd())
        .setDigest(commit.getDigest())
        .setHistoryStart(historyStart)
        .setMarks(ByteString.copyFrom(commit.getMarks().toBytes()))
        .build();
  }

  /** Other copies, and this one after a rebuild, use the same file names for other content. */
  private StoredFile describeFile(Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    long modifiedNanos = attributes.lastModifiedTime().to(TimeUnit.NANOSECONDS);
    return StoredFile.newBuilder()
        .setName(path.getFileName().toString())
        .setSizeBytes(attributes.size())
        .setSourceIdentity(nodeName + " " + attributes.fileKey() + " " + modifiedNanos)
        .build();
  }
}
