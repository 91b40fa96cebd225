package dev.convoy.system.reconcile;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import java.util.List;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Writes and reads documents that are spelled {@code id=value}; an empty id is generated. */
record Documents(RestClient client, String target) {
  void createStream() {
    client.put(
        "/_index_template/" + target,
        "{\"index_patterns\":[\"" + target + "\"],\"data_stream\":{}}");
    client.put("/_data_stream/" + target, null);
  }

  void rollOver() {
    client.post("/" + target + "/_rollover", null);
  }

  /** Sends one bulk and returns the status of each item. */
  List<Integer> sendBulk(String action, List<String> documents) {
    var body = new StringBuilder();
    for (String document : documents) {
      String[] parts = document.split("=", -1);
      String metadata = parts[0].isEmpty() ? "" : "\"_id\":\"" + parts[0] + "\"";
      body.append("{\"").append(action).append("\":{").append(metadata).append("}}\n");
      if (parts.length > 1) {
        body.append("{\"@timestamp\":\"2027-01-04\",\"value\":\"").append(parts[1]).append("\"}\n");
      }
    }
    JsonNode items = client.post("/" + target + "/_bulk", body.toString()).path("items");
    return items.valueStream().map(item -> item.path(action).path("status").asInt()).toList();
  }

  void writeAll(String action, String... documents) {
    assertThat(sendBulk(action, List.of(documents))).isSubsetOf(200, 201);
  }

  /** Waits until a search that promises freshness, and so completeness, finds exactly these. */
  void waitUntilContains(String query, String... expected) {
    waitUntilHits(query, hit -> hit.path("_source").path("value").asString(), expected);
  }

  void waitUntilHits(String query, Function<JsonNode, String> formatter, String... expected) {
    String path = "/" + target + "/_search?max_staleness=5s&size=1000&q=" + query;
    waitUntilAsserted(
        () ->
            assertThat(client.get(path).at("/hits/hits").valueStream().map(formatter))
                .as("%s at %s", target, client)
                .containsExactlyInAnyOrder(expected));
  }
}
