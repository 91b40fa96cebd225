package dev.convoy.protocol.replication;

import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import java.util.List;

/**
 * The I/O of one {@link Rebuild}, which stages a replacement beside a copy. One step runs at a
 * time. No method blocks, and each callback arrives later on the protocol's thread.
 */
public interface RebuildHost {
  /**
   * Makes what the copy shares with its upstream this region's stored commit, extended until it
   * covers the copy's marks. Fails while the upstream lacks the copy's tail. Yields false if the
   * upstream's commit should be imported instead. Without a store, the result stays on this node
   * for {@link #stageStoredCommit}.
   */
  void storeSharedPrefix(RebuildRequest request, Callback<Boolean> callback);

  /** Makes the request's commit, which may be empty, this region's stored commit. */
  void importCommit(
      RebuildRequest request, HighWaterMarks requiredMarks, Callback<StoredCommit> callback);

  /** Stages this region's stored commit, verified, in place of anything staged before. */
  void stageStoredCommit(Callback<StagedCommit> callback);

  /**
   * Like {@link #stageStoredCommit}, but if the store answers that objects are missing or corrupt,
   * stages the longest intact prefix, which may be empty. An outage or a denied read fails.
   */
  void stageIntactStoredFiles(Callback<StagedCommit> callback);

  /** Stages the longest intact prefix of the files that were set aside. It may be empty. */
  void stageIntactFiles(Callback<StagedCommit> callback);

  /**
   * Continues the staged files, up to the start of the saved log, with the records that the nodes
   * at {@code addresses} have. Fails if one of them does not answer.
   *
   * @see ReplicationHost#fetchCommittedRecords
   */
  void extendStagedCommit(List<String> addresses, Callback<StagedCommit> callback);

  /** Yields {@code base} continued by as many of the saved records as can be applied to it. */
  void replaySavedLog(RecoveredCopy base, Callback<RecoveredCopy> callback);

  /** Yields the marks of the copy that is being replaced. */
  void readReplacedMarks(Callback<HighWaterMarks> callback);

  /**
   * Durably makes the staged files the shard's newest copy. After a failure the disk has no trace
   * of it.
   */
  void install(Callback<CopyHost> callback);

  /** Ends the rebuild. A running step is abandoned, but its callback may still arrive. */
  void close();

  /**
   * Files that have been opened successfully, under a new copy id.
   *
   * @param lastEpoch the epoch of their last record, or 0
   */
  record StagedCommit(RecoveredCopy copy, HighWaterMarks marks, long lastEpoch) {}

  /** Receives the result of one step. */
  interface Callback<T> {
    void onSuccess(T result);

    void onFailure(String cause);
  }
}
