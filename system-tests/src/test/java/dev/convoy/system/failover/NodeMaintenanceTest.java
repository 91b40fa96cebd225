package dev.convoy.system.failover;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.ShardCopy;
import dev.convoy.system.fixture.TestCluster;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeMaintenanceTest {
  private static final int STREAM_COUNT = 12;

  @RegisterExtension final TestCluster cluster = new TestCluster(1, 6);

  @Test
  void copiesSurviveALostMajorityADrainAndARemoval() {
    RestClient client = cluster.getClient("home-0");
    // The template names this policy, and a missing one would keep health yellow.
    client.put("/_ilm/policy/events", Map.of("policy", Map.of("phases", Map.of())));
    Events.putTemplate(client);
    writeToEveryStream(client);

    // Neither node is a controller. The streams that use both must move to take writes.
    cluster.getControl().kill("home-3");
    cluster.getControl().kill("home-4");
    waitUntilAsserted(
        () ->
            assertThat(Events.listBackingIndices(client, "events-*"))
                .hasSizeGreaterThan(STREAM_COUNT));
    writeToEveryStream(client);

    cluster.getControl().start("home-3");
    client.post("/_nodes/home-4/_remove", null);
    // The disk of home-3 could be a snapshot, and home-4 the only holder of the later writes.
    waitUntilAsserted(
        () ->
            assertThat(client.send("GET", "/_cluster/health", null).body())
                .contains("quarantined_copies"));
    client.post("/events-*/_repair?accept_data_loss=true", null);
    client.post("/_nodes/home-5/_drain", null);
    waitUntilAsserted(
        () -> assertThat(client.get("/_nodes/home-5/_drain").required("copies").asInt()).isZero());
    cluster.getControl().kill("home-5");
    writeToEveryStream(client);

    cluster.waitUntilGreen("home-0");
    assertThat(cluster.waitUntilConverged("events-*"))
        .extracting(ShardCopy::node)
        .doesNotContain("home-4", "home-5");
    Events.waitUntilCounted(client, "events-*", 3 * 10 * STREAM_COUNT);
  }

  private static void writeToEveryStream(RestClient client) {
    IntStream.range(0, STREAM_COUNT).forEach(i -> Events.writeEvents(client, "events-" + i, 10));
  }
}
