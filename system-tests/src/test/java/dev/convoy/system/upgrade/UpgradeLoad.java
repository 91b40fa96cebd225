package dev.convoy.system.upgrade;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/** Sequential requests that must all succeed, and the documents that they must leave. */
final class UpgradeLoad {
  private static final String TARGETS = "events-*,orders";
  private static final int STREAM_COUNT = 3;
  private static final int BULK_SIZE = 2 * STREAM_COUNT + 3;

  /** The {@code serial} field of each live document, by id. */
  private final Map<String, Long> expectedSerials = new TreeMap<>();

  private long nextSerial;
  private int bulkCount;
  private String checkpoint;

  /** Leaves east as the leader, and home cut off with a tail. */
  void createFlushedDataAndUnmergedTail(TestCluster cluster) {
    RestClient home = cluster.getClient("home");
    createIndices(home);
    sendBulks(home, 5);
    cluster.waitUntilConverged("*");
    cluster.listRegions().forEach(region -> cluster.getClient(region).post("/_flush", null));
    sendBulks(home, 5);
    cluster.waitUntilConverged("*");
    cluster.getControl().partition("home", "east");
    cluster.getControl().partition("home", "west");
    sendBulks(home, 5);
    RestClient east = cluster.getClient("east");
    waitUntilAsserted(() -> east.get("/_failover/writable"));
    sendBulks(east, 5);
  }

  void sendBulks(RestClient client, int count) {
    for (int bulk = 0; bulk < count; bulk++) {
      sendBulk(client);
    }
  }

  private void createIndices(RestClient client) {
    client.put(
        "/_index_template/events",
        """
        {"index_patterns": ["events-*"], "data_stream": {},
         "template": {"mappings": {"properties": {"serial": {"type": "long"}}}}}
        """);
    client.put("/orders", "{\"settings\": {\"number_of_shards\": 3}}");
  }

  /** Sends creates with and without ids, puts, updates and deletes. Some add a field. */
  void sendBulk(RestClient client) {
    StringBuilder body = new StringBuilder();
    List<Long> serials = new ArrayList<>();
    for (int item = 0; item < BULK_SIZE; item++) {
      long serial = nextSerial++;
      serials.add(serial);
      String source =
          "{\"@timestamp\":%d,\"serial\":%d,\"note%d\":\"pallet %d left the depot\"}"
              .formatted(1_800_000_000_000L + serial, serial, bulkCount / 20, serial);
      // Every five bulks share four orders, so no later write hides the loss of an earlier one.
      String order =
          "{\"_index\":\"orders\",\"_id\":\"order-%d\"}".formatted(bulkCount / 5 * 4L + serial % 4);
      String stream =
          "{\"_index\":\"events-%d\"%s}"
              .formatted(item / 2, item % 2 == 0 ? "" : ",\"_id\":\"event-" + serial + "\"");
      body.append(
          switch (item - 2 * STREAM_COUNT) {
            case 0 -> "{\"index\":%s}\n%s\n".formatted(order, source);
            case 1 ->
                "{\"update\":%s}\n{\"doc\":%s,\"doc_as_upsert\":true}\n".formatted(order, source);
            case 2 -> "{\"delete\":%s}\n".formatted(order);
            default -> "{\"create\":%s}\n%s\n".formatted(stream, source);
          });
    }
    bulkCount++;
    JsonNode response = client.post("/_bulk", body.toString());
    assertThat(response.required("errors").asBoolean()).as("%s", response).isFalse();
    for (int item = 0; item < serials.size(); item++) {
      JsonNode result = response.required("items").get(item);
      String id = result.findValue("_id").asString();
      if (result.has("delete")) {
        expectedSerials.remove(id);
      } else {
        expectedSerials.put(id, serials.get(item));
      }
    }
    checkpoint = response.required("_checkpoint").asString();
  }

  /** Rolls a stream over or flushes an index after every few bulks. */
  void sendMaintenanceRequest(RestClient client) {
    if (bulkCount % 30 == 0) {
      client.post("/events-1/_rollover", null);
    } else if (bulkCount % 30 == 15) {
      client.post("/events-2/_flush", null);
    }
  }

  /** Asserts that a search with the last bulk's token finds each of that bulk's events. */
  void assertLastBulkVisible(RestClient client) {
    JsonNode response =
        client.post(
            "/events-*/_search?timeout=60s&min_checkpoint=" + checkpoint,
            "{\"query\": {\"range\": {\"serial\": {\"gte\": %d}}}}"
                .formatted(nextSerial - BULK_SIZE));
    assertThat(response.at("/hits/hits")).hasSize(2 * STREAM_COUNT);
  }

  /** Asserts that a complete read returns exactly the expected documents, each once. */
  void assertDocuments(RestClient client) {
    Map<String, Long> serials = new TreeMap<>();
    long lastSerial = -1;
    JsonNode hits;
    do {
      hits =
          client
              .post(
                  "/" + TARGETS + "/_search?max_staleness=2s",
                  "{\"size\": 5000, \"sort\": [\"serial\"], \"search_after\": [%d]}"
                      .formatted(lastSerial))
              .at("/hits/hits");
      for (JsonNode hit : hits) {
        lastSerial = hit.at("/_source/serial").asLong();
        assertThat(serials.put(hit.required("_id").asString(), lastSerial))
            .as("earlier copy of %s", hit)
            .isNull();
      }
    } while (!hits.isEmpty());
    assertThat(serials).containsExactlyInAnyOrderEntriesOf(expectedSerials);
    assertThat(client.get("/" + TARGETS + "/_count").required("count").asInt())
        .isEqualTo(expectedSerials.size());
  }
}
