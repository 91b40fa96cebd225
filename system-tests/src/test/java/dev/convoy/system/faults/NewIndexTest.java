package dev.convoy.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.emulator.LinkConditions;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A client behind a load balancer creates an index through one node and uses it through another.
 */
class NewIndexTest extends FaultScenario {
  NewIndexTest() {
    super(1, 3);
  }

  @Test
  void laggingNodeReportsNoAcknowledgedWriteAsMissing() {
    cluster.waitUntilGreen("home");
    String controller =
        cluster.getClient("home").get("/_failover").required("controller").asString();
    String laggingNode = controller.equals("home-2") ? "home-1" : "home-2";
    RestClient writer = cluster.getClient(controller);
    RestClient lagging = cluster.getClient(laggingNode);
    control.setLink(
        laggingNode, "home", LinkConditions.DEFAULT.withRoundTrip(Duration.ofMillis(400)));
    // Successive indices have their primaries on different nodes.
    for (int i = 0; i < 3; i++) {
      writer.put("/read-" + i + "/_doc/1", Map.of());
      assertThat(lagging.get("/read-" + i + "/_doc/1").required("found").asBoolean()).isTrue();
    }
    for (int i = 0; i < 3; i++) {
      writer.put("/deleted-" + i + "/_doc/1", Map.of());
      assertThat(lagging.delete("/deleted-" + i + "/_doc/1").required("result").asString())
          .isEqualTo("deleted");
    }
    for (int i = 0; i < 6; i++) {
      writer.put("/counted-" + i + "/_doc/1?refresh", Map.of());
      assertThat(lagging.get("/counted-" + i + "/_count").required("count").asInt()).isOne();
    }
    assertThat(lagging.send("GET", "/absent/_count", null).status()).isEqualTo(404);
    assertThat(lagging.send("DELETE", "/absent/_doc/1", null).status()).isEqualTo(404);
  }
}
