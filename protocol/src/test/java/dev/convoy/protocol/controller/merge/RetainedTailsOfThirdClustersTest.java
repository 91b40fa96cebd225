package dev.convoy.protocol.controller.merge;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.state.ShardLeases;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** While a deletion can be voided, every cluster that may have a tail keeps its copies. */
class RetainedTailsOfThirdClustersTest extends TwoClusterTestCase {
  private final ControllerFixture west = new ControllerFixture("west", 3, "home");
  private final List<ControllerFixture> clusters = List.of(home, east, west);
  private long uuid;

  @BeforeEach
  void createSharedIndex() {
    home.update(Completeness::trackLineage);
    home.create("orders");
    uuid = home.getIndex("orders").getUuid();
    east.putSetting("cluster.remote.west.seeds", "west-0:9300");
    east.follow(home, "*");
    west.follow(home, "*");
    for (ControllerFixture cluster : clusters) {
      for (ControllerFixture other : clusters) {
        String name = other.getState().cluster().getName();
        if (!other.equals(cluster)) {
          cluster.update(transaction -> Members.updateMember(transaction, name, member -> member));
        }
      }
    }
  }

  @Test
  void formerLeaderThatMirrorsADeletionKeepsItsTail() {
    deleteOnEastAndMirrorOnHome();
    assertRetainedBy(home);

    west.promote(3);
    exchangeCatalogs(west, home, east);

    assertThat(west.getShard("orders").getTailSourcesList())
        .anyMatch(
            source ->
                source.getCluster().equals("home") && !source.getTransportAddress().isEmpty());
  }

  @Test
  void copiesAreRemovedOnceEveryMemberHasMirroredTheDeletion() {
    deleteOnEastAndMirrorOnHome();

    exchangeCatalogs(east, home, west);

    clusters.forEach(cluster -> assertThat(cluster.getState().indices()).isEmpty());
  }

  @Test
  void leaderThatLacksTheMarkOfADeletionAndMakesNoChangeStillReleasesIt() {
    deleteOnEastAndMirrorOnHome();
    home.putSetting("cluster.remote.west.seeds", "west-0:9300");
    home.promote(3);
    home.update(
        transaction -> {
          IndexInfo.Builder retained = transaction.getIndex(uuid).toBuilder();
          retained.getRetainedDeletionBuilder().getOriginBuilder().setVersion(1_000);
          transaction.putIndex(retained.build());
        });

    exchangeCatalogs(home, east, west);

    clusters.forEach(cluster -> assertThat(cluster.getState().indices()).isEmpty());
  }

  @Test
  void followerRemovesItsCopiesAfterTheLeasePeriod() {
    long periodMillis = ShardLeases.getLeasePeriodMillis(home.getIndex("orders"));
    deleteOnEastAndMirrorOnHome();

    home.advance(Duration.ofMillis(periodMillis));

    assertThat(home.getState().indices()).isEmpty();
  }

  @Test
  void followerWithoutATailRemovesItsCopiesAtOnce() {
    home.deleteIndex("orders");

    exchangeCatalogs(home, east);

    assertRetainedBy(home);
    assertThat(east.getState().indices()).isEmpty();
  }

  @Test
  void authorAndLeaderKeepTheirCopiesWhileAFormerLeaderOfTheGroupIsUnreachable() {
    home.deleteIndex("orders");
    east.promote(2);
    west.promote(3);
    exchangeCatalogs(west, home);
    west.report(west.getShard("orders"), ShardReport.newBuilder().setWrittenAfterDeletion(false));
    exchangeCatalogs(west, home);
    west.update(
        transaction ->
            transaction.updateCluster(
                cluster ->
                    cluster.getFailoverBuilder().addAllGroup(List.of("home", "east", "west"))));

    home.mirror(west);
    west.advance(Duration.ofSeconds(1));

    assertRetainedBy(home);
    assertRetainedBy(west);
  }

  private void deleteOnEastAndMirrorOnHome() {
    east.promote(2);
    east.deleteIndex("orders");
    exchangeCatalogs(east, home);
  }

  private void assertRetainedBy(ControllerFixture cluster) {
    assertThat(cluster.getState().listDeletedIndices())
        .extracting(IndexInfo::getUuid)
        .containsExactly(uuid);
  }
}
