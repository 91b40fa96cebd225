package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.convoy.model.Branch;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.following.Following;
import dev.convoy.protocol.controller.leadership.MemberReports;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A joiner's index in which a leader has taken writes is merged by origin, with its tombstones. */
class JoinerIndexTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");
  private long offeredUuid;

  @BeforeEach
  void offerIndexOfWest() {
    home.create("other");
    east.follow(home, "*");
    west.create("orders");
    offeredUuid = west.getIndex("orders").getUuid();
    west.follow(home, "*");
    west.update(
        transaction ->
            transaction.updateCluster(
                cluster ->
                    cluster
                        .getFailoverBuilder()
                        .addAllGroup(List.of("home", "east", "west"))
                        .setGroupConfirmed(true)));
    west.update(Following::offerLocalIndices);
    assertThat(west.getIndex("orders").getFromJoiner()).isTrue();
  }

  @Test
  void indexThatNoLeaderHasListedIsStoredAsNewWrites() {
    assertThat(mergeIntoEast(west).getFromJoiner()).isTrue();
  }

  @Test
  void promotionOfTheJoinerEndsTheJoin() {
    west.promote(2);

    assertThat(mergeIntoEast(west).getFromJoiner()).isFalse();
  }

  @Test
  void adoptionEndsTheJoinEvenIfTheJoinerOffersTheIndexAgain() {
    var beforeAdoption = west.getState();
    exchangeCatalogs(home, west);
    west.restoreState(beforeAdoption);

    assertThat(mergeIntoEast(west, home).getFromJoiner()).isFalse();
  }

  @Test
  void hiddenIndexGetsABranchBetweenTheEarlierAndTheLaterWrites() {
    home.create("orders");
    long before = home.getState().cluster().getIncarnation();

    exchangeCatalogs(home, west);

    assertThat(home.getState().indices().get(offeredUuid).getJoinBranch().getIncarnation())
        .isStrictlyBetween(before, home.getState().cluster().getIncarnation());
  }

  @Test
  void indexThatARestoredJoinerOffersAgainAfterItsDeletionIsAdoptedAsDeleted() {
    var beforeAdoption = west.getState();
    exchangeCatalogs(home, west);
    ByteString ends =
        ByteString.copyFrom(HighWaterMarks.EMPTY.raise(new Branch(1, 1L << 50), 2).toBytes());
    home.report(
        home.getShard("orders"),
        ShardReport.newBuilder()
            .setTailRecovered("west")
            .setReportRound(MemberReports.getRound(home.getState().cluster(), "west"))
            .setJoinedEnds(ends));
    home.deleteIndex("orders");
    west.restoreState(beforeAdoption);
    IndexInfo.Builder offered = west.getIndex("orders").toBuilder();
    offered.getOriginBuilder().setClusterUuid("second-offer");
    west.update(
        transaction -> {
          transaction.putIndex(offered.build());
          transaction.updateCluster(
              cluster -> cluster.getCatalogBuilder().putSeenVersions("second-offer", 1));
        });

    exchangeCatalogs(home, west);

    assertThat(home.getIndex("orders").getDeletedEndsMap()).containsExactly(Map.entry(0, ends));
    home.reportTailRecovered("orders", "west");
    home.report(home.getShard("orders"), ShardReport.newBuilder().setWrittenAfterDeletion(false));
    exchangeCatalogs(home, west);
    assertThat(home.getState().indices()).doesNotContainKey(offeredUuid);
    assertThat(west.getState().indices()).doesNotContainKey(offeredUuid);
  }

  private IndexInfo mergeIntoEast(ControllerFixture... holders) {
    east.promote(3);
    east.create("orders");
    for (ControllerFixture holder : holders) {
      exchangeCatalogs(east, holder);
    }
    assertThat(east.getIndex("orders").getMergedUuidsList()).containsExactly(offeredUuid);
    return east.getState().indices().get(offeredUuid);
  }
}
