package dev.convoy.system.upgrade;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.model.Json;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;

/**
 * Writes the files of a cluster of the last release, and its answers, to {@code
 * target/released-data.zip}. Run it once per release, and add the archive to {@link
 * ReleasedDataTest}.
 */
class ReleasedDataRecorder {
  private static final String MAPPINGS =
      """
      {"properties": {"@timestamp": {"type": "date"}, "serial": {"type": "long"},
        "weight": {"type": "double"}, "status": {"type": "keyword"}, "late": {"type": "boolean"},
        "address": {"type": "ip"}, "position": {"type": "geo_point"}, "note": {"type": "text"}}}
      """;
  private static final List<String> NOTES =
      List.of(
          "Pallet A-17 wasn't loaded at gate 3.5",
          "Überführung nach Köln verspätet",
          "東京の倉庫に到着 🚚",
          "the trailer waited at the depot while the driver checked the seals again ".repeat(8));
  private static final List<String> SEARCHES =
      List.of(
          "{\"size\": 500, \"sort\": [\"serial\"], \"seq_no_primary_term\": true, \"version\": true}",
          "{\"query\": {\"match\": {\"note\": \"wasn't köln 3.5 倉 🚚\"}}, \"size\": 500, \"_source\": false}",
          "{\"query\": {\"match_phrase\": {\"note\": \"checked the seals\"}}, \"_source\": false}",
          "{\"query\": {\"term\": {\"status\": \"status-3\"}}, \"_source\": false}",
          "{\"query\": {\"term\": {\"address\": \"10.0.1.0/24\"}}, \"_source\": false}",
          "{\"query\": {\"geo_distance\": {\"distance\": \"200km\", \"position\": [7, 51]}}, \"_source\": false}",
          """
      {"size": 0, "query": {"term": {"late": true}}, "aggs": {"statuses": {"terms": {"field": "status"},
       "aggs": {"weight": {"stats": {"field": "weight"}}}}}}
      """);

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(1, 3).withInitialClassPath(Release.LAST::buildClassPath);

  private final List<String> documentPaths = new ArrayList<>();

  @Test
  void recordFilesAndAnswers() throws IOException {
    RestClient client = cluster.getClient("home");
    client.put(
        "/_ilm/policy/monthly",
        """
        {"policy": {"phases": {"hot": {"actions": {"rollover": {"max_docs": 1000000}}},
                               "delete": {"min_age": "30d", "actions": {"delete": {}}}}}}
        """);
    client.put(
        "/_index_template/events",
        """
        {"index_patterns": ["events"], "data_stream": {}, "template": {"aliases": {"all": {}},
         "settings": {"index.lifecycle.name": "monthly"}, "mappings": %s}}
        """
            .formatted(MAPPINGS));
    client.put(
        "/orders",
        "{\"aliases\": {\"all\": {}}, \"settings\": {\"number_of_shards\": 3}, \"mappings\": %s}"
            .formatted(MAPPINGS));
    writeDocuments(client, 0);
    client.post("/_flush", null);
    waitUntilAsserted(
        () ->
            assertThat(client.get("/*/_checkpoints").findValues("stored_checkpoint"))
                .isNotEmpty()
                .allMatch(end -> end.asLong() > 0));
    // A clean stop writes Raft snapshots. What follows is only in the Raft and write-ahead logs.
    cluster.getControl().down();
    cluster.getControl().up();
    client.post("/events/_rollover", null);
    // This seals the first generation and compacts the plain index.
    client.post("/_forcemerge", null);
    for (String node : cluster.listNodes("home")) {
      waitUntilAsserted(
          () ->
              assertThat(cluster.getDataDirectory(node))
                  .isDirectoryRecursivelyContaining("glob:**.terms"));
    }
    String token = writeDocuments(client, 30);
    writeSnapshots(client);
    cluster.waitUntilConverged("*");

    ArrayNode answers = Json.MAPPER.createArrayNode();
    SEARCHES.forEach(body -> recordAnswer(answers, "/all/_search?min_checkpoint=" + token, body));
    recordAnswer(answers, "/parcels/_search?version=true", "{\"sort\": [\"serial\"]}");
    documentPaths.forEach(path -> recordAnswer(answers, path, null));
    cluster.getControl().kill("home");
    writeArchive(answers);
  }

  /** Adds a write alias with external versions, a repository's snapshot and a deleted index. */
  private static void writeSnapshots(RestClient client) {
    client.put("/parcels-1", "{\"aliases\": {\"parcels\": {\"is_write_index\": true}}}");
    client.put("/parcels/_doc/kept?version=7&version_type=external", "{\"serial\": 1}");
    client.put("/parcels/_doc/removed?version=3&version_type=external", "{\"serial\": 2}");
    client.delete("/parcels/_doc/removed?version=9&version_type=external&refresh=true");
    client.put(
        "/_snapshot/backups",
        "{\"type\": \"s3\", \"settings\": {\"bucket\": \"convoy\", \"base_path\": \"backups\"}}");
    JsonNode snapshot = client.put("/_snapshot/backups/released?wait_for_completion=true", null);
    assertThat(snapshot.requiredAt("/snapshot/state").asString()).isEqualTo("SUCCESS");
    client.put("/drafts/_doc/first", "{\"serial\": 3}");
    assertThat(client.delete("/drafts").has("incomplete_snapshots")).isFalse();
  }

  /** Returns the bulk's checkpoint token. */
  private String writeDocuments(RestClient client, int firstSerial) {
    StringBuilder body = new StringBuilder();
    for (int serial = firstSerial; serial < firstSerial + 30; serial++) {
      String source =
          ("{\"@timestamp\":\"2027-01-08T09:%02d:00Z\",\"serial\":%d,\"weight\":%d.25,\"status\":\"status-%d\","
                  + "\"late\":%b,\"address\":\"10.0.%d.7\",\"position\":[7,%d],\"note\":\"%s\"}\n")
              .formatted(
                  serial,
                  serial,
                  serial,
                  serial % 5,
                  serial % 2 == 0,
                  serial % 3,
                  45 + serial % 10,
                  NOTES.get(serial % NOTES.size()));
      body.append(
              "{\"create\":{\"_index\":\"events\"%s}}\n"
                  .formatted(serial % 3 == 0 ? ",\"_id\":\"event-" + serial + "\"" : ""))
          .append(source);
      body.append("{\"index\":{\"_index\":\"orders\",\"_id\":\"order-%d\"}}\n".formatted(serial))
          .append(source);
      if (serial % 10 == 4) {
        body.append(
            "{\"update\":{\"_index\":\"orders\",\"_id\":\"order-%d\"}}\n{\"doc\":{\"status\":\"changed\"}}\n"
                .formatted(serial / 2));
      } else if (serial % 10 == 8) {
        body.append(
            "{\"delete\":{\"_index\":\"orders\",\"_id\":\"order-%d\"}}\n".formatted(serial / 2));
      }
    }
    JsonNode response = client.post("/_bulk", body.toString());
    assertThat(response.required("errors").asBoolean()).as("%s", response).isFalse();
    for (JsonNode item : response.required("items")) {
      documentPaths.add(
          "/%s/_doc/%s?_source=false"
              .formatted(item.findValue("_index").asString(), item.findValue("_id").asString()));
    }
    return response.required("_checkpoint").asString();
  }

  private void recordAnswer(ArrayNode answers, String path, String body) {
    answers
        .addObject()
        .put("path", path)
        .put("body", body)
        .set("answer", ReleasedDataTest.fetchAnswer(cluster.getClient("home"), path, body));
  }

  private void writeArchive(ArrayNode answers) throws IOException {
    Path root = cluster.getControl().getDirectory();
    List<Path> directories = new ArrayList<>(List.of(cluster.getStoreDirectory("home")));
    cluster.listNodes("home").forEach(node -> directories.add(cluster.getDataDirectory(node)));
    try (var archive =
            new ZipOutputStream(Files.newOutputStream(Path.of("target", "released-data.zip")));
        Stream<Path> files = Files.walk(root)) {
      archive.putNextEntry(new ZipEntry(ReleasedDataTest.ANSWERS_FILE));
      archive.write(Json.MAPPER.writeValueAsBytes(answers));
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        if (directories.stream().anyMatch(file::startsWith)) {
          archive.putNextEntry(new ZipEntry(root.relativize(file).toString()));
          Files.copy(file, archive);
        }
      }
    }
  }
}
