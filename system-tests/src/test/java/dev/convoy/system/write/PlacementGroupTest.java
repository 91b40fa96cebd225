package dev.convoy.system.write;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

@Timeout(value = 10, unit = TimeUnit.MINUTES)
class PlacementGroupTest {
  private static final int GROUP_COUNT = 12;
  private static final int STREAM_COUNT = 3 * GROUP_COUNT;

  @RegisterExtension final TestCluster cluster = new TestCluster(1, 6);

  private int acknowledgedCount;

  @Test
  void groupKeepsOnePrimaryPerBulkThroughAFailureAndAnOverload() {
    RestClient client = cluster.getClient("home-0");
    client.put("/_index_template/events", "{\"index_patterns\":[\"events-*\"],\"data_stream\":{}}");
    IntStream.range(0, STREAM_COUNT)
        .forEach(number -> client.put("/_data_stream/events-" + number, null));
    waitUntilAsserted(() -> assertOnePrimaryPerGroup(client));

    cluster.getControl().kill("home-4");
    waitUntilAsserted(() -> assertOnePrimaryPerGroup(client));
    cluster.getControl().start("home-4");

    client.put(
        "/_cluster/settings",
        Map.of("persistent", Map.of("cluster.rollover.target_shard_write_rate", 1)));
    waitUntilAsserted(
        () -> {
          assertOnePrimaryPerGroup(client);
          assertThat(client.get("/_data_stream/events-*").required("data_streams"))
              .allMatch(stream -> stream.required("generation").asInt() > 1);
        });
    waitUntilAsserted(() -> assertOnePrimaryPerGroup(client));
    assertThat(client.get("/events-0/_settings").findValuesAsString("number_of_shards"))
        .anyMatch(count -> Integer.parseInt(count) > 1);
    waitUntilAsserted(
        () ->
            assertThat(client.get("/events-*/_count").required("count").asInt())
                .isEqualTo(acknowledgedCount));
  }

  /** New streams join the groups in turn. */
  private void assertOnePrimaryPerGroup(RestClient client) {
    double before = readPrimaryRequestCount(client);
    for (int group = 0; group < GROUP_COUNT; group++) {
      String body =
          IntStream.iterate(group, number -> number < STREAM_COUNT, number -> number + GROUP_COUNT)
              .mapToObj("{\"create\":{\"_index\":\"events-%d\"}}\n{\"@timestamp\":1}\n"::formatted)
              .collect(Collectors.joining())
              .repeat(50);
      List<JsonNode> statuses = client.post("/_bulk", body).findValues("status");
      acknowledgedCount += (int) statuses.stream().filter(status -> status.asInt() == 201).count();
    }
    assertThat(readPrimaryRequestCount(client) - before).isEqualTo(GROUP_COUNT);
  }

  private static double readPrimaryRequestCount(RestClient client) {
    return client
        .send("GET", "/metrics", null)
        .body()
        .lines()
        .filter(line -> line.startsWith("convoy_bulk_primary_requests_total"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
