package dev.convoy.system.failover;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

class ControllerMembershipTest {
  private static final String BULK = "{\"index\":{}}\n{\"weight\":1}\n".repeat(30);

  @RegisterExtension final TestCluster cluster = new TestCluster(1, 4);

  @Test
  void healthIsYellowUntilADeadControllerIsReplaced() {
    RestClient client = cluster.getClient("home-0");
    client.put(
        "/orders?wait_for_active_shards=all",
        "{\"settings\": {\"number_of_shards\": 4, \"number_of_replicas\": 1}}");
    cluster.getControl().kill("home-2");
    assertThat(client.post("/orders/_bulk", BULK).required("errors").asBoolean()).isFalse();
    waitUntilAsserted(() -> client.post("/_nodes/home-2/_remove", null));
    waitUntilAsserted(() -> client.get("/_cluster/health/orders?wait_for_status=green"));
    waitForProblem(client, "[home-2] do not replicate");
    client.delete("/_cluster/controllers/home-2");
    waitForProblem(client, "even number");

    restartAsController("home-3");
    waitForProblem(client, "not among the Raft members");
    client.put("/_cluster/controllers/home-3", null);
    cluster.waitUntilGreen("home-0");
    cluster.getControl().kill("home-1");
    client.put("/after-failure", null);

    cluster.getControl().stop("home-3");
    cluster.getControl().start("home-3");
    client.put("/after-clean-restart", null);

    cluster.getControl().kill("home-3");
    cluster.getControl().start("home-3");
    RestClient restarted = cluster.getClient("home-3");
    assertThat(restarted.get("/_cluster/controllers").toString())
        .contains("abstains until 1 of the controllers [home-1]");
    assertThat(client.get("/_cluster/health").required("status").asString()).isEqualTo("red");
    assertThat(client.send("GET", "/_failover/writable", null).status()).isEqualTo(503);
    String trustPath = "/_cluster/controllers/_trust_local_log";
    assertThat(restarted.send("POST", trustPath, null).status()).isEqualTo(400);
    restarted.post(trustPath + "?accept_data_loss=true", null);
    client.put("/after-repair", null);
  }

  private void restartAsController(String node) {
    Path file = cluster.getDataDirectory(node).resolveSibling("node.yaml");
    JsonNode config = YAMLMapper.shared().readTree(file);
    config
        .withArrayProperty("controllers")
        .addObject()
        .put("name", node)
        .put("address", "127.0.0.1:" + config.at("/transport/port").asInt());
    YAMLMapper.shared().writeValue(file, config);
    cluster.getControl().stop(node);
    cluster.getControl().start(node);
  }

  private static void waitForProblem(RestClient client, String expectedReason) {
    waitUntilAsserted(
        () -> {
          JsonNode health = client.get("/_cluster/health");
          assertThat(health.required("status").asString()).isEqualTo("yellow");
          assertThat(health.path("problems").toString()).contains(expectedReason);
        });
  }
}
