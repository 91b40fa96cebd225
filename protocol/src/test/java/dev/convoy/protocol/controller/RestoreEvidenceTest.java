package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.proto.BootPosition;
import dev.convoy.model.proto.BootStamp;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.leadership.BootPositions;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Incarnations;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.leadership.MetadataRollbacks;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreEvidenceTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreDetectedDuringASwitchoverVoidsTheProof(boolean isHandingOver) {
    var home = new ControllerFixture("home", 1, "east");
    home.update(Completeness::trackLineage);
    var bootEnd =
        BootPosition.newBuilder().setBootId(1).setVersion(1).setUnprovenEpoch(Epochs.FIRST).build();
    home.update(
        transaction -> {
          transaction.updateCluster(
              cluster -> {
                cluster.getBootBuilder().clearWait().addUncheckedEnds(bootEnd);
                cluster.getFailoverBuilder().setSwitchoverTarget(isHandingOver ? "east" : "");
              });
          BootPositions.checkPosition(transaction, bootEnd.toBuilder().setVersion(2).build());
        });

    assertThat(EpochProofs.listUnproven(home.getState().cluster())).hasSize(isHandingOver ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerLeaderThatLacksItsOwnEpochWasRestoredUnlessTheIndexIsMerged(boolean isMerged) {
    var home = new ControllerFixture("home", 1, "east");
    var east = new ControllerFixture("east", 1, "home");
    home.update(Completeness::trackLineage);
    home.create("orders");
    east.follow(home, "*");
    ClusterInfo formerLeader = home.getState().cluster();
    BootStamp boot = Boots.createStamp(formerLeader.getUuid(), formerLeader.getBoot());
    east.update(transaction -> Members.recordBoot(transaction, "home", boot, false, false));
    east.promote(2);
    if (isMerged) {
      IndexInfo merged = east.getIndex("orders").toBuilder().addMergedUuids(7).build();
      east.update(transaction -> transaction.putIndex(merged));
    }

    east.report(
        east.getShard("orders"),
        ShardReport.newBuilder()
            .setTailRecovered("home")
            .addLackingEpochs(Epochs.FIRST)
            .setReportRound(MemberReports.getRound(east.getState().cluster(), "home")));

    BootStamp recorded = Members.getMember(east.getState().cluster(), "home").getBoot();
    assertThat(Boots.isForgotten(formerLeader.getUuid(), formerLeader.getBoot(), recorded))
        .isEqualTo(!isMerged);
  }

  @Test
  void catalogOfAMemberThatKnowsAForgottenBootRevealsTheRestore() {
    var home = new ControllerFixture("home", 1, "east");
    var east = new ControllerFixture("east", 1, "home");
    home.update(Completeness::trackLineage);
    home.update(transaction -> Members.updateMember(transaction, "east", member -> member));
    ClusterState backup = home.getState();
    home.update(transaction -> Boots.beginBoot(transaction, false));
    ClusterInfo forgotten = home.getState().cluster();
    BootStamp boot = Boots.createStamp(forgotten.getUuid(), forgotten.getBoot());
    east.follow(home, "*");
    east.update(transaction -> Members.recordBoot(transaction, "home", boot, false, false));
    home.restoreState(backup);
    home.update(transaction -> MemberReports.requestReport(transaction, "east"));

    CatalogExchangeFixture.exchangeCatalogs(home, east);

    assertThat(home.getState().cluster().getUuid()).isNotEqualTo(forgotten.getUuid());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfANameRemovesAForgottenIndexOfAHigherBranchButNoSuccessor(boolean isCreatedAgain) {
    var home = new ControllerFixture("home", 1, "east");
    var east = new ControllerFixture("east", 1, "home");
    home.update(Completeness::trackLineage);
    ClusterState backup = home.getState();
    home.shiftWallClock(Duration.ofDays(3650));
    home.update(transaction -> Incarnations.beginAbove(transaction, 0));
    home.create("orders");
    home.create("other");
    IndexInfo forgotten = home.getIndex("orders");
    east.follow(home, "*");
    home.shiftWallClock(Duration.ofDays(-3650));
    home.restoreState(backup);
    home.create("orders");
    assertThat(home.getIndex("orders").getOrigin().getIncarnation())
        .isLessThan(forgotten.getOrigin().getIncarnation());
    home.deleteIndex("orders");
    if (isCreatedAgain) {
      home.create("orders");
    }
    home.update(Boots::markRestored);
    home.promote(home.getState().cluster().getEpoch() + 1);
    home.update(transaction -> MemberReports.requestReport(transaction, "east"));

    CatalogExchangeFixture.exchangeCatalogs(home, east);

    for (ControllerFixture cluster : List.of(home, east)) {
      assertThat(cluster.getState().findIndex(forgotten.getUuid())).isNull();
      assertThat(cluster.getState().indicesByName().containsKey("orders"))
          .isEqualTo(isCreatedAgain);
      assertThat(cluster.getState().indicesByName()).containsKey("other");
    }
  }

  @Test
  void bootFromFileCopiesEndsTheTermsOfAFollowersLocalIndices() {
    var home = new ControllerFixture("home", 1, "east");
    var east = new ControllerFixture("east", 3, "home");
    east.follow(home, "other");
    east.create("orders");
    long term = east.getShard("orders").getTerm();

    east.update(Boots::markCopied);

    assertThat(east.getShard("orders").getTerm()).isGreaterThan(term);
  }

  @Test
  void indexThatIsDeletedAfterAnAcceptedRollbackIsNoOrphan() {
    var home = new ControllerFixture("home", 1);
    home.create("orders");
    long uuid = home.getIndex("orders").getUuid();
    home.update(MetadataRollbacks::acceptRollback);

    home.deleteIndex("orders");
    home.update(transaction -> Boots.beginBoot(transaction, false));

    assertThat(MetadataRollbacks.isOrphaned(home.getState(), uuid, Long.MAX_VALUE)).isFalse();
    assertThat(MetadataRollbacks.isOrphaned(home.getState(), uuid + 1, Long.MAX_VALUE)).isTrue();
  }
}
