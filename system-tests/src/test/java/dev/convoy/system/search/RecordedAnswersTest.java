package dev.convoy.system.search;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Replays each {@link Transcript} of {@code src/test/resources/recorded} on an empty cluster.
 *
 * <p>If OpenSearch is installed, its answers are compared with the recorded ones too, or replace
 * them under {@code -Drecorded.update=true}. {@code -Drecorded.only=NAME} selects files by prefix.
 */
final class RecordedAnswersTest {
  private static final Path DIRECTORY = Path.of("src", "test", "resources", "recorded");

  @RegisterExtension static final TestCluster cluster = new TestCluster(1, 3);
  private static OpenSearchProcess openSearchProcess;
  private static RestClient openSearch;

  @BeforeAll
  static void startOpenSearch(@TempDir Path directory) throws IOException {
    if (!System.getenv().getOrDefault(OpenSearchProcess.HOME_VARIABLE, "").isEmpty()) {
      openSearchProcess = new OpenSearchProcess(directory);
      openSearch = openSearchProcess.waitUntilStarted();
    }
  }

  @AfterAll
  static void stopOpenSearch() {
    if (openSearchProcess != null) {
      openSearchProcess.close();
    }
  }

  static List<Path> listTranscripts() throws IOException {
    String prefix = System.getProperty("recorded.only", "");
    try (var files = Files.list(DIRECTORY)) {
      return files.filter(file -> file.toFile().getName().startsWith(prefix)).sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listTranscripts")
  void answersEqualTheRecordedOnes(Path file) throws IOException {
    var transcript = new Transcript(file);
    if (openSearch != null) {
      deleteResources(openSearch);
      if (Boolean.getBoolean("recorded.update")) {
        transcript.recordAnswers(openSearch);
      } else {
        assertThat(String.join("\n", transcript.compareOpenSearch(openSearch)))
            .as("answers of OpenSearch to %s", file)
            .isEmpty();
      }
    }
    RestClient convoy = cluster.getClient("home");
    deleteResources(convoy);
    assertThat(String.join("\n", transcript.compareConvoy(convoy)))
        .as("answers of Convoy to %s", file)
        .isEmpty();
  }

  /** OpenSearch has no {@code _pit}, so this answer cannot be recorded. */
  @Test
  void pointInTimePagesThroughTies() {
    RestClient convoy = cluster.getClient("home");
    convoy.put("/ties", Map.of("settings", Map.of("number_of_shards", 2)));
    for (int id = 0; id < 6; id++) {
      convoy.put("/ties/_doc/" + id + "?refresh", Map.of("@timestamp", "2027-01-01"));
    }
    ObjectNode body =
        RandomJson.createObject(
            "size",
            2,
            "sort",
            "@timestamp",
            "pit",
            Map.of("id", convoy.post("/ties/_pit?keep_alive=1m", null).get("id")));
    List<String> ids = new ArrayList<>();
    for (int page = 0; page < 3; page++) {
      JsonNode response = convoy.post("/_search", body);
      ids.addAll(response.findValuesAsString("_id"));
      body.set("search_after", response.at("/hits/hits/1/sort"))
          .putObject("pit")
          .set("id", response.get("pit_id"));
    }
    assertThat(ids).containsExactlyInAnyOrder("0", "1", "2", "3", "4", "5");
    body.putArray("search_after").add("2027-01-01");
    assertThat(convoy.post("/_search", body).at("/hits/hits")).isEmpty();
    assertThat(convoy.send("DELETE", "/_pit", body.get("pit")).status()).isEqualTo(200);
  }

  private static void deleteResources(RestClient client) {
    deleteListed(client, "/_data_stream", "data_streams");
    for (String index : client.get("/*/_settings").propertyNames()) {
      client.delete("/" + index);
    }
    deleteListed(client, "/_index_template", "index_templates");
    deleteListed(client, "/_component_template", "component_templates");
  }

  private static void deleteListed(RestClient client, String path, String property) {
    for (JsonNode resource : client.get(path).path(property)) {
      client.delete(path + "/" + resource.get("name").asString());
    }
  }
}
