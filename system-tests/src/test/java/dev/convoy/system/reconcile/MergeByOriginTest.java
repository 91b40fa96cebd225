package dev.convoy.system.reconcile;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Home and east both write while they are cut off, and east is the later leader. */
class MergeByOriginTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(2, 1);

  private RestClient home;
  private RestClient east;

  @BeforeEach
  void createClients() {
    home = cluster.getClient("home");
    east = cluster.getClient("east");
  }

  @Test
  void laterWritesAndDeletesSurviveATailAndADeleteErasesItsConflict() {
    home.put("/orders/_doc/updated", "{\"value\":\"initial\",\"other\":0}");
    home.put("/orders/_doc/replaced", "{\"value\":\"initial\"}");
    cluster.waitUntilConverged("orders");
    cluster.getControl().partition("home", "east");
    JsonNode homeVersion = home.put("/orders/_doc/replaced", "{\"value\":\"by home\"}");
    home.post("/orders/_update/updated", "{\"doc\":{\"value\":\"updated by home\"}}");
    home.put("/orders/_doc/deleted", "{\"value\":\"deleted\"}");
    east.post("/_failover/promote", null);
    JsonNode eastVersion = east.put("/orders/_doc/replaced", "{\"value\":\"initial\"}");
    east.post("/orders/_update/updated", "{\"doc\":{\"other\":1}}");
    assertThat(new Documents(east, "orders").sendBulk("delete", List.of("deleted")))
        .containsExactly(404);

    cluster.getControl().heal();

    assertThat(eastVersion.required("_seq_no")).isEqualTo(homeVersion.required("_seq_no"));
    assertThat(eastVersion.required("_primary_term").asLong())
        .isGreaterThan(homeVersion.required("_primary_term").asLong())
        .isLessThan(1L << 53);
    for (RestClient client : List.of(east, home)) {
      new Documents(client, "orders").waitUntilContains("*", "initial", "updated by home");
      assertThat(client.get("/orders/_doc/updated").at("/_source/other").asInt()).isOne();
    }
    var conflicts = new Documents(home, "convoy-conflicts");
    conflicts.waitUntilHits("*", hit -> hit.at("/_source/id").asString(), "replaced");
    east.delete("/orders/_doc/replaced");
    conflicts.waitUntilContains("*");
  }

  @Test
  void tailMergesAfterBothLeadersCompactedBeyondTheFork() {
    home.put("/orders", Map.of("settings", Map.of("index.retention_lease.period", "1s")));
    new Documents(home, "orders")
        .writeAll("index", "kept=kept", "deleted=deleted", "replaced=initial");
    cluster.waitUntilConverged("orders");
    cluster.getControl().kill("east");
    new Documents(home, "orders").writeAll("index", "tail=tail", "replaced=by home");
    home.delete("/orders/_doc/deleted");
    waitUntilErased(home, "orders");
    cluster.getControl().kill("home");
    cluster.getControl().start("east");
    waitUntilAsserted(() -> east.post("/_failover/promote", null));
    waitUntilAsserted(() -> new Documents(east, "orders").writeAll("index", "replaced=by east"));
    waitUntilErased(east, "orders");

    cluster.getControl().start("home");

    for (RestClient client : List.of(east, home)) {
      new Documents(client, "orders").waitUntilContains("*", "kept", "tail", "by east");
    }
    cluster.waitUntilConverged("orders");
  }

  @Test
  void formerLeaderRollsBackOntoItsSealedFilesAndGoesOnErasing() {
    new Documents(home, "orders")
        .writeAll("index", "kept=kept", "replaced=initial", "replaced=second");
    cluster.waitUntilConverged("orders");
    waitUntilErased(home, "orders");
    cluster.waitUntilConverged("orders");
    cluster.getControl().partition("home", "east");
    new Documents(home, "orders").writeAll("index", "tail=tail");
    east.post("/_failover/promote", null);
    new Documents(east, "orders").writeAll("index", "replaced=by east");
    cluster.getControl().heal();

    new Documents(home, "orders").waitUntilContains("*", "kept", "tail", "by east");
    waitUntilErased(east, "orders");
    waitUntilErased(home, "orders");
  }

  @Test
  void deleteAlsoRemovesTheDocumentFromAHiddenIndex() {
    home.put("/other", null);
    cluster.waitUntilConverged("other");
    cluster.getControl().partition("home", "east");
    new Documents(home, "orders").writeAll("index", "deleted=deleted", "kept=kept");
    east.post("/_failover/promote", null);
    new Documents(east, "orders").writeAll("index", "own=own");
    cluster.getControl().heal();
    new Documents(home, "orders").waitUntilContains("*", "deleted", "kept", "own");

    east.delete("/orders/_doc/deleted");

    waitUntilAsserted(
        () -> assertThat(east.get("/orders/_erasure").findValues("hidden")).isNotEmpty());
    waitUntilErased(east, "orders");
    new Documents(home, "orders").waitUntilContains("*", "kept", "own");
  }

  private static void waitUntilErased(RestClient client, String index) {
    waitUntilAsserted(
        () -> {
          client.post("/" + index + "/_forcemerge", null);
          assertThat(client.get("/" + index + "/_erasure").required("shards")).isEmpty();
        });
  }

  @Test
  void tailIsIndexedUnderTheLeadersFieldType() {
    home.put("/parcels", "{\"settings\":{\"number_of_shards\":4}}");
    cluster.waitUntilConverged("parcels");
    cluster.getControl().partition("home", "east");
    IntStream.range(0, 12).forEach(id -> home.put("/parcels/_doc/" + id, "{\"weight\":5.5}"));
    east.post("/_failover/promote", null);
    east.put("/parcels/_doc/east", "{\"weight\":5}");

    cluster.getControl().heal();

    String query = "{\"query\":{\"range\":{\"weight\":{\"gte\":5,\"lte\":6}}}}";
    // The leader's type truncates the fractions, so reads of the field are incomplete.
    waitUntilAsserted(
        () -> {
          JsonNode response = east.post("/parcels/_count", query);
          assertThat(response.required("count").asInt()).isEqualTo(13);
          assertThat(response.requiredAt("/_freshness/incomplete").asBoolean()).isTrue();
          assertThat(east.post("/parcels/_count?max_staleness=5s", null).required("count").asInt())
              .isEqualTo(13);
        });
    assertThatThrownBy(() -> east.post("/parcels/_count?max_staleness=5s", query))
        .hasMessageContaining("could not index values of [weight]");

    east.post("/_failover/accept_loss?unindexed_values=true", null);

    for (RestClient client : List.of(east, home)) {
      waitUntilAsserted(
          () ->
              assertThat(
                      client
                          .post("/parcels/_count?max_staleness=5s", query)
                          .required("count")
                          .asInt())
                  .isEqualTo(13));
    }
  }
}
