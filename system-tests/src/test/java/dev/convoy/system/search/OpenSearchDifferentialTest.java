package dev.convoy.system.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.client.RestClient.Response;
import dev.convoy.model.Json;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Sends the same seeded documents and requests to Convoy and to OpenSearch 3.5. */
@EnabledIfEnvironmentVariable(named = OpenSearchProcess.HOME_VARIABLE, matches = ".+")
final class OpenSearchDifferentialTest {
  private static final long SEED = Long.getLong("differential.seed", 1);
  private static final int SEARCH_COUNT = Integer.getInteger("differential.searches", 2_500);

  private static final List<List<String>> ABSENT_FIELDS_BY_GENERATION =
      List.of(
          List.of("status", "price", "location", "due"),
          List.of(),
          List.of("quantity", "codes", "sensor"),
          List.of("quantity", "tags", "open", "sensor"),
          List.of("codes"),
          List.of("serial", "status", "tags", "price", "location", "message"));

  @RegisterExtension static final TestCluster cluster = new TestCluster(1, 3);
  private static OpenSearchProcess openSearchProcess;
  private static RestClient openSearch;
  private static RestClient convoy;

  private final List<String> differences = new ArrayList<>();

  private int peerFailureCount;

  @BeforeAll
  static void loadDocuments(@TempDir Path directory) throws IOException {
    openSearchProcess = new OpenSearchProcess(directory);
    openSearch = openSearchProcess.waitUntilStarted();
    convoy = cluster.getClient("home");
    for (RestClient client : List.of(openSearch, convoy)) {
      loadIndex(client, "single", 1);
      loadIndex(client, "sharded", 4);
      loadStream(client, client.equals(convoy));
    }
    // OpenSearch's scores and empty terms buckets reflect deleted documents until a merge.
    for (String name : List.of("single", "sharded")) {
      openSearch.post("/" + name + "/_refresh", null);
      createIndex(openSearch, "copy", 1);
      copyIndex(name, "copy");
      openSearch.delete("/" + name);
      createIndex(openSearch, name, name.equals("single") ? 1 : 4);
      copyIndex("copy", name);
      openSearch.delete("/copy");
    }
  }

  @AfterAll
  static void stopOpenSearch() {
    if (openSearchProcess != null) {
      openSearchProcess.close();
    }
  }

  @Test
  void generatedSearchesHaveEqualResponses() {
    var generator = new SearchGenerator(SEED);
    int nonEmptyCount = 0;
    for (int i = 0; i < SEARCH_COUNT; i++) {
      boolean isSingleShard = i % 2 == 0;
      String path =
          List.of("/single", "/sharded", "/single", "/generations").get(i % 4)
              + "/_search?typed_keys="
              + (i % 5 == 0);
      ObjectNode body = generator.generateSearch(isSingleShard);
      JsonNode hits = compareResponses("POST", path, body).at("/hits/hits");
      if (!hits.isEmpty() && !body.has("collapse")) {
        nonEmptyCount++;
        body.remove("aggs");
        // OpenSearch's search_after can skip hits, so its second page is read by offset.
        ObjectNode byOffset = body.deepCopy().put("from", body.path("from").asInt(0) + hits.size());
        body.set("search_after", hits.get(hits.size() - 1).get("sort")).remove("from");
        compareResponses("POST", path, body, byOffset);
      }
    }
    assertThat(differences).withFailMessage(String.join("\n", differences)).isEmpty();
    assertThat(nonEmptyCount).isGreaterThan(SEARCH_COUNT / 4);
  }

  /**
   * Each line of the resource is a method, a path and an optional body with {@code |} for newline.
   */
  @Test
  void listedRequestsHaveEqualResponses() throws IOException {
    try (var input = getClass().getResourceAsStream("differential-requests.txt")) {
      for (String line :
          new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList()) {
        String[] parts = line.split(" ", 3);
        compareResponses(parts[0], parts[1], parts.length < 3 ? null : parts[2].replace('|', '\n'));
      }
    }
    assertThat(differences).withFailMessage(String.join("\n", differences)).isEmpty();
  }

  private static void createIndex(RestClient client, String name, int shardCount) {
    client.put(
        "/" + name,
        "{\"settings\":{\"number_of_shards\":%d,\"number_of_replicas\":0},\"mappings\":%s}"
            .formatted(shardCount, DocumentGenerator.MAPPING));
  }

  private static void loadIndex(RestClient client, String name, int shardCount) {
    createIndex(client, name, shardCount);
    var documents = new DocumentGenerator(new RandomJson(SEED));
    for (int bulk = 0; bulk < 4; bulk++) {
      client.post("/" + name + "/_flush", null);
      JsonNode response =
          client.post("/" + name + "/_bulk?refresh", documents.generateBulk(400, 1_500));
      assertThat(response.get("errors").asBoolean()).isFalse();
    }
  }

  /**
   * Writes generations that are empty or whose documents lack fields. If {@code variesMappings},
   * the mappings lack those fields too, and some have narrower integer types.
   */
  private static void loadStream(RestClient client, boolean variesMappings) {
    var documents = new DocumentGenerator(new RandomJson(SEED));
    for (int generation = 0; generation < ABSENT_FIELDS_BY_GENERATION.size(); generation++) {
      List<String> absentFields = ABSENT_FIELDS_BY_GENERATION.get(generation);
      JsonNode mapping = Json.MAPPER.readTree(DocumentGenerator.MAPPING);
      if (variesMappings) {
        mapping
            .withObject("/properties/quantity")
            .put("type", generation % 2 == 0 ? "short" : "long");
        mapping.withObject("/properties").remove(absentFields);
      }
      client.put(
          "/_index_template/generations",
          Map.of(
              "index_patterns",
              List.of("generations"),
              "data_stream",
              Map.of(),
              "template",
              Map.of("mappings", mapping, "settings", Map.of("number_of_replicas", 0))));
      if (generation > 0) {
        client.post("/generations/_rollover", null);
      }
      if (generation % 3 != 2) {
        var bulk = new StringBuilder();
        for (int serial = 200 * generation; serial < 200 * (generation + 1); serial++) {
          bulk.append(
              "{\"create\":{\"_id\":\"d%d\"}}\n%s\n"
                  .formatted(serial, documents.generateDocument(serial).remove(absentFields)));
        }
        assertThat(
                client
                    .post("/generations/_bulk?refresh", bulk.toString())
                    .get("errors")
                    .asBoolean())
            .isFalse();
      }
    }
  }

  private static void copyIndex(String source, String destination) {
    openSearch.post(
        "/_reindex?refresh",
        Map.of(
            "source",
            Map.of("index", source),
            "dest",
            Map.of("index", destination, "version_type", "external")));
  }

  /** Records any difference and returns the response of OpenSearch. */
  private JsonNode compareResponses(String method, String path, Object body) {
    return compareResponses(method, path, body, body);
  }

  private JsonNode compareResponses(String method, String path, Object body, Object peerBody) {
    JsonNode expected = fetchExpectedResponse(method, path, peerBody);
    Response actual = convoy.send(method, path, body);
    // OpenSearch 3.5 fails internally on a few valid sorts, which leaves nothing to compare with.
    boolean peerFailed =
        expected.get("status").asInt() == 500 || expected.get("body").has("has_shard_failures");
    if (peerFailed && actual.isSuccessful()) {
      assertThat(++peerFailureCount).isLessThan(SEARCH_COUNT / 100);
      return Json.MAPPER.missingNode();
    }
    JsonDifference.findDifference("", expected, normalize(actual, body))
        .ifPresent(
            difference ->
                differences.add("%s for %s %s %s".formatted(difference, method, path, body)));
    return expected.get("body");
  }

  /**
   * OpenSearch skips documents once it has counted {@code track_total_hits} of them, and a sort can
   * then lose hits, depending on its segments. The hits therefore come from an exhaustive search.
   *
   * <p>It also passes the last sort value of finished shards to the others, which can then omit all
   * of their hits. Generated searches therefore use {@code dfs_query_then_fetch}, which does not.
   */
  private static JsonNode fetchExpectedResponse(String method, String target, Object body) {
    String path =
        body instanceof ObjectNode ? target + "&search_type=dfs_query_then_fetch" : target;
    JsonNode expected = normalize(openSearch.send(method, path, body), body);
    if (body instanceof ObjectNode search
        && search.has("track_total_hits")
        && expected.at("/body/hits") instanceof ObjectNode hits) {
      Response exhaustive =
          openSearch.send(method, path, search.deepCopy().put("track_total_hits", true));
      JsonNode response = normalize(exhaustive, body).required("body");
      if (exhaustive.isSuccessful() && !response.has("has_shard_failures")) {
        hits.set("hits", response.requiredAt("/hits/hits"));
      }
    }
    return expected;
  }

  /** Removes what docs/differences.md lists as different. */
  private static JsonNode normalize(Response response, Object request) {
    JsonNode body = Transcript.normalizeBody(response);
    List<String> ignored = new ArrayList<>(List.of("meta"));
    if (String.valueOf(request).contains("\"_key\"")) {
      ignored.add("sum_other_doc_count");
    }
    for (String name : ignored) {
      body.findParents(name).forEach(parent -> ((ObjectNode) parent).remove(name));
    }
    return RandomJson.createObject("status", response.status(), "body", body);
  }
}
