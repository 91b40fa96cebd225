package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.cli.client.RestClient;
import dev.convoy.model.Json;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

class TrafficAccountingTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(3, 3);

  @Test
  void nodesCountTheSameBytesAsTheEmulator() {
    Workload workload = Workload.createFreight(1, 4, 1000);
    RestClient home = cluster.getClient("home");
    home.put("/_index_template/freight", workload.formatIndexTemplate(Map.of()));
    for (int firstEvent = 0; firstEvent < 50_000; firstEvent += 1000) {
      JsonNode response = home.post("/_bulk", workload.encodeBulk(firstEvent, 1000));
      assertThat(response.required("errors").asBoolean()).isFalse();
    }
    cluster.waitUntilConverged("freight-*");
    home.post("/_flush", null);

    for (String field : List.of("cross_zone_bytes", "cross_region_bytes", "object_store_bytes")) {
      // Retried because the two sides cannot be read at the same instant.
      waitUntilAsserted(() -> assertCountsAgree(field));
    }
  }

  private void assertCountsAgree(String field) {
    long expected =
        Json.MAPPER.valueToTree(cluster.getControl().getTraffic()).required(field).asLong();
    long actual =
        cluster.listRegions().stream()
            .mapToLong(
                region -> cluster.getClient(region).get("/_traffic").required(field).asLong())
            .sum();
    assertThat(actual).as(field).isGreaterThan(1_000_000).isCloseTo(expected, withinPercentage(2));
    System.out.printf("MEASURED %s: nodes %d, emulator %d%n", field, actual, expected);
  }
}
