package dev.convoy.server.store;

import dev.convoy.model.ShardId;

/**
 * A snapshot of one download or import.
 *
 * @param sourceCluster the cluster whose object store is read
 * @param recoveredBytes includes the files that were already present
 * @param lastError why the latest attempt failed, or empty
 */
public record RecoveryProgress(
    ShardId shardId,
    String sourceCluster,
    Stage stage,
    long elapsedMillis,
    int totalFiles,
    int recoveredFiles,
    long totalBytes,
    long recoveredBytes,
    String lastError) {

  /** The stages as {@code _cat/recovery} names them. {@code INIT} includes queueing. */
  public enum Stage {
    INIT,
    INDEX,
    DONE
  }
}
