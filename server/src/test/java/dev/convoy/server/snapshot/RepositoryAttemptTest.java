package dev.convoy.server.snapshot;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.CorruptDataException;
import dev.convoy.model.Json;
import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.AttemptReport;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommitManifest;
import dev.convoy.model.proto.DetachedIndex;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.RepositoryCatalog;
import dev.convoy.model.proto.RepositoryOperation;
import dev.convoy.model.proto.SnapshotCommand;
import dev.convoy.model.proto.SnapshotCreation;
import dev.convoy.model.proto.SnapshotEntry;
import dev.convoy.model.proto.SnapshotRemoval;
import dev.convoy.model.proto.SnapshotRepository;
import dev.convoy.model.proto.StartOperation;
import dev.convoy.model.proto.StartRestore;
import dev.convoy.model.proto.StoredCommit;
import dev.convoy.model.proto.StoredFile;
import dev.convoy.protocol.controller.Controller;
import dev.convoy.protocol.snapshot.Repositories;
import dev.convoy.protocol.snapshot.RepositoryRules;
import dev.convoy.protocol.snapshot.Restore;
import dev.convoy.protocol.snapshot.StoredSnapshot;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.protocol.store.StoreOwnership;
import dev.convoy.server.store.CommitRepository;
import dev.convoy.storage.object.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the real controller and attempts on a store in memory. At any request an attempt may crash,
 * or pause while it is replaced, further operations run, or a replaced attempt starts late.
 */
class RepositoryAttemptTest {
  private static final String NAME = "backups";
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final int MAX_DEPTH = 3;

  private final Map<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final Set<Long> expectedIds = new HashSet<>();
  private final List<SnapshotRepository> lateAttempts = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private Controller controller = createController();
  private final Set<String> archivedKeys = new HashSet<>();
  private boolean isLocked;
  private double faultProbability;
  private int depth;
  private long lastId;

  @Test
  void everyListedSnapshotStaysWholeAndNoObjectIsOrphaned() throws Exception {
    for (int round = 0; round < 300; round++) {
      controller = createController();
      objects.clear();
      expectedIds.clear();
      lateAttempts.clear();
      faultProbability = random.nextDouble(0.15);
      for (int step = 0; step < 25; step++) {
        runStep();
      }
      faultProbability = 0;
      finishOperation();
      startOperation(
          StartOperation.newBuilder().setRemoval(SnapshotRemoval.newBuilder().setScansAll(true)));
      finishOperation();

      assertThat(getRepository().getLastFailure().getFailure()).doesNotContain("did not leave");
      assertThat(objects.keySet()).as("round %d", round).isEqualTo(checkSnapshots());
      assertThat(listSnapshots())
          .map(SnapshotEntry::getId)
          .containsExactlyInAnyOrderElementsOf(expectedIds);
    }
  }

  @Test
  void copyOfTheClusterIsRefusedAndChangesNothing() throws Exception {
    createSnapshot();
    var copy = new Controller("home", controller.getState(), (mapping, _, _, _) -> mapping, random);
    createSnapshot();
    Map<String, byte[]> before = Map.copyOf(objects);
    controller = copy;

    startOperation(
        StartOperation.newBuilder()
            .setRemoval(SnapshotRemoval.newBuilder().addAllSnapshotIds(List.of(1L, 2L))));
    finishOperation();

    assertThat(getRepository().getLastFailure().getFailure())
        .contains("which this cluster did not leave there");
    assertThat(objects).isEqualTo(before);
  }

  @Test
  void policyTakesSnapshotsAndKeepsWhatItsRetentionNames() throws Exception {
    createSnapshot();
    execute(
        SnapshotCommand.newBuilder()
            .setPutPolicy(
                SnapshotBodies.parsePolicy(
                    "often",
                    Json.MAPPER.readTree(
                        """
        {"schedule": "5s", "name": "<often-{now/d}>", "repository": "backups", "retention": {"expire_after": "1s", "min_count": 2}}
        """))));
    for (int second = 0; second <= 22; second++) {
      controller.advanceTime(TimeUnit.SECONDS.toNanos(second));
      controller.tick(1);
      controller.takeDelta();
      finishOperation();
    }

    assertThat(listSnapshots()).map(SnapshotEntry::getPolicy).containsExactly("", "often", "often");
    assertThat(listSnapshots().getLast().getName()).startsWith("often-1970.01.01-");
    expectedIds.clear();
    assertThat(objects.keySet()).isEqualTo(checkSnapshots());
  }

  @Test
  void retentionAndDeletionsWaitForARunningRestore() throws Exception {
    putPolicyWithOneSnapshot();
    runPolicy();
    List<SnapshotEntry> restored = listSnapshots();
    StartRestore.Builder restore =
        StartRestore.newBuilder().setId(1).setRepository(NAME).setTarget("orders");
    DetachedIndex.Builder source =
        restore.addSourcesBuilder().setSnapshot(restored.getFirst().getName());
    source.getIndexBuilder().setUuid(SHARD.indexUuid()).setShardCount(1);
    source.addShardsBuilder().getCommitBuilder().setEnd(1);
    execute(SnapshotCommand.newBuilder().setStartRestore(restore));

    runPolicy();
    assertThat(listSnapshots()).hasSize(2).containsAll(restored);
    assertThatThrownBy(
            () -> Repositories.checkNotRestoring(controller.getState(), getRepository(), restored))
        .hasMessageContaining("is being restored");

    execute(Restore.createFailureCommand(1, "cancelled"));
    runPolicy();
    assertThat(listSnapshots()).hasSize(1).doesNotContainAnyElementsOf(restored);
  }

  @ParameterizedTest
  @CsvSource({"false,also delete that snapshot", "true,Retrieve it"})
  void unreadableRootStopsNoLaterOperation(boolean isArchived, String expectedAdvice)
      throws Exception {
    createSnapshot();
    String rootKey = listSnapshots().getFirst().getRootKey();
    if (isArchived) {
      archivedKeys.add(rootKey);
    } else {
      objects.remove(rootKey);
    }
    putPolicyWithOneSnapshot();
    runPolicy();
    runPolicy();
    assertThat(getRepository().getLastFailure().getFailure()).contains(expectedAdvice);

    startOperation(StartOperation.newBuilder().setPolicy("daily"));
    startOperation(
        StartOperation.newBuilder()
            .setRemoval(SnapshotRemoval.newBuilder().addSnapshotIds(lastId)));
    finishOperation();
    runPolicy();

    assertThat(getRepository().getLastSuccess().getOperationId()).isEqualTo(lastId);
  }

  @Test
  void bucketThatRefusesDeletionsStillTakesSnapshots() throws Exception {
    isLocked = true;
    putPolicyWithOneSnapshot();
    for (int run = 0; run < 4; run++) {
      startOperation(StartOperation.newBuilder().setPolicy("daily"));
      for (int attempt = 0; attempt < 4 && getRepository().hasOperation(); attempt++) {
        runAttempt(getRepository());
      }
      assertThat(listSnapshots()).map(SnapshotEntry::getId).containsExactly(lastId);
    }
    assertThat(Repositories.findProblem(controller.getState())).contains("locked");
    assertThat(objects.keySet()).filteredOn(key -> key.contains("/catalogs/")).hasSize(8);

    isLocked = false;
    runPolicy();
    expectedIds.clear();
    assertThat(objects.keySet()).isEqualTo(checkSnapshots());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedCatalogIsRebuiltFromTheRoots(boolean isMissing) throws Exception {
    createSnapshot();
    createSnapshot();
    List<SnapshotEntry> before = listSnapshots();
    objects.compute(getRepository().getCatalogKey(), (_, _) -> isMissing ? null : new byte[1]);

    assertThat(listSnapshots()).isEqualTo(before);
    startOperation(
        StartOperation.newBuilder().setRemoval(SnapshotRemoval.newBuilder().setScansAll(true)));
    finishOperation();
    assertThat(objects.keySet()).isEqualTo(checkSnapshots());
  }

  @Test
  void unreadableCatalogOfAnotherClusterIsReported() throws Exception {
    createSnapshot();
    putObject(
        openReader().objects(),
        "other/catalogs/",
        1,
        RepositoryCatalog.newBuilder()
            .setFormatVersion(RepositoryRules.FORMAT_VERSION + 1)
            .build()
            .toByteArray());

    RepositoryReader.Listing listing = openReader().listSnapshots(controller.getState().cluster());
    assertThat(listing.snapshots()).hasSize(1);
    assertThat(listing.failures()).containsOnlyKeys("other/");
  }

  @Test
  void failuresCountOnlySinceTheLastProgress() {
    startOperation(
        StartOperation.newBuilder().setCreation(SnapshotCreation.newBuilder().setName("large")));
    for (int storedCount : List.of(1, 2, 3, 4, 4, 3)) {
      assertThat(getRepository().getOperation().hasCreation()).isTrue();
      AttemptReport.Builder report =
          AttemptReport.newBuilder()
              .setRepository(NAME)
              .setNumber(getRepository().getOperation().getNumber());
      report.getProgressBuilder().setStoredShardCount(storedCount);
      execute(SnapshotCommand.newBuilder().setReportAttempt(report));
      report.getFailureBuilder().setReason("slow down");
      execute(SnapshotCommand.newBuilder().setReportAttempt(report));
    }

    assertThat(getRepository().getOperation().hasRemoval()).isTrue();
  }

  @Test
  void restoredClusterCountsItsEarlierSnapshotsAndRemovesThemAsTheOwner() throws Exception {
    putPolicyWithOneSnapshot();
    String originalUuid = controller.getState().cluster().getUuid();
    runPolicy();
    for (String uuid : List.of("second", "third")) {
      updateCluster(
          cluster -> cluster.setUuid(uuid).getBootBuilder().setOriginalUuid(originalUuid));
      runPolicy();
    }
    assertThat(getRepository().getSnapshotCount()).isEqualTo(3);
    assertThatThrownBy(
            () ->
                openReader()
                    .checkRemovable(
                        controller.getState().cluster(), getRepository(), listSnapshots()))
        .hasMessageContaining(StoreOwnership.OWNER_SETTING);

    updateCluster(cluster -> cluster.putSettings(StoreOwnership.OWNER_SETTING, "third"));
    openReader().checkRemovable(controller.getState().cluster(), getRepository(), listSnapshots());
    createSnapshot();
    assertThat(listSnapshots()).hasSize(4);
    expectedIds.clear();
    checkSnapshots();
    runPolicy();

    assertThat(listSnapshots()).hasSize(2);
    assertThat(getRepository().getSnapshotCount()).isEqualTo(2);
    assertThat(checkSnapshots())
        .containsAll(objects.keySet().stream().filter(key -> !key.contains("/catalogs/")).toList())
        .allMatch(key -> key.startsWith("third/"));
  }

  @Test
  void originalThatStillRunsGetsItsDirectoryBack() throws Exception {
    createSnapshot();
    Controller original = controller;
    String originalUuid = original.getState().cluster().getUuid();
    updateCluster(
        cluster ->
            cluster
                .setUuid("copy")
                .putSettings(StoreOwnership.OWNER_SETTING, "copy")
                .getBootBuilder()
                .setOriginalUuid(originalUuid));
    createSnapshot();
    Controller copy = controller;
    controller = original;
    createSnapshot();
    assertThat(listSnapshots()).hasSize(3);

    controller = copy;
    startOperation(
        StartOperation.newBuilder()
            .setRemoval(SnapshotRemoval.newBuilder().addSnapshotIds(1).setScansAll(true)));
    finishOperation();

    assertThat(listSnapshots()).hasSize(3);
    checkSnapshots();
  }

  @Test
  void secondRestoreOfABackupListsEachRemainingSnapshotOnce() throws Exception {
    createSnapshot();
    createSnapshot();
    Controller backup = controller;
    String originalUuid = backup.getState().cluster().getUuid();
    for (String uuid : List.of("second", "third")) {
      controller = backup;
      updateCluster(
          cluster ->
              cluster
                  .setUuid(uuid)
                  .putSettings(StoreOwnership.OWNER_SETTING, uuid)
                  .getBootBuilder()
                  .setOriginalUuid(originalUuid));
      startOperation(
          StartOperation.newBuilder()
              .setRemoval(
                  SnapshotRemoval.newBuilder()
                      .addSnapshotIds(uuid.equals("second") ? 1 : 0)
                      .setScansAll(true)));
      finishOperation();

      assertThat(getRepository().hasLastFailure()).isFalse();
      assertThat(listSnapshots()).map(SnapshotEntry::getId).containsExactly(2L);
    }
    objects.put(getRepository().getCatalogKey(), new byte[1]);
    assertThat(listSnapshots()).map(SnapshotEntry::getId).containsExactly(2L);
  }

  @Test
  void secondRestoreOfABackupCountsTheSnapshotsOfTheFirst() throws Exception {
    Controller backup = controller;
    restoreAsOwner("second");
    createSnapshot();
    controller = backup;
    restoreAsOwner("third");

    removeSnapshot(0);

    assertThat(getRepository().getSnapshotCount()).isOne();
    checkSnapshots();
  }

  @Test
  void corruptCatalogRevivesNoSnapshotThatAnAdopterHasDeleted() throws Exception {
    restoreAsOwner("second");
    createSnapshot();
    restoreAsOwner("third");
    removeSnapshot(1);
    assertThat(listSnapshots()).isEmpty();

    objects.put(getRepository().getCatalogKey(), new byte[1]);

    assertThat(listSnapshots()).isEmpty();
  }

  private void restoreAsOwner(String uuid) {
    updateCluster(
        cluster -> {
          if (cluster.getBoot().getOriginalUuid().isEmpty()) {
            cluster.getBootBuilder().setOriginalUuid(cluster.getUuid());
          }
          cluster.setUuid(uuid).putSettings(StoreOwnership.OWNER_SETTING, uuid);
        });
  }

  private void removeSnapshot(long id) throws InterruptedException {
    startOperation(
        StartOperation.newBuilder()
            .setRemoval(SnapshotRemoval.newBuilder().addSnapshotIds(id).setScansAll(true)));
    finishOperation();
  }

  private void updateCluster(Consumer<ClusterInfo.Builder> change) {
    ClusterState state = controller.getState();
    MetadataDelta.Builder delta =
        MetadataDelta.newBuilder().setVersion(state.version() + 1).setCluster(state.cluster());
    change.accept(delta.getClusterBuilder());
    controller =
        new Controller("home", state.apply(delta.build()), (mapping, _, _, _) -> mapping, random);
  }

  private void putPolicyWithOneSnapshot() {
    execute(
        SnapshotCommand.newBuilder()
            .setPutPolicy(
                SnapshotBodies.parsePolicy(
                    "daily",
                    Json.MAPPER.readTree(
                        """
        {"schedule": "24h", "name": "daily", "repository": "backups", "retention": {"max_count": 1}}
        """))));
  }

  private void runPolicy() throws InterruptedException {
    startOperation(StartOperation.newBuilder().setPolicy("daily"));
    finishOperation();
  }

  private Controller createController() {
    controller = new Controller("home", ClusterState.EMPTY, (mapping, _, _, _) -> mapping, random);
    Command.Builder registration = Command.newBuilder();
    registration
        .getRegisterNodeBuilder()
        .getNodeBuilder()
        .setName("node")
        .setZone("zone")
        .setTransportAddress("node:1")
        .setHoldsData(true)
        .setHasObjectStore(true);
    controller.execute(registration.build(), 1);
    execute(
        SnapshotCommand.newBuilder()
            .setPutRepository(SnapshotRepository.newBuilder().setName(NAME)));
    return controller;
  }

  private void createSnapshot() throws Exception {
    startOperation(
        StartOperation.newBuilder()
            .setCreation(SnapshotCreation.newBuilder().setName("snapshot-" + lastId)));
    finishOperation();
  }

  private void runStep() throws InterruptedException, IOException {
    SnapshotRepository repository = getRepository();
    if (!repository.hasOperation()
        || (repository.getOperation().getHasStoredCatalog() && random.nextBoolean())) {
      if (repository.hasOperation()) {
        lateAttempts.add(repository);
      }
      List<Long> removedIds = expectedIds.stream().filter(_ -> random.nextInt(3) == 0).toList();
      if (removedIds.isEmpty() || random.nextBoolean()) {
        startOperation(
            StartOperation.newBuilder()
                .setCreation(SnapshotCreation.newBuilder().setName("snapshot-" + lastId)));
      } else {
        removedIds.forEach(expectedIds::remove);
        startOperation(
            StartOperation.newBuilder()
                .setRemoval(SnapshotRemoval.newBuilder().addAllSnapshotIds(removedIds)));
      }
    } else if (random.nextDouble() < faultProbability) {
      lateAttempts.add(repository);
      replaceAttempt(repository);
    } else {
      runAttempt(repository);
    }
    checkSnapshots();
  }

  private void finishOperation() throws InterruptedException {
    while (getRepository().hasOperation()) {
      runAttempt(getRepository());
    }
  }

  private void runAttempt(SnapshotRepository repository) throws InterruptedException {
    var reader =
        new RepositoryReader(
            new CommitRepository(
                new MemoryStore(objects, () -> injectFault(repository), isLocked, archivedKeys)));
    String directory = RepositoryRules.formatWriterDirectory(controller.getState().cluster());
    AttemptReport.Builder report =
        AttemptReport.newBuilder()
            .setRepository(NAME)
            .setNumber(repository.getOperation().getNumber());
    var attempt =
        new RepositoryAttempt(repository, controller.getState().cluster(), reader, () -> {});
    try {
      report.setSuccess(
          attempt.run(
              base ->
                  captureShard(
                      reader.objects(),
                      directory + SHARD + "/",
                      repository.getOperation().getFirstNumber(),
                      base)));
      if (Repositories.isAttemptCurrent(controller.getState(), repository)
          && repository.getOperation().hasCreation()) {
        expectedIds.add(repository.getOperation().getId());
      }
    } catch (IOException | CorruptDataException | ConvoyException failure) {
      report.setFailure(
          attempt
              .describeKnownState()
              .setReason(failure.getMessage())
              .setIsPermanent(failure instanceof ConvoyException));
    }
    execute(SnapshotCommand.newBuilder().setReportAttempt(report));
  }

  private void injectFault(SnapshotRepository running) throws IOException {
    if (depth == MAX_DEPTH || random.nextDouble() >= faultProbability) {
      return;
    }
    depth++;
    try {
      switch (random.nextInt(3)) {
        case 0 -> throw new IOException("the store is down");
        case 1 -> {
          if (!lateAttempts.isEmpty()) {
            runAttempt(lateAttempts.removeLast());
          }
        }
        default -> {
          if (Repositories.isAttemptCurrent(controller.getState(), running)) {
            replaceAttempt(running);
            for (int step = random.nextInt(6); step > 0; step--) {
              runStep();
            }
          }
        }
      }
      checkSnapshots();
    } catch (InterruptedException interrupted) {
      throw new AssertionError(interrupted);
    } finally {
      depth--;
    }
  }

  private void replaceAttempt(SnapshotRepository repository) {
    RepositoryOperation operation = repository.getOperation();
    if (operation.hasCreation() && random.nextInt(3) == 0) {
      startOperation(
          StartOperation.newBuilder()
              .setRemoval(SnapshotRemoval.newBuilder().addSnapshotIds(operation.getId())));
    } else {
      AttemptReport.Builder report =
          AttemptReport.newBuilder().setRepository(NAME).setNumber(operation.getNumber());
      report.getFailureBuilder().setReason("replaced");
      execute(SnapshotCommand.newBuilder().setReportAttempt(report));
    }
  }

  /** Stores two of four possible chunks, and reuses those that the base has. */
  private RepositoryAttempt.Result captureShard(
      CommitRepository store, String directory, long generation, RepositoryAttempt.BaseCommits base)
      throws IOException {
    StoredCommit previous = base.findCommits(Set.of(SHARD)).get(SHARD);
    List<ObjectKey> reusable =
        previous == null ? null : store.findChunkKeys(ObjectKey.parse(previous.getManifestKey()));
    StoredFile.Builder file = StoredFile.newBuilder().setName("file").setSizeBytes(2);
    for (int chunk = 0; chunk < 2; chunk++) {
      byte[] content = {(byte) random.nextInt(4)};
      ObjectKey reused =
          reusable == null
              ? null
              : reusable.stream()
                  .filter(key -> key.contentHash().equals(Sha256.computeHex(content)))
                  .findAny()
                  .orElse(null);
      file.addChunks(
          (reused == null ? putObject(store, directory, generation, content) : reused).getName());
    }
    ObjectKey manifestKey =
        putObject(
            store,
            directory,
            generation,
            CommitManifest.newBuilder()
                .setFormatVersion(1)
                .setChunkBytes(1)
                .addFiles(file)
                .build()
                .toByteArray());
    DetachedIndex.Builder index =
        DetachedIndex.newBuilder().setIndex(IndexInfo.newBuilder().setUuid(SHARD.indexUuid()));
    index.addShardsBuilder().getCommitBuilder().setManifestKey(manifestKey.toString());
    return new RepositoryAttempt.Result(
        new StoredSnapshot(MetadataDelta.newBuilder().addDetachedIndices(index).build()),
        SnapshotEntry.getDefaultInstance());
  }

  private static ObjectKey putObject(
      CommitRepository store, String directory, long generation, byte[] content)
      throws IOException {
    var key = new ObjectKey(directory, generation, Sha256.computeHex(content));
    store.getStore().putObject(key.toString(), content);
    return key;
  }

  /** Reads every listed snapshot, and returns the keys that the repository needs. */
  private Set<String> checkSnapshots() throws IOException {
    RepositoryReader reader = openReader();
    Set<String> keys = new HashSet<>(Set.of(getRepository().getCatalogKey()));
    assertThat(listSnapshots()).map(SnapshotEntry::getId).containsAll(expectedIds);
    for (SnapshotEntry snapshot : listSnapshots()) {
      ObjectKey manifestKey =
          ObjectKey.parse(reader.readSnapshot(snapshot).listCommits().get(SHARD).getManifestKey());
      List<String> chunks =
          requireNonNull(reader.objects().findChunkKeys(manifestKey)).stream()
              .map(ObjectKey::toString)
              .toList();
      assertThat(objects.keySet()).containsAll(chunks);
      keys.addAll(chunks);
      keys.addAll(List.of(snapshot.getRootKey(), manifestKey.toString()));
    }
    return keys;
  }

  private List<SnapshotEntry> listSnapshots() throws IOException {
    return openReader().listSnapshots(controller.getState().cluster()).snapshots();
  }

  private RepositoryReader openReader() {
    return new RepositoryReader(
        new CommitRepository(new MemoryStore(objects, () -> {}, isLocked, archivedKeys)));
  }

  private SnapshotRepository getRepository() {
    return Repositories.getRepository(controller.getState(), NAME);
  }

  private void startOperation(StartOperation.Builder operation) {
    execute(
        SnapshotCommand.newBuilder()
            .setStartOperation(operation.setId(++lastId).setRepository(NAME)));
  }

  private void execute(SnapshotCommand.Builder command) {
    controller.execute(Command.newBuilder().setSnapshot(command).build(), 1);
    controller.takeDelta();
  }

  /** Runs {@code hook} before each request, and after each change. */
  private record MemoryStore(
      Map<String, byte[]> objects, IORunnable hook, boolean isLocked, Set<String> archivedKeys)
      implements ObjectStore {
    @Override
    public void putObject(String key, byte[] content) throws IOException {
      hook.run();
      objects.put(key, content);
      hook.run();
    }

    @Override
    public byte[] getObject(String key, int maxBytes) throws IOException {
      hook.run();
      return archivedKeys.contains(key) ? null : objects.get(key);
    }

    @Override
    public Map<String, ListedObject> describeObjects(String prefix) throws IOException {
      hook.run();
      return objects.keySet().stream()
          .filter(key -> key.startsWith(prefix))
          .collect(
              Collectors.toMap(key -> key, key -> new ListedObject(objects.get(key).length, 0)));
    }

    @Override
    public List<String> listDirectories(String prefix) throws IOException {
      return listObjects(prefix).keySet().stream()
          .map(key -> key.substring(0, key.indexOf('/', prefix.length()) + 1))
          .distinct()
          .toList();
    }

    @Override
    public void deleteObjects(Collection<String> keys) throws IOException {
      hook.run();
      if (isLocked && !keys.isEmpty()) {
        throw new IOException("the object is locked");
      }
      keys.forEach(objects::remove);
      hook.run();
    }
  }
}
