package dev.convoy.system.failover;

import static dev.convoy.system.failover.Events.waitUntilCounted;
import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.TestCluster;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Creates with client ids in 400 streams, retried across a manual promotion without a group. */
class RetriedCreateTest {
  private static final int STREAM_COUNT = 400;

  @RegisterExtension final TestCluster cluster = new TestCluster(2, 3);

  @Test
  void everyIdIsStoredOncePerStream() {
    LocalCluster control = cluster.getControl();
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    Events.putTemplate(home);
    assertThat(createInEveryStream(home, "replicated")).containsOnly(201);
    waitUntilCounted(east, "events-*", STREAM_COUNT);
    control.partition("home", "east");
    assertThat(createInEveryStream(home, "unretried", "early", "racing", "late")).containsOnly(201);
    control.kill("home");

    long startNanos = System.nanoTime();
    east.post("/_failover/promote", null);
    assertThat(createInEveryStream(east, "early")).containsOnly(201);
    System.out.printf(
        "MEASURED every stream acknowledged a write %d ms after the promotion request%n",
        Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    assertThat(createInEveryStream(east, "replicated", "early")).containsOnly(409);

    control.start("home");
    control.heal();
    waitUntilAsserted(
        () -> assertThat(home.get("/_failover").required("leader").asString()).isEqualTo("east"));
    assertThat(createInEveryStream(east, "racing")).isSubsetOf(201, 409);
    waitUntilCounted(east, "events-*", 5 * STREAM_COUNT);
    assertThat(createInEveryStream(east, "replicated", "early", "racing", "late"))
        .containsOnly(409);

    cluster.waitUntilConverged("events-*");
    for (RestClient client : List.of(home, east)) {
      for (String id : List.of("replicated", "unretried", "early", "racing", "late")) {
        assertThat(client.get("/events-*/_count?q=token:" + id).required("count").asInt())
            .as("%s at %s", id, client)
            .isEqualTo(STREAM_COUNT);
      }
      assertThat(client.send("GET", "/convoy-conflicts/_count", null).status()).isEqualTo(404);
    }
  }

  /** Sends one bulk and returns the status of each item. */
  private static List<Integer> createInEveryStream(RestClient client, String... ids) {
    var body = new StringBuilder();
    for (String id : ids) {
      for (int stream = 0; stream < STREAM_COUNT; stream++) {
        body.append(
            """
            {"create":{"_index":"events-%d","_id":"%s"}}
            {"@timestamp":1,"token":"%s"}
            """
                .formatted(stream, id, id));
      }
    }
    JsonNode items = client.post("/_bulk", body.toString()).required("items");
    return items.valueStream().map(item -> item.requiredAt("/create/status").asInt()).toList();
  }
}
