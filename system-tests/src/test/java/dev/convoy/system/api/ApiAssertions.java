package dev.convoy.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Requests and assertions that the API tests share. */
final class ApiAssertions {
  static final String EVENT = "{\"@timestamp\":\"2026-01-01T00:00:00Z\",\"speed\":1}";
  static final String BULK_ITEM = "{\"create\":{}}\n" + EVENT + "\n";

  private ApiAssertions() {}

  static void putStreamTemplate(RestClient client, String prefix) {
    client.put(
        "/_index_template/" + prefix,
        """
        {"index_patterns": "%s*", "data_stream": {},
         "template": {"settings": {"number_of_shards": 1},
                      "mappings": {"properties": {"speed": {"type": "integer"}}}}}
        """
            .formatted(prefix));
  }

  static long countDocuments(RestClient client, String target) {
    client.post("/" + target + "/_refresh", null);
    return client.get("/" + target + "/_count").path("count").asLong();
  }

  static List<Integer> listItemStatuses(JsonNode bulkResponse) {
    return bulkResponse.path("items").findValues("status").stream().map(JsonNode::asInt).toList();
  }

  static void assertError(RestClient.Response response, int status, String expectedText) {
    assertThat(response.status()).as("%s", response.body()).isEqualTo(status);
    assertThat(response.parseJson().path("error").toString()).contains(expectedText);
  }
}
