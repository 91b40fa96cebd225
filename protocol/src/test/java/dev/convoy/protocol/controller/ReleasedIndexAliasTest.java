package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static dev.convoy.protocol.controller.DeletedMergeTargetTest.recoverTail;
import static dev.convoy.protocol.controller.TwoClusterTestCase.addAlias;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.Unfollow;
import dev.convoy.protocol.controller.following.CatalogExport;
import dev.convoy.protocol.controller.merge.CatalogAdoption;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * East has hidden home's index in its own. West has promoted an unfollowed copy of home's, and
 * adopted east's under a recovered name.
 */
class ReleasedIndexAliasTest {
  private final ControllerFixture home = new ControllerFixture("home", 3, "east", "west");
  private final ControllerFixture east = new ControllerFixture("east", 3, "home", "west");
  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");
  private long targetUuid;
  private long hiddenUuid;

  @BeforeEach
  void adoptIndexOfHome() {
    home.create("other");
    east.follow(home, "*");
    home.create("orders");
    addAlias(home, "sales", "orders");
    hiddenUuid = home.getIndex("orders").getUuid();
    west.follow(home, "*");
    west.execute(Command.newBuilder().setUnfollow(Unfollow.newBuilder().addIndexUuids(hiddenUuid)));
    east.promote(2);
    east.create("orders");
    targetUuid = east.getIndex("orders").getUuid();
    west.promote(3);
    west.adopt(east);
    east.promote(4);
    exchangeCatalogs(east, home);
    assertThat(east.getIndex("orders").getMergedUuidsList()).containsExactly(hiddenUuid);
  }

  @Test
  void unjoinedIndexKeepsItsAlias() {
    exchangeCatalogs(east, home, west);

    assertThat(listAliasTargets(east)).containsExactly("orders", getReleasedName(east));
  }

  @Test
  void releaseWaitsForARunningJoinAndThenOmitsTheAlias() {
    recoverTail(east, hiddenUuid, "home");
    exchangeCatalogs(east, home, west);
    assertThat(east.getIndex("orders").getMergedUuidsList()).containsExactly(hiddenUuid);
    assertThat(
            requireNonNull(east.getState().shards().get(new ShardId(hiddenUuid, 0)))
                .getTailSourcesList())
        .allMatch(source -> source.getTransportAddress().isEmpty());

    finishJoin();
    exchangeCatalogs(east, home, west);

    assertThat(listAliasTargets(east))
        .containsExactly("orders")
        .doesNotContain(getReleasedName(east));
  }

  @Test
  void nextLeaderOmitsTheAliasWhileItRepeatsTheJoin() {
    recoverTail(east, hiddenUuid, "home");
    finishJoin();
    exchangeCatalogs(east, home);

    home.promote(5);
    exchangeCatalogs(home, east, west);

    assertThat(listAliasTargets(home))
        .containsExactly("orders")
        .doesNotContain(getReleasedName(home));
  }

  @Test
  void leaderThatMissedTheReleaseKeepsTheTargetInTheAlias() {
    recoverTail(east, hiddenUuid, "home");
    finishJoin();
    exchangeCatalogs(east, home);
    exchangeCatalogs(east, west);
    // A changed setting puts the index into the first step of east's report.
    east.putIndexSetting(getReleasedName(east), IndexSettings.FIELD_LIMIT, "500");

    home.promote(5);
    east.enterEpochOf(home);
    home.update(
        transaction ->
            CatalogAdoption.applyChanges(
                transaction, CatalogExport.exportChanges(east.getState(), Map.of())));
    exchangeCatalogs(home, east, west);

    assertThat(listAliasTargets(home))
        .containsExactly("orders")
        .doesNotContain(getReleasedName(home));
  }

  private void finishJoin() {
    east.getShard("orders").getTailSourcesList().stream()
        .filter(source -> source.getIndexUuid() == hiddenUuid)
        .forEach(source -> recoverTail(east, targetUuid, source.getCluster()));
  }

  private String getReleasedName(ControllerFixture cluster) {
    return requireNonNull(cluster.getState().indices().get(hiddenUuid)).getName();
  }

  private static List<String> listAliasTargets(ControllerFixture cluster) {
    return CatalogChanges.listAliasTargets(cluster.getState(), "sales");
  }
}
