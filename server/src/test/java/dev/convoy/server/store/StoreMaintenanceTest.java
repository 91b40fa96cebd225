package dev.convoy.server.store;

import static dev.convoy.server.store.TestRegion.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.client.MetadataService;
import dev.convoy.server.runtime.TestRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreMaintenanceTest {
  @AutoClose private TestRegion region;
  @AutoClose private ObjectCommitStore commitStore;
  private StoreMaintenance maintenance;
  private long nowNanos;
  private boolean ownsPrefix = true;

  @BeforeEach
  void createMaintenance() throws IOException {
    region = new TestRegion("home");
    commitStore =
        new ObjectCommitStore(
            "node",
            region.control,
            Map.of("home", region.store),
            new DownloadSpace(0, _ -> Long.MAX_VALUE),
            TestRuntime.createBudgets(),
            TestRuntime.createExecutors());
    MetadataService metadata =
        TestRegion.createStub(
            MetadataService.class, Map.of("getState", _ -> region.control.getState()));
    maintenance =
        new StoreMaintenance(
            "node",
            region.control,
            commitStore,
            new MonitoredStore("home", region.store, () -> nowNanos, () -> nowNanos),
            () -> ownsPrefix,
            new BootMarker(metadata, region.store),
            new LeaderMarker(metadata, region.store),
            TestRegion.createStub(ShardService.class, Map.of()),
            () -> nowNanos);
    applyDelta(
        MetadataDelta.newBuilder()
            .addNodes(NodeInfo.newBuilder().setName("node").setAlive(true).setHoldsData(true)));
  }

  @Test
  void deletesARemovedShardWithoutListingAllShards() throws Exception {
    putUnreferencedObject(SHARD);
    runMaintenance(Duration.ofSeconds(1));
    assertThat(region.store.objects).hasSize(1);
    region.store.directoryListingCount.set(0);

    applyDelta(MetadataDelta.newBuilder().addRemovedShards(SHARD.toKey()));
    runMaintenance(Duration.ofMinutes(1));

    assertThat(region.store.objects).isEmpty();
    assertThat(region.store.directoryListingCount).hasValue(0);
  }

  @Test
  void sweepBacksOffUntilAKeyCanBeDeleted() throws Exception {
    region.store.undeletableKeys.add(putUnreferencedObject(new ShardId(8, 0)));
    runMaintenance(Duration.ofHours(1));
    assertThat(region.store.directoryListingCount).hasValueBetween(6, 20);

    region.store.undeletableKeys.clear();
    runMaintenance(Duration.ofMinutes(10));
    assertThat(region.store.objects).isEmpty();
  }

  @Test
  void failingSweepDoesNotBlockTheCollectionOfUnpinnedCommits() throws Exception {
    String undeletableKey = putUnreferencedObject(new ShardId(8, 0));
    region.store.undeletableKeys.add(undeletableKey);
    commitStore.upload(SHARD, 1, new TestCommit(1, List.of()).toIndex()).get();
    String unpinnedKey = putUnreferencedObject(SHARD);
    ShardPlacement.Builder placement = region.getPlacement().toBuilder().setPrimary("node");
    placement.addCommitPinsBuilder();
    applyDelta(MetadataDelta.newBuilder().addShards(placement));
    applyDelta(MetadataDelta.newBuilder().addShards(placement.clearCommitPins()));

    runMaintenance(Duration.ofSeconds(1));

    assertThat(region.store.objects).containsKey(undeletableKey).doesNotContainKey(unpinnedKey);
  }

  @Test
  void objectThatArrivesAfterACollectionIsDeleted() throws Exception {
    commitStore.upload(SHARD, 1, new TestCommit(1, List.of()).toIndex()).get();
    applyDelta(
        MetadataDelta.newBuilder()
            .addShards(region.getPlacement().toBuilder().setPrimary("node").setCollectedStart(1)));
    for (Duration delay : List.of(Duration.ofMinutes(10), Duration.ofHours(6))) {
      String lateKey = putUnreferencedObject(SHARD);
      runMaintenance(delay);
      assertThat(region.store.objects).hasSize(1).doesNotContainKey(lateKey);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newPrimaryReportsAndDeletesWhatItsPredecessorLeft(boolean isFollowing) throws Exception {
    commitStore.upload(SHARD, 1, new TestCommit(1, List.of()).toIndex()).get();
    String leftKey = putUnreferencedObject(SHARD);
    ShardPlacement.Builder placement = region.getPlacement().toBuilder();
    placement.setPrimary("node").setTerm(2);
    if (isFollowing) {
      placement.getUpstreamBuilder().setCluster("east");
    } else {
      activateSafetyRules();
    }
    applyDelta(MetadataDelta.newBuilder().addShards(placement));
    assertThat(commitStore.isCollectionPending(SHARD)).isTrue();

    runMaintenance(Duration.ofSeconds(1));

    assertThat(region.store.objects).doesNotContainKey(leftKey);
    assertThat(commitStore.isCollectionPending(SHARD)).isFalse();
  }

  @Test
  void inheritedFrozenShardWithoutGarbageIsListedOnce() throws Exception {
    runMaintenance(Duration.ofSeconds(1));
    inheritFrozenShard();
    region.store.listingCount.set(0);

    runMaintenance(Duration.ofSeconds(5));

    assertThat(region.store.listingCount).hasValue(1);
    assertThat(commitStore.isCollectionPending(SHARD)).isFalse();
  }

  @Test
  void inheritedFrozenShardLosesItsGarbageWithoutAnErasureRequest() throws Exception {
    inheritFrozenShard();
    String leftKey = putUnreferencedObject(SHARD);

    runMaintenance(Duration.ofSeconds(2));

    assertThat(region.store.objects).hasSize(1).doesNotContainKey(leftKey);
    assertThat(commitStore.isCollectionPending(SHARD)).isFalse();
  }

  @Test
  void erasureRequestCollectsAnInheritedFrozenShardBeforeItsVerification() throws Exception {
    ownsPrefix = false;
    inheritFrozenShard();
    String leftKey = putUnreferencedObject(SHARD);
    assertThat(commitStore.isCollectionPending(SHARD)).isTrue();

    runMaintenance(Duration.ofSeconds(1));

    assertThat(region.store.objects).hasSize(1).doesNotContainKey(leftKey);
    assertThat(commitStore.isCollectionPending(SHARD)).isFalse();
  }

  @Test
  void newPrimaryOfAWrittenShardListsNothingInItsFirstSeconds() throws Exception {
    commitStore.upload(SHARD, 1, new TestCommit(1, List.of()).toIndex()).get();
    String leftKey = putUnreferencedObject(SHARD);
    runMaintenance(Duration.ofSeconds(1));
    applyDelta(
        MetadataDelta.newBuilder().addIndices(IndexInfo.newBuilder().setUuid(SHARD.indexUuid())));
    assignPrimary(region.getPlacement().toBuilder().setTerm(2));
    region.store.listingCount.set(0);

    runMaintenance(StoreMaintenance.TAKEOVER_DELAY.minusSeconds(1));
    assertThat(region.store.listingCount).hasValue(0);

    runMaintenance(Duration.ofSeconds(3));
    assertThat(region.store.objects).doesNotContainKey(leftKey);
  }

  @Test
  void queuedCollectionOfARemovedShardListsNothing() throws Exception {
    assignPrimary(region.getPlacement().toBuilder().setTerm(2));
    applyDelta(MetadataDelta.newBuilder().addRemovedShards(SHARD.toKey()));
    region.store.listingCount.set(0);

    commitStore.runDueCollections();

    assertThat(region.store.listingCount).hasValue(0);
    assertThat(commitStore.isCollectionPending(SHARD)).isFalse();
  }

  @Test
  void newPrimaryReportsAMissingManifestOnceThePrefixIsOwned() throws Exception {
    ObjectKey manifestKey = uploadAndDeleteManifest();
    ownsPrefix = false;
    assignPrimary(region.getPlacement().toBuilder());
    runMaintenance(Duration.ofSeconds(10));
    assertThat(region.getPlacement().getDamagedObjectsList()).isEmpty();

    ownsPrefix = true;
    runMaintenance(Duration.ofSeconds(1));
    assertThat(region.getPlacement().getDamagedObjectsList())
        .containsExactly(manifestKey.getName());
  }

  @Test
  void repairRetainsNewerObjectsUntilTheShardGrows() throws Exception {
    String newerKey = putNewerObject(uploadAndDeleteManifest());
    assignPrimary(region.getPlacement().toBuilder());
    runMaintenance(Duration.ofSeconds(1));

    var repaired = commitStore.upload(SHARD, 1, new TestCommit(1, List.of()).toIndex()).get();
    runMaintenance(Duration.ofHours(1));
    assertThat(region.store.objects).containsOnlyKeys(newerKey, repaired.getManifestKey());

    var next = commitStore.upload(SHARD, 1, new TestCommit(2, List.of()).toIndex()).get();
    assertThat(region.store.objects).containsOnlyKeys(next.getManifestKey());
  }

  @Test
  void repairOfACompactedShardRetainsAllObjectsUntilTheShardGrows() throws Exception {
    activateSafetyRules();
    String newerKey = putNewerObject(uploadAndDeleteManifest());
    String sharedChunkKey = putUnreferencedObject(SHARD);
    assignPrimary(region.getPlacement().toBuilder().setCollectedStart(1));
    runMaintenance(Duration.ofSeconds(1));
    assertThat(region.getPlacement().getDamagedObjectsList()).hasSize(1);

    for (int uploadCount = 0; uploadCount < 2; uploadCount++) {
      var repaired = commitStore.upload(SHARD, 1, new TestCommit(1, List.of()).toIndex()).get();
      runMaintenance(Duration.ofHours(7));
      assertThat(region.store.objects)
          .containsOnlyKeys(newerKey, sharedChunkKey, repaired.getManifestKey());
    }

    var next = commitStore.upload(SHARD, 1, new TestCommit(2, List.of()).toIndex()).get();
    assertThat(region.store.objects).containsOnlyKeys(next.getManifestKey());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredIdleShardDeletesNewerObjectsAfterTheErasureDelay(boolean hasCommit)
      throws Exception {
    activateSafetyRules();
    List<String> commitKeys =
        hasCommit
            ? List.of(
                commitStore
                    .upload(SHARD, 1, new TestCommit(1, List.of()).toIndex())
                    .get()
                    .getManifestKey())
            : List.of();
    String newerKey =
        putNewerObject(
            ObjectKey.parse(hasCommit ? commitKeys.getFirst() : putUnreferencedObject(SHARD)));
    assignPrimary(region.getPlacement().toBuilder());
    runMaintenance(Duration.ofSeconds(1));
    assertThat(region.getPlacement().getRetainsObjects()).isFalse();

    ClusterInfo.Builder cluster = region.control.getState().cluster().toBuilder();
    cluster.getBootBuilder().setOriginalUuid(cluster.getUuid());
    applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(cluster.setUuid("restored"))
            .addIndices(IndexInfo.newBuilder().setUuid(SHARD.indexUuid())));
    assertThat(commitStore.isCollectionPending(SHARD)).isTrue();
    runMaintenance(Duration.ofSeconds(1));
    commitStore.collectGarbage(SHARD);
    assertThat(commitStore.isCollectionPending(SHARD)).isFalse();
    assertThat(region.getPlacement().getRetainsObjects()).isTrue();
    assertThat(region.store.objects).containsKey(newerKey);

    applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(cluster.setRunningMillis(Duration.ofHours(12).toMillis())));
    commitStore.collectGarbage(SHARD);
    assertThat(region.store.objects).containsOnlyKeys(commitKeys);
  }

  @Test
  void verificationOfACompactedShardRetainsNewerObjects() throws Exception {
    String newerKey = putNewerObject(uploadAndDeleteManifest());
    assignPrimary(region.getPlacement().toBuilder().setCollectedStart(1));
    runMaintenance(Duration.ofHours(1));

    assertThat(region.getPlacement().getDamagedObjectsList()).hasSize(1);
    assertThat(region.store.objects).containsKey(newerKey);
  }

  @Test
  void verificationIsRateLimitedAndRetriedAndDeletesNothing() throws Exception {
    var commit = commitStore.upload(SHARD, 1, new TestCommit(1, List.of()).toIndex()).get();
    byte[] manifest = region.store.objects.get(commit.getManifestKey());
    int shardCount = 2_000;
    for (int number = 0; number < shardCount; number++) {
      var shardId = new ShardId(8, number);
      String key =
          ObjectKey.formatShardDirectory(region.control.getState().cluster(), shardId)
              + ObjectKey.parse(commit.getManifestKey()).getName();
      region.store.putObject(key, manifest);
      putUnreferencedObject(shardId);
      assignPrimary(
          ShardPlacement.newBuilder()
              .setKey(shardId.toKey())
              .setTerm(1)
              .setCommit(commit.toBuilder().setManifestKey(key)));
    }
    int objectCount = region.store.objects.size();
    runMaintenance(Duration.ofSeconds(1));
    assertThat(region.store.readKeys).hasSize(CommitVerifier.MAX_SHARDS_PER_RUN);

    region.store.beforeGet =
        () -> {
          throw new IOException("the store is unavailable");
        };
    runMaintenance(Duration.ofMinutes(1));
    region.store.beforeGet = () -> {};
    runMaintenance(Duration.ofMinutes(10));

    assertThat(region.store.readKeys).hasSize(shardCount).doesNotHaveDuplicates();
    assertThat(region.store.objects).hasSize(objectCount);
  }

  @Test
  void restoreOfAnOldBackupIsDetectedWithoutAnUpload() throws Exception {
    activateSafetyRules();
    region.bootFrom(region.control.getState());
    runMaintenance(Duration.ofMinutes(2));
    var backup = region.control.getState();
    applyDelta(MetadataDelta.newBuilder());
    runMaintenance(Duration.ofMinutes(1));

    region.bootFrom(backup);
    runMaintenance(Duration.ofSeconds(1));

    assertThat(region.control.getState().cluster().getUuid())
        .isNotEqualTo(backup.cluster().getUuid());
  }

  private void inheritFrozenShard() throws Exception {
    commitStore.upload(SHARD, 1, new TestCommit(1, List.of()).toIndex()).get();
    IndexInfo.Builder index =
        IndexInfo.newBuilder().setUuid(SHARD.indexUuid()).setShardCount(1).setRolledOverMillis(1);
    applyDelta(
        MetadataDelta.newBuilder()
            .addIndices(FrozenLogs.closeIndex(index).clearUnconfirmedShards().setFreezeId(1)));
    assignPrimary(region.getPlacement().toBuilder().setTerm(2));
  }

  private void activateSafetyRules() {
    applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(
                region.control.getState().cluster().toBuilder()
                    .setFeatureLevel(FeatureLevel.SAFETY_RULES.getNumber())));
  }

  private ObjectKey uploadAndDeleteManifest() throws Exception {
    var commit = commitStore.upload(SHARD, 1, new TestCommit(1, List.of()).toIndex()).get();
    region.store.objects.remove(commit.getManifestKey());
    return ObjectKey.parse(commit.getManifestKey());
  }

  private String putNewerObject(ObjectKey manifestKey) throws IOException {
    byte[] content = {2};
    String key =
        new ObjectKey(
                manifestKey.directory(), manifestKey.generation() + 1, Sha256.computeHex(content))
            .toString();
    region.store.putObject(key, content);
    return key;
  }

  private void assignPrimary(ShardPlacement.Builder placement) {
    applyDelta(MetadataDelta.newBuilder().addShards(placement.setPrimary("node")));
  }

  private String putUnreferencedObject(ShardId shardId) throws IOException {
    byte[] content = {1};
    String directory = ObjectKey.formatShardDirectory(region.control.getState().cluster(), shardId);
    String key = new ObjectKey(directory, 1, Sha256.computeHex(content)).toString();
    region.store.putObject(key, content);
    return key;
  }

  private void applyDelta(MetadataDelta.Builder delta) {
    region.applyDelta(delta);
    maintenance.onStateChanged(region.control.getState(), delta.build());
  }

  private void runMaintenance(Duration duration) throws InterruptedException {
    for (long second = 0; second < duration.toSeconds(); second++) {
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      maintenance.runDueTasks();
    }
  }
}
