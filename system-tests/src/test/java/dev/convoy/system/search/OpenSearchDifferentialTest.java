package dev.convoy.system.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.client.RestClient.Response;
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
    }
    // OpenSearch's scoring statistics count deleted documents until a merge drops them.
    openSearch.post("/single/_refresh", null);
    createIndex(openSearch, "copy", 1);
    copyIndex("single", "copy");
    openSearch.delete("/single");
    createIndex(openSearch, "single", 1);
    copyIndex("copy", "single");
    openSearch.delete("/copy");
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
          (isSingleShard ? "/single" : "/sharded") + "/_search?typed_keys=" + (i % 5 == 0);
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
    JsonNode expected = normalize(openSearch.send(method, path, peerBody), body);
    Response actual = convoy.send(method, path, body);
    // OpenSearch 3.5 fails internally on a few valid sorts, which leaves nothing to compare with.
    if (expected.get("status").asInt() == 500 && actual.isSuccessful()) {
      assertThat(++peerFailureCount).isLessThan(SEARCH_COUNT / 100);
      return expected.get("body");
    }
    JsonDifference.findDifference("", expected, normalize(actual, body))
        .ifPresent(
            difference ->
                differences.add("%s for %s %s %s".formatted(difference, method, path, body)));
    return expected.get("body");
  }

  /** Removes what docs/search.md lists as different. */
  private static JsonNode normalize(Response response, Object request) {
    JsonNode body = response.parseJson();
    List<String> ignored =
        new ArrayList<>(
            List.of(
                "took",
                "_freshness",
                "_shards",
                "error",
                "terminated_early",
                "_seq_no",
                "_version",
                "_ignored",
                "meta"));
    if (String.valueOf(request).contains("\"_key\"")) {
      ignored.add("sum_other_doc_count");
    }
    for (String name : ignored) {
      body.findParents(name).forEach(parent -> ((ObjectNode) parent).remove(name));
    }
    return RandomJson.createObject("status", response.status(), "body", body);
  }
}
