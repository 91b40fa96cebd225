package dev.convoy.server.store;

import dev.convoy.index.CompactionSpec;
import dev.convoy.index.ShardIndex;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.store.ObjectKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Shard commits in this region's object store. Transfers wait in a queue. */
public interface CommitStore {
  /**
   * Uploads the files of the last durable commit of {@code index} that the store lacks, and records
   * the commit in the placement. Fails, without retrying, if the store is unavailable, the index
   * has no commit or {@code term} is no longer the shard's term.
   */
  CompletableFuture<StoredCommit> upload(ShardId shardId, long term, ShardIndex index);

  /**
   * Makes {@code directory} hold exactly the files of the placement's current commit, verified and
   * fsynced, and returns that commit. Keeps matching files from an earlier attempt and deletes all
   * others. Fails after a few attempts; another call resumes.
   */
  CompletableFuture<StoredCommit> download(ShardId shardId, Path directory);

  /**
   * Copies a commit from the store of {@code remoteCluster}, except for the files that this region
   * already has, and records it in the placement. The result may be a newer commit of that cluster
   * than {@code commit}, and covers {@code requiredMarks}. Fails after a few attempts; another call
   * resumes.
   */
  CompletableFuture<StoredCommit> importCommit(
      ShardId shardId,
      long term,
      String remoteCluster,
      StoredCommit commit,
      HighWaterMarks requiredMarks);

  /**
   * Copies a snapshot's commit into the directory of a restored shard, and returns the key of its
   * manifest. Fails without retrying; another call resumes.
   *
   * @param source the snapshot's repository, or null for this region's store
   */
  CompletableFuture<ObjectKey> restoreCommit(
      Restore.CopyTask task, @Nullable CommitRepository source);

  /**
   * Pins the shard's current commit and copies it into a repository. Returns it with the key of the
   * new manifest. Fails without retrying; another call resumes.
   */
  CompletableFuture<StoredCommit> exportCommit(ShardId shardId, CopyTarget target);

  /**
   * Checks the objects of a commit in a snapshot repository, of which it reads about the fraction
   * {@code readRatio}.
   */
  CompletableFuture<CommitCheck> checkCommit(
      CommitRepository repository, ObjectKey manifestKey, double readRatio);

  /**
   * Reads every object of the shard's current commit. Fails if the store is unavailable or any is
   * damaged, and then asks the primary to upload those again.
   */
  CompletableFuture<StoredCommit> verifyCommit(ShardId shardId);

  /**
   * Returns the digests of the files into which {@code remoteCluster} has compacted the history
   * below {@code end}, or none if it has yet to store them. Fails if it cannot be asked, or has
   * compacted further. Blocks.
   */
  List<? extends CompactionSpec.ReferenceFile> listRemoteSealedFiles(
      ShardId shardId, String remoteCluster, long end) throws IOException, InterruptedException;

  /** Like {@link #download}, for the sealed files alone. */
  CompletableFuture<StoredCommit> downloadSealedFiles(ShardId shardId, Path directory);

  /**
   * Deletes the shard's unreachable objects. Fails if the current manifest cannot be read. Blocks.
   */
  void collectGarbage(ShardId shardId) throws IOException;

  /** Deletes the shard's unreachable objects in the background, until that succeeds. */
  void scheduleCollection(ShardId shardId);

  /** Returns whether this node has yet to delete objects that it may have left unreachable. */
  boolean isCollectionPending(ShardId shardId);

  /**
   * Lists the shard after this call and deletes its garbage, which includes what the store has
   * accepted since the last collection, and the versions behind a delete marker.
   */
  CompletableFuture<Void> collectLateObjects(ShardId shardId);

  /** Returns whether this node may have yet to delete the objects of a deleted shard. */
  boolean isSweepPending();

  /** Returns whether an upload or import of the shard is storing objects. */
  boolean isStoring(ShardId shardId);

  /** Runs {@code task} in the background, while no download of the shard writes a file. */
  void runBetweenDownloads(ShardId shardId, Runnable task);

  /**
   * Returns the limit on this node's transfers. Every operation suspends it, except the uploads and
   * the downloads of sealed files of a stream's generations.
   */
  TransferPacer getPacer();

  /** Returns this node's running and recently completed downloads and imports. */
  List<RecoveryProgress> listRecoveries();
}
