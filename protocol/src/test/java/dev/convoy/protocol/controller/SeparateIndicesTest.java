package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.MemberReports;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Two indices called {@code orders}: home's, which west follows, and that of east, which skipped
 * home's and was then promoted.
 */
class SeparateIndicesTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");

  @BeforeEach
  void promoteEastWithLocalIndex() {
    home.update(Completeness::trackLineage);
    east.follow(home, "other");
    east.create("orders");
    home.create("orders");
    west.follow(home, "*");
    east.promote(2);
  }

  @Test
  void successorAdoptsTheOtherIndexUnderARecoveredName() {
    east.update(transaction -> MemberReports.requestReport(transaction, "home"));
    east.adopt(home);
    replaceIndexOfEast();
    west.promote(3);

    mergeReportOfEast();

    assertIndicesAreSeparate();
  }

  @Test
  void laterReportEndsAMergeOfTheTwo() {
    replaceIndexOfEast();
    ClusterState beforeAdoption = east.getState();
    west.promote(3);
    mergeReportOfEast();
    assertThat(west.getIndex("orders").getMergedUuidsList()).hasSize(1);
    // East now stands for a member that has mirrored more of epoch 2.
    east.restoreState(beforeAdoption);
    east.update(
        transaction ->
            Following.addRemoteIndex(
                transaction,
                home.getIndex("orders").toBuilder().setName("orders-recovered-a-e1").build(),
                null));

    mergeReportOfEast();

    assertIndicesAreSeparate();
  }

  @Test
  void deletionIsNotBlockedByAHiddenIndexThatItSpares() {
    ControllerFixture south = new ControllerFixture("south", 3, "east", "west");
    // East may have skipped the name, so its tombstones spare the indices of earlier epochs.
    east.update(
        transaction ->
            transaction.updateCluster(cluster -> cluster.getCatalogBuilder().setPartial(true)));
    replaceIndexOfEast();
    south.update(
        transaction ->
            transaction.updateCluster(
                cluster -> cluster.setEpoch(east.getState().cluster().getEpoch())));
    south.follow(east, "*");
    south.update(
        transaction -> Completeness.copyFromLeader(transaction, east.getState().cluster()));
    east.deleteIndex("orders");
    south.promote(3);
    south.update(transaction -> MemberReports.requestReport(transaction, "west"));
    south.adopt(west);
    assertThat(south.getIndex("orders").getMergedUuidsList()).hasSize(1);

    south.update(transaction -> MemberReports.requestReport(transaction, "east"));
    south.adopt(east);

    assertThat(south.getIndex("orders").hasPendingDeletion()).isTrue();
    assertThat(south.getState().indicesByName().values())
        .filteredOn(index -> index.getUuid() == home.getIndex("orders").getUuid())
        .singleElement()
        .matches(index -> !index.hasPendingDeletion());
  }

  @Test
  void followerWhosePatternNoLongerMatchesFollowsTheTargetOfItsIndex() {
    replaceIndexOfEast();
    east.update(transaction -> MemberReports.requestReport(transaction, "west"));
    east.adopt(west);
    assertThat(east.getIndex("orders").getMergedUuidsList()).hasSize(1);

    west.follow(east, "other");

    assertThat(west.getIndex("orders").getUuid()).isEqualTo(east.getIndex("orders").getUuid());
  }

  private void mergeReportOfEast() {
    west.update(transaction -> MemberReports.requestReport(transaction, "east"));
    west.adopt(east);
  }

  private void replaceIndexOfEast() {
    east.deleteIndex("orders");
    east.create("orders");
  }

  private void assertIndicesAreSeparate() {
    assertThat(west.getState().indices().values()).hasSize(2).allMatch(ClusterState::isVisible);
  }
}
