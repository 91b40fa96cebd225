package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.failover.FailoverAgent;
import dev.convoy.protocol.read.Freshness;
import dev.convoy.protocol.read.MinCheckpoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Home is restored from a backup of the first feature level, which lacks the index "forgotten". */
class InitialLevelRestoreTest extends TwoClusterTestCase {
  private ClusterState backup;

  @BeforeEach
  void createIndicesAroundTheBackup() {
    for (ControllerFixture cluster : List.of(home, east)) {
      cluster.update(
          transaction ->
              transaction.updateCluster(
                  info ->
                      info.clearFeatureLevel()
                          .clearIncarnation()
                          .getCatalogBuilder()
                          .clearLatestBranch()));
    }
    home.create("deleted");
    home.create("kept");
    backup = home.getState();
    home.shiftWallClock(Duration.ofMinutes(1));
    home.create("forgotten");
    east.follow(home, "*");
  }

  /** The first release records no boot, and raises the mark that the backup has. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradedFollowerRevealsTheRestoreAndReturnsTheIndex(boolean runsFirstRelease) {
    upgradeCluster(home);
    upgradeCluster(east);
    east.mirror(home);
    BootStamp forgottenBoot =
        Boots.createStamp(home.getState().cluster().getUuid(), home.getState().cluster().getBoot());
    restoreAndChangeHome(runsFirstRelease);

    home.execute(Command.newBuilder().setCheckBoot(forgottenBoot));
    assertThat(home.getState().cluster()).matches(Leadership::hasResigned);
    home.promote(Epochs.pack(2, 1));
    home.update(transaction -> MemberReports.requestReport(transaction, "east"));
    exchangeCatalogs(home, east);

    assertBothHave("kept", "forgotten", "unrelated");
  }

  @Test
  void markRestoredMakesTheLeaderResignAndIncomplete() {
    upgradeCluster(east);
    restoreAndChangeHome(/* runsFirstRelease= */ false);

    home.execute(
        Command.newBuilder().setCheckBoot(Boots.createRestoreEvidence(backup.cluster().getUuid())));

    ClusterInfo restored = home.getState().cluster();
    assertThat(restored).matches(Leadership::hasResigned);
    home.promote(Epochs.pack(2, 1));
    exchangeCatalogs(home, east);
    assertBothHave("kept", "forgotten", "unrelated");
    home.reportTailRecovered("kept", "east");
    home.reportTailRecovered("kept", "home");
    assertThat(EpochProofs.hasUnacceptedRestore(home.getState().cluster())).isTrue();
    assertThat(Completeness.mayLackWrites(home.getState().cluster(), home.getIndex("kept")))
        .isTrue();
    home.update(transaction -> assertThat(Completeness.isMergeOutstanding(transaction)).isTrue());
    home.execute(Command.newBuilder().setAcceptLoss(true));
    assertThat(EpochProofs.hasUnacceptedRestore(home.getState().cluster())).isFalse();
    // The failover agent then marks the cluster complete.
    home.update(transaction -> assertThat(Completeness.isMergeOutstanding(transaction)).isFalse());
  }

  @Test
  void followerReturnsTheIndexAfterAnUndetectedRestore() {
    upgradeCluster(east);
    restoreAndChangeHome(/* runsFirstRelease= */ false);

    exchangeCatalogs(home, east);
    assertBothHave("kept", "forgotten", "unrelated");
  }

  @Test
  void tokenOfAnAbsentIndexIsAcceptedOnlyAfterItsDeletion() {
    MinCheckpoint deleted = createToken("deleted");
    MinCheckpoint lost = createToken("forgotten");
    home.restoreState(backup);
    home.deleteIndex("deleted");
    assertThat(deleted.mayLackIndex(home.getState(), Freshness.CURRENT, 1)).isFalse();

    home.create("forgotten");

    assertThat(lost.mayLackIndex(home.getState(), Freshness.CURRENT, 1)).isTrue();
    assertThat(deleted.mayLackIndex(home.getState(), Freshness.CURRENT, 1)).isFalse();
  }

  @Test
  void followerAcceptsTheTokenOfADeletedIndex() {
    MinCheckpoint deleted = createToken("deleted");
    home.deleteIndex("deleted");
    east.mirror(home);

    assertThat(deleted.mayLackIndex(east.getState(), Freshness.CURRENT, 1)).isFalse();
  }

  private MinCheckpoint createToken(String index) {
    var shardId = new ShardId(home.getIndex(index).getUuid(), 0);
    return new MinCheckpoint(new CheckpointToken(Epochs.FIRST, Map.of(shardId, 1L)));
  }

  private void restoreAndChangeHome(boolean runsFirstRelease) {
    home.restoreState(backup);
    if (runsFirstRelease) {
      home.update(
          transaction ->
              transaction.updateCluster(info -> info.clear().mergeFrom(backup.cluster())));
    } else {
      upgradeCluster(home);
    }
    home.deleteIndex("deleted");
    home.create("unrelated");
    if (runsFirstRelease) {
      // That release records no tombstones.
      home.update(
          transaction -> transaction.removeChanges(transaction.getState().changes().keySet()));
      upgradeCluster(home);
    }
  }

  private void assertBothHave(String... names) {
    assertThat(home.getState().indicesByName()).containsOnlyKeys(names);
    assertThat(east.getState().indicesByName()).containsOnlyKeys(names);
  }

  private static void upgradeCluster(ControllerFixture cluster) {
    cluster.getState();
    cluster.restartController();
    cluster.update(transaction -> new FailoverAgent(transaction, /* isBoot= */ true, 0));
  }
}
