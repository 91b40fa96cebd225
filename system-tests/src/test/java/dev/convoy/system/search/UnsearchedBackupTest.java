package dev.convoy.system.search;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.bench.workload.Workload;
import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** A leader's backups write only the history until they are searched or promoted. */
class UnsearchedBackupTest {
  private static final int EVENT_COUNT = 20_000;
  private static final String SEARCH =
      """
      {"query":{"term":{"event_type":"scan"}},"sort":[{"@timestamp":"desc"}],
       "track_total_hits":true,"aggs":{"statuses":{"terms":{"field":"status"}}}}""";

  @RegisterExtension final TestCluster cluster = new TestCluster(1, 3);

  @Test
  void backupsAnswerLikeTheirPrimaryAfterItsLoss() throws IOException {
    Workload workload = Workload.createFreight(1, 1, 1000);
    RestClient home = cluster.getClient("home");
    home.put(
        "/_index_template/freight",
        workload.formatIndexTemplate(Map.of("index.number_of_shards", "1")));
    home.put("/_data_stream/freight-000", null);
    cluster.waitUntilGreen("home");
    home.post("/_bulk?refresh=true", workload.encodeBulk(0, EVENT_COUNT));
    home.post("/_flush", null);
    List<String> nodes = cluster.listCopyNodes("home", "freight-*");
    long primaryBytes = sumSegmentBytes(nodes.getFirst());
    for (String backup : nodes.subList(1, 3)) {
      assertThat(sumSegmentBytes(backup)).isBetween(1L, primaryBytes * 2 / 3);
    }
    JsonNode expected = home.post("/freight-000/_search?preference=_primary", SEARCH);
    assertThat(expected.at("/hits/total/value").asInt()).isGreaterThan(EVENT_COUNT / 4);

    cluster.getControl().kill(nodes.getFirst());
    for (String backup : nodes.subList(1, 3)) {
      waitUntilAsserted(
          () -> {
            JsonNode actual = cluster.getClient(backup).post("/freight-000/_search", SEARCH);
            assertThat(actual.get("hits")).isEqualTo(expected.get("hits"));
            assertThat(actual.get("aggregations")).isEqualTo(expected.get("aggregations"));
            assertThat(sumSegmentBytes(backup)).isGreaterThan(primaryBytes * 9 / 10);
          });
    }
  }

  private long sumSegmentBytes(String node) throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory(node))) {
      return files
          .filter(file -> file.toString().endsWith(".segment"))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }
}
