package dev.convoy.server.store;

import static dev.convoy.server.store.TestRegion.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Sha256;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.store.ObjectKey;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.metadata.MetadataService;
import dev.convoy.server.runtime.TestRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StoreMaintenanceTest {
  @AutoClose private TestRegion region;
  @AutoClose private ObjectCommitStore commitStore;
  private StoreMaintenance maintenance;
  private long nowNanos;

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
            new MonitoredStore("home", region.store, () -> nowNanos),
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

  @Test
  void newPrimaryOfAFollowingShardReportsAndDeletesWhatItsPredecessorLeft() throws Exception {
    commitStore.upload(SHARD, 1, new TestCommit(1, List.of()).toIndex()).get();
    String leftKey = putUnreferencedObject(SHARD);
    ShardPlacement.Builder placement = region.getPlacement().toBuilder();
    placement.setPrimary("node").setTerm(2).getUpstreamBuilder().setCluster("east");
    applyDelta(MetadataDelta.newBuilder().addShards(placement));
    assertThat(commitStore.isCollectionPending(SHARD)).isTrue();

    runMaintenance(Duration.ofSeconds(1));

    assertThat(region.store.objects).doesNotContainKey(leftKey);
    assertThat(commitStore.isCollectionPending(SHARD)).isFalse();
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
