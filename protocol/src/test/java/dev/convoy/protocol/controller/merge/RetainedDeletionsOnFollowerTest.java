package dev.convoy.protocol.controller.merge;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.TwoClusterTestCase;
import dev.convoy.protocol.controller.following.CatalogMirror;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Members;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Home deletes an index while east is partitioned, and then follows west. */
class RetainedDeletionsOnFollowerTest extends TwoClusterTestCase {
  private final ControllerFixture west = new ControllerFixture("west", 3, "home");
  private long uuid;

  @BeforeEach
  void deleteIndexAndFollowWest() {
    home.update(Completeness::trackLineage);
    home.create("orders");
    uuid = home.getIndex("orders").getUuid();
    east.follow(home, "*");
    west.follow(home, "*");
    home.update(transaction -> Members.updateMember(transaction, "east", member -> member));
    west.update(transaction -> Members.updateMember(transaction, "east", member -> member));
    home.deleteIndex("orders");
    west.mirror(home);
    west.promote(2);
    exchangeCatalogs(west, home);
    home.advance(Duration.ofSeconds(1));
  }

  @Test
  void copiesStayUntilTheThirdClusterHasMirroredTheDeletion() {
    assertThat(home.getState().listDeletedIndices())
        .extracting(IndexInfo::getUuid)
        .containsExactly(uuid);

    int knownVersion = west.listStates().size() - 1;
    east.enterEpochOf(west);
    west.update(transaction -> CatalogAdoption.apply(transaction, east.exportCatalog(0, "west")));
    assertThat(west.getState().cluster().getFailover().getUnadoptedClustersList())
        .doesNotContain("east");
    home.update(
        transaction -> CatalogMirror.apply(transaction, west.exportCatalog(knownVersion, "home")));
    assertThat(home.getState().indices()).containsKey(uuid);

    exchangeCatalogs(west, home, east);

    assertThat(home.getState().indices()).doesNotContainKey(uuid);
  }

  @Test
  void unfollowedCopyThatTheLeaderAdoptsLaterReplacesTheRetainedOne() {
    long createdVersion = home.getState().shards().get(new ShardId(uuid, 0)).getCreatedVersion();
    east.execute(Command.newBuilder().setUnfollow(Unfollow.newBuilder().addIndexUuids(uuid)));
    east.promote(3);
    west.promote(4);
    exchangeCatalogs(west, home);
    assertThat(home.getState().listDeletedIndices()).hasSize(1);

    int knownVersion = west.listStates().size() - 1;
    west.adopt(east);
    home.update(
        transaction -> CatalogMirror.apply(transaction, west.exportCatalog(knownVersion, "home")));

    assertThat(home.getShard("orders").getCreatedVersion()).isGreaterThan(createdVersion);
  }

  @Test
  void thirdClusterThatLeadsNextAwaitsTheTail() {
    east.promote(3);

    exchangeCatalogs(east, home, west);

    assertThat(east.getShard("orders").getTailSourcesList())
        .anyMatch(
            source ->
                source.getCluster().equals("home") && !source.getTransportAddress().isEmpty());
  }
}
