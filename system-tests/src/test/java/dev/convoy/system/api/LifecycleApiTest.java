package dev.convoy.system.api;

import static dev.convoy.system.api.ApiAssertions.assertError;
import static dev.convoy.system.api.ApiAssertions.putStreamTemplate;
import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Deletions, and the health of policies and stores. The tests share one cluster's health. */
@Execution(ExecutionMode.SAME_THREAD)
class LifecycleApiTest {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(2, 1);

  private final RestClient home = CLUSTER.getClient("home");

  @Test
  void wildcardDeletionNeedsTheSettingHonorsExclusionsAndIsLoggedInEveryRegion() {
    putStreamTemplate(home, "trips-");
    home.put("/_data_stream/trips-oslo", null);
    home.put("/_data_stream/trips-audit", null);
    CLUSTER.waitUntilConverged("trips-oslo");
    String path = "/_data_stream/trips-*,-trips-audit*";
    assertError(home.send("DELETE", path, null), 400, "action.destructive_requires_name");

    home.put(
        "/_cluster/settings",
        Map.of("persistent", Map.of("action.destructive_requires_name", false)));
    assertThat(home.send("DELETE", path, null).status()).isEqualTo(200);

    assertThat(
            home.get("/_data_stream/trips-*")
                .path("data_streams")
                .valueStream()
                .map(stream -> stream.path("name").asString()))
        .containsExactly("trips-audit");
    for (String node : CLUSTER.listRunningNodes()) {
      waitUntilAsserted(
          () ->
              assertThat(CLUSTER.getDataDirectory(node).resolveSibling("output.log"))
                  .content()
                  .contains(
                      "deleted data stream [trips-oslo]", "deleted index [.ds-trips-oslo-000001"));
    }
  }

  @Test
  void missingPolicyShowsUntilItExists() {
    home.put(
        "/_index_template/freight",
        Map.of(
            "index_patterns",
            "freight",
            "data_stream",
            Map.of(),
            "template",
            Map.of("settings", Map.of("lifecycle.name", "late"))));
    home.put("/_data_stream/freight", null);

    waitUntilProblemIsListed(home, "lifecycle policy [late]");
    assertThat(home.get("/_data_stream/freight").at("/data_streams/0/status").asString())
        .isEqualTo("YELLOW");
    assertThat(home.get("/freight/_ilm/explain?only_errors").findPath("reason").asString())
        .contains("does not exist");

    home.put("/_ilm/policy/late", Map.of("policy", Map.of("phases", Map.of())));
    CLUSTER.waitUntilGreen("home");
    assertThat(home.get("/freight/_ilm/explain?only_errors").path("indices")).isEmpty();
  }

  @Test
  void retentionPausesAfterARestartWithoutTheFollowerUntilThePolicyIsPutAgain() {
    String policy = "{\"policy\":{\"phases\":{\"delete\":{\"actions\":{\"delete\":{}}}}}}";
    List<String> names = List.of("paused", "resumed");
    names.forEach(name -> home.put("/_ilm/policy/" + name, policy));
    CLUSTER.getControl().stop("east-0");
    CLUSTER.getControl().stop("home-0");
    CLUSTER.getControl().start("home-0");
    for (String name : names) {
      waitUntilAsserted(
          () -> home.put("/" + name, Map.of("settings", Map.of("lifecycle.name", name))));
    }

    home.put("/_ilm/policy/resumed", policy);

    waitUntilAsserted(() -> assertThat(home.send("GET", "/resumed", null).status()).isEqualTo(404));
    assertThat(home.send("GET", "/paused", null).status()).isEqualTo(200);
    assertThat(home.send("GET", "/metrics", null).body())
        .containsPattern("convoy_retention_paused_policies\\{.*} 1");

    CLUSTER.getControl().start("east-0");
    waitUntilAsserted(() -> assertThat(home.send("GET", "/paused", null).status()).isEqualTo(404));
  }

  @Test
  void rolloverByRequestChecksTheAge() {
    putStreamTemplate(home, "aging");
    home.put("/_data_stream/aging", null);
    waitUntilAsserted(() -> assertThat(rollOverAtAge("1s")).isTrue());
    assertThat(rollOverAtAge("1h")).isFalse();
  }

  @Test
  void failingStoreShowsUntilItIsBack() {
    CLUSTER.getControl().kill("home-store");
    home.put("/uploads/_doc/1", Map.of());
    home.post("/uploads/_flush", null);

    waitUntilProblemIsListed(home, "the object store of cluster [home] is failing");
    assertThat(home.send("GET", "/metrics", null).body())
        .containsPattern("convoy_store_failed_requests_total\\{.*store=\"home\".*} [1-9]");

    CLUSTER.getControl().start("home-store");
    CLUSTER.waitUntilGreen("home");
  }

  @Test
  void missingRemoteStoreShows() throws IOException {
    Path file = CLUSTER.getDataDirectory("east-0").resolveSibling("node.yaml");
    String configuration = Files.readString(file);
    String withoutHome = configuration.replaceFirst("(remote_stores\\W+)home", "$1other");
    restartFollower(file, withoutHome);
    waitUntilProblemIsListed(CLUSTER.getClient("east"), "lacks the clusters [home]");

    restartFollower(file, configuration);
    CLUSTER.waitUntilGreen("east");
  }

  private static void restartFollower(Path configurationFile, String configuration)
      throws IOException {
    CLUSTER.getControl().stop("east-0");
    Files.writeString(configurationFile, configuration);
    CLUSTER.getControl().start("east-0");
  }

  private boolean rollOverAtAge(String maxAge) {
    return home.post("/aging/_rollover", Map.of("conditions", Map.of("max_age", maxAge)))
        .path("rolled_over")
        .asBoolean();
  }

  private static void waitUntilProblemIsListed(RestClient client, String expectedReason) {
    waitUntilAsserted(
        () -> {
          JsonNode health = client.get("/_cluster/health");
          assertThat(health.path("status").asString()).isEqualTo("yellow");
          assertThat(health.path("problems").toString()).contains(expectedReason);
        });
  }
}
