package dev.convoy.system.upgrade;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.model.Json;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Starts on the files that a release wrote, and expects that release's answers. The files hold
 * every stored format: logs, boot records, segments, Raft files and the object store.
 */
class ReleasedDataTest {
  static final String ANSWERS_FILE = "answers.json";

  @RegisterExtension final TestCluster cluster = new TestCluster(1, 3);

  static JsonNode fetchAnswer(RestClient client, String path, String body) {
    RestClient.Response response = client.send(body == null ? "GET" : "POST", path, body);
    JsonNode answer = response.parseJson();
    assertThat(answer.has("error")).as("%s: %s", path, answer).isFalse();
    return ((ObjectNode) answer).remove(List.of("took", "_freshness", "_shards"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "feature-level-1.zip",
        "feature-level-2.zip",
        "feature-level-3.zip",
        "feature-level-4.zip"
      })
  void releasedFilesGiveTheSameAnswersAndTakeWrites(String archiveName) throws IOException {
    startOnArchive(archiveName);
    assertAnswers();

    // This node rebuilds its copies from the released manifests.
    cluster.getControl().kill("home-2");
    IOUtils.rm(cluster.getDataDirectory("home-2"));
    cluster.getControl().start("home-2");
    RestClient client = cluster.getClient("home");
    waitUntilAsserted(
        () ->
            assertThat(client.get("/_cluster/upgrade").required("feature_level").asInt())
                .isEqualTo(FeatureLevel.LATEST.getNumber()));
    assertAnswers();
    assertThat(cluster.sumBytesSent("home-store", "home-2")).isPositive();

    client.post("/_forcemerge?max_num_segments=1", null);
    assertAnswers();
    JsonNode order = client.get("/orders/_doc/order-1");
    client.put(
        "/orders/_doc/order-1?if_seq_no=%s&if_primary_term=%s"
            .formatted(order.required("_seq_no"), order.required("_primary_term")),
        "{\"status\": \"upgraded\"}");
    assertThat(
            client
                .send(
                    "PUT", "/events/_create/event-3", "{\"@timestamp\": \"2027-01-08T09:03:00Z\"}")
                .status())
        .isEqualTo(409);
  }

  @Test
  void releasedSnapshotsRestoreWhole() throws IOException {
    startOnArchive("feature-level-4.zip");
    cluster.waitUntilGreen("home");
    RestClient client = cluster.getClient("home");

    client.post("/_snapshot/deleted/drafts/_restore?wait_for_completion=true", null);
    client.post(
        "/_snapshot/backups/released/_restore?wait_for_completion=true",
        "{\"rename_pattern\": \"(.+)\", \"rename_replacement\": \"copy-$1\", \"include_aliases\": false}");

    assertThat(client.get("/drafts/_doc/first").requiredAt("/_source/serial").asInt()).isEqualTo(3);
    for (String name : List.of("events", "orders", "parcels-1")) {
      assertThat(readDocuments(client, "copy-" + name))
          .isNotEmpty()
          .isEqualTo(readDocuments(client, name));
    }
    for (String name : List.of("parcels", "copy-parcels-1")) {
      String path = "/" + name + "/_doc/removed?version=8&version_type=external";
      assertThat(client.send("PUT", path, "{}").status()).isEqualTo(409);
    }
  }

  private static List<ObjectNode> readDocuments(RestClient client, String name) {
    return client
        .get("/" + name + "/_search?size=500&sort=serial&version=true&max_staleness=0")
        .requiredAt("/hits/hits")
        .valueStream()
        .map(hit -> ((ObjectNode) hit).retain("_id", "_version", "_source"))
        .toList();
  }

  private void startOnArchive(String archiveName) throws IOException {
    cluster.getControl().kill("home");
    for (String node : cluster.listNodes("home")) {
      IOUtils.rm(cluster.getDataDirectory(node));
    }
    extractArchive(archiveName);
    cluster.getControl().start("home");
  }

  private void assertAnswers() {
    cluster.waitUntilGreen("home");
    cluster.waitUntilConverged("*");
    JsonNode records =
        Json.MAPPER.readTree(cluster.getControl().getDirectory().resolve(ANSWERS_FILE));
    assertThat(records).isNotEmpty();
    for (String node : cluster.listNodes("home")) {
      for (JsonNode record : records) {
        String path = record.required("path").asString() + "&preference=_only_nodes:" + node;
        assertThat(
                fetchAnswer(cluster.getClient(node), path, record.required("body").stringValue()))
            .as(path)
            .isEqualTo(record.required("answer"));
      }
    }
  }

  private void extractArchive(String name) throws IOException {
    try (var archive = new ZipInputStream(ReleasedDataTest.class.getResourceAsStream(name))) {
      for (ZipEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
        // With its birth marker, an extracted directory would count as a restored backup.
        if (entry.getName().endsWith("/birth")) {
          continue;
        }
        Path file = cluster.getControl().getDirectory().resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
  }
}
