package dev.convoy.protocol.controller;

import static dev.convoy.protocol.controller.CatalogExchangeFixture.exchangeCatalogs;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.merge.CatalogChanges;
import dev.convoy.protocol.controller.settings.IndexSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** East has its own {@code plain}, and is the only holder of home's changes to the one west has. */
class SkippedChangesTest extends TwoClusterTestCase {
  private static final String SETTING = "index.max_result_window";

  private final ControllerFixture west = new ControllerFixture("west", 3, "home", "east");
  private long uuid;

  @BeforeEach
  void changeSkippedIndex() {
    east.putSetting("cluster.remote.west.seeds", "west:9300");
    east.follow(home, "events-*");
    east.create("plain");
    putPolicy(home, "long", 1000);
    putPolicy(home, "short", 1);
    createIndex(home, "plain", IndexSettings.LIFECYCLE_NAME, "short");
    uuid = home.getIndex("plain").getUuid();
    addAlias(home, "former", "plain");
    west.follow(home, "*");

    addAlias(home, "current", "plain");
    Command.Builder removal = Command.newBuilder();
    removal
        .getUpdateAliasesBuilder()
        .addChangesBuilder()
        .setAlias("former")
        .setTarget("plain")
        .setRemove(true);
    home.execute(removal);
    home.putIndexSetting("plain", SETTING, "12345");
    home.putIndexSetting("plain", IndexSettings.LIFECYCLE_NAME, "long");
    east.mirror(home);
  }

  @Test
  void promotedHolderAppliesThemAtTheAdoption() {
    east.promote(2);
    exchangeCatalogs(east, west);

    assertChangesApplied(west);
    assertThat(east.getIndex("plain").getSettingsMap()).doesNotContainKey(SETTING);
  }

  @Test
  void leaderWithTheIndexTakesThemFromTheHolder() {
    west.promote(2);
    exchangeCatalogs(west, east);

    assertChangesApplied(west);
  }

  @Test
  void laterLeaderTakesThemFromThePromotedHolder() {
    east.promote(2);
    west.promote(3);
    exchangeCatalogs(west, east);

    assertChangesApplied(west);
  }

  @Test
  void laterChangeWins() {
    west.promote(2);
    west.putIndexSetting("plain", SETTING, "777");
    exchangeCatalogs(west, east);

    assertThat(west.getIndex("plain").getSettingsMap()).containsEntry(SETTING, "777");
  }

  private void assertChangesApplied(ControllerFixture cluster) {
    IndexInfo index = requireNonNull(cluster.getState().findIndex(uuid));
    assertThat(index.getSettingsMap())
        .containsEntry(SETTING, "12345")
        .containsEntry(IndexSettings.LIFECYCLE_NAME, "long");
    assertThat(CatalogChanges.listAliasTargets(cluster.getState(), "current"))
        .containsExactly(index.getName());
    assertThat(CatalogChanges.listAliasTargets(cluster.getState(), "former")).isEmpty();
    assertThat(cluster.getState().changes().keySet()).noneMatch(key -> key.startsWith("SKIPPED/"));
  }
}
