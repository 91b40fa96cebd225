package dev.convoy.system.failover;

import static dev.convoy.system.failover.Events.listBackingIndices;
import static dev.convoy.system.failover.Events.waitUntilCounted;
import static dev.convoy.system.failover.Events.writeEvents;
import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** The rules of docs/catalog.md, on a failover group of three regions with one node each. */
@Execution(ExecutionMode.CONCURRENT)
class CatalogFailoverTest {
  private static final String TEMPLATE =
      """
      {"index_patterns": ["events-*"], "data_stream": {}, "template": {"aliases": {"all-events": {}}}}
      """;

  @RegisterExtension final TestCluster cluster = new TestCluster(3, 1);

  private LocalCluster control;
  private RestClient home;
  private RestClient east;
  private RestClient west;

  @BeforeEach
  void writeAtHome() {
    control = cluster.getControl();
    home = cluster.getClient("home");
    east = cluster.getClient("east");
    west = cluster.getClient("west");
    home.put("/_index_template/events", TEMPLATE);
    writeEvents(home, "events-a", 10);
    writeEvents(home, "events-deleted", 5);
    home.put("/orders/_doc/1", "{}");
    waitUntilCountedEverywhere("all-events,orders", 16);
  }

  @Test
  void electedRegionMergesTheChangesThatOnlyTheOthersHold() {
    home.put("/_ilm/policy/keep", formatPolicy("1h"));
    waitUntilAsserted(() -> east.get("/_ilm/policy/keep"));
    control.partition("home", "east");
    home.put("/_ilm/policy/keep", formatPolicy("365d"));
    assertThat(home.send("DELETE", "/_data_stream/events-deleted", null).status()).isEqualTo(200);
    control.partition("home", "west");
    assertThat(home.send("DELETE", "/orders", null).status()).isEqualTo(503);

    waitUntilAsserted(() -> east.get("/_failover/writable"));
    assertThat(east.get("/_ilm/policy/keep").toString()).contains("365d");
    east.put("/orders/_doc/2", "{}");
    control.heal();

    waitUntilCountedEverywhere("orders", 2);
    for (RestClient client : List.of(home, east, west)) {
      assertThat(client.send("GET", "/_data_stream/events-deleted", null).status()).isEqualTo(404);
    }
  }

  @Test
  void mergedPolicyDeletesNothingUntilItIsPutAgain() {
    home.put("/_ilm/policy/keep", formatPolicy("365d"));
    home.put("/orders/_settings", Map.of("index.lifecycle.name", "keep"));
    waitUntilAsserted(() -> assertThat(east.get("/orders/_settings").toString()).contains("keep"));
    control.partition("home", "east");
    home.put("/_ilm/policy/keep", formatPolicy("1d"));
    control.kill("home");

    waitUntilAsserted(() -> east.get("/_failover/writable"));

    waitUntilAsserted(
        () -> assertThat(west.get("/_cluster/health").toString()).contains("[orders] is held"));
    assertThat(east.get("/*/_ilm/explain?only_errors=true").required("indices").propertyNames())
        .containsExactly("orders");
    waitUntilAsserted(() -> east.put("/_ilm/policy/keep", formatPolicy("1ms")));
    waitUntilAsserted(() -> assertThat(west.send("GET", "/orders", null).status()).isEqualTo(404));
  }

  @Test
  void writeAfterForcedPromotionVoidsDeletionThatTheMajorityApplied() {
    control.partition("east", "home");
    control.partition("east", "west");
    home.delete("/orders");

    east.post("/_failover/promote?force=true", null);
    waitUntilAsserted(() -> east.get("/_failover/writable"));
    east.put("/orders/_doc/2", "{}");
    control.heal();

    waitUntilCountedEverywhere("orders", 2);
  }

  @Test
  void tailsJoinTheirAliasesMergeByIdAndStayDeleted() {
    east.put("/events-a/_settings", Map.of("index.number_of_search_replicas", 2));
    control.partition("home", "east");
    control.partition("home", "west");
    writeEvents(home, "events-b", 7);
    home.post("/events-deleted/_rollover", null);
    writeEvents(home, "events-deleted", 5);
    home.put("/orders/_mapping", Map.of("dynamic", "strict"));
    home.put("/hourly/_doc/1", "{}");
    home.put("/hourly/_doc/2", "{}");

    waitUntilAsserted(() -> east.get("/_failover/writable"));
    assertThat(east.send("DELETE", "/_data_stream/events-deleted", null).status()).isEqualTo(200);
    east.put("/hourly/_doc/2", "{}");
    east.put("/hourly/_doc/3", "{}");
    control.heal();

    waitUntilCountedEverywhere("all-events", 17);
    waitUntilCountedEverywhere("events-*", 17);
    waitUntilCountedEverywhere("hourly*", 3);
    assertThat(west.get("/orders/_mapping").findPath("dynamic").asString()).isEqualTo("strict");
    assertThat(List.of(home, east, west))
        .map(CatalogFailoverTest::getSearchReplicaCount)
        .containsExactly(0, 2, 0);
  }

  @Test
  void rebuiltRegionHandsOverWhatItStoredBeforeJoining() throws IOException {
    JsonNode settings = west.get("/_cluster/settings?flat_settings=true").required("persistent");
    control.kill("west");
    Path dataDirectory = cluster.getDataDirectory("west-0");
    Files.move(dataDirectory, dataDirectory.resolveSibling("west-0-old"));
    control.start("west");
    waitUntilAsserted(() -> west.put("/_index_template/events", TEMPLATE));
    writeEvents(west, "events-a", 3);
    west.put("/orders/_doc/1", "{}");
    assertThat(west.send("DELETE", "/orders/_doc/1", null).status()).isEqualTo(200);
    west.put("/orders/_doc/2", "{}");

    west.put("/_cluster/settings", Map.of("persistent", settings));
    west.put(
        "/_ccr/auto_follow/home", Map.of("remote_cluster", "home", "leader_index_patterns", "*"));
    west.put("/_failover/group", Map.of("clusters", cluster.listRegions()));

    waitUntilCountedEverywhere("events-a", 13);
    waitUntilCountedEverywhere("orders*", 2);
  }

  private static int getSearchReplicaCount(RestClient client) {
    String writeIndex = listBackingIndices(client, "events-a").getLast();
    return client
        .get("/" + writeIndex + "/_settings")
        .findPath("number_of_search_replicas")
        .asInt(0);
  }

  private static String formatPolicy(String minAge) {
    return """
    {"policy": {"phases": {"delete": {"min_age": "%s", "actions": {"delete": {}}}}}}
    """
        .formatted(minAge);
  }

  private void waitUntilCountedEverywhere(String target, int expectedCount) {
    List.of(home, east, west).forEach(client -> waitUntilCounted(client, target, expectedCount));
  }
}
