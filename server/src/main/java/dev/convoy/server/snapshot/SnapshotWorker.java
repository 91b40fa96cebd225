package dev.convoy.server.snapshot;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.convoy.index.CommitFiles;
import dev.convoy.index.ShardIndex;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.snapshot.DeletedSnapshot;
import dev.convoy.protocol.snapshot.Repositories;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.store.CommitRepository;
import dev.convoy.server.store.CommitStore;
import dev.convoy.server.store.DamagedObjectException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Stores the last writes of deleted shards, and copies this node's share of each restore. */
final class SnapshotWorker implements Closeable {
  private static final int MAX_CONCURRENT_UPLOADS = 32;
  private static final int MAX_CONCURRENT_COPIES = 16;

  private final MetadataService metadata;
  private final ShardService shards;
  private final @Nullable CommitStore store;
  private final RepositoryClients clients;
  private final ScheduledExecutorService thread;
  private final ShardJobs<Restore.CopyTask> copies;

  SnapshotWorker(
      String nodeName,
      MetadataService metadata,
      ShardService shards,
      @Nullable CommitStore store,
      RepositoryClients clients,
      NodeExecutors executors) {
    this.metadata = metadata;
    this.shards = shards;
    this.store = store;
    this.clients = clients;
    thread = executors.createScheduler("snapshots");
    var unfinished = new UnfinishedIndices();
    var uploads =
        new ShardJobs<ShardPlacement>(
            thread,
            MAX_CONCURRENT_UPLOADS,
            () -> {
              ClusterState state = metadata.getState();
              return DeletedSnapshot.listDueUploads(state, unfinished.listIndices(state), nodeName)
                  .stream()
                  .collect(
                      Collectors.toMap(shard -> ShardId.fromKey(shard.getKey()), shard -> shard));
            },
            this::storeFinalCommit);
    copies =
        new ShardJobs<Restore.CopyTask>(
            thread,
            MAX_CONCURRENT_COPIES,
            () -> {
              ClusterState state = metadata.getState();
              return Restore.listTasks(state, unfinished.listIndices(state), nodeName).stream()
                  .collect(Collectors.toMap(Restore.CopyTask::shardId, task -> task));
            },
            this::copyCommit);
    metadata.addListener(
        (_, delta) -> {
          if (unfinished.trackChanges(delta)) {
            uploads.requestPass();
            copies.requestPass();
          }
        });
  }

  /** Returns one cause for each repository from which this node cannot copy, or null. */
  @Nullable String findRestoreProblem() {
    Map<String, String> reasonsByRepository = new TreeMap<>();
    for (ShardJobs.Failure<Restore.CopyTask> failure : copies.listLastingFailures()) {
      reasonsByRepository.computeIfAbsent(
          failure.task().repository(),
          repository -> Restore.formatWaitReason(repository, failure.reason()));
    }
    return reasonsByRepository.isEmpty() ? null : String.join("; ", reasonsByRepository.values());
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private CompletableFuture<?> storeFinalCommit(ShardPlacement placement) {
    ShardId shardId = ShardId.fromKey(placement.getKey());
    ShardService.LocalCopy copy = shards.findCopy(shardId);
    if (copy == null || !copy.isSettledPrimary(placement.getTerm())) {
      throw ConvoyException.shardUnavailable("shard [" + shardId + "] has no active primary");
    }
    long end = copy.getIndex().getAppliedEnd();
    // A flush also succeeds if its upload fails.
    return copy.flush()
        .thenApplyAsync(_ -> describeFlushedLog(copy.getIndex()), thread)
        .thenCompose(
            log -> {
              ClusterState state = metadata.getState();
              ShardPlacement current = state.shards().getOrDefault(shardId, placement);
              boolean isLocal =
                  state
                      .detachedIndices()
                      .getOrDefault(shardId.indexUuid(), DetachedIndex.getDefaultInstance())
                      .getIsLocal();
              boolean isStored =
                  current.getCommit().getEnd() >= end && current.getDamagedObjectsCount() == 0;
              if (log.getEnd() < end || !(isLocal || isStored)) {
                throw ConvoyException.shardUnavailable(
                    "the upload of shard [" + shardId + "] has failed");
              }
              // The report releases the copies, from which a damaged object can still be replaced.
              CompletableFuture<?> verification =
                  isLocal || current.getCommit().getManifestKey().isEmpty()
                      ? CompletableFuture.completedFuture(log)
                      : requireNonNull(store).verifyCommit(shardId);
              return verification.thenCompose(
                  _ -> submitCommand(DeletedSnapshot.createFinalReport(placement, log)));
            });
  }

  private static StoredCommit describeFlushedLog(ShardIndex index) {
    try (CommitFiles files = index.acquireCommit()) {
      if (files == null) {
        return StoredCommit.getDefaultInstance();
      }
      long sizeBytes = 0;
      for (Path file : files.listFiles()) {
        sizeBytes += Files.size(file);
      }
      return StoredCommit.newBuilder()
          .setEnd(files.getEnd())
          .setDigest(files.getDigest())
          .setMarks(ByteString.copyFrom(files.getMarks().toBytes()))
          .setSizeBytes(sizeBytes)
          .build();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Only damage to the snapshot ends a restore. An outage of the store passes. */
  private CompletableFuture<?> copyCommit(Restore.CopyTask task) {
    CommitRepository source =
        task.repository().equals(DeletedSnapshot.REPOSITORY)
            ? null
            : clients
                .openReader(
                    Repositories.getRepository(metadata.getState(), task.repository())
                        .getLocation())
                .objects();
    return requireNonNull(store)
        .restoreCommit(task, source)
        .thenApply(task::createReport)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof CorruptDataException damage
                        && (!(damage instanceof DamagedObjectException)
                            || DamagedObjectException.isProvenCauseOf(damage))
                    ? CompletableFuture.completedFuture(
                        Restore.createFailureCommand(
                            task.restoreId(), String.valueOf(damage.getMessage())))
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(this::submitCommand);
  }

  private CompletableFuture<CommandResult> submitCommand(SnapshotCommand.Builder command) {
    return metadata.submit(Command.newBuilder().setSnapshot(command).build());
  }
}
