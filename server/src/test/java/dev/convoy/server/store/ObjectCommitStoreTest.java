package dev.convoy.server.store;

import static dev.convoy.server.store.CommitUploader.CHUNK_BYTES;
import static dev.convoy.server.store.TestRegion.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.convoy.index.engine.block.BlockFileWriter;
import dev.convoy.index.engine.block.BlockList;
import dev.convoy.index.engine.segment.SegmentName;
import dev.convoy.index.search.common.ShardReadException;
import dev.convoy.model.ClusterState;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RecordCommit;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.server.runtime.TestRuntime;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class ObjectCommitStoreTest {
  private static final String SEGMENT_NAME =
      new SegmentName(0, 1, 0).resolvePath(Path.of("")).toString();
  private static final int MIN_FREE_BYTES = 1000;

  @TempDir Path source;
  @TempDir Path target;
  private final Random random = new Random(5);
  private final AtomicLong freeBytes = new AtomicLong(Long.MAX_VALUE);
  private final DownloadSpace space = new DownloadSpace(MIN_FREE_BYTES, _ -> freeBytes.get());
  private TestRegion home;
  private TestRegion east;
  private ObjectCommitStore primary;
  private ObjectCommitStore backup;
  private ObjectCommitStore follower;

  /** Blocks the operations that reach it until {@code released} completes. */
  private static final class BlockingHook implements InMemoryObjectStore.Hook {
    final CompletableFuture<Void> reached = new CompletableFuture<>();
    final CompletableFuture<Void> released = new CompletableFuture<>();

    @Override
    public void run() {
      reached.complete(null);
      released.join();
    }
  }

  @BeforeEach
  void startRegions() throws IOException {
    home = new TestRegion("home");
    east = new TestRegion("east");
    Map<String, InMemoryObjectStore> stores = Map.of("home", home.store, "east", east.store);
    primary =
        new ObjectCommitStore(
            "primary",
            home.control,
            stores,
            space,
            TestRuntime.createBudgets(),
            TestRuntime.createExecutors());
    backup =
        new ObjectCommitStore(
            "backup",
            home.control,
            stores,
            space,
            TestRuntime.createBudgets(),
            TestRuntime.createExecutors());
    follower =
        new ObjectCommitStore(
            "follower",
            east.control,
            stores,
            space,
            TestRuntime.createBudgets(),
            TestRuntime.createExecutors());
    String address = home.transport.getLocalPeer().address();
    east.updatePlacement(
        shard -> shard.getUpstreamBuilder().setCluster("home").setTransportAddress(address));
  }

  @AfterEach
  void closeRegions() throws Exception {
    for (AutoCloseable resource : List.of(primary, backup, follower, home, east)) {
      resource.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"cancelled,0", "'',2"})
  void restoreCopyDeletesItsObjectsOnlyIfTheRestoreHasFailed(String failure, int expectedCount)
      throws Exception {
    StoredCommit commit = uploadCommit(primary, createCommit(1));
    var shardId = new ShardId(8, 0);
    String directory = ObjectKey.formatShardDirectory(home.control.getState().cluster(), shardId);
    DetachedIndex.Builder detached = DetachedIndex.newBuilder();
    detached.getIndexBuilder().setUuid(shardId.indexUuid());
    detached.getRestoreBuilder().setId(1);
    detached.addShardsBuilder();
    home.applyDelta(MetadataDelta.newBuilder().addDetachedIndices(detached));
    primary.setSweepPending(false);
    var hook = new BlockingHook();
    home.store.beforePut = hook;
    CompletableFuture<ObjectKey> copy =
        primary.restoreCommit(new Restore.CopyTask(1, "", shardId, commit, directory, 1), null);
    hook.reached.get();

    detached.getRestoreBuilder().setFailure(failure);
    home.applyDelta(MetadataDelta.newBuilder().addDetachedIndices(detached));
    boolean wasPendingDuringWrite = primary.isSweepPending();
    hook.released.complete(null);
    waitUntil(copy::isDone);
    assertThat(wasPendingDuringWrite).isEqualTo(!failure.isEmpty());
    assertThat(primary.isSweepPending()).isEqualTo(!failure.isEmpty());

    primary.runDueCollections();
    assertThat(home.store.listObjects(directory)).hasSize(expectedCount);
    assertThat(primary.isSweepPending()).isFalse();
  }

  @Test
  void retryOfAFirstUploadDeletesWhatTheFailedAttemptLeft() throws Exception {
    var putCount = new AtomicInteger();
    home.store.beforePut =
        () -> {
          if (putCount.incrementAndGet() == 2) {
            throw new IOException("the manifest was refused");
          }
        };
    TestCommit first = new TestCommit(1, List.of(createFile("old", 10)));
    assertThatThrownBy(() -> uploadCommit(primary, first)).hasMessageContaining("refused");
    assertThat(home.store.objects).hasSize(1);

    uploadCommit(primary, new TestCommit(2, List.of(createFile("new", 10))));
    assertThat(home.store.objects).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"false,3", "true,5"})
  void retryOfAFirstUploadReusesChunksUnlessTheShardWasRemoved(
      boolean wasRemoved, int expectedPutCount) throws Exception {
    var putCount = new AtomicInteger();
    home.store.beforePut =
        () -> {
          if (putCount.incrementAndGet() == 3) {
            throw new IOException("SlowDown");
          }
        };
    TestCommit commit = new TestCommit(1, List.of(createFile("a", 10), createFile("b", 10)));
    assertThatThrownBy(() -> uploadCommit(primary, commit)).hasMessageContaining("SlowDown");
    home.applyDelta(MetadataDelta.newBuilder());
    if (wasRemoved) {
      primary.forgetAttempts(SHARD);
    }

    uploadCommit(primary, commit);

    assertThat(home.store.writtenKeys).hasSize(expectedPutCount);
    backup.download(SHARD, target).get();
    commit.assertCopiedTo(target);
  }

  @Test
  void importNeedsNoListingOfTheLeadersBucket() throws Exception {
    StoredCommit remote = uploadCommit(primary, createCommit(1));
    home.store.listingCount.set(0);

    var imported = follower.importCommit(SHARD, 1, "home", remote, HighWaterMarks.EMPTY);

    assertThat(imported.get().getEnd()).isEqualTo(1);
    assertThat(home.store.listingCount).hasValue(0);
  }

  @Test
  void followerComparesItsFileWithTheLeadersSealedOne() throws Exception {
    uploadCommit(primary, createCommit(1));
    assertThat(follower.listRemoteSealedFiles(SHARD, "home", 5)).isEmpty();
    String name = new SegmentName(0, 5, 0, 5).resolvePath(Path.of("")).toString();
    Path sealed = source.resolve(name);
    try (var output = new BlockFileWriter(sealed, BlockFileWriter.LATEST_VERSION)) {
      new BlockList.Writer(output)
          .addBlock(new byte[CommitUploader.CHUNK_BYTES], CommitUploader.CHUNK_BYTES);
      output.finishFile();
    }
    uploadCommit(primary, new TestCommit(5, List.of(sealed)));

    StoredFileDigest digest = follower.listRemoteSealedFiles(SHARD, "home", 5).getFirst();

    assertThat(digest.hasSameBytes(sealed)).isTrue();
    byte[] content = Files.readAllBytes(sealed);
    for (int offset : new int[] {0, CommitUploader.CHUNK_BYTES - 1, content.length - 1}) {
      content[offset] ^= 1;
      assertThat(digest.hasSameBytes(Files.write(target.resolve("own"), content))).isFalse();
      content[offset] ^= 1;
    }
    assertThatThrownBy(() -> follower.listRemoteSealedFiles(SHARD, "home", 3))
        .hasMessageContaining("beyond 3");
  }

  @Test
  void oneRepairReplacesEveryArchivedChunk() throws Exception {
    TestCommit commit = new TestCommit(1, List.of(createFile("a", 10), createFile("b", 10)));
    String manifestKey = uploadCommit(primary, commit).getManifestKey();
    home.store.archivedKeys.addAll(home.store.objects.keySet());
    home.store.archivedKeys.remove(manifestKey);
    String reportedName = ObjectKey.parse(home.store.archivedKeys.iterator().next()).getName();
    home.updatePlacement(shard -> shard.addDamagedObjects(reportedName));

    uploadCommit(primary, commit);

    assertThat(home.store.objects.keySet()).doesNotContainAnyElementsOf(home.store.archivedKeys);
    backup.download(SHARD, target).get();
    commit.assertCopiedTo(target);
  }

  @Test
  void followerThatIsDeniedARepairedCommitRequestsNoFurtherRepair() throws Exception {
    TestCommit commit = createCommit(1);
    uploadCommit(primary, commit);
    home.store.beforeGet =
        () -> {
          throw new AccessDeniedException("key");
        };
    var denied =
        follower.importCommit(
            SHARD, 1, "home", StoredCommit.getDefaultInstance(), HighWaterMarks.EMPTY);
    waitUntil(() -> home.getPlacement().getDamagedObjectsCount() > 0);
    String deniedName = home.getPlacement().getDamagedObjects(0);
    ObjectKey manifestKey = ObjectKey.parse(home.getPlacement().getCommit().getManifestKey());
    var repairedKey =
        new ObjectKey(
            manifestKey.directory(), manifestKey.generation() + 1, manifestKey.contentHash());
    home.updatePlacement(
        shard ->
            shard.clearDamagedObjects().getCommitBuilder().setManifestKey(repairedKey.toString()));

    assertThatThrownBy(denied::get).hasMessageContaining(repairedKey.getName());
    assertThat(home.getPlacement().getDamagedObjectsList()).isSubsetOf(deniedName);
  }

  @Test
  void uploadAfterARestoreCollectsObjectsOfForgottenVersions() throws Exception {
    uploadCommit(primary, new TestCommit(1, List.of(createFile("old", 10))));
    String directory = ObjectKey.formatShardDirectory(home.control.getState().cluster(), SHARD);
    String forgottenKey = new ObjectKey(directory, 1_000, "0".repeat(64)).toString();
    home.store.putObject(forgottenKey, new byte[1]);

    for (int end = 2; end <= 3; end++) {
      uploadCommit(primary, new TestCommit(end, List.of(createFile("new" + end, 10))));
      assertThat(home.store.objects).hasSize(2).doesNotContainKey(forgottenKey);
    }
  }

  @Test
  void formerPrimaryDeletesAndReportsItsLateUpload() throws Exception {
    var hook = new BlockingHook();
    home.store.beforePut = hook;
    var lateUpload = primary.upload(SHARD, 1, createCommit(1).toIndex());
    hook.reached.get();
    home.store.beforePut = () -> {};
    home.updatePlacement(shard -> shard.setTerm(2));
    uploadCommit(backup, createCommit(2));
    assertThat(primary.isStoring(SHARD)).isTrue();

    hook.released.complete(null);
    assertThatThrownBy(lateUpload::get).hasMessageContaining("term");
    assertThat(primary.isCollectionPending(SHARD)).isTrue();
    primary.runDueCollections();

    assertThat(home.store.objects).hasSize(2);
  }

  @Test
  void objectThatArrivesAfterACollectionIsDeletedOnRequest() throws Exception {
    uploadCommit(primary, createCommit(1));
    var earlierObjects = Map.copyOf(home.store.objects);
    uploadCommit(primary, createCommit(2));
    primary.collectGarbage(SHARD);
    var expectedKeys = List.copyOf(home.store.objects.keySet());
    home.store.objects.putAll(earlierObjects);
    assertThat(home.store.objects).hasSizeGreaterThan(expectedKeys.size());

    primary.collectLateObjects(SHARD).get();

    assertThat(home.store.objects).containsOnlyKeys(expectedKeys);
  }

  @Test
  void uploadThatPrecedesTheDiscardingOfItsObjectsIsRefused() throws Exception {
    var hook = new BlockingHook();
    home.store.beforePut = hook;
    var upload = primary.upload(SHARD, 1, createCommit(1).toIndex());
    hook.reached.get();
    home.updatePlacement(shard -> shard.setDiscardedGeneration(1_000));

    hook.released.complete(null);
    assertThatThrownBy(upload::get).hasMessageContaining("discarded_generation");

    uploadCommit(primary, createCommit(1));
    assertThat(home.store.objects.keySet())
        .hasSize(2)
        .allMatch(key -> ObjectKey.parse(key).generation() > 1_000);
  }

  @Test
  void failedDeletionOfReplacedObjectsIsReportedAndRepeated() throws Exception {
    uploadCommit(primary, createCommit(1));
    home.store.undeletableKeys.addAll(home.store.objects.keySet());
    uploadCommit(primary, createCommit(2));
    assertThat(primary.isCollectionPending(SHARD)).isTrue();

    home.store.undeletableKeys.clear();
    primary.runDueCollections();

    assertThat(home.store.objects).hasSize(2);
    assertThat(primary.isCollectionPending(SHARD)).isFalse();
  }

  @Test
  void collectionReportsAMissingManifest() throws Exception {
    uploadCommit(primary, new TestCommit(1, List.of(createFile("old", 10))));
    home.store.objects.remove(home.getPlacement().getCommit().getManifestKey());

    assertThatThrownBy(() -> backup.collectGarbage(SHARD)).hasMessageContaining("missing");

    assertThat(home.getPlacement().getDamagedObjectsList()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"false,0", "true,1"})
  void collectionAfterAnUploadListsOnlyIfThatLeftAnObject(boolean isPinned, int listingCount)
      throws Exception {
    uploadCommit(primary, new TestCommit(1, List.of(createFile("old", 10))));
    if (isPinned) {
      home.control.submit("home", SHARD, StoreCommand.newBuilder().setAcquirePin("reader")).get();
    }
    uploadCommit(primary, new TestCommit(2, List.of(createFile("new", 10))));
    home.updatePlacement(placement -> placement.clearCommitPins());
    home.store.listingCount.set(0);

    primary.collectGarbage(SHARD);

    assertThat(home.store.objects).hasSize(2);
    assertThat(home.store.listingCount).hasValue(listingCount);
  }

  @Test
  void sealedFilesArePinnedOnlyAfterAnObjectWasMissing() throws Exception {
    uploadCommit(primary, new TestCommit(1, List.of(createFile("old", 10))));
    home.updatePlacement(placement -> placement.getCommitBuilder().setHistoryStart(1));
    ClusterState outdatedState = home.control.getState();
    primary.downloadSealedFiles(SHARD, target).get();
    assertThat(home.control.getState().version()).isEqualTo(outdatedState.version());

    StoredCommit current = uploadCommit(primary, new TestCommit(2, List.of(createFile("new", 10))));
    home.outdatedState = outdatedState;

    assertThat(backup.downloadSealedFiles(SHARD, target).get()).isEqualTo(current);
    assertThat(home.getPlacement().getDamagedObjectsList()).isEmpty();
  }

  @Test
  void transfersOnlyChangedChunksAndDeletesReplacedOnes() throws Exception {
    Path large = createFile("large", 2 * CHUNK_BYTES + 1);
    uploadCommit(primary, new TestCommit(1, List.of(large, createFile("old", 10))));
    backup.download(SHARD, target).get();
    home.store.writtenKeys.clear();
    home.store.readKeys.clear();

    TestCommit second =
        new TestCommit(2, List.of(large, createFile("new", 10), createFile("empty", 0)));
    StoredCommit stored = uploadCommit(primary, second);
    assertThat(uploadCommit(primary, second)).isEqualTo(stored);
    assertThat(backup.download(SHARD, target).get()).isEqualTo(stored);

    second.assertCopiedTo(target);
    assertThat(home.store.writtenKeys).hasSize(2).hasSameElementsAs(home.store.readKeys);
    assertThat(home.store.objects).hasSize(5);
    assertThat(backup.listRecoveries().getLast().recoveredBytes()).isEqualTo(stored.getSizeBytes());
  }

  /** A download of one chunk syncs the chunk and then the file. */
  @ParameterizedTest
  @CsvSource({"1", "2"})
  void retryFetchesAFileAgainAfterItsSyncFailed(int failingSyncNumber) throws Exception {
    TestCommit commit = createCommit(1);
    StoredCommit stored = uploadCommit(primary, commit);
    var syncCount = new AtomicInteger();
    try (var executor = Executors.newSingleThreadExecutor()) {
      var downloader =
          new CommitDownloader(
              new CommitRepository(home.store),
              new TransferPool(executor, new ByteSemaphore(CHUNK_BYTES, 1, 1)),
              space,
              _ -> {
                if (syncCount.incrementAndGet() == failingSyncNumber) {
                  throw new IOException("fsync failed");
                }
              });
      var recovery = new Recovery(SHARD, "home");
      assertThatThrownBy(() -> downloader.download(stored, _ -> true, target, recovery))
          .hasMessage("fsync failed");
      home.store.readKeys.clear();
      downloader.download(stored, _ -> true, target, recovery);
    }

    assertThat(home.store.readKeys)
        .filteredOn(key -> !key.equals(stored.getManifestKey()))
        .hasSize(1);
    commit.assertCopiedTo(target);
  }

  @Test
  void downloadLeavesTheReservedDiskSpace() throws Exception {
    uploadCommit(primary, createCommit(1));
    freeBytes.set(MIN_FREE_BYTES + 99);

    assertThatThrownBy(() -> backup.download(SHARD, target).get())
        .hasMessageContaining("downloads need 100 and must leave 1000");
  }

  @Test
  void downloadStartsOnlyIfItFitsBesideTheRunningOnes() throws Exception {
    TestCommit commit = createCommit(1);
    uploadCommit(primary, commit);
    freeBytes.set(MIN_FREE_BYTES + 199);
    BlockingHook read = new BlockingHook();
    home.store.beforeGet = read;
    CompletableFuture<StoredCommit> first = primary.download(SHARD, target.resolve("first"));
    read.reached.get();
    home.store.beforeGet = () -> {};

    assertThatThrownBy(backup.download(SHARD, target.resolve("second"))::get)
        .hasMessageContaining("downloads need 200");
    read.released.complete(null);
    first.get();

    backup.download(SHARD, target.resolve("second")).get();
    commit.assertCopiedTo(target.resolve("second"));
  }

  @Test
  void downloadDoesNotWaitForImports() throws Exception {
    TestCommit local = createCommit(1);
    follower.upload(SHARD, 1, local.toIndex()).get();
    StoredCommit remote = uploadCommit(primary, createCommit(2));
    BlockingHook read = new BlockingHook();
    home.store.beforeGet = read;
    List<CompletableFuture<StoredCommit>> imports =
        Stream.generate(() -> follower.importCommit(SHARD, 1, "home", remote, HighWaterMarks.EMPTY))
            .limit(100)
            .toList();
    read.reached.get();
    waitUntil(() -> follower.listRecoveries().size() == imports.size());

    follower.download(SHARD, target).get();

    local.assertCopiedTo(target);
    read.released.complete(null);
    assertThat(imports).allSatisfy(result -> assertThat(result.get().getEnd()).isEqualTo(2));
  }

  @Test
  void deposedPrimaryCanNeitherRecordNorDeleteALiveCommit() throws Exception {
    uploadCommit(primary, createCommit(1));
    ClusterState beforeFailover = home.control.getState();
    home.updatePlacement(shard -> shard.setTerm(2));
    // The new primary has other content under the same file name.
    TestCommit expected = createCommit(1);
    uploadCommit(backup, expected);

    home.outdatedState = beforeFailover;
    primary.getCollector().collectShard(SHARD);
    assertThatThrownBy(() -> primary.upload(SHARD, 1, createCommit(2).toIndex()).get())
        .hasMessageContaining("expected term 1");

    backup.download(SHARD, target).get();
    expected.assertCopiedTo(target);
    backup.getCollector().collectShard(SHARD);
    assertThat(home.store.objects).hasSize(2);
  }

  @Test
  void delayedDeletionSparesContentThatWasUploadedAgain() throws Exception {
    TestCommit first = createCommit(1);
    uploadCommit(primary, first);
    BlockingHook deletion = new BlockingHook();
    home.store.beforeDelete = deletion;
    CompletableFuture<StoredCommit> delayed = primary.upload(SHARD, 1, createCommit(2).toIndex());
    deletion.reached.get();
    home.store.beforeDelete = () -> {};

    home.updatePlacement(shard -> shard.setTerm(2));
    uploadCommit(backup, first);
    deletion.released.complete(null);
    delayed.get();

    backup.download(SHARD, target).get();
    first.assertCopiedTo(target);
  }

  @Test
  void pinKeepsACommitThroughFiftyUploads() throws Exception {
    BlockingHook read = new BlockingHook();
    home.store.beforeGet = read;
    TestCommit first = createCommit(1);
    uploadCommit(primary, first);
    CompletableFuture<StoredCommit> download = backup.download(SHARD, target);
    read.reached.get();
    for (int end = 2; end <= 51; end++) {
      uploadCommit(primary, createCommit(end));
    }
    assertThat(home.store.objects).hasSize(4);
    read.released.complete(null);

    assertThat(download.get().getEnd()).isEqualTo(1);
    first.assertCopiedTo(target);
    primary.getCollector().collectShard(SHARD);
    assertThat(home.store.objects).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void damagedObjectIsReportedAndUploadedAgain(boolean manifest, boolean missing) throws Exception {
    TestCommit commit = createCommit(1);
    String manifestKey = uploadCommit(primary, commit).getManifestKey();
    String key = manifest ? manifestKey : home.store.writtenKeys.element();
    home.store.objects.computeIfPresent(
        key, (_, content) -> missing ? null : new byte[content.length]);

    assertThatThrownBy(backup.download(SHARD, target)::get)
        .hasCauseInstanceOf(DamagedObjectException.class);
    assertThat(home.getPlacement().getDamagedObjectsList()).hasSize(1);
    uploadCommit(primary, commit);

    backup.download(SHARD, target).get();
    commit.assertCopiedTo(target);
  }

  @Test
  void importCopiesEachChunkOnceDespiteFailures() throws Exception {
    Path large = createFile("large", 3 * CHUNK_BYTES);
    StoredCommit first = uploadCommit(primary, new TestCommit(1, List.of(large)));
    AtomicInteger readCount = new AtomicInteger();
    home.store.beforeGet =
        () -> {
          assertThat(home.getPlacement().getCommitPinsList()).isNotEmpty();
          if (readCount.incrementAndGet() > 3) {
            throw new IOException("injected failure");
          }
        };
    assertThatThrownBy(follower.importCommit(SHARD, 1, "home", first, HighWaterMarks.EMPTY)::get)
        .hasMessageContaining("injected failure");
    home.store.beforeGet = () -> {};
    follower.importCommit(SHARD, 1, "home", first, HighWaterMarks.EMPTY).get();
    TestCommit second = new TestCommit(2, List.of(large, createFile("new", 10)));
    uploadCommit(primary, second);

    assertThat(follower.importCommit(SHARD, 1, "home", first, HighWaterMarks.EMPTY).get().getEnd())
        .isEqualTo(2);
    follower.download(SHARD, target).get();
    second.assertCopiedTo(target);
    assertThat(home.store.readKeys).hasSize(6).doesNotHaveDuplicates();
    waitUntil(() -> home.getPlacement().getCommitPinsCount() == 0);
  }

  @Test
  void importsFromAStoreWhoseClusterIsDown() throws Exception {
    StoredCommit commit = uploadCommit(primary, createCommit(1));
    home.close();
    assertThat(
            follower.importCommit(SHARD, 1, "home", commit, HighWaterMarks.EMPTY).get().getDigest())
        .isEqualTo(commit.getDigest());
  }

  @Test
  void cancellationEndsRetriesAndReleasesThePin() throws Exception {
    uploadCommit(primary, createCommit(1));
    home.store.beforeGet =
        () -> {
          throw new IOException("injected outage");
        };
    CompletableFuture<StoredCommit> download = backup.download(SHARD, target);
    waitUntil(
        () ->
            backup.listRecoveries().stream()
                .anyMatch(progress -> progress.lastError().equals("injected outage")));
    assertThat(home.getPlacement().getCommitPinsList()).hasSize(1);
    download.cancel(false);
    waitUntil(
        () -> backup.listRecoveries().isEmpty() && home.getPlacement().getCommitPinsCount() == 0);
  }

  @Test
  void sweepDeletesARemovedShardButNotOneThatIsNewToThisNode() throws Exception {
    MetadataDelta.Builder removal = MetadataDelta.newBuilder().addRemovedShards(SHARD.toKey());
    uploadCommit(primary, createCommit(1));
    home.outdatedState = home.control.getState().apply(removal.build());
    backup.getCollector().collectDeletedShards();
    assertThat(home.store.objects).hasSize(2);

    home.applyDelta(removal);
    backup.getCollector().collectDeletedShards();
    assertThat(home.store.objects).isEmpty();
  }

  @Test
  void anotherClusterCannotRecordACommit() {
    var command = StoreCommand.newBuilder().setRecordCommit(RecordCommit.newBuilder().setTerm(1));
    assertThatThrownBy(() -> east.control.submit("home", SHARD, command).get())
        .hasMessageContaining("may only pin");
  }

  @Test
  void rejectsAManifestWhoseFileNameLeavesTheDirectory() {
    byte[] manifest =
        CommitManifest.newBuilder()
            .setFormatVersion(CommitRepository.FORMAT_VERSION)
            .setChunkBytes(CHUNK_BYTES)
            .addFiles(StoredFile.newBuilder().setName("../outside"))
            .build()
            .toByteArray();
    ObjectKey key = new ObjectKey("home/" + SHARD + "/", 1, Sha256.computeHex(manifest));
    home.store.objects.put(key.toString(), manifest);
    assertThatThrownBy(() -> new CommitRepository(home.store).readManifest(key))
        .hasMessageContaining("invalid entry");
  }

  @Test
  void commitIsNotRecordedOverAReplacedBase() throws Exception {
    uploadCommit(primary, createCommit(1));
    ClusterState firstState = home.control.getState();
    StoredCommit expected = uploadCommit(primary, createCommit(2));

    home.outdatedState = firstState;
    assertThatThrownBy(() -> uploadCommit(primary, createCommit(3)))
        .hasMessageContaining("but the upload expected");
    assertThat(home.getPlacement().getCommit()).isEqualTo(expected);
  }

  @Test
  void corruptSegmentIsNotUploaded() throws Exception {
    TestCommit commit = new TestCommit(1, List.of(createFile(SEGMENT_NAME, 100)));

    assertThatThrownBy(() -> uploadCommit(primary, commit))
        .hasCauseInstanceOf(ShardReadException.class);
    assertThat(home.store.objects).isEmpty();
  }

  @Test
  void storedCorruptSegmentIsReportedInEveryRegionThatHoldsIt() throws Exception {
    // The first release uploaded files without verifying them.
    StoredCommit uploaded = uploadCommit(primary, createCommit(1));
    ObjectKey key = ObjectKey.parse(uploaded.getManifestKey());
    var repository = new CommitRepository(home.store);
    CommitManifest.Builder manifest = repository.readManifest(key).toBuilder();
    manifest.getFilesBuilder(0).setName(SEGMENT_NAME);
    ObjectKey corruptKey =
        repository.writeManifest(
            hash -> new ObjectKey(key.directory(), key.generation(), hash), manifest.build());
    home.updatePlacement(shard -> shard.getCommitBuilder().setManifestKey(corruptKey.toString()));
    follower.importCommit(SHARD, 1, "home", uploaded, HighWaterMarks.EMPTY).get();

    assertThatThrownBy(follower.download(SHARD, target)::get)
        .hasMessageContaining("belongs to a corrupt file");
    assertThat(east.getPlacement().getDamagedObjectsList()).hasSize(1);
    follower.importCommit(SHARD, 1, "home", uploaded, HighWaterMarks.EMPTY).get();
    waitUntil(() -> home.getPlacement().getDamagedObjectsCount() == 1);
  }

  @Test
  void deniedReadIsReportedAsDamage() throws Exception {
    StoredCommit commit = uploadCommit(primary, createCommit(1));
    home.store.beforeGet =
        () -> {
          throw new AccessDeniedException("key");
        };

    assertThatThrownBy(follower.importCommit(SHARD, 1, "home", commit, HighWaterMarks.EMPTY)::get)
        .hasMessageContaining("access to it is denied");
    waitUntil(() -> home.getPlacement().getDamagedObjectsCount() == 1);

    home.store.beforeGet = () -> {};
    home.store.writtenKeys.clear();
    uploadCommit(
        primary,
        new TestCommit(
            1, List.of(Objects.requireNonNull(source.toFile().listFiles())[0].toPath())));
    assertThat(home.store.writtenKeys).as("only the reported manifest is replaced").hasSize(1);
  }

  private StoredCommit uploadCommit(CommitStore node, TestCommit commit) throws Exception {
    return node.upload(SHARD, home.getPlacement().getTerm(), commit.toIndex()).get();
  }

  private TestCommit createCommit(int end) throws IOException {
    return new TestCommit(end, List.of(createFile("segment-" + end, 100)));
  }

  private Path createFile(String name, int size) throws IOException {
    byte[] content = new byte[size];
    random.nextBytes(content);
    return Files.write(source.resolve(name), content);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).until(condition);
  }
}
