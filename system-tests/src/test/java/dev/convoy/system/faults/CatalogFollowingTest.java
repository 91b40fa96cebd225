package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class CatalogFollowingTest extends FaultScenario {
  CatalogFollowingTest() {
    super(2, 1);
  }

  @Test
  void followerKeepsItsHistoryUntilARestoredLeaderHasMergedIt() throws Exception {
    writeDocuments("shared", 100);
    cluster.waitUntilConverged("parcels");
    Path snapshot = snapshotDisk("home-0");
    writeDocuments("abandoned", 100);
    cluster.waitUntilConverged("parcels");
    RestClient east = cluster.getClient("east");
    east.post("/parcels/_ccr/pause_follow", null);
    DiskFaults.killAndDeleteRestoreEvidence(cluster, "home");
    restoreDisk("home-0", snapshot);
    cluster.waitUntilGreen("home");
    writeDocuments("replacement", 200);

    east.post("/parcels/_ccr/resume_follow", null);
    Set<List<String>> observed = new HashSet<>();
    List<String> expected = List.of("replacement", "abandoned", "shared");
    waitUntilAsserted(
        () -> {
          JsonNode response =
              east.post(
                  "/parcels/_search",
                  "{\"size\":0,\"aggs\":{\"a\":{\"terms\":{\"field\":\"branch.keyword\"}}}}");
          observed.add(response.findValuesAsString("key"));
          assertThat(observed).contains(expected);
        });
    assertThat(observed).isSubsetOf(List.of(List.of("abandoned", "shared"), expected));
    cluster.waitUntilConverged("parcels");
    assertThat(east.get("/parcels/_count").required("count").asInt()).isEqualTo(400);
  }

  @Test
  void followerMirrorsTheIndicesThatARestoredLeaderCreatesUnderReusedVersions() throws Exception {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    createStream();
    Path snapshot = snapshotDisk("home-0");
    advanceCatalogVersion(20);
    waitUntilAsserted(() -> east.get("/_index_template/filler-19"));
    // The follower must not see the leader before it has reused the versions.
    control.partition("home", "east");

    DiskFaults.killAndDeleteRestoreEvidence(cluster, "home");
    restoreDisk("home-0", snapshot);
    cluster.waitUntilGreen("home");
    home.post("/events/_rollover", null);
    home.post("/events/_doc", Map.of("@timestamp", 2));
    long acknowledgedNanos = System.nanoTime();
    advanceCatalogVersion(40);
    control.heal();

    List<Integer> freshCounts = new ArrayList<>();
    waitUntilAsserted(
        () -> {
          long ageMillis = Duration.ofNanos(System.nanoTime() - acknowledgedNanos).toMillis();
          String path = "/events/_count?max_staleness=" + ageMillis + "ms";
          freshCounts.add(east.get(path).required("count").asInt());
        });
    assertThat(freshCounts).containsExactly(2);
  }

  @Test
  void followerBecomesFreshWhileARestoredLeadersCatalogVersionIsLower() throws Exception {
    RestClient home = cluster.getClient("home");
    createStream();
    Path snapshot = snapshotDisk("home-0");
    advanceCatalogVersion(100);
    home.post("/events/_rollover", null);
    home.post("/events/_doc", Map.of("@timestamp", 2));
    waitForFreshCount("east", "events", 2);

    DiskFaults.killAndDeleteRestoreEvidence(cluster, "home");
    restoreDisk("home-0", snapshot);

    waitUntilAsserted(() -> home.get("/_index_template/filler-99"));
    waitUntilAsserted(() -> home.get("/_failover/writable"));
    home.post("/events/_doc", Map.of("@timestamp", 3));
    waitForFreshCount("east", "events", 3);
  }

  @Test
  void failoverAfterARestoreKeepsTheWritesOfBothHistories() throws Exception {
    RestClient home = cluster.getClient("home");
    createStream();
    writeDocuments("shared", 100);
    Path snapshot = snapshotDisk("home-0");
    advanceCatalogVersion(50);
    writeDocuments("abandoned", 100);
    home.post("/events/_doc", Map.of("@timestamp", 2));
    home.post("/events/_doc", Map.of("@timestamp", 3));
    waitUntilAsserted(() -> cluster.getClient("east").get("/_index_template/filler-49"));
    cluster.waitUntilConverged("parcels,events");

    control.partition("home", "east");
    DiskFaults.killAndDeleteRestoreEvidence(cluster, "home");
    restoreDisk("home-0", snapshot);
    cluster.waitUntilGreen("home");
    // One log becomes longer than the follower's, one stays shorter, and one is new.
    writeDocuments("replacement", 200);
    home.post("/events/_doc", Map.of("@timestamp", 4));
    home.post("/invoices/_doc", Map.of("amount", 1));
    cluster.getClient("east").post("/_failover/promote", null);
    control.heal();

    // A restored leader cannot prove that it holds every write of its epoch.
    RestClient east = cluster.getClient("east");
    waitUntilAsserted(
        () ->
            assertThat(east.get("/parcels,events,invoices/_count").required("count").asInt())
                .isEqualTo(400 + 4 + 1));
    assertThat(east.get("/parcels/_count").requiredAt("/_freshness/incomplete").asBoolean())
        .isTrue();
    east.post("/_failover/accept_loss", null);
    for (String region : List.of("east", "home")) {
      waitForFreshCount(region, "parcels,events,invoices", 400 + 4 + 1);
    }
  }

  @Test
  void resumeThatRacesAMirroredRolloverLeavesNoIndexPaused() {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    createStream();
    for (int delayMillis = 0; delayMillis < 80; delayMillis++) {
      east.post("/events/_ccr/pause_follow", null);
      String newIndex = home.post("/events/_rollover", null).required("new_index").asString();
      LockSupport.parkNanos(Duration.ofMillis(delayMillis).toNanos());
      east.post("/events/_ccr/resume_follow", null);
      waitUntilAsserted(() -> east.get("/" + newIndex + "/_settings"));
      assertThat(east.get("/events/_ccr/stats").findValuesAsString("status"))
          .containsOnly("active");
    }
  }

  @Test
  void crossRegionBytesOfAChangeDoNotGrowWithTheCatalog() {
    long smallCatalogBytes = measureIndexCreation("first", 20);
    measureIndexCreation("filler", 400);
    assertThat(measureIndexCreation("last", 20)).isLessThan(3 * smallCatalogBytes);
  }

  /** Large incompressible mappings make the heartbeats during the measurement negligible. */
  private long measureIndexCreation(String prefix, int indexCount) {
    long bytesBefore = control.getTraffic().crossRegionBytes();
    Random random = new Random(prefix.hashCode());
    for (int i = 0; i < indexCount; i++) {
      String padding = new BigInteger(40_000, random).toString(32);
      cluster
          .getClient("home")
          .put(
              "/" + prefix + "-" + i,
              Map.of("mappings", Map.of("_meta", Map.of("padding", padding))));
    }
    cluster.waitUntilConverged(prefix + "-*");
    return control.getTraffic().crossRegionBytes() - bytesBefore;
  }

  private void waitForFreshCount(String region, String target, int expectedCount) {
    RestClient client = cluster.getClient(region);
    String path = "/" + target + "/_count?max_staleness=2s";
    waitUntilAsserted(
        () -> assertThat(client.get(path).required("count").asInt()).isEqualTo(expectedCount));
  }

  private void createStream() {
    RestClient home = cluster.getClient("home");
    home.put(
        "/_index_template/events", Map.of("index_patterns", "events", "data_stream", Map.of()));
    home.post("/events/_doc", Map.of("@timestamp", 1));
    cluster.waitUntilConverged("events");
  }

  private void advanceCatalogVersion(int changeCount) {
    for (int i = 0; i < changeCount; i++) {
      cluster
          .getClient("home")
          .put("/_index_template/filler-" + i, Map.of("index_patterns", "filler-" + i));
    }
  }

  private void writeDocuments(String branch, int count) {
    String body = "{\"index\":{}}\n{\"branch\":\"%s\"}\n".formatted(branch).repeat(count);
    assertThat(
            cluster.getClient("home").post("/parcels/_bulk", body).required("errors").asBoolean())
        .isFalse();
  }
}
