package dev.convoy.system.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ConsoleTest {
  private static final String STALE_STREAM = "events-outdated";
  private static final int MISSED_EVENT_COUNT = 5;

  @RegisterExtension final TestCluster cluster = new TestCluster(2, 1);

  @BeforeEach
  void writeEvents() {
    ApiAssertions.putStreamTemplate(cluster.getClient("home"), "events");
    List.of("events-first", "events-second").forEach(this::writeEvent);
    cluster.waitUntilConverged("events-*");
  }

  @Test
  void regionsEndpointReportsTheRemoteLeaderUntilItIsKilled() {
    RestClient east = cluster.getClient("east");
    TestCluster.waitUntilAsserted(
        () -> {
          writeEvent("events-first");
          JsonNode regions = east.get("/_regions").path("regions");
          assertThat(regions.findValuesAsString("name")).containsExactly("east", "home");
          assertThat(regions.findValuesAsString("writable")).containsExactly("false", "true");
          assertThat(regions)
              .allSatisfy(
                  region -> {
                    assertThat(region.at("/copies/started").asInt()).isEqualTo(2);
                    assertThat(region.path("operations_per_second").asInt(0)).isPositive();
                    assertThat(region.has("staleness_ms")).isTrue();
                  });
        });

    cluster.getControl().kill("home");
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(east.get("/_regions").findValuesAsString("reachable"))
                .containsExactly("true", "false"));
  }

  @Test
  void consoleWorksInABrowser(@TempDir Path directory) throws Exception {
    Optional<Path> browser =
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry, "chromium"))
            .filter(Files::isExecutable)
            .findFirst();
    assumeTrue(browser.isPresent(), "install chromium");
    assumeTrue(
        Files.exists(Path.of("node-clients/node_modules/playwright-core")),
        "run npm install in node-clients");
    Path output = directory.resolve("output.log");
    createStaleStream();

    Process process =
        new ProcessBuilder(
                "node",
                "node-clients/exercise-console.js",
                browser.get().toString(),
                cluster.getClient("east").baseUrl())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    process.waitFor(Duration.ofMinutes(5));
    process.destroy();

    assertThat(process.waitFor()).as("%s", Files.readString(output)).isZero();
  }

  @Test
  void staleFollowerReportsItsLagToTheStoredCommit() {
    createStaleStream();

    JsonNode shard =
        cluster.getClient("east").get("/" + STALE_STREAM + "/_ccr/stats").at("/indices/0/shards/0");
    assertThat(shard.required("leader_global_checkpoint").asInt()).isEqualTo(MISSED_EVENT_COUNT);
    assertThat(shard.required("lag_operations").asInt()).isEqualTo(MISSED_EVENT_COUNT);
    assertThat(cluster.getClient("home").get("/_ccr/stats").required("lag_operations").asInt())
        .isEqualTo(MISSED_EVENT_COUNT);
  }

  /** East's lease expires, and it cannot reach the store from which it would rebuild. */
  private void createStaleStream() {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    String path = "/" + STALE_STREAM;
    Map<String, String> event = Map.of("@timestamp", "2027-01-04T00:00:00Z", "message", "missed");
    home.post(path + "/_doc", event);
    home.put(path + "/_settings", Map.of("index.retention_lease.period", "1s"));
    cluster.waitUntilConverged(STALE_STREAM);
    // A lease that is recorded after the pause would be taken for one that has expired.
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(home.get(path + "/_checkpoints").findValuesAsString("retention_leases"))
                .containsOnly("1"));
    east.post(path + "/_ccr/pause_follow", null);
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(home.get(path + "/_checkpoints").findValuesAsString("retention_leases"))
                .containsOnly("0"));
    for (int count = 0; count < MISSED_EVENT_COUNT; count++) {
      home.post(path + "/_doc", event);
    }
    TestCluster.waitUntilAsserted(
        () -> {
          home.post(path + "/_flush", null);
          assertThat(home.get(path + "/_checkpoints").findValue("stored_checkpoint").asInt())
              .isEqualTo(MISSED_EVENT_COUNT);
        });
    cluster.getControl().partition("east", "home-store");
    east.post(path + "/_ccr/resume_follow", null);
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(east.get(path + "/_ccr/stats").findValuesAsString("state"))
                .containsExactly("stale"));
  }

  private void writeEvent(String stream) {
    cluster
        .getClient("home")
        .post(
            "/" + stream + "/_doc",
            Map.of(
                "@timestamp",
                "2027-01-04T00:00:00Z",
                "message",
                "<img src=x> pallet",
                "serial",
                9_007_199_254_740_993L));
  }
}
