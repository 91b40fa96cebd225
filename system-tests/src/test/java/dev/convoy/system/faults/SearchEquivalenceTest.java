package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.ShardCopy;
import dev.convoy.system.fixture.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Copies with different segment layouts must give the same answer at the same checkpoint. */
class SearchEquivalenceTest {
  private static final List<String> WORDS =
      List.of("pallet", "crate", "late", "cold", "seal", "door", "dock", "customs", "damaged");
  private static final List<String> SEARCHES =
      List.of(
          """
          {"size": 100, "seq_no_primary_term": true, "version": true}\
          """,
          """
          {"size": 100, "query": {"match": {"note": "late cold seal"}}}\
          """,
          """
          {"from": 40, "size": 60, "query": {"bool": {"must": {"match": {"note": "door"}},
            "should": {"term": {"depot": "depot-3"}}, "filter": {"range": {"weight": {"gt": 20}}}}}}\
          """,
          """
          {"size": 200, "sort": [{"depot": "desc"}]}\
          """,
          """
          {"size": 0, "aggs": {"depots": {"terms": {"field": "depot", "size": 5},
            "aggs": {"weights": {"stats": {"field": "weight"}}}}, "total": {"sum": {"field": "weight"}}}}\
          """);

  @RegisterExtension final TestCluster cluster = new TestCluster(2, 4);
  private final Random random = new Random(1);

  @Test
  void primaryBackupsBootstrappedReplicaAndFollowerAgree() {
    RestClient home = cluster.getClient("home");
    home.put(
        "/parcels",
        """
        {"settings": {"index.number_of_shards": 1}, "mappings": {"properties":
          {"note": {"type": "text"}, "depot": {"type": "keyword"}, "weight": {"type": "double"}}}}
        """);
    cluster.waitUntilConverged("parcels");
    for (int round = 0; round < 6; round++) {
      writeRandomOperations(home);
      cluster.getClient(round % 3 == 0 ? "east" : "home").post("/parcels/_flush", null);
    }
    cluster.getClient("east").post("/parcels/_forcemerge?max_num_segments=1", null);
    List<String> spareNodes = new ArrayList<>(cluster.listNodes("home"));
    spareNodes.removeAll(cluster.listCopyNodes("home", "parcels"));
    String replica = spareNodes.getFirst();
    home.put("/parcels/_settings", Map.of("index.number_of_search_replicas", 1));
    waitUntilAsserted(() -> assertThat(cluster.listCopyNodes("home", "parcels")).contains(replica));
    writeRandomOperations(home);

    List<ShardCopy> copies = cluster.waitUntilConverged("parcels");
    assertThat(copies).hasSizeGreaterThanOrEqualTo(7);
    assertThat(cluster.sumBytesSent("home-store", replica)).isGreaterThan(50_000);
    for (String search : SEARCHES) {
      JsonNode expected = searchCopy(copies.getFirst(), search);
      assertThat(expected.at("/hits/total/value").asInt()).isGreaterThan(100);
      for (ShardCopy copy : copies) {
        assertThat(searchCopy(copy, search)).as("%s on %s", search, copy).isEqualTo(expected);
      }
    }
  }

  private JsonNode searchCopy(ShardCopy copy, String search) {
    String path = "/parcels/_search?preference=_only_nodes:" + copy.node();
    return ((ObjectNode) cluster.getClient(copy.node()).post(path, search))
        .retain("hits", "aggregations");
  }

  private void writeRandomOperations(RestClient client) {
    StringBuilder body = new StringBuilder();
    for (int i = 0; i < 1000; i++) {
      String action = List.of("index", "index", "update", "delete").get(random.nextInt(4));
      body.append("{\"%s\":{\"_id\":\"%d\"}}\n".formatted(action, random.nextInt(2000)));
      String note =
          String.join(
              " ",
              random.ints(random.nextInt(1, 8), 0, WORDS.size()).mapToObj(WORDS::get).toList());
      if (action.equals("index")) {
        body.append(
            "{\"note\":\"%s\",\"depot\":\"depot-%d\",\"weight\":%s}\n"
                .formatted(note, random.nextInt(20), random.nextDouble(100)));
      } else if (action.equals("update")) {
        body.append("{\"doc\":{\"note\":\"%s\"},\"doc_as_upsert\":true}\n".formatted(note));
      }
    }
    assertThat(client.post("/parcels/_bulk", body.toString()).findValues("error")).isEmpty();
  }
}
