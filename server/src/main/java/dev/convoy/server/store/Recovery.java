package dev.convoy.server.store;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.server.store.RecoveryProgress.Stage;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Tracks the progress of one download or import across its attempts. Thread-safe. */
final class Recovery {
  private final ShardId shardId;
  private final String sourceCluster;
  private final long startNanos = System.nanoTime();
  private final Map<String, Long> remainingBytesByFile = new HashMap<>();
  private Stage stage = Stage.INIT;
  private long endNanos;
  private int totalFiles;
  private long totalBytes;
  private String lastError = "";

  Recovery(ShardId shardId, String sourceCluster) {
    this.shardId = shardId;
    this.sourceCluster = sourceCluster;
  }

  ShardId getShardId() {
    return shardId;
  }

  String getSourceCluster() {
    return sourceCluster;
  }

  synchronized void startAttempt(CommitManifest manifest) {
    stage = Stage.INDEX;
    totalFiles = manifest.getFilesCount();
    totalBytes = 0;
    remainingBytesByFile.clear();
    for (StoredFile file : manifest.getFilesList()) {
      remainingBytesByFile.put(file.getName(), file.getSizeBytes());
      totalBytes += file.getSizeBytes();
    }
  }

  synchronized void recordChunk(Chunk chunk) {
    remainingBytesByFile.merge(chunk.file().getName(), (long) -chunk.length(), Long::sum);
  }

  synchronized void recordFailure(Exception failure) {
    stage = Stage.INIT;
    lastError = String.valueOf(failure.getMessage());
  }

  synchronized void recordCompletion() {
    stage = Stage.DONE;
    endNanos = System.nanoTime();
    lastError = "";
    remainingBytesByFile.clear();
  }

  synchronized RecoveryProgress getProgress() {
    long remainingBytes = remainingBytesByFile.values().stream().mapToLong(Long::longValue).sum();
    long remainingFiles = remainingBytesByFile.values().stream().filter(size -> size > 0).count();
    long elapsedNanos = (stage == Stage.DONE ? endNanos : System.nanoTime()) - startNanos;
    return new RecoveryProgress(
        shardId,
        sourceCluster,
        stage,
        TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
        totalFiles,
        totalFiles - (int) remainingFiles,
        totalBytes,
        totalBytes - remainingBytes,
        lastError);
  }
}
