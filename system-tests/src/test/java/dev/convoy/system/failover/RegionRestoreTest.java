package dev.convoy.system.failover;

import static dev.convoy.system.failover.Events.waitUntilCounted;
import static dev.convoy.system.failover.Events.writeEvent;
import static dev.convoy.system.failover.Events.writeEvents;
import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.faults.DiskFaults;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Whole regions of a failover group return from a backup or empty. Each has one node. */
@Execution(ExecutionMode.CONCURRENT)
class RegionRestoreTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(3, 1);

  private LocalCluster control;
  private RestClient home;
  private RestClient east;
  private RestClient west;

  @BeforeEach
  void putTemplate() {
    control = cluster.getControl();
    home = cluster.getClient("home");
    east = cluster.getClient("east");
    west = cluster.getClient("west");
    Events.putTemplate(home);
  }

  @Test
  void restoredVoterGivesTheDeposedLeaderNoLeaseBesideItsSuccessor() throws IOException {
    writeEvents(home, "events-a", 1);
    waitUntilCounted(west, "events-a", 1);
    backUpNode("west-0");
    control.kill("home-0");
    waitUntilAsserted(() -> east.get("/_failover/writable"));
    writeEvents(east, "events-b", 50);

    control.partition("home", "east");
    control.partition("east", "west");
    restoreNode("west-0");
    control.start("west-0");
    control.start("home-0");

    waitUntilAsserted(() -> home.get("/_failover/writable"));
    assertThat(east.send("GET", "/_failover/writable", null).status()).isEqualTo(503);
    writeEvents(home, "events-a", 1);
    assertRefused(home, "/events-*/_count?max_staleness=0");
    control.heal();
    List.of(home, east, west).forEach(client -> waitUntilCounted(client, "events-*", 52));
  }

  @Test
  void emptyBootOfTheFormerLeaderNeitherProvesItsEpochNorDiscardsItsTail() throws IOException {
    waitUntilAsserted(() -> east.get("/_index_template/events"));
    isolateHome();
    writeEvents(home, "events-a", 99);
    String token = writeEvent(home, "events-a");
    control.kill("home-0");
    Files.move(cluster.getDataDirectory("home-0"), getBackupDirectory("home-0"));
    control.heal();
    control.start("home-0");

    // East is promoted without any index.
    waitUntilAsserted(() -> east.get("/_failover/writable"));
    assertRefused(east, "/events-*/_count?max_staleness=0");
    assertThat(east.send("GET", "/orders/_doc/1", null).body()).contains("\"incomplete\":true");
    writeEvents(east, "events-a", 1);
    assertRefused(east, "/events-a/_count?timeout=1s&min_checkpoint=" + token);

    restoreNode("home-0");
    control.start("home-0");
    List.of(home, east, west).forEach(client -> waitUntilCounted(client, "events-a", 101));
    west.get("/events-a/_count?min_checkpoint=" + token);
  }

  @Test
  void formerLeaderFromABackupTakesANewUuidAndProvesNothing() throws IOException {
    writeEvents(home, "events-a", 100);
    String uuid = home.get("/").required("cluster_uuid").asString();
    backUpNode("home-0");
    writeEvents(home, "events-a", 100);
    waitUntilCounted(east, "events-a", 200);
    isolateHome();
    String lostToken = writeEvent(home, "events-a");
    restoreNode("home-0");
    control.start("home-0");
    waitUntilAsserted(() -> east.get("/_failover/writable"));

    control.heal();
    waitUntilAsserted(
        () -> assertThat(home.get("/").required("cluster_uuid").asString()).isNotEqualTo(uuid));
    cluster.waitUntilConverged("events-a");
    waitUntilAsserted(
        () -> assertThat(east.get("/_failover").required("unreconciled_shards")).isEmpty());
    assertThat(east.get("/_failover").at("/unproven_epochs/0/cluster_uuid").asString())
        .isEqualTo(uuid);
    assertRefused(east, "/events-a/_count?max_staleness=1h");

    east.post("/_failover/accept_loss", null);
    List.of(home, east, west).forEach(client -> waitUntilCounted(client, "events-a", 200));
    assertRefused(east, "/events-a/_count?timeout=1s&min_checkpoint=" + lostToken);
    // The data directory still belongs to the cluster.
    control.kill("home-0");
    control.start("home-0");
    waitUntilCounted(home, "events-a", 200);
  }

  @Test
  void restoredLeaderGetsItsWritesBackFromItsFollowers() throws IOException {
    writeEvents(home, "events-a", 100);
    backUpNode("home-0");
    writeEvents(home, "events-a", 100);
    writeEvents(home, "events-b", 100);
    waitUntilCounted(west, "events-*", 300);

    restoreNode("home-0");
    control.start("home-0");
    waitUntilAsserted(
        () ->
            assertThat(List.of(home, east))
                .anyMatch(client -> client.get("/_failover").path("writable").asBoolean()));
    writeEvents(home, "events-a", 1);

    String path = "/events-*/_count?max_staleness=2s&allow_incomplete=true";
    for (RestClient client : List.of(home, east, west)) {
      waitUntilAsserted(
          () -> assertThat(client.get(path).required("count").asInt()).isEqualTo(301));
    }
  }

  @Test
  void oneAcceptedLossOutlastsRestartsWhileARegionStaysDark() {
    writeEvents(home, "events-a", 1);
    waitUntilCounted(east, "events-a", 1);
    control.kill("home");
    waitUntilAsserted(() -> east.get("/_failover/writable"));
    assertThat(east.send("GET", "/metrics", null).body())
        .containsPattern("convoy_failover_incomplete\\{.*} 1");

    east.post("/_failover/accept_loss", null);
    assertThat(east.get("/_failover").required("excluded_members"))
        .map(JsonNode::asString)
        .containsExactly("home");
    List.of("east-0", "west-0").forEach(control::kill);
    List.of("east-0", "west-0").forEach(control::start);

    waitUntilAsserted(() -> east.get("/_failover/writable"));
    writeEvents(east, "events-a", 1);
    List.of(east, west).forEach(client -> waitUntilCounted(client, "events-a", 2));
  }

  private static void assertRefused(RestClient client, String path) {
    RestClient.Response response = client.send("GET", path, null);
    assertThat(response.body()).contains("stale_follower_exception");
    assertThat(response.status()).isEqualTo(503);
  }

  private void isolateHome() {
    control.partition("home", "east");
    control.partition("home", "west");
  }

  /** Takes a snapshot within the current boot, so that no later boot reveals the restore. */
  private void backUpNode(String node) throws IOException {
    control.pause(node);
    DiskFaults.copyDirectory(cluster.getDataDirectory(node), getBackupDirectory(node));
    control.resume(node);
  }

  /** Leaves the node stopped. */
  private void restoreNode(String node) throws IOException {
    control.kill(node);
    DiskFaults.restoreSnapshot(getBackupDirectory(node), cluster.getDataDirectory(node));
  }

  private Path getBackupDirectory(String node) {
    return control.getDirectory().resolve(node + "-backup");
  }
}
