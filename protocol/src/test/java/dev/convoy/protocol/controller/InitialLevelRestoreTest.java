package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.CheckpointToken;
import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.controller.following.CatalogExport;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.merge.TailSources;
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
    raiseLevel(home);
    east.mirror(home);
    home.restoreState(backup);
    if (!runsFirstRelease) {
      bootHome();
    }
    home.deleteIndex("deleted");
    home.create("unrelated");

    upgradeNodes(home);
    home.update(
        transaction ->
            EpochProofs.mergeRecords(
                transaction, east.getState().cluster().getLeadership().getEpochsList()));
    assertThat(home.getState().cluster()).matches(Leadership::hasResigned);
    home.promote(Epochs.pack(2, 1));
    home.update(transaction -> MemberReports.requestReport(transaction, "east"));
    exchangeCatalogs(home, east);

    assertBothHave("kept", "forgotten", "unrelated");
  }

  @Test
  void markRestoredMakesTheLeaderResignAndIncompleteBeforeTheUpgrade() {
    home.restoreState(backup);
    bootHome();
    home.deleteIndex("deleted");
    home.create("unrelated");

    home.execute(
        Command.newBuilder().setCheckBoot(Boots.createRestoreEvidence(backup.cluster().getUuid())));

    ClusterInfo restored = home.getState().cluster();
    assertThat(restored).matches(Leadership::hasResigned);
    assertThat(Epochs.isPacked(restored.getFailover().getVotedEpoch())).isFalse();
    home.promote(3);
    exchangeCatalogs(home, east);
    assertBothHave("kept", "forgotten", "unrelated");
    home.reportTailRecovered("kept", "east");
    home.reportTailRecovered("kept", "home");
    assertThat(home.getIndex("kept").getIncomplete()).isTrue();
    home.update(TailSources::acceptLoss);
    assertThat(home.getIndex("kept").getIncomplete()).isFalse();
  }

  @Test
  void followerKeepsTheIndexAfterAnUndetectedRestoreAndReturnsItAfterTheUpgrade() {
    home.restoreState(backup);
    bootHome();
    home.deleteIndex("deleted");
    home.create("unrelated");
    ClusterState restored = home.getState();
    MetadataDelta snapshot =
        CatalogExport.export(ClusterState.EMPTY, restored, restored.toSnapshot(), "east");

    east.update(transaction -> CatalogMirror.apply(transaction, snapshot));
    assertThat(east.getState().indicesByName()).containsOnlyKeys("kept", "forgotten", "unrelated");

    raiseLevel(home);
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

    raiseLevel(home);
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

  private void bootHome() {
    home.update(transaction -> new FailoverAgent(transaction, /* isBoot= */ true, 0));
  }

  private void assertBothHave(String... names) {
    assertThat(home.getState().indicesByName()).containsOnlyKeys(names);
    assertThat(east.getState().indicesByName()).containsOnlyKeys(names);
  }

  private static void raiseLevel(ControllerFixture cluster) {
    upgradeNodes(cluster);
    cluster.execute(Command.newBuilder().setRaiseFeatureLevel(FeatureLevel.LATEST.getNumber()));
    cluster.update(Completeness::trackLineage);
  }

  private static void upgradeNodes(ControllerFixture cluster) {
    for (var node : cluster.getState().nodes().values()) {
      cluster.update(
          transaction ->
              transaction.putNode(
                  node.toBuilder()
                      .setSupportedFeatureLevel(FeatureLevel.LATEST.getNumber())
                      .build()));
    }
  }
}
