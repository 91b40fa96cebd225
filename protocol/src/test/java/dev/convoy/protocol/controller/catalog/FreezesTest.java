package dev.convoy.protocol.controller.catalog;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Epochs;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.LogEnd;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.model.proto.UnfreezeReason;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.read.FrozenTimeRanges;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FreezesTest {
  private static final LogEnd LOG = LogEnd.newBuilder().setEnd(7).setDigest(42).build();
  private static final long SECOND_EPOCH = Epochs.pack(2, 1);

  private final ControllerFixture home = new ControllerFixture("home", 3, "east");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home");
  private String oldest = "";

  @BeforeEach
  void freezeGenerations() {
    home.putStreamTemplate("{}");
    home.createStreams(1);
    for (int count = 0; count < 5; count++) {
      home.advance(Duration.ofSeconds(1));
      home.rollOver("events-0");
    }
    oldest = home.listBackingIndices("events-0").getFirst();
    east.follow(home, "*");
    home.advance(Duration.ofMinutes(11));
    confirmLogs(home, LOG);
    east.mirror(home);
  }

  @Test
  void followerFreezesOnlyWithTheRecordedLog() {
    assertThat(home.getState().unfrozenIndices()).hasSize(1);
    confirmLogs(east, LOG.toBuilder().setDigest(43).build());
    assertThat(east.getState().unfrozenIndices()).hasSize(6);
    confirmLogs(east, LOG);
    assertThat(east.getState().unfrozenIndices()).hasSize(1);
  }

  @Test
  void searchReliesOnTheRangesOnlyIfTheBranchThatCreatedTheIndexHasFrozenIt() {
    confirmLogs(east, LOG);
    Supplier<Boolean> isExcluded =
        () ->
            new FrozenTimeRanges(
                    Collections.singletonList(FrozenTimeRanges.findBounds(east.getIndex(oldest))))
                .selectShards(5, 5)
                .isEmpty();
    assertThat(isExcluded.get()).isTrue();

    home.report(home.getShard(oldest), ShardReport.newBuilder().setUnfreeze(UnfreezeReason.WRITE));
    home.update(
        transaction ->
            transaction.updateCluster(
                cluster -> cluster.setIncarnation(cluster.getIncarnation() + 1)));
    home.advance(Duration.ofMinutes(11));
    confirmLogs(home, LOG);
    east.mirror(home);
    confirmLogs(east, LOG);

    assertThat(FrozenLogs.isFrozen(east.getIndex(oldest))).isTrue();
    assertThat(isExcluded.get()).isFalse();
  }

  @Test
  void frozenPlacementKeepsNoAcknowledgedEnd() {
    ShardReport.Builder unfreeze = ShardReport.newBuilder().setUnfreeze(UnfreezeReason.WRITE);
    home.report(home.getShard(oldest), unfreeze);
    home.recordSamples(List.of(home.createSample(oldest, 7)));
    home.startTerm(oldest);
    assertThat(home.getShard(oldest).getAcknowledgedEnd().getEnd()).isEqualTo(7);

    home.advance(Duration.ofMinutes(11));
    confirmLogs(home, LOG);
    assertThat(FrozenLogs.isFrozen(home.getIndex(oldest))).isTrue();
    assertThat(home.getShard(oldest).hasAcknowledgedEnd()).isFalse();
  }

  @Test
  void delayCountsFromTheLastWrite() {
    home.recordSample(oldest, 7);
    home.report(home.getShard(oldest), ShardReport.newBuilder().setUnfreeze(UnfreezeReason.WRITE));
    home.advance(Duration.ofMinutes(9));
    home.recordSample(oldest, 8);

    home.advance(Duration.ofMinutes(9));
    assertThat(FrozenLogs.isClosed(home.getIndex(oldest))).isFalse();
    home.advance(Duration.ofMinutes(2));
    assertThat(FrozenLogs.isClosed(home.getIndex(oldest))).isTrue();
  }

  @Test
  void generationOfAFormerlyLocalStreamFreezesAndPassesItsFlagOn() {
    home.update(
        transaction ->
            transaction.putIndex(
                home.getIndex(oldest).toBuilder().setStreamWasLocal(true).build()));
    assertThat(FrozenLogs.isFrozen(home.getIndex(oldest))).isTrue();

    assertThat(home.getIndex(home.rollOver("events-0").getNewIndex()).getStreamWasLocal()).isTrue();
  }

  @Test
  void rolloverOfAMergeDoesNotReviveADeletedStreamWithFrozenGenerations() {
    confirmLogs(east, LOG);
    home.execute(Command.newBuilder().setDeleteStream("events-0"));
    home.putStreamTemplate("{'number_of_replicas':0}");
    east.promote(SECOND_EPOCH);

    east.adopt(home);

    assertThat(east.listBackingIndices("events-0"))
        .hasSize(8)
        .allMatch(name -> east.getIndex(name).hasPendingDeletion());
  }

  @Test
  void promotionAndReportChangeNoFrozenShard() {
    confirmLogs(east, LOG);
    ShardPlacement eastShard = east.getShard(oldest);
    ShardPlacement homeShard = home.getShard(oldest);
    east.promote(SECOND_EPOCH);
    exchangeCatalogs(east, home);
    assertThat(east.getIndex(oldest).hasFollow()).isFalse();
    assertThat(home.getIndex(oldest).getFollow().getRemoteCluster()).isEqualTo("east");
    assertThat(home.getIndex(oldest).getFollow().getListedEpoch()).isEqualTo(SECOND_EPOCH);
    assertThat(home.listBackingIndices("events-0"))
        .isEqualTo(east.listBackingIndices("events-0"))
        .hasSize(7);
    assertThat(east.getShard(oldest)).isSameAs(eastShard);
    assertThat(home.getShard(oldest)).isSameAs(homeShard);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartOnTheCurrentDiskKeepsTheTermOfAFrozenShard(boolean isDiskCurrent) {
    ShardPlacement before = home.getShard(oldest);
    NodeInfo node = home.getState().nodes().get(before.getPrimary());

    home.execute(
        Command.newBuilder()
            .setRegisterNode(
                RegisterNode.newBuilder()
                    .setNode(node)
                    .setPreviousSessionId(isDiskCurrent ? node.getSessionId() : 0)));

    assertThat(home.getShard(oldest).equals(before)).isEqualTo(isDiskCurrent);
    assertThat(home.getState().listUnfrozenShards())
        .noneMatch(shard -> shard.getPrimary().equals(node.getName()));
  }

  @Test
  void lateWriteOfFormerLeaderMakesItATailSource() {
    confirmLogs(east, LOG);
    home.report(home.getShard(oldest), ShardReport.newBuilder().setUnfreeze(UnfreezeReason.WRITE));
    east.promote(SECOND_EPOCH);
    exchangeCatalogs(east, home);
    assertThat(FrozenLogs.isClosed(east.getIndex(oldest))).isFalse();
    assertThat(east.getShard(oldest).getTailSourcesList())
        .singleElement()
        .satisfies(source -> assertThat(source.getTransportAddress()).startsWith("home:"));
    assertThat(east.getState().unfrozenIndices()).hasSize(3);
  }

  @Test
  void unfreezeVoidsEarlierConfirmationsAndRestoresTheUpstream() {
    ShardPlacement confirming = east.getShard(oldest);
    confirmLogs(east, LOG);
    assertThat(east.getShard(oldest).hasUpstream()).isFalse();
    home.report(home.getShard(oldest), ShardReport.newBuilder().setUnfreeze(UnfreezeReason.WRITE));
    east.mirror(home);
    assertThat(east.getShard(oldest).hasUpstream()).isTrue();
    home.advance(Duration.ofMinutes(9));
    assertThat(FrozenLogs.isClosed(home.getIndex(oldest))).isFalse();
    home.advance(Duration.ofMinutes(2));
    confirmLogs(home, LOG);
    east.mirror(home);
    east.report(confirming, ShardReport.newBuilder().setFrozenLog(LOG));
    assertThat(FrozenLogs.isFinal(east.getIndex(oldest))).isTrue();
    assertThat(FrozenLogs.isFrozen(east.getIndex(oldest))).isFalse();
  }

  @Test
  void unfreezeKeepsTheTermOfAShardThatTheFollowerHasNotConfirmed() {
    ShardPlacement before = east.getShard(oldest);
    home.report(home.getShard(oldest), ShardReport.newBuilder().setUnfreeze(UnfreezeReason.WRITE));
    east.mirror(home);
    assertThat(FrozenLogs.isClosed(east.getIndex(oldest))).isFalse();
    assertThat(east.getShard(oldest)).isEqualTo(before);
  }

  @Test
  void changedSettingReachesAFollowerThroughASnapshotAndKeepsItsOverride() {
    confirmLogs(east, LOG);
    east.putIndexSetting(oldest, IndexSettings.REPLICA_COUNT, "1");
    home.putIndexSetting(oldest, IndexSettings.LEASE_PERIOD, "3h");
    exchangeCatalogs(home, east);
    east.promote(SECOND_EPOCH);
    IndexInfo index = east.getIndex(oldest);
    assertThat(FrozenLogs.haveSameVersion(index, home.getIndex(oldest))).isTrue();
    assertThat(index.getSettingsMap())
        .containsEntry(IndexSettings.LEASE_PERIOD, "3h")
        .containsEntry(IndexSettings.REPLICA_COUNT, "1");
    assertThat(LocalSettings.getCatalogSettings(index))
        .isEqualTo(home.getIndex(oldest).getSettingsMap());
  }

  @Test
  void snapshotWithOmittedIndicesStillDeletes() {
    confirmLogs(east, LOG);
    home.deleteIndex(oldest);
    exchangeCatalogs(home, east);
    assertThat(east.listBackingIndices("events-0"))
        .isEqualTo(home.listBackingIndices("events-0"))
        .hasSize(5);
  }

  @Test
  void followerWithDamagedCopyFetchesItsUpstreamAgain() {
    confirmLogs(east, LOG);
    east.report(east.getShard(oldest), ShardReport.newBuilder().setUnfreeze(UnfreezeReason.LOSS));
    exchangeCatalogs(home, east);
    assertThat(east.getShard(oldest).getUpstream().getCluster()).isEqualTo("home");
    assertThat(east.getState().unfrozenIndices()).hasSize(2);
  }

  @Test
  void readerThatGetsNoEntryStillLearnsOfAnUnfreeze() {
    confirmLogs(east, LOG);
    int knownVersion = (int) home.getState().version();
    home.report(home.getShard(oldest), ShardReport.newBuilder().setUnfreeze(UnfreezeReason.WRITE));
    MetadataDelta update =
        home.exportCatalog(knownVersion, "east").toBuilder().clearIndices().clearShards().build();
    east.update(transaction -> CatalogMirror.apply(transaction, update));
    assertThat(FrozenLogs.isClosed(east.getIndex(oldest))).isFalse();
  }

  private static void confirmLogs(ControllerFixture cluster, LogEnd log) {
    cluster
        .getState()
        .listUnfrozenShards()
        .forEach(shard -> cluster.report(shard, ShardReport.newBuilder().setFrozenLog(log)));
  }
}
