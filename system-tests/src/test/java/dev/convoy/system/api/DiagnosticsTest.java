package dev.convoy.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

class DiagnosticsTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(2, 3);

  @Test
  void explainsAMissingCopyAndAnUnreachableFollower() {
    RestClient home = cluster.getClient("home");
    home.put("/events", null);
    home.get("/_cluster/health?wait_for_status=green");
    ApiAssertions.assertError(
        home.send("GET", "/_cluster/allocation/explain", null), 400, "every copy has started");
    assertThat(home.get("/_nodes/stats").path("nodes")).hasSize(3);
    assertThat(home.get("/_nodes/_local/stats").path("nodes")).hasSize(1);

    cluster.getControl().kill("home-2");
    cluster.getControl().kill("east");

    TestCluster.waitUntilAsserted(
        () -> {
          JsonNode explained = home.get("/_cluster/allocation/explain");
          assertThat(explained.path("index").asString()).isEqualTo("events");
          assertThat(explained.path("node_allocation_decisions").findValuesAsString("explanation"))
              .containsExactly(
                  "the node already has a copy", "the node already has a copy", "the node is down");
        });
    JsonNode lag = home.get("/_ccr/stats");
    assertThat(lag.path("lag_millis").isNull()).isTrue();
    assertThat(lag.at("/followers/0/status").asString()).isEqualTo("unreachable");
  }

  @Test
  void listsAndCancelsASearch() {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    home.post("/events/_doc", "{}");
    cluster.waitUntilConverged("events");
    east.post("/events/_ccr/pause_follow", null);
    east.put(
        "/_cluster/settings", "{\"persistent\":{\"cluster.search.slow_log.threshold\":\"0ms\"}}");
    String checkpoint = home.post("/events/_doc", "{}").path("_checkpoint").asString();
    var search =
        CompletableFuture.supplyAsync(
            () ->
                east.send(
                    "GET",
                    "/events/_search?q=pallet&timeout=5m&min_checkpoint=" + checkpoint,
                    null));
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(
                    east.get("/_tasks?detailed&actions=*search").findValuesAsString("description"))
                .containsExactly("indices[events], source[pallet]"));
    String id = east.get("/_tasks").findValue("tasks").propertyNames().iterator().next();

    east.post("/_tasks/" + id + "/_cancel", null);

    assertThat(search.join().body()).contains("cancelled");
    assertThat(east.get("/_tasks").path("nodes")).isEmpty();
    ApiAssertions.assertError(east.send("POST", "/_tasks/" + id + "/_cancel", null), 404, id);
  }
}
