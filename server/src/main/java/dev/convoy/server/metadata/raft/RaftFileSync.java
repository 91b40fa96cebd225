package dev.convoy.server.metadata.raft;

import dev.convoy.protocol.controller.raft.VoteGuard.LogEntryId;
import dev.convoy.storage.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.statemachine.StateMachine;
import org.apache.ratis.util.function.CheckedRunnable;
import org.jspecify.annotations.Nullable;

/**
 * Syncs what Ratis does not while it runs: the names of its files, truncations, and the {@link
 * RaftSyncMarker}.
 *
 * <p>Ratis's log thread waits for the future of {@link #flush} after its own fsync, and for that of
 * {@link #truncate} after the truncation, in both cases before it reports the entries as stored.
 * That wait runs the work here. It requires the property {@code statemachine.data.sync=false}.
 */
final class RaftFileSync implements StateMachine.DataApi, Closeable {
  private final Path groupDirectory;
  private final Path logDirectory;
  private final RaftSyncMarker marker;

  /** The open segment, once its name is durable. Only the log thread uses this and its term. */
  private @Nullable Path openSegment;

  private long segmentTerm;
  private volatile @Nullable RaftStorageMetadata syncedVote;

  /** Takes ownership of {@code marker}. */
  RaftFileSync(Path groupDirectory, RaftSyncMarker marker) {
    this.groupDirectory = groupDirectory;
    this.marker = marker;
    logDirectory = groupDirectory.resolve("current");
  }

  @Override
  public CompletableFuture<Void> flush(long lastIndex) {
    return new DeferredTask(() -> markSynced(lastIndex));
  }

  @Override
  public CompletableFuture<Void> truncate(long firstRemovedIndex) {
    return new DeferredTask(
        () -> {
          openSegment = null;
          markSynced(firstRemovedIndex - 1);
        });
  }

  /** Makes the rename of {@code raft-meta} durable, after Ratis has stored {@code vote} there. */
  void syncVote(RaftStorageMetadata vote) throws IOException {
    if (!vote.equals(syncedVote)) {
      syncDirectories();
      syncedVote = vote;
    }
  }

  /** Ratis creates the log's directory at its first start, and replaces that of the snapshots. */
  void syncDirectories() throws IOException {
    DurableFiles.syncDirectory(groupDirectory);
    DurableFiles.syncDirectory(logDirectory);
  }

  @Override
  public void close() throws IOException {
    marker.close();
  }

  private void markSynced(long lastIndex) throws IOException {
    if (openSegment == null || !Files.exists(openSegment)) {
      List<RaftSegment> segments = RaftSegment.listSegments(logDirectory);
      RaftSegment last = segments.isEmpty() ? null : segments.getLast();
      if (last != null && !last.isOpen()) {
        RaftFileAccess.syncFile(last.path());
      }
      syncDirectories();
      segmentTerm = last == null ? 0 : last.readTerm();
      openSegment = last != null && last.isOpen() ? last.path() : null;
    }
    marker.writeEntry(new LogEntryId(segmentTerm, lastIndex));
  }

  /** Runs {@code task} on the thread that calls {@link #get()}. */
  private static final class DeferredTask extends CompletableFuture<Void> {
    private final CheckedRunnable<IOException> task;

    DeferredTask(CheckedRunnable<IOException> task) {
      this.task = task;
    }

    @Override
    public @Nullable Void get() throws ExecutionException {
      try {
        task.run();
        return null;
      } catch (IOException failure) {
        throw new ExecutionException(failure);
      }
    }
  }
}
