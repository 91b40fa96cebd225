package dev.convoy.system.api;

import static dev.convoy.system.api.ApiAssertions.BULK_ITEM;
import static dev.convoy.system.api.ApiAssertions.assertError;
import static dev.convoy.system.api.ApiAssertions.countDocuments;
import static dev.convoy.system.api.ApiAssertions.listItemStatuses;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.client.RestClient.Response;
import dev.convoy.system.fixture.TestCluster;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes with a small heap refuse what they cannot hold, stay up and lose nothing. */
class OverloadTest {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1, 3, "-Xmx192m");

  /** About 1 MB. */
  private static final byte[] BULK =
      BULK_ITEM
          .replace("\"speed\":1", "\"note\":\"" + "-".repeat(1000) + "\"")
          .repeat(1000)
          .getBytes(UTF_8);

  private final RestClient client = cluster.getClient("home");

  @BeforeAll
  static void createTemplate() {
    ApiAssertions.putStreamTemplate(cluster.getClient("home"), "events");
  }

  @AfterEach
  void checkThatEveryNodeRuns() {
    assertThat(cluster.listRunningNodes()).hasSize(3);
  }

  @Test
  void storesExactlyTheAcknowledgedItemsOfABurstLargerThanTheHeap() {
    client.put("/_data_stream/events-burst", null);
    List<CompletableFuture<Response>> requests =
        Stream.generate(
                () ->
                    CompletableFuture.supplyAsync(
                        () ->
                            client
                                .withTimeout(TestCluster.LIVENESS_TIMEOUT)
                                .send("POST", "/events-burst/_bulk", BULK),
                        Thread::startVirtualThread))
            .limit(400)
            .toList();
    List<Response> responses = requests.stream().map(CompletableFuture::join).toList();

    assertThat(responses).map(Response::status).containsOnly(200, 429);
    List<Integer> itemStatuses =
        responses.stream()
            .flatMap(response -> listItemStatuses(response.parseJson()).stream())
            .toList();
    assertThat(itemStatuses.stream().distinct()).isSubsetOf(201, 429);
    assertThat(countDocuments(client, "events-burst"))
        .isEqualTo(Collections.frequency(itemStatuses, 201));
    TestCluster.waitUntilAsserted(
        () ->
            assertThat(listItemStatuses(client.post("/events-burst/_bulk", BULK_ITEM)))
                .containsExactly(201));
  }

  @Test
  void refusesOversizedRequests() {
    assertError(client.send("POST", "/events-large/_bulk", new byte[32 << 20]), 413, "bytes");
    assertError(client.send("POST", "/_search", new byte[32 << 20]), 413, "bytes");
    assertError(
        client.send("POST", "/events-large/_bulk", "{\"create\":{}}\n{}\n".repeat(400_000)),
        413,
        "items");
  }

  @Test
  void refusesAMappingThatIsLargeWithoutManyFields() {
    String body = "{\"mappings\":{\"_meta\":{\"tree\":[" + "{},".repeat(20_000) + "{}]}}}";
    assertError(client.send("PUT", "/large-meta", body), 400, "the parsed mapping takes");
  }

  @Test
  void refusesAMultiSearchWhoseSmallResponsesTogetherExceedTheHeap() {
    client.post("/events-repeated/_bulk?refresh", BULK);
    assertError(
        client.send("POST", "/events-repeated/_msearch", "{}\n{\"size\":50}\n".repeat(10_000)),
        429,
        "bytes");
    assertThat(countDocuments(client, "events-repeated")).isEqualTo(1000);
  }

  @Test
  void refusesADocumentWhoseEncodingWouldExhaustTheHeap() {
    String body =
        Stream.of(340_000, 4_000_000)
            .map(count -> BULK_ITEM.replace(":1}", ":[" + "1,".repeat(count) + "1]}"))
            .collect(Collectors.joining());
    assertThat(listItemStatuses(client.post("/events-dense/_bulk", body)))
        .containsExactly(201, 413);
    cluster.waitUntilConverged("events-dense");
    assertThat(client.post("/events-dense/_flush", null).at("/_shards/successful").asInt())
        .isEqualTo(3);
  }

  @Test
  void failsOnlyThePathologicalItemsOfABulk() {
    String deepObject = "{\"a\":".repeat(100_000) + "1" + "}".repeat(100_000);
    String deepArray = "[".repeat(100_000) + "]".repeat(100_000);
    String wideObject =
        "{"
            + String.join(",", IntStream.range(0, 50_000).mapToObj("\"f%d\":1"::formatted).toList())
            + "}";
    for (String value : List.of(deepObject, deepArray, wideObject)) {
      String body = BULK_ITEM + BULK_ITEM.replace("\"speed\":1", "\"value\":" + value) + BULK_ITEM;
      assertThat(listItemStatuses(client.post("/events-nested/_bulk", body)))
          .containsExactly(201, 400, 201);
    }
    assertThat(countDocuments(client, "events-nested")).isEqualTo(6);
    assertError(client.send("PUT", "/_index_template/deep", deepArray), 400, "nesting depth");
  }
}
