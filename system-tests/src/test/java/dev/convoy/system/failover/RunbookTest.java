package dev.convoy.system.failover;

import static dev.convoy.system.failover.Events.listBackingIndices;
import static dev.convoy.system.failover.Events.waitUntilCounted;
import static dev.convoy.system.failover.Events.writeEvents;
import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The procedures of docs/failover.md, on three regions of one node each. */
@Execution(ExecutionMode.CONCURRENT)
class RunbookTest {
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
    Events.putTemplate(home);
    writeEvents(home, "events-a", 10);
    waitUntilCountedEverywhere("events-a", 10);
  }

  @Test
  void lifecycleContinuesOnTheNewLeaderAndUnfollowedIndicesAreAdopted() {
    home.put(
        "/_ilm/policy/events",
        """
        {"policy": {"phases": {"hot": {"actions": {"rollover": {"max_docs": 100}}}}}}
        """);
    waitUntilAsserted(() -> east.get("/_ilm/policy/events"));
    control.partition("home", "east");
    control.partition("home", "west");
    home.post("/events-a/_rollover", null);
    writeEvents(home, "events-a", 5);
    writeEvents(home, "events-home-only", 7);
    control.kill("home");

    waitUntilAsserted(() -> east.get("/_failover/writable"));
    writeEvents(east, "events-new", 100);
    waitUntilAsserted(() -> assertThat(listBackingIndices(west, "events-new")).hasSize(2));
    assertThat(west.get("/events-new/_mapping").findPath("token").path("type").asString())
        .isEqualTo("keyword");
    assertThat(west.get("/events-a/_count").at("/_freshness/incomplete").asBoolean()).isTrue();
    assertThat(west.send("GET", "/events-a/_count?max_staleness=1h", null).status()).isEqualTo(503);

    control.heal();
    control.start("home");
    waitUntilCountedEverywhere("events-*", 122);
    assertThat(listBackingIndices(home, "events-a"))
        .map(name -> name.replaceFirst("-e2-\\w+$", "-e2"))
        .containsExactly(".ds-events-a-000001", ".ds-events-a-000002", ".ds-events-a-000002-e2");
    home.put(
        "/_cluster/settings", Map.of("persistent", Map.of("cluster.follower_writes", "reject")));
    RestClient.Response refusal = home.send("POST", "/events-a/_doc", "{\"@timestamp\":1}");
    assertThat(refusal.status()).isEqualTo(403);
    assertThat(refusal.body()).contains("east");
  }

  @Test
  void forcedPromotionAndAcceptedLossStillRecoverAReturningLeader() {
    west.post("/events-a/_ccr/pause_follow", null);
    writeEvents(home, "events-a", 5);
    control.kill("home");
    control.kill("east");

    assertThat(west.post("/_failover/promote?force=true", null).required("writable").asBoolean())
        .isTrue();
    writeEvents(west, "events-a", 1);
    west.post("/_failover/accept_loss", null);
    waitUntilCounted(west, "events-a", 11);

    control.start("home");
    control.start("east");
    waitUntilCountedEverywhere("events-a", 16);
    west.put("/_failover/group", Map.of("clusters", cluster.listRegions()));
    assertThat(home.post("/_failover/promote", null).required("writable").asBoolean()).isTrue();
    writeEvents(home, "events-a", 1);
    waitUntilCountedEverywhere("events-a", 17);
  }

  @Test
  void failbackCopiesOnlyTheDifference() {
    writeEvents(home, "events-a", 50_000);
    waitUntilCountedEverywhere("events-a", 50_010);
    control.kill("home");
    waitUntilAsserted(() -> east.get("/_failover/writable"));
    long bytesBeforeWrite = cluster.sumBytesSent("east.*", "west.*");
    writeEvents(east, "events-b", 50_000);
    // Home may have a stream of this name too.
    String path = "/events-b/_count?max_staleness=2s";
    waitUntilAsserted(
        () ->
            assertThat(west.get(path + "&allow_incomplete").required("count").asInt())
                .isEqualTo(50_000));
    assertThat(west.send("GET", path, null).status()).isEqualTo(503);
    long differenceBytes = cluster.sumBytesSent("east.*", "west.*") - bytesBeforeWrite;
    long bytesBeforeFailback = cluster.sumBytesSent("(east|west).*", "home.*");

    control.start("home");
    waitUntilCounted(home, "events-*", 100_010);

    long failbackBytes = cluster.sumBytesSent("(east|west).*", "home.*") - bytesBeforeFailback;
    System.out.printf(
        "MEASURED failback moved %d B for a difference of %d B%n", failbackBytes, differenceBytes);
    assertThat(failbackBytes).isLessThan(differenceBytes * 3 / 2);
  }

  private void waitUntilCountedEverywhere(String target, int expectedCount) {
    List.of(home, east, west).forEach(client -> waitUntilCounted(client, target, expectedCount));
  }
}
