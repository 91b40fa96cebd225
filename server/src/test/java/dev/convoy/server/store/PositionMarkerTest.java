package dev.convoy.server.store;

import static dev.convoy.server.store.TestRegion.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.model.ClusterState;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.server.runtime.TestRuntime;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PositionMarkerTest {
  @AutoClose private TestRegion region;
  private ClusterState backup;

  @BeforeEach
  void takeBackup() throws IOException {
    region = new TestRegion("home");
    setFeatureLevel(FeatureLevel.SAFETY_RULES);
    region.bootFrom(getState());
    backup = getState();
  }

  @Test
  void uploadAfterTheBackupRevealsEachRestoreOnce() throws Exception {
    uploadCommit();
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      assertThat(bootAndDetectRestore(backup)).isTrue();
      assertThat(bootAndDetectRestore(getState())).isFalse();
    }
  }

  @Test
  void interruptedUploadRevealsARestoreButNotACrash() throws Exception {
    region.store.beforePut =
        () -> {
          if (!region.store.objects.isEmpty()) {
            throw new IOException("the node has crashed");
          }
        };
    assertThatThrownBy(this::uploadCommit).hasMessageContaining("crashed");

    assertThat(bootAndDetectRestore(getState())).isFalse();
    assertThat(bootAndDetectRestore(backup)).isTrue();
  }

  @Test
  void checkOutlastsBootsDuringAStoreOutage() throws Exception {
    uploadCommit();
    region.bootFrom(backup);
    for (int bootCount = 0; bootCount < 10; bootCount++) {
      region.bootFrom(getState());
    }
    uploadCommit();

    assertThat(bootAndDetectRestore(getState())).isTrue();
  }

  @Test
  void uploadOfARestoreDrillDoesNotMarkTheOriginal() throws Exception {
    region.bootFrom(backup);
    uploadCommit();

    assertThat(bootAndDetectRestore(backup)).isFalse();
  }

  @Test
  void rollbackThatAnOperatorHasReportedIsNotDetectedAgain() throws Exception {
    uploadCommit();
    for (Command.Builder command :
        List.of(
            Command.newBuilder().setCheckBoot(Boots.createRestoreEvidence("home")),
            Command.newBuilder().setAcceptMetadataRollback(true))) {
      region.bootFrom(backup);
      region.control.submitLocally(command).get();

      assertThat(bootAndDetectRestore(getState())).isFalse();
    }
  }

  @Test
  void corruptPositionIsNoEvidence() throws Exception {
    uploadCommit();
    byte[] content = region.store.objects.get(region.store.writtenKeys.element());
    for (int offset = 0; offset < content.length; offset++) {
      content[offset] ^= 0x40;
      assertThat(bootAndDetectRestore(backup)).isFalse();
      content[offset] ^= 0x40;
    }
  }

  @Test
  void onlyUploadsThatWereRequestedBeforeAnAdvanceShareItsPosition() throws Exception {
    var marker = new PositionMarker("uploader", region.control, region.store);
    long earlyCount = marker.getAdvanceCount();
    marker.advancePosition(earlyCount);
    marker.advancePosition(earlyCount);
    assertThat(region.store.writtenKeys).hasSize(1);

    ClusterState laterBackup = getState();
    long lateCount = marker.getAdvanceCount();
    region.store.beforePut =
        () -> {
          throw new IOException("the store is down");
        };
    assertThatThrownBy(() -> marker.advancePosition(lateCount)).hasMessageContaining("down");
    region.store.beforePut = () -> {};
    marker.advancePosition(lateCount);
    assertThat(bootAndDetectRestore(laterBackup)).isTrue();
  }

  private boolean bootAndDetectRestore(ClusterState state) throws Exception {
    region.bootFrom(state);
    new PositionMarker("checker", region.control, region.store).checkEndedBoots();
    assertThat(getState().cluster().getBoot().getUncheckedEndsList()).isEmpty();
    return !getState().cluster().getUuid().equals(state.cluster().getUuid());
  }

  private void uploadCommit() throws Exception {
    try (var commitStore =
        new ObjectCommitStore(
            "uploader",
            region.control,
            Map.of("home", region.store),
            new DownloadSpace(0, _ -> Long.MAX_VALUE),
            TestRuntime.createBudgets(),
            TestRuntime.createExecutors())) {
      commitStore.upload(SHARD, 1, new TestCommit(1, List.of()).toIndex()).get();
    }
  }

  private void setFeatureLevel(FeatureLevel level) {
    region.applyDelta(
        MetadataDelta.newBuilder()
            .setCluster(getState().cluster().toBuilder().setFeatureLevel(level.getNumber())));
  }

  private ClusterState getState() {
    return region.control.getState();
  }
}
