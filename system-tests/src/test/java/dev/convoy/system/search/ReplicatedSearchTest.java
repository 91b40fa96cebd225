package dev.convoy.system.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

final class ReplicatedSearchTest {
  @RegisterExtension static final TestCluster cluster = new TestCluster(2, 1);

  @Test
  void deleteByQueryIsFollowedAndCopiesAnswerIdenticallyAfterDifferentMerges() {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    home.put(
        "/events",
        "{\"settings\":{\"number_of_shards\":3},\"mappings\":" + DocumentGenerator.MAPPING + "}");
    cluster.waitUntilConverged("events");
    var documents = new DocumentGenerator(new RandomJson(2));
    for (int bulk = 0; bulk < 3; bulk++) {
      home.post("/events/_bulk?refresh", documents.generateBulk(400, 900));
      home.post("/events/_flush", null);
    }
    int totalCount = home.get("/events/_count").get("count").asInt();
    int dockCount = home.get("/events/_count?q=message:dock").get("count").asInt();

    JsonNode deletion = home.post("/events/_delete_by_query?q=message:dock&scroll_size=50", null);

    assertThat(deletion.get("deleted").asInt()).isEqualTo(dockCount).isGreaterThan(100);
    String checkpoint = "?min_checkpoint=" + deletion.get("_checkpoint").asString();
    assertThat(east.get("/events/_count" + checkpoint).get("count").asInt())
        .isEqualTo(totalCount - dockCount);
    int sealCount = home.get("/events/_count" + checkpoint + "&q=title:seal").get("count").asInt();
    JsonNode forwarded = east.post("/events/_delete_by_query?q=title:seal", null);
    assertThat(forwarded.get("deleted").asInt()).isEqualTo(sealCount).isPositive();
    checkpoint = "?min_checkpoint=" + forwarded.get("_checkpoint").asString();
    for (RestClient client : List.of(home, east)) {
      assertThat(client.get("/events/_count" + checkpoint).get("count").asInt())
          .isEqualTo(totalCount - dockCount - sealCount);
    }
    assertThat(home.send("POST", "/events/_delete_by_query", "{}").status()).isEqualTo(400);

    home.post("/events/_forcemerge?max_num_segments=1", null);
    var searches = new SearchGenerator(2);
    for (int i = 0; i < 500; i++) {
      ObjectNode body = searches.generateSearch(true);
      // Without the unique last sort key, ties must break alike on both copies.
      ((ArrayNode) body.get("sort")).remove(body.get("sort").size() - 1);
      JsonNode expected = home.post("/events/_search", body);
      JsonNode actual = east.post("/events/_search", body);
      for (String section : List.of("hits", "aggregations")) {
        assertThat(actual.path(section))
            .as("%s", body)
            .hasToString(expected.path(section).toString());
      }
    }
  }
}
