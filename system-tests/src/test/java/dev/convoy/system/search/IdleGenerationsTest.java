package dev.convoy.system.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Each shard has one copy, so every coordinator sends sets of idle shards to the other nodes. */
final class IdleGenerationsTest {
  private static final int GENERATION_COUNT = 12;
  private static final String LOOKUP =
      "{\"size\":2,\"sort\":{\"@timestamp\":\"desc\"},\"query\":{\"term\":{\"tag\":\"%s\"}}}";

  @RegisterExtension static final TestCluster cluster = new TestCluster(1, 3);

  @Test
  void lookupSeesEachChangeOfAnIdleGenerationAndFailsWithoutItsNode() throws Exception {
    RestClient client = cluster.getClient("home-0");
    client.put(
        "/_index_template/events",
        """
        {"index_patterns":["events"],"data_stream":{},"template":{
        "settings":{"number_of_shards":3,"number_of_replicas":0},
        "mappings":{"properties":{"tag":{"type":"keyword"}}}}}""");
    List<String> indexNames = new ArrayList<>();
    for (int hour = 0; hour < GENERATION_COUNT; hour++) {
      String event = "{\"@timestamp\":\"2027-01-01T%02d:00:00Z\",\"tag\":\"red\"}".formatted(hour);
      indexNames.add(client.put("/events/_create/" + hour, event).get("_index").asString());
      client.post("/events/_rollover", null);
    }
    client.post("/events/_flush", null);
    for (String node : cluster.listNodes("home")) {
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(cluster.getClient(node).send("GET", "/metrics", null).body())
                  .containsPattern("convoy_term_directory_uncovered_copies\\S* 0"));
    }
    assertMatchCount(GENERATION_COUNT, "");

    JsonNode deletion = client.delete("/%s/_doc/1".formatted(indexNames.get(1)));
    assertMatchCount(
        GENERATION_COUNT - 1, "min_checkpoint=" + deletion.get("_checkpoint").asString());
    client.delete("/%s/_doc/2".formatted(indexNames.get(2)));
    assertMatchCount(GENERATION_COUNT - 2, "max_staleness=0");
    client.delete("/" + indexNames.getFirst());
    assertMatchCount(GENERATION_COUNT - 3, "max_staleness=0");

    cluster.getControl().kill("home-2");
    assertThat(client.send("POST", "/events/_search", LOOKUP.formatted("absent")).status())
        .isEqualTo(503);
  }

  private static void assertMatchCount(int expectedCount, String parameters) {
    for (String node : cluster.listNodes("home")) {
      JsonNode response =
          cluster.getClient(node).post("/ev*/_search?" + parameters, LOOKUP.formatted("red"));
      assertThat(response.at("/hits/total/value").asInt()).as(node).isEqualTo(expectedCount);
    }
  }
}
