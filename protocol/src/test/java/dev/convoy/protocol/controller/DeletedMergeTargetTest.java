package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static dev.convoy.protocol.controller.TwoClusterTestCase.addAlias;
import static dev.convoy.protocol.controller.TwoClusterTestCase.putPolicy;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.catalog.LocalSettings;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.merge.DeferredJoins;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** West leads, and hides east's index in one that home has deleted. Home has yet to report. */
class DeletedMergeTargetTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");
  private long targetUuid;
  private long hiddenUuid;

  @BeforeEach
  void adoptIndexOfEast() {
    home.update(Completeness::trackLineage);
    home.create("other");
    east.follow(home, "*");
    home.create("orders");
    addAlias(home, "old", "orders");
    targetUuid = home.getIndex("orders").getUuid();
    west.follow(home, "*");
    for (ControllerFixture follower : List.of(east, west)) {
      follower.update(
          transaction -> Completeness.copyFromLeader(transaction, home.getState().cluster()));
    }
    home.deleteIndex("orders");
    east.promote(2);
    east.create("orders");
    addAlias(east, "sales", "orders");
    hiddenUuid = east.getIndex("orders").getUuid();
    west.update(transaction -> Members.updateMember(transaction, "east", member -> member));
    west.promote(3);
    exchangeCatalogs(west, east);
    recoverTail(west, hiddenUuid, "east");
    exchangeCatalogs(west, east);
    assertThat(getHiddenIndex(west).getIsJoinDeferred()).isTrue();
  }

  @Test
  void hiddenIndexTakesTheNameWithItsAliasesAndTheLongerPolicy() {
    putPolicy(west, "long", 100);
    west.putIndexSetting("orders", IndexSettings.LIFECYCLE_NAME, "long");
    putPolicy(west, "short", 1);
    west.update(
        transaction ->
            LocalSettings.putCatalogSetting(
                transaction,
                transaction.getIndex(hiddenUuid),
                IndexSettings.LIFECYCLE_NAME,
                "short"));
    exchangeCatalogs(west, home, east);

    reportCheck(west, /* isWritten= */ false);
    exchangeCatalogs(west, home, east);

    assertTargetReplaced();
    assertThat(west.getIndex("orders").getSettingsMap())
        .containsEntry(IndexSettings.LIFECYCLE_NAME, "long");
  }

  @Test
  void writeAfterTheDeletionKeepsTheTargetAndStartsTheJoin() {
    exchangeCatalogs(west, home, east);

    reportCheck(west, /* isWritten= */ true);
    exchangeCatalogs(west, home, east);

    assertJoinStarted();
  }

  @Test
  void nextLeaderFinishesTheDeletion() {
    exchangeCatalogs(west, home, east);
    east.promote(4);
    exchangeCatalogs(east, home, west);
    recoverTail(east, targetUuid, "home");
    recoverTail(east, targetUuid, "west");

    reportCheck(east, /* isWritten= */ false);
    exchangeCatalogs(east, home, west);

    assertTargetReplaced();
  }

  @Test
  void leaderWithTheTombstoneAdoptsTheHiddenIndexUnderItsName() {
    home.promote(4);
    exchangeCatalogs(home, east, west);
    recoverTail(home, targetUuid, "east");
    recoverTail(home, targetUuid, "west");

    reportCheck(home, /* isWritten= */ false);
    exchangeCatalogs(home, east, west);

    assertTargetReplaced();
  }

  @Test
  void joinThatAnotherLeaderStartedVoidsTheDeletion() {
    exchangeCatalogs(west, home, east);

    IndexInfo started = getHiddenIndex(west).toBuilder().clearIsJoinDeferred().build();
    west.update(transaction -> DeferredJoins.inheritStart(transaction, started));

    assertJoinStarted();
  }

  private void assertTargetReplaced() {
    for (ControllerFixture cluster : List.of(home, east, west)) {
      ClusterState state = cluster.getState();
      assertThat(state.indices()).doesNotContainKey(targetUuid);
      assertThat(cluster.getIndex("orders").getUuid()).isEqualTo(hiddenUuid);
      assertThat(state.cluster().getCatalog().getPendingIndexCount()).isZero();
      assertThat(CatalogChanges.listAliasTargets(state, "sales")).containsExactly("orders");
      assertThat(CatalogChanges.listAliasTargets(state, "old")).isEmpty();
      assertThat(state.changes()).containsKey(ChangeKeys.forAlias("sales", "orders"));
    }
  }

  private void assertJoinStarted() {
    assertThat(west.getIndex("orders").hasPendingDeletion()).isFalse();
    assertThat(getHiddenIndex(west).getMergedInto()).isEqualTo(targetUuid);
    assertThat(getHiddenIndex(west).getIsJoinDeferred()).isFalse();
  }

  private IndexInfo getHiddenIndex(ControllerFixture cluster) {
    return requireNonNull(cluster.getState().indices().get(hiddenUuid));
  }

  private static void reportCheck(ControllerFixture leader, boolean isWritten) {
    leader.report(
        leader.getShard("orders"), ShardReport.newBuilder().setWrittenAfterDeletion(isWritten));
  }

  static void recoverTail(ControllerFixture leader, long uuid, String source) {
    ClusterState state = leader.getState();
    leader.report(
        requireNonNull(state.shards().get(new ShardId(uuid, 0))),
        ShardReport.newBuilder()
            .setTailRecovered(source)
            .setReportRound(MemberReports.getRound(state.cluster(), source)));
  }
}
