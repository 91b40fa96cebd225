package dev.convoy.system.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Creates of numbered events in one stream. An event's id and timestamp follow from its number. */
public record EventBatches(RestClient client, String stream) {
  private static final long FIRST_MILLIS = 1_800_000_000_000L;

  static long getMillis(int number) {
    return FIRST_MILLIS + number * 60_000L;
  }

  public void createStream(int shardCount) {
    client.put(
        "/_index_template/" + stream,
        Map.of(
            "index_patterns",
            stream,
            "data_stream",
            Map.of(),
            "template",
            Map.of("settings", Map.of("number_of_shards", shardCount))));
    client.put("/_data_stream/" + stream, null);
  }

  /** Returns the name of the former write index. */
  public String rollOver() {
    return client.post("/" + stream + "/_rollover", null).required("old_index").asString();
  }

  /** Returns the status of each item. A refused bulk gives every item its own status. */
  public List<Integer> createEvents(int firstNumber, int count) {
    String body =
        IntStream.range(firstNumber, firstNumber + count)
            .mapToObj(
                number ->
                    "{\"create\":{\"_id\":\"%d\"}}\n{\"number\":%d,\"@timestamp\":%d}\n"
                        .formatted(number, number, getMillis(number)))
            .collect(Collectors.joining());
    RestClient.Response response = client.send("POST", "/" + stream + "/_bulk", body);
    return response.isSuccessful()
        ? response
            .parseJson()
            .required("items")
            .valueStream()
            .map(item -> item.requiredAt("/create/status").asInt())
            .toList()
        : Collections.nCopies(count, response.status());
  }

  public int createEvent(int number, Object timestamp) {
    return client
        .send("PUT", "/" + stream + "/_create/" + number, Map.of("@timestamp", timestamp))
        .status();
  }

  public int countEvents() {
    return client.get("/" + stream + "/_count?max_staleness=0").required("count").asInt();
  }

  public void waitUntilGenerationsAreFinished() {
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(
                    client
                        .send("GET", "/metrics", null)
                        .body()
                        .lines()
                        .filter(line -> line.startsWith("convoy_unfinished_generations")))
                .singleElement()
                .asString()
                .endsWith(" 0.0"));
  }
}
