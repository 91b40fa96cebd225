package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.emulator.LinkConditions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** No node acts on a catalog that lacks an acknowledged change. */
class CatalogLeaseTest extends FaultScenario {
  private RestClient leader;
  private String otherNode;
  private RestClient other;

  CatalogLeaseTest() {
    super(1, 3);
  }

  @BeforeEach
  void findRaftLeader() {
    cluster.waitUntilGreen("home");
    String controller =
        cluster.getClient("home").get("/_failover").required("controller").asString();
    otherNode = controller.equals("home-2") ? "home-1" : "home-2";
    leader = cluster.getClient(controller);
    other = cluster.getClient(otherNode);
  }

  @Test
  void laggingNodeHasEveryAcknowledgedChange() {
    control.setLink(
        otherNode, "home", LinkConditions.DEFAULT.withRoundTrip(Duration.ofMillis(400)));

    leader.put("/mapped", Map.of());
    leader.put("/mapped/_mapping", Map.of("properties", Map.of("tag", Map.of("type", "keyword"))));
    assertThat(other.get("/mapped/_mapping").at("/mapped/mappings/properties").has("tag")).isTrue();

    leader.delete("/mapped");
    other.put("/mapped/_doc/1", Map.of());
    assertThat(leader.get("/mapped/_doc/1").required("found").asBoolean()).isTrue();

    leader.put("/automatic/_doc/1", Map.of());
    other.delete("/automatic?ignore_unavailable=true");
    assertThat(leader.send("GET", "/automatic", null).status()).isEqualTo(404);
  }

  @Test
  void isolatedNodeAnswersNoReadAfterARefreshAndStaysOpenToAnOperator() {
    leader.put("/orders/_doc/1?refresh", Map.of());
    cluster.waitUntilGreen("home");
    control.partition(otherNode, "home");

    assertThat(leader.put("/orders/_doc/2?refresh", Map.of()).has("forced_refresh")).isTrue();

    assertThat(other.send("GET", "/orders/_count", null).status()).isEqualTo(503);
    assertThat(other.send("GET", "/_cluster/controllers", null).status()).isEqualTo(200);
    control.heal();
    RestClient.Response firstAnswer =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> other.send("GET", "/orders/_count", null), RestClient.Response::isSuccessful);
    assertThat(firstAnswer.parseJson().required("count").asInt()).isEqualTo(2);
  }

  @Test
  void nodeWithoutControllersAnswersOnlyReadsThatAllowIncompleteResults() {
    leader.put("/orders/_doc/1?refresh", Map.of());
    cluster.waitUntilGreen("home");
    killNodesExcept(otherNode);
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> other.send("GET", "/orders/_count", null).status() == 503);

    JsonNode response = other.get("/orders/_search?allow_incomplete=true");
    assertThat(response.at("/hits/total/value").asInt()).isEqualTo(1);
    assertThat(response.at("/_freshness/incomplete").asBoolean()).isTrue();
    assertThat(response.at("/_freshness/staleness_ms").asLong())
        .isGreaterThan(Duration.ofDays(365).toMillis());
    for (String query : List.of("", "?allow_incomplete=true&max_staleness=1h")) {
      assertThat(other.send("GET", "/orders/_search" + query, null).status()).isEqualTo(503);
    }
  }

  @Test
  void catTablesShowTheRaftLeaderOnlyWhileItGrantsLeases() {
    waitUntilAsserted(
        () -> {
          String controller = other.get("/_cluster/controllers").path("leader").asString();
          assertThat(listCatRows("nodes?h=name,node.role,node.roles,cluster_manager"))
              .hasSize(3)
              .allMatch(row -> row.contains(" dm cluster_manager,data "))
              .filteredOn(row -> row.endsWith("*"))
              .containsExactly(controller + " dm cluster_manager,data *");
          assertThat(listCatRows("health?h=discovered_cluster_manager")).containsExactly("true");
        });

    killNodesExcept(otherNode);

    waitUntilAsserted(
        () ->
            assertThat(listCatRows("health?h=discovered_cluster_manager"))
                .containsExactly("false"));
    assertThat(listCatRows("nodes?h=cluster_manager")).containsExactly("-", "-", "-");
  }

  private List<String> listCatRows(String tableAndQuery) {
    return other
        .send("GET", "/_cat/" + tableAndQuery, null)
        .body()
        .lines()
        .map(String::strip)
        .toList();
  }

  private void killNodesExcept(String survivor) {
    IntStream.range(0, 3)
        .mapToObj(number -> "home-" + number)
        .filter(node -> !node.equals(survivor))
        .forEach(control::kill);
  }

  @Test
  void oneOfConcurrentCreationsOfAKeySucceeds() {
    Map<String, Object> key =
        Map.of(
            "name",
            "shipper",
            "indices",
            List.of(Map.of("names", List.of("*"), "privileges", List.of("read"))));
    List<CompletableFuture<Integer>> statuses =
        IntStream.range(0, 16)
            .mapToObj(
                _ ->
                    CompletableFuture.supplyAsync(
                        () -> other.send("POST", "/_security/api_key", key).status(),
                        Thread::startVirtualThread))
            .toList();

    assertThat(statuses).map(CompletableFuture::join).containsOnlyOnce(200).containsOnly(200, 400);
  }
}
