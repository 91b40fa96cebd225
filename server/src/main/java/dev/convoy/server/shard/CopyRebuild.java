package dev.convoy.server.shard;

import dev.convoy.index.CommitFiles;
import dev.convoy.index.MalformedRecordException;
import dev.convoy.index.ShardIndex;
import dev.convoy.index.engine.segment.CommitVerifier;
import dev.convoy.index.engine.segment.IntactHistory;
import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.RecordCursor;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.ShardReports;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.protocol.replication.CopyHost;
import dev.convoy.protocol.replication.RebuildHost;
import dev.convoy.protocol.replication.RebuildRequest;
import dev.convoy.protocol.replication.RecordRequest;
import dev.convoy.protocol.replication.log.Quorum;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.log.SavedLog;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.server.copy.FailStop;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.reconcile.PrefixRollback;
import dev.convoy.server.store.CommitStore;
import dev.convoy.server.store.DamagedObjectException;
import dev.convoy.storage.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store and disk I/O of one rebuild. The protocol loop starts each step, and none runs on it.
 */
final class CopyRebuild implements RebuildHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyRebuild.class);

  private final ShardContext context;
  private final HostedCopy previous;
  private final ShardId shardId;
  private final long copyId;
  private final Path salvageDirectory;
  private final Runnable downloadRelease;
  private volatile boolean isClosed;

  // Confined to the protocol loop.
  private Path stagingDirectory;
  private boolean isSharedPrefixStaged;
  private CompletableFuture<?> storeRequest = CompletableFuture.completedFuture(false);
  private CompletableFuture<?> currentStep = storeRequest;

  CopyRebuild(ShardContext context, HostedCopy previous) {
    this.context = context;
    this.previous = previous;
    this.shardId = previous.getShardId();
    this.copyId = context.protocol.allocateCopyId();
    this.salvageDirectory = context.directory.getScratchDirectory().resolve("salvage-" + copyId);
    this.stagingDirectory = salvageDirectory;
    this.downloadRelease = context.leftovers.trackRebuild(shardId);
  }

  @Override
  public void storeSharedPrefix(RebuildRequest request, Callback<Boolean> callback) {
    var rollback = new PrefixRollback(context.engineResources, context.transport);
    if (context.commitStore != null) {
      Path scratchDirectory = context.directory.getScratchDirectory();
      deliverResult(
          callStore(
              store ->
                  rollback.storeSharedPrefix(
                      shardId, previous.getIndex(), request, store, scratchDirectory)),
          callback);
    } else if (hasStoredCommit()) {
      // The other copies would rebuild from the stored commit of the refused history.
      deliverResult(CompletableFuture.completedFuture(false), callback);
    } else {
      deliverResult(
          rollback.stageSharedPrefix(shardId, previous.getIndex(), request, salvageDirectory),
          isStaged -> {
            isSharedPrefixStaged = isStaged;
            return isStaged;
          },
          callback);
    }
  }

  @Override
  public void importCommit(
      RebuildRequest request, HighWaterMarks requiredMarks, Callback<StoredCommit> callback) {
    StoredCommit commit = request.commit();
    if (commit.getEnd() > 0) {
      String remoteCluster = Objects.requireNonNull(request.remoteCluster());
      deliverResult(
          callStore(
              store ->
                  store.importCommit(
                      shardId, request.term(), remoteCluster, commit, requiredMarks)),
          callback);
      return;
    }
    ShardReport.Builder clearCommit =
        ShardReport.newBuilder().setKey(shardId.toKey()).setTerm(request.term()).setCommit(commit);
    Command command =
        Command.newBuilder()
            .setReportShards(ShardReports.newBuilder().addReports(clearCommit))
            .build();
    deliverResult(
        context
            .metadata
            .submit(command)
            .thenApply(
                _ -> {
                  if (context.commitStore != null) {
                    context.commitStore.scheduleCollection(shardId);
                  }
                  return commit;
                }),
        callback);
  }

  @Override
  public void stageStoredCommit(Callback<StagedCommit> callback) {
    if (isSharedPrefixStaged) {
      deliverResult(
          runAsync(context.rebuilders, () -> openStagedCommit(salvageDirectory)), callback);
    } else {
      stageDownload(false, callback);
    }
  }

  @Override
  public void stageIntactStoredFiles(Callback<StagedCommit> callback) {
    stageDownload(true, callback);
  }

  @Override
  public void stageIntactFiles(Callback<StagedCommit> callback) {
    stagingDirectory = salvageDirectory;
    deliverResult(
        runAsync(
            context.mergers,
            () -> {
              DamageDirectory.SetAsideCopy source =
                  context.directory.getDamageDirectory().findNewestCopy(shardId);
              return openStagedCommit(
                  stageLinks(
                      salvageDirectory,
                      source == null
                          ? List.of()
                          : CommitVerifier.listIntactPrefix(
                              source.path(), context.getSourceId(shardId))));
            }),
        callback);
  }

  @Override
  public void extendStagedCommit(List<String> addresses, Callback<StagedCommit> callback) {
    Path directory = takeStagingDirectory();
    deliverResult(
        runAsync(
            context.mergers,
            () -> {
              moveToSalvageDirectory(directory);
              DamageDirectory.SetAsideCopy source =
                  context.directory.getDamageDirectory().findNewestCopy(shardId);
              if (source != null && source.log() != null) {
                try (ShardIndex index = context.openIndex(salvageDirectory, shardId)) {
                  fetchMissingRecords(index, shardId, source.log().getStart(), addresses);
                }
              }
              return openStagedCommit(salvageDirectory);
            }),
        callback);
  }

  @Override
  public void replaySavedLog(RecoveredCopy base, Callback<RecoveredCopy> callback) {
    Path directory = takeStagingDirectory();
    deliverResult(
        runAsync(
            context.mergers,
            () -> {
              moveToSalvageDirectory(directory);
              DamageDirectory.SetAsideCopy source =
                  context.directory.getDamageDirectory().findNewestCopy(shardId);
              SavedLog log = source == null ? null : source.log();
              if (source != null && log != null) {
                try (ShardIndex index = context.openIndex(salvageDirectory, shardId)) {
                  if (!isOtherHistory(index, source.path())) {
                    log.replayInto(
                        base, record -> tryApply(index, record), () -> flushIfDue(index));
                  }
                }
              }
              return base;
            }),
        callback);
  }

  @Override
  public void readReplacedMarks(Callback<HighWaterMarks> callback) {
    deliverResult(
        runAsync(
            context.rebuilders,
            () -> {
              try {
                return previous.getIndex().getLineage().getMarks();
              } catch (IOException | RuntimeException | InternalError failure) {
                previous.reportFailure(failure);
                throw failure;
              }
            }),
        callback);
  }

  @Override
  public void install(Callback<CopyHost> callback) {
    Path source = stagingDirectory;
    deliverResult(
        runAsync(context.rebuilders, () -> moveIntoPlace(source)), this::publishCopy, callback);
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    storeRequest.cancel(false);
    var _ =
        currentStep.whenCompleteAsync(
            (_, _) -> {
              downloadRelease.run();
              try {
                IOUtils.rm(salvageDirectory);
              } catch (IOException failure) {
                LOGGER.warn("could not delete {}", salvageDirectory, failure);
              }
            },
            context.rebuilders);
  }

  private boolean hasStoredCommit() {
    ShardPlacement placement = context.metadata.getState().shards().get(shardId);
    return placement != null && placement.getCommit().getEnd() > 0;
  }

  private void stageDownload(boolean allowsPrefix, Callback<StagedCommit> callback) {
    ClusterState state = context.metadata.getState();
    ShardPlacement placement =
        state.shards().getOrDefault(shardId, ShardPlacement.getDefaultInstance());
    ShardId source = Restore.findLocalSource(state, placement);
    if (source != null) {
      stagingDirectory = salvageDirectory;
      deliverResult(
          runAsync(context.mergers, () -> stageDeletedShard(source, placement.getCommit())),
          callback);
      return;
    }
    Path directory = context.directory.getRebuildDirectory(shardId);
    stagingDirectory = directory;
    CompletableFuture<?> files =
        !hasStoredCommit()
            ? runAsync(context.rebuilders, () -> stageLinks(directory, List.of()))
            : callStore(store -> store.download(shardId, directory));
    deliverResult(
        files
            .thenApply(_ -> directory)
            .exceptionallyCompose(
                failure ->
                    allowsPrefix && DamagedObjectException.isProvenCauseOf(failure)
                        ? runAsync(context.mergers, () -> retainIntactPrefix(directory))
                        : CompletableFuture.failedFuture(failure))
            .thenCompose(_ -> runAsync(context.rebuilders, () -> openStagedCommit(directory))),
        callback);
  }

  /** Links this node's files of {@code source}, and fetches the rest of {@code commit}. */
  private StagedCommit stageDeletedShard(ShardId source, StoredCommit commit) throws IOException {
    HostedCopy local = context.copies.find(source);
    try (CommitFiles files = local == null ? null : local.getIndex().acquireCommit()) {
      stageLinks(salvageDirectory, files == null ? List.of() : files.listFiles());
    }
    ClusterState state = context.metadata.getState();
    List<String> addresses =
        Quorum.listHolders(state.shards().getOrDefault(source, ShardPlacement.getDefaultInstance()))
            .stream()
            .flatMap(holder -> Stream.ofNullable(state.nodes().get(holder)))
            .filter(NodeInfo::getAlive)
            .map(NodeInfo::getTransportAddress)
            .toList();
    try (ShardIndex index = context.openIndex(salvageDirectory, shardId)) {
      fetchMissingRecords(index, source, commit.getEnd(), addresses);
      if (index.getFlushedEnd() != commit.getEnd() || readEndDigest(index) != commit.getDigest()) {
        throw new IOException(
            "no copy of the deleted shard [%s] has its log up to end %d"
                .formatted(source, commit.getEnd()));
      }
    }
    return openStagedCommit(salvageDirectory);
  }

  private Path retainIntactPrefix(Path directory) throws IOException {
    List<Path> intactFiles =
        CommitVerifier.listIntactPrefix(directory, context.getSourceId(shardId));
    for (String name : FSDirectory.listAll(directory)) {
      if (!intactFiles.contains(directory.resolve(name))) {
        Files.delete(directory.resolve(name));
      }
    }
    DurableFiles.syncDirectory(directory);
    return directory;
  }

  private static Path stageLinks(Path directory, List<Path> files) throws IOException {
    IOUtils.rm(directory);
    Files.createDirectories(directory);
    for (Path file : files) {
      Path target = directory.resolve(file.getFileName());
      try {
        Files.createLink(target, file);
      } catch (IOException _) {
        // The file may be immutable, or belong to another user.
        IOUtils.fsync(Files.copy(file, target), false);
      }
    }
    DurableFiles.syncDirectory(directory);
    return directory;
  }

  /** Returns the directory of the staged files, which the next step moves. */
  private Path takeStagingDirectory() {
    Path directory = stagingDirectory;
    stagingDirectory = salvageDirectory;
    return directory;
  }

  /** A later download would resume in its own directory, so no file may be added there. */
  private void moveToSalvageDirectory(Path directory) throws IOException {
    if (!directory.equals(salvageDirectory)) {
      IOUtils.rm(salvageDirectory);
      Files.move(directory, salvageDirectory, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /**
   * Applies and flushes what the nodes at {@code addresses} hold of {@code source} below {@code
   * limit}.
   */
  private void fetchMissingRecords(
      ShardIndex index, ShardId source, long limit, List<String> addresses) throws IOException {
    long digest = readEndDigest(index);
    int position = 0;
    while (position < addresses.size() && index.getAppliedEnd() < limit && !isClosed) {
      var request = new RecordRequest(source, index.getAppliedEnd(), digest);
      RecordBatch records =
          RepairRecords.fetchRecords(context.transport, addresses.get(position), request).join();
      // A node that lacked the previous records may have the next ones.
      position = records.operationCount() == 0 ? position + 1 : 0;
      for (RecordCursor cursor = records.openCursor();
          cursor.next() && cursor.firstSeqNo() < limit; ) {
        if (!tryApply(index, cursor.copyRecord())) {
          // The index is unusable, so only what it has flushed remains.
          return;
        }
        digest = cursor.extendDigest(digest);
      }
      flushIfDue(index);
    }
    index.flush();
  }

  /** Returns whether the files in {@code setAsideFiles} prove that {@code index} has forked. */
  private boolean isOtherHistory(ShardIndex index, Path setAsideFiles) throws IOException {
    HistorySlice own =
        IntactHistory.readSlice(setAsideFiles, index.getSourceId(), index.getAppliedEnd(), 0);
    return own != null && own.digestBefore() != readEndDigest(index);
  }

  /** Returns whether everything that {@code index} has applied is now flushed. */
  private static boolean flushIfDue(ShardIndex index) {
    if (!index.shouldFlush()) {
      return false;
    }
    try {
      index.flush();
      return true;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static long readEndDigest(ShardIndex index) throws IOException {
    return Objects.requireNonNull(index.readHistory(index.getAppliedEnd(), 0)).digestBefore();
  }

  private StagedCommit openStagedCommit(Path directory) throws IOException {
    try (ShardIndex index = context.openIndex(directory, shardId)) {
      return new StagedCommit(
          DiskRecovery.readFlushedCopy(shardId, copyId, index),
          index.getLineage().getMarks(),
          index.getLineage().getLastBranch().epoch());
    }
  }

  private boolean tryApply(ShardIndex index, RecordBatch record) {
    try {
      index.apply(record);
      return true;
    } catch (MalformedRecordException malformed) {
      LOGGER.error("the salvage of shard {} ends at {}", shardId, record.firstSeqNo(), malformed);
      return false;
    }
  }

  private ShardIndex moveIntoPlace(Path source) throws IOException {
    Path target = context.directory.getCopyDirectory(shardId, copyId);
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    try {
      DurableFiles.syncDirectory(context.directory.getShardsDirectory());
      return context.openIndex(target, shardId);
    } catch (IOException | RuntimeException failure) {
      try {
        Files.move(target, source, StandardCopyOption.ATOMIC_MOVE);
        DurableFiles.syncDirectory(context.directory.getShardsDirectory());
      } catch (IOException undoFailure) {
        // It is unknown which copy a restart would open, so neither may acknowledge anything.
        FailStop.haltNode("the file system", undoFailure);
      }
      throw failure;
    }
  }

  private CopyHost publishCopy(ShardIndex index) {
    var copy = new HostedCopy(context, shardId, copyId, index);
    if (index.getAppliedEnd() > 0) {
      // All copies of a stale follower rebuild together, so those must keep answering.
      copy.maintenance.startPreload(previous.getState() == ShardService.State.RECOVERING);
    }
    return CopyHostAdapter.publish(context, copy);
  }

  private <T> CompletableFuture<T> callStore(
      Function<CommitStore, CompletableFuture<T>> operation) {
    CompletableFuture<T> request =
        context.commitStore == null
            ? CompletableFuture.failedFuture(new IOException("object_store is not configured"))
            : operation.apply(context.commitStore);
    storeRequest = request;
    return request;
  }

  private static <T> CompletableFuture<T> runAsync(Executor executor, IOSupplier<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.get();
          } catch (IOException failure) {
            throw new CompletionException(failure);
          }
        },
        executor);
  }

  private <T> void deliverResult(CompletableFuture<T> step, Callback<T> callback) {
    deliverResult(step, Function.identity(), callback);
  }

  /** {@code convert} and {@code callback} run in one task of the protocol loop. */
  private <T, R> void deliverResult(
      CompletableFuture<T> step, Function<T, R> convert, Callback<R> callback) {
    currentStep = step;
    var _ =
        step.whenComplete(
            (result, failure) ->
                context.loop.execute(
                    () -> {
                      if (failure == null) {
                        callback.onSuccess(convert.apply(result));
                      } else {
                        callback.onFailure(failure.toString());
                      }
                    }));
  }
}
