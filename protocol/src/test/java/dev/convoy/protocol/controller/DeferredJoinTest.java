package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.merge.ChangeKeys;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.merge.TailTask;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** West offers home's index to east, which has one of that name, before home has reported. */
class DeferredJoinTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");
  private long hiddenUuid;

  @BeforeEach
  void recoverTailOfWest() {
    home.update(Completeness::trackLineage);
    home.create("other");
    east.follow(home, "*");
    home.create("orders");
    hiddenUuid = home.getIndex("orders").getUuid();
    west.follow(home, "*");
    for (ControllerFixture follower : List.of(east, west)) {
      follower.update(
          transaction -> Completeness.copyFromLeader(transaction, home.getState().cluster()));
    }
    east.update(transaction -> Members.updateMember(transaction, "west", member -> member));
    east.promote(2);
    east.create("orders");
    exchangeCatalogs(east, west);
    recoverHiddenTail("west");
    exchangeCatalogs(east, west);
    assertThat(east.getIndex("orders").getMergePending()).isTrue();
  }

  @Test
  void joinWaitsForTheChangesOfTheFormerLeader() {
    assertThat(hasJoinTask()).isFalse();

    exchangeCatalogs(east, home);

    assertThat(hasJoinTask()).isTrue();
  }

  @Test
  void acceptedLossKeepsTheIndicesSeparateSoThatALateTombstoneApplies() {
    home.deleteIndex("orders");
    east.update(TailSources::acceptLoss);
    exchangeCatalogs(east, west);

    assertThat(hasJoinTask()).isFalse();
    assertThat(east.getState().indicesByName().values())
        .filteredOn(index -> index.getUuid() == hiddenUuid)
        .singleElement()
        .matches(index -> index.getName().startsWith("orders-recovered-"));

    exchangeCatalogs(east, home, west);
    east.report(getHiddenShard(), ShardReport.newBuilder().setWrittenAfterDeletion(false));
    recoverHiddenTail("west");
    east.report(getHiddenShard(), ShardReport.newBuilder().setWrittenAfterDeletion(false));
    exchangeCatalogs(east, home, west);

    assertThat(east.getState().indices()).doesNotContainKey(hiddenUuid);
  }

  @Test
  void afterAnAcceptedLossOnlyTheFormerLeaderHasItsIndexMerged() {
    ControllerFixture south = new ControllerFixture("south", 3, "home", "east");
    home.create("seen");
    south.follow(home, "*");
    home.create("unseen");
    east.create("seen");
    east.create("unseen");
    east.update(TailSources::acceptLoss);
    east.update(transaction -> MemberReports.requestReport(transaction, "south"));
    east.update(transaction -> MemberReports.requestReport(transaction, "home"));

    east.adopt(south);
    east.adopt(home);

    assertThat(east.getIndex("seen").getMergedUuidsList()).isEmpty();
    assertThat(east.getIndex("unseen").getMergedUuidsList()).hasSize(1);
  }

  @Test
  void tombstoneDeletesOnlyTheHiddenIndex() {
    long targetUuid = east.getIndex("orders").getUuid();
    TwoClusterTestCase.addAlias(east, "sales", "orders");

    mergeDeletion(/* isWritten= */ false);

    assertThat(hasJoinTask()).isFalse();
    for (ControllerFixture cluster : List.of(east, west, home)) {
      ClusterState state = cluster.getState();
      assertThat(state.indices()).doesNotContainKey(hiddenUuid).containsKey(targetUuid);
      assertThat(cluster.getIndex("orders").getMergedUuidsList()).isEmpty();
      assertThat(state.cluster().getCatalog().getPendingIndexCount()).isZero();
      assertThat(CatalogChanges.listAliasTargets(state, "sales")).containsExactly("orders");
      assertThat(state.changes()).containsKey(ChangeKeys.forAlias("sales", "orders"));
    }
  }

  @Test
  void writeAfterTheDeletionKeepsTheHiddenIndex() {
    mergeDeletion(/* isWritten= */ true);

    assertThat(hasJoinTask()).isTrue();
  }

  @Test
  void recreatedIndexIsMergedOnceItsHiddenPredecessorIsDeleted() {
    home.deleteIndex("orders");
    home.create("orders");
    long successorUuid = home.getIndex("orders").getUuid();

    mergeTombstone(/* isWritten= */ false);

    assertThat(east.getIndex("orders").getMergedUuidsList()).containsExactly(successorUuid);
  }

  @Test
  void nextLeaderKeepsTheJoinDeferred() {
    west.promote(3);
    exchangeCatalogs(west, east);
    east.promote(4);
    exchangeCatalogs(east, west);

    assertThat(east.getIndex("orders").getMergePending()).isTrue();
    assertThat(hasJoinTask()).isFalse();
  }

  private void mergeDeletion(boolean isWritten) {
    home.deleteIndex("orders");
    mergeTombstone(isWritten);
  }

  private void mergeTombstone(boolean isWritten) {
    exchangeCatalogs(east, home, west);
    assertThat(hasJoinTask()).isFalse();
    recoverHiddenTail("west");
    east.report(getHiddenShard(), ShardReport.newBuilder().setWrittenAfterDeletion(isWritten));
    exchangeCatalogs(east, home, west);
  }

  private void recoverHiddenTail(String member) {
    long round = MemberReports.getRound(east.getState().cluster(), member);
    east.report(
        getHiddenShard(), ShardReport.newBuilder().setTailRecovered(member).setReportRound(round));
  }

  private ShardPlacement getHiddenShard() {
    return requireNonNull(east.getState().shards().get(new ShardId(hiddenUuid, 0)));
  }

  private boolean hasJoinTask() {
    ShardPlacement shard = east.getShard("orders");
    return TailTask.listTasks(east.getState(), ShardId.fromKey(shard.getKey()), shard.getPrimary())
        .stream()
        .anyMatch(task -> task.sourceShardId().indexUuid() == hiddenUuid);
  }
}
