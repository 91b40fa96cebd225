package dev.convoy.server.store;

import static dev.convoy.server.store.CommitUploader.CHUNK_BYTES;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.convoy.index.CommitFiles;
import dev.convoy.index.ShardIndex;
import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.protocol.controller.placement.StoreCommands;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.store.GarbageRules;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.protocol.store.StoreOwnership;
import dev.convoy.protocol.store.UploadPlan;
import dev.convoy.server.runtime.HeapBudgets;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.storage.object.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link CommitStore}. Each operation has a virtual thread, which cancellation interrupts. */
final class ObjectCommitStore implements CommitStore, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectCommitStore.class);
  private static final int MAX_CONCURRENT_UPLOADS = 4;
  private static final int MAX_CONCURRENT_DOWNLOADS = 8;
  private static final int MAX_CONCURRENT_IMPORTS = 32;
  private static final int MAX_CONCURRENT_LATE_COLLECTIONS = 16;

  /**
   * Imports, downloads and uploads each hold a third of the budget, up to this size, which lets one
   * node fill 1 Gbit/s over a round trip of 140 ms.
   */
  private static final int MAX_CHUNK_BYTES_IN_FLIGHT = 8 * CHUNK_BYTES;

  private static final int MAX_UNFINISHED_COMMITS = 10_000;

  private record FirstAttempt(long term, long stateVersion) {}

  /** The operations below {@code flushedEnd} precede every later advance of the position. */
  private record UploadRequest(long flushedEnd, long advanceCount) {}

  @FunctionalInterface
  private interface Transfer {
    StoredCommit storeCommit() throws IOException, InterruptedException;
  }

  private final StoreControl control;
  private final Map<String, CommitRepository> repositories = new HashMap<>();
  private final CommitRepository localRepository;
  private final CommitUploader uploader;
  private final CommitDownloader downloader;
  private final CommitDownloader sealedFileDownloader;
  private final TransferPacer pacer = new TransferPacer();
  private final CommitCopier copier;
  private final TransferPool copyPool;
  private final DenialBackoff denials = new DenialBackoff(System::nanoTime);
  private final GarbageCollector collector;
  private final PositionMarker positionMarker;
  private final RecoveryQueue recoveries;
  private volatile boolean isSweepPending = true;

  // Imports wait for another region, and share no limit with the downloads that follow them. An
  // import spends round trips on its pin and manifest, so twice the chunks in flight are admitted.
  // Admitting more large ones would make them all finish, and start their downloads, at the end.
  private final ByteSemaphore importPermits;
  private final TransferPool importPool;
  private final int poolBytes;
  private final ByteSemaphore downloadPermits = ByteSemaphore.ofCount(MAX_CONCURRENT_DOWNLOADS);
  private final Semaphore uploadPermits = new Semaphore(MAX_CONCURRENT_UPLOADS, true);
  private final Semaphore lateCollectionPermits =
      new Semaphore(MAX_CONCURRENT_LATE_COLLECTIONS, true);

  /** The calls of {@link #collectLateObjects} that await a permit. Later ones share them. */
  private final Map<ShardId, CompletableFuture<Void>> queuedLateCollections =
      new ConcurrentHashMap<>();

  private final ShardLocks commitLocks = new ShardLocks();
  private final ShardLocks directoryLocks = new ShardLocks();
  private final ExecutorService executor;
  private final CollectionQueue collections = new CollectionQueue(System::nanoTime);
  private final DeferredCollections deferredCollections = new DeferredCollections(collections);
  private final CollectionQueue restoreScans = new CollectionQueue(System::nanoTime);

  /** The targets of ended restore copies, whose writes may have followed the sweep of a failure. */
  private final CollectionQueue restoreCollections = new CollectionQueue(System::nanoTime);

  /** Has one element per running restore copy. */
  private final Queue<ShardId> restoringShards = new ConcurrentLinkedQueue<>();

  private final Set<ShardId> storingShards = ConcurrentHashMap.newKeySet();

  /** Lets a repeated upload or import reuse the chunks of failed ones, until a commit is stored. */
  private final Cache<ShardId, FirstAttempt> firstAttempts =
      Caffeine.newBuilder().maximumSize(MAX_UNFINISHED_COMMITS).build();

  /** By shard, the manifest key of a recent upload that deleted every other listed object. */
  private final Cache<ShardId, String> collectedManifests =
      Caffeine.newBuilder()
          .maximumSize(MAX_UNFINISHED_COMMITS)
          .expireAfterWrite(CollectionQueue.ABANDONED_WRITE_DELAY)
          .build();

  /** {@code stores} is keyed by cluster name and includes this cluster's store. */
  ObjectCommitStore(
      String nodeName,
      StoreControl control,
      Map<String, ? extends ObjectStore> stores,
      DownloadSpace downloadSpace,
      HeapBudgets budgets,
      NodeExecutors executors) {
    poolBytes = Math.clamp(budgets.storeTransferBytes / 3, CHUNK_BYTES, MAX_CHUNK_BYTES_IN_FLIGHT);
    importPermits = new ByteSemaphore(2 * poolBytes, 2, MAX_CONCURRENT_IMPORTS);
    importPool = createPool(executors, "store-import", MAX_CONCURRENT_IMPORTS);
    executor = executors.createVirtualThreadExecutor("store");
    this.control = control;
    stores.forEach((cluster, store) -> repositories.put(cluster, new CommitRepository(store)));
    localRepository = getRepository(control.getLocalCluster());
    uploader =
        new CommitUploader(nodeName, createPool(executors, "store-upload", MAX_CONCURRENT_UPLOADS));
    TransferPool downloadPool = createPool(executors, "store-download", MAX_CONCURRENT_DOWNLOADS);
    downloader = new CommitDownloader(localRepository, downloadPool, downloadSpace);
    ExecutorService backgroundThreads = executors.createCachedPool("store-copy");
    sealedFileDownloader =
        new CommitDownloader(
            localRepository, downloadPool.withExecutor(backgroundThreads), downloadSpace);
    // Snapshots and restores share the memory of imports, but run at background priority.
    copyPool = importPool.withExecutor(backgroundThreads);
    copier = new CommitCopier(copyPool);
    collector = new GarbageCollector(control, localRepository);
    positionMarker = new PositionMarker(nodeName, control, localRepository.getStore());
    recoveries = new RecoveryQueue(control, denials);
  }

  @Override
  public CompletableFuture<StoredCommit> upload(ShardId shardId, long term, ShardIndex index) {
    var request = new UploadRequest(index.getFlushedEnd(), positionMarker.getAdvanceCount());
    return startRoutineOperation(
        shardId,
        () -> {
          try (var _ = commitLocks.lock(shardId)) {
            uploadPermits.acquire();
            try {
              return uploadCommit(shardId, term, index, request);
            } finally {
              uploadPermits.release();
            }
          }
        });
  }

  @Override
  public CompletableFuture<StoredCommit> download(ShardId shardId, Path directory) {
    return downloadFiles(shardId, directory, /* isSealedOnly= */ false);
  }

  @Override
  public CompletableFuture<StoredCommit> downloadSealedFiles(ShardId shardId, Path directory) {
    return downloadFiles(shardId, directory, /* isSealedOnly= */ true);
  }

  @Override
  public CompletableFuture<ObjectKey> restoreCommit(
      Restore.CopyTask task, @Nullable CommitRepository source) {
    var target =
        new CopyTarget(
            localRepository,
            task.directory(),
            task.generation(),
            Set.of(),
            _ -> {
              if (!task.isPending(control.getState())) {
                throw ConvoyException.shardUnavailable(
                    "shard [" + task.shardId() + "] is no longer being restored");
              }
            });
    return startOperation(
        () -> {
          restoringShards.add(task.shardId());
          Duration repeatDelay = Duration.ZERO;
          try {
            return copier.copyCommit(
                source == null ? localRepository : source, task.source(), target);
          } catch (IOException | InterruptedException failure) {
            repeatDelay = CollectionQueue.ABANDONED_WRITE_DELAY;
            throw failure;
          } finally {
            restoreCollections.addShard(task.shardId(), repeatDelay);
            restoringShards.remove(task.shardId());
          }
        });
  }

  @Override
  public CompletableFuture<StoredCommit> exportCommit(ShardId shardId, CopyTarget target) {
    return startOperation(
        () -> {
          var pin = new PinHolder(control, control.getLocalCluster(), shardId);
          try {
            StoredCommit commit = pin.acquire();
            if (commit.getManifestKey().isEmpty()) {
              throw ConvoyException.shardUnavailable(
                  "shard [" + shardId + "] has no stored commit");
            }
            return commit.toBuilder()
                .setManifestKey(copier.copyCommit(localRepository, commit, target).toString())
                .build();
          } catch (DamagedObjectException damage) {
            pin.reportDamage(damage);
            throw damage;
          } finally {
            pin.release();
          }
        });
  }

  @Override
  public CompletableFuture<CommitCheck> checkCommit(
      CommitRepository repository, ObjectKey manifestKey, double readRatio) {
    return startOperation(
        () -> CommitCheck.checkObjects(repository, manifestKey, readRatio, copyPool));
  }

  @Override
  public CompletableFuture<StoredCommit> verifyCommit(ShardId shardId) {
    return startOperation(
        () -> {
          StoredCommit commit = StoreControl.getPlacement(control.getState(), shardId).getCommit();
          ObjectKey manifestKey = ObjectKey.tryParse(commit.getManifestKey());
          List<DamagedObjectException> damages =
              manifestKey == null
                  ? List.of()
                  : CommitCheck.checkObjects(localRepository, manifestKey, 1, copyPool).damages();
          if (damages.isEmpty()) {
            return commit;
          }
          // The upload of a later commit deletes objects of this one.
          if (StoreControl.getPlacement(control.getState(), shardId).getCommit().equals(commit)) {
            requestRepair(shardId, damages);
          }
          throw damages.getFirst();
        });
  }

  private void requestRepair(ShardId shardId, List<DamagedObjectException> damages)
      throws IOException, InterruptedException {
    List<String> names =
        damages.stream()
            .map(DamagedObjectException::getObjectName)
            .sorted()
            .limit(StoreCommands.MAX_DAMAGED_OBJECTS)
            .toList();
    if (damages.stream().anyMatch(DamagedObjectException::isProvenCauseOf)
        || denials.tryReport(new Recovery(shardId, control.getLocalCluster()), names.getFirst())) {
      for (String name : names) {
        TransferPool.waitForResult(
            control.submit(
                control.getLocalCluster(),
                shardId,
                StoreCommand.newBuilder().setReportDamage(name)));
      }
    }
  }

  @Override
  public List<StoredFileDigest> listRemoteSealedFiles(
      ShardId shardId, String remoteCluster, long end) throws IOException, InterruptedException {
    CommitRepository repository = getRepository(remoteCluster);
    StoredCommit commit =
        TransferPool.waitForResult(
            control.submit(remoteCluster, shardId, GarbageRules.createReadBarrier()));
    if (commit.getHistoryStart() < end) {
      return List.of();
    }
    if (commit.getHistoryStart() > end) {
      throw ConvoyException.shardUnavailable(
          "cluster [%s] has compacted shard [%s] beyond %d".formatted(remoteCluster, shardId, end));
    }
    ObjectKey key = ObjectKey.parse(commit.getManifestKey());
    return StoredFileDigest.listSealedFiles(key, repository.readManifest(key), end);
  }

  @Override
  public void collectGarbage(ShardId shardId) throws IOException {
    ShardPlacement placement = StoreControl.getPlacement(control.getState(), shardId);
    if (!placement.getRetainsObjects()
        && collectedManifests.asMap().remove(shardId, placement.getCommit().getManifestKey())) {
      return;
    }
    long startNanos = System.nanoTime();
    while (true) {
      try {
        collectWithManifest(shardId);
        return;
      } catch (OwnedStore.UnconfirmedClaimException unconfirmed) {
        // A forced compaction should not fail merely because the cluster has just booted.
        if (System.nanoTime() - startNanos > 2 * StoreOwnership.CLAIM_TIMEOUT.toNanos()) {
          throw unconfirmed;
        }
        LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
      }
    }
  }

  @Override
  public void scheduleCollection(ShardId shardId) {
    collections.addShard(shardId, Duration.ZERO);
  }

  @Override
  public boolean isCollectionPending(ShardId shardId) {
    // The caller waits for the collection, so it must not take the pace of the verification.
    deferredCollections.queueCollection(shardId);
    return collections.containsShard(shardId) || restoreScans.containsShard(shardId);
  }

  @Override
  public CompletableFuture<Void> collectLateObjects(ShardId shardId) {
    return queuedLateCollections
        .computeIfAbsent(
            shardId, _ -> CompletableFuture.runAsync(() -> runLateCollection(shardId), executor))
        .copy();
  }

  private void runLateCollection(ShardId shardId) {
    lateCollectionPermits.acquireUninterruptibly();
    try {
      queuedLateCollections.remove(shardId);
      collector.collectAllVersions(shardId);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      lateCollectionPermits.release();
    }
  }

  @Override
  public boolean isSweepPending() {
    ClusterState state = control.getState();
    Predicate<ShardId> isUnused = shardId -> !GarbageRules.isDirectoryInUse(state, shardId);
    // A copy enters restoreCollections before it leaves restoringShards.
    return isSweepPending
        || restoringShards.stream().anyMatch(isUnused)
        || restoreCollections.containsMatchingShard(isUnused);
  }

  DeferredCollections getDeferredCollections() {
    return deferredCollections;
  }

  void setSweepPending(boolean isPending) {
    isSweepPending = isPending;
  }

  @Override
  public boolean isStoring(ShardId shardId) {
    return storingShards.contains(shardId);
  }

  @Override
  public void runBetweenDownloads(ShardId shardId, Runnable task) {
    var _ =
        startOperation(
            () -> {
              try (var _ = directoryLocks.lock(shardId)) {
                task.run();
                return StoredCommit.getDefaultInstance();
              }
            });
  }

  /** The shard's objects are about to be swept, so a new shard with its id must reuse none. */
  void forgetAttempts(ShardId shardId) {
    firstAttempts.invalidate(shardId);
  }

  /** Runs the collections that failed transfers and deletions have made necessary. Blocks. */
  void runDueCollections() throws IOException, InterruptedException {
    collections.collectDueShards(this::collectLeftObjects);
    restoreCollections.collectDueShards(this::collectFailedRestore);
  }

  /**
   * A restore that fails after the read barrier is swept with every write of the ended copy. A
   * shard without a detached index is left to the full sweep, because a boot may have forgotten it.
   */
  private boolean collectFailedRestore(ShardId shardId) throws IOException, InterruptedException {
    TransferPool.waitForResult(
        control.submit(control.getLocalCluster(), shardId, GarbageRules.createReadBarrier()));
    ClusterState state = control.getState();
    if (state.detachedIndices().containsKey(shardId.indexUuid())
        && !GarbageRules.isDirectoryInUse(state, shardId)) {
      collector.collectDeletedShards(List.of(shardId));
    }
    return true;
  }

  /** Schedules the search for a shard's objects from after a restored backup. */
  void scheduleRestoreScan(ShardId shardId) {
    restoreScans.addShard(shardId, Duration.ZERO);
  }

  /** Blocks. A shard waits for its running upload or import, which the scan would invalidate. */
  void runDueRestoreScans(String nodeName) throws IOException, InterruptedException {
    restoreScans.collectDueShards(
        shardId -> {
          try (ShardLocks.Guard guard = commitLocks.tryLock(shardId)) {
            if (guard != null) {
              collector.discardNewerObjects(shardId, nodeName);
            }
            return guard != null;
          }
        });
  }

  private boolean collectLeftObjects(ShardId shardId) throws IOException, InterruptedException {
    // A deletion begins a term in each of its shards, and the sweeper lists the removed ones.
    if (!control.getState().shards().containsKey(shardId)) {
      return true;
    }
    Set<ObjectKey> keys = collector.listKeys(shardId);
    long maxGeneration =
        GarbageRules.getMaxGarbageGeneration(
            StoreControl.getPlacement(control.getState(), shardId));
    if (keys.stream().anyMatch(key -> key.generation() > maxGeneration)) {
      // A former primary may not know yet which commit has replaced its objects.
      TransferPool.waitForResult(
          control.submit(control.getLocalCluster(), shardId, GarbageRules.createReadBarrier()));
    }
    ShardPlacement placement = control.getState().shards().get(shardId);
    if (placement == null || keys.isEmpty()) {
      return true;
    }
    if (placement.getCommit().getManifestKey().isEmpty()) {
      return false;
    }
    verifyManifest(shardId, ObjectKey.parse(placement.getCommit().getManifestKey()));
    collector.collectObjects(shardId, keys);
    return true;
  }

  /** The collector deletes nothing without the manifest, so a damaged one must be replaced. */
  private void collectWithManifest(ShardId shardId) throws IOException {
    StoredCommit commit = StoreControl.getPlacement(control.getState(), shardId).getCommit();
    if (!commit.getManifestKey().isEmpty()) {
      verifyManifest(shardId, ObjectKey.parse(commit.getManifestKey()));
    }
    collector.collectShard(shardId);
  }

  private void verifyManifest(ShardId shardId, ObjectKey manifestKey) throws IOException {
    try {
      var _ = localRepository.readManifest(manifestKey);
    } catch (DamagedObjectException damage) {
      var _ =
          control.submit(
              control.getLocalCluster(),
              shardId,
              StoreCommand.newBuilder().setReportDamage(manifestKey.getName()));
      throw damage;
    }
  }

  private CompletableFuture<StoredCommit> downloadFiles(
      ShardId shardId, Path directory, boolean isSealedOnly) {
    Predicate<StoredFile> filter =
        file -> !isSealedOnly || SegmentFiles.getCompactionEnd(file.getName()) > 0;
    Recovery recovery = new Recovery(shardId, control.getLocalCluster());
    RecoveryQueue.Attempt attempt =
        pin -> {
          // A cancelled download may still be writing its last chunks.
          try (var _ = directoryLocks.lock(shardId)) {
            StoredCommit commit =
                StoreControl.getPlacement(control.getState(), shardId).getCommit();
            // A pin costs two state versions, and only the next compaction deletes sealed files.
            if (isSealedOnly && commit.getHistoryStart() > 0) {
              try {
                sealedFileDownloader.download(commit, filter, directory, recovery);
                return commit;
              } catch (DamagedObjectException _) {
                // Only the objects of a pinned commit must exist.
              }
            }
            commit = pin.acquire();
            if (commit.getManifestKey().isEmpty()) {
              throw ConvoyException.shardUnavailable(
                  "shard [" + shardId + "] has no stored commit");
            }
            downloader.download(commit, filter, directory, recovery);
            return commit;
          }
        };
    Callable<StoredCommit> download =
        () -> recoveries.runRecovery(recovery, downloadPermits, 0, attempt);
    return isSealedOnly ? startRoutineOperation(shardId, download) : startOperation(download);
  }

  @Override
  public CompletableFuture<StoredCommit> importCommit(
      ShardId shardId,
      long term,
      String remoteCluster,
      StoredCommit commit,
      HighWaterMarks requiredMarks) {
    Recovery recovery = new Recovery(shardId, remoteCluster);
    RecoveryQueue.Attempt attempt =
        pin -> {
          try (var _ = commitLocks.lock(shardId)) {
            StoredCommit remote = pinRemoteCommit(pin, commit);
            UploadPlan.checkImport(remote, requiredMarks);
            return copyRemoteCommit(
                getRepository(remoteCluster),
                remote,
                startAttempt(shardId, term, /* isFirstAttempt= */ false),
                recovery);
          }
        };
    return startOperation(
        () -> recoveries.runRecovery(recovery, importPermits, commit.getSizeBytes(), attempt));
  }

  @Override
  public List<RecoveryProgress> listRecoveries() {
    return recoveries.listRecoveries();
  }

  @Override
  public TransferPacer getPacer() {
    return pacer;
  }

  boolean isDownloading(ShardId shardId) {
    return recoveries.isDownloading(shardId);
  }

  CommitRepository getLocalRepository() {
    return localRepository;
  }

  PositionMarker getPositionMarker() {
    return positionMarker;
  }

  GarbageCollector getCollector() {
    return collector;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private TransferPool createPool(NodeExecutors executors, String threadName, int maxChunkCount) {
    return new TransferPool(
        executors.createCachedPool(threadName), new ByteSemaphore(poolBytes, 1, maxChunkCount));
  }

  private StoredCommit uploadCommit(
      ShardId shardId, long term, ShardIndex index, UploadRequest request)
      throws IOException, InterruptedException {
    // The primary of the first term has had no predecessor and no restart.
    boolean isFirstAttempt = term == 1 && firstAttempts.getIfPresent(shardId) == null;
    CommitWriter writer = startAttempt(shardId, term, isFirstAttempt);
    try (CommitFiles files = index.acquireCommit()) {
      if (files == null) {
        throw ConvoyException.shardUnavailable("shard [" + shardId + "] has no commit to upload");
      }
      StoredCommit summary = CommitUploader.summarizeCommit(files);
      if (writer.getPlan().findEquivalentBase(summary) == null) {
        // A backup that lacks a stored operation must be behind a stored position.
        positionMarker.advancePosition(
            summary.getEnd() <= request.flushedEnd
                ? request.advanceCount
                : positionMarker.getAdvanceCount());
      }
      boolean collectsGarbage = !writer.getPlan().mustRetainObjects(summary);
      return storeCommit(
          shardId, writer, collectsGarbage, () -> uploader.upload(shardId, files, writer));
    }
  }

  /** Needs the commit lock. */
  private CommitWriter startAttempt(ShardId shardId, long term, boolean isFirstAttempt)
      throws IOException {
    FirstAttempt first = firstAttempts.getIfPresent(shardId);
    if (first == null || first.term != term) {
      first = new FirstAttempt(term, control.getState().version());
      firstAttempts.put(shardId, first);
    }
    return new CommitWriter(
        control, localRepository, shardId, term, first.stateVersion, isFirstAttempt);
  }

  private StoredCommit copyRemoteCommit(
      CommitRepository source, StoredCommit remoteCommit, CommitWriter writer, Recovery recovery)
      throws IOException, InterruptedException {
    ObjectKey manifestKey = ObjectKey.parse(remoteCommit.getManifestKey());
    CommitManifest manifest = source.readManifest(manifestKey);
    // Content that is damaged here may have been imported in that state, so its source checks it
    // too.
    for (ObjectKey key : source.listChunkKeys(manifestKey)) {
      if (writer.getPlan().isContentDamaged(key)) {
        var _ =
            control.submit(
                recovery.getSourceCluster(),
                recovery.getShardId(),
                StoreCommand.newBuilder().setReportDamage(key.getName()));
      }
    }
    recovery.startAttempt(manifest);
    return storeCommit(
        recovery.getShardId(),
        writer,
        /* collectsGarbage= */ true,
        () ->
            writer.writeCommit(
                remoteCommit,
                manifest,
                importPool,
                chunk -> {
                  byte[] content = source.readObject(chunk.getKey(manifestKey));
                  recovery.recordChunk(chunk);
                  return content;
                }));
  }

  /** Runs {@code transfer}, and sees to the objects that it leaves. Needs the commit lock. */
  private StoredCommit storeCommit(
      ShardId shardId, CommitWriter writer, boolean collectsGarbage, Transfer transfer)
      throws IOException, InterruptedException {
    storingShards.add(shardId);
    try {
      StoredCommit commit = transfer.storeCommit();
      firstAttempts.invalidate(shardId);
      if (collectsGarbage) {
        collectReplacedObjects(shardId, writer, commit);
      }
      return commit;
    } catch (IOException | InterruptedException | RuntimeException failure) {
      if (collectsGarbage) {
        collections.addShard(shardId, CollectionQueue.ABANDONED_WRITE_DELAY);
      }
      throw failure;
    } finally {
      storingShards.remove(shardId);
    }
  }

  /** A region's store can outlive its nodes. Reading without a pin risks only a retry. */
  private static StoredCommit pinRemoteCommit(PinHolder pin, StoredCommit lastKnown)
      throws IOException, InterruptedException {
    try {
      return pin.acquire();
    } catch (ConvoyException e) {
      if (lastKnown.getManifestKey().isEmpty()) {
        throw e;
      }
      return lastKnown;
    }
  }

  private void collectReplacedObjects(ShardId shardId, CommitWriter writer, StoredCommit commit) {
    try {
      Set<ObjectKey> remaining = new HashSet<>(writer.getListedObjects());
      collector.collectObjects(shardId, writer.getListedObjects()).forEach(remaining::remove);
      localRepository
          .listChunkKeys(ObjectKey.parse(commit.getManifestKey()))
          .forEach(remaining::remove);
      // A first upload does not list the directory.
      if (remaining.isEmpty() && !writer.getListedObjects().isEmpty()) {
        collectedManifests.put(shardId, commit.getManifestKey());
      }
    } catch (IOException | RuntimeException e) {
      LOG.info("The garbage of shard {} is collected later: {}", shardId, e.getMessage());
      scheduleCollection(shardId);
    }
  }

  private CommitRepository getRepository(String cluster) {
    CommitRepository repository = repositories.get(cluster);
    if (repository == null) {
      throw ConvoyException.illegalArgument(
          "remote_stores has no entry for cluster [" + cluster + "]");
    }
    return repository;
  }

  /** Only a generation is paced: the writes of another index wait if its compactions lag. */
  private <T> CompletableFuture<T> startRoutineOperation(ShardId shardId, Callable<T> operation) {
    IndexInfo index = control.getState().findIndex(shardId.indexUuid());
    return index == null || index.getStream().isEmpty()
        ? startOperation(operation)
        : submitOperation(operation);
  }

  private <T> CompletableFuture<T> startOperation(Callable<T> operation) {
    return pacer.suspendDuring(submitOperation(operation));
  }

  private <T> CompletableFuture<T> submitOperation(Callable<T> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      Future<?> task =
          executor.submit(
              () -> {
                try {
                  result.complete(operation.call());
                } catch (Exception | Error e) {
                  result.completeExceptionally(e);
                }
              });
      var _ =
          result.whenComplete(
              (_, _) -> {
                if (result.isCancelled()) {
                  task.cancel(true);
                }
              });
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(e);
    }
    return result;
  }
}
