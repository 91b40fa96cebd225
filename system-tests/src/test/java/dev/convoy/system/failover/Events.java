package dev.convoy.system.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Writes and counts events in the streams {@code events-*}. */
final class Events {
  private Events() {}

  static void putTemplate(RestClient client) {
    client.put(
        "/_index_template/events",
        """
        {"index_patterns": ["events-*"], "data_stream": {},
         "template": {"settings": {"index.lifecycle.name": "events"},
                      "mappings": {"properties": {"token": {"type": "keyword"}}}}}
        """);
  }

  /** The tokens are random, so that byte counts are not dominated by fixed costs. */
  static void writeEvents(RestClient client, String stream, int count) {
    String body =
        Stream.generate(
                () ->
                    "{\"create\":{}}\n{\"@timestamp\":1800000000000,\"token\":\"%s\"}\n"
                        .formatted(UUID.randomUUID()))
            .limit(count)
            .collect(Collectors.joining());
    JsonNode response = client.post("/" + stream + "/_bulk", body);
    assertThat(response.required("errors").asBoolean())
        .as("%s", response.path("items").path(0))
        .isFalse();
  }

  /** Returns the write's checkpoint token. */
  static String writeEvent(RestClient client, String stream) {
    return client
        .post("/" + stream + "/_doc", "{\"@timestamp\":1800000000000}")
        .required("_checkpoint")
        .asString();
  }

  /** Waits until a read that promises freshness finds {@code expectedCount} events. */
  static void waitUntilCounted(RestClient client, String target, int expectedCount) {
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(
                    client.get("/" + target + "/_count?max_staleness=2s").required("count").asInt())
                .isEqualTo(expectedCount));
  }

  static List<String> listBackingIndices(RestClient client, String stream) {
    return client.get("/_data_stream/" + stream).findValuesAsString("index_name");
  }
}
