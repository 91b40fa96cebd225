package dev.convoy.system.snapshot;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.snapshot.Hits.createDocuments;
import static dev.convoy.system.snapshot.Hits.formatRename;
import static dev.convoy.system.snapshot.Hits.readTokensById;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** A repository in the cluster's own bucket: increments, killed nodes, damage and policies. */
class RepositoryTest {
  private static final String STORE = "home-store";

  @RegisterExtension final TestCluster cluster = new TestCluster(1, 3);

  private RestClient home;
  private Map<String, String> expected;

  @BeforeEach
  void createRepository() throws IOException {
    home = cluster.getClient("home-0");
    Hits.putRepository(cluster);
    Hits.putStreamTemplate(home, "{\"index.number_of_shards\": 3}");
    expected = createDocuments(home, "events", 300);
  }

  @Test
  void snapshotsShareObjectsAndSurviveTheKillOfTheirNode() throws IOException {
    JsonNode first = createSnapshot("first");
    assertThat(first.required("copied_size_in_bytes")).isEqualTo(first.required("size_in_bytes"));
    assertThat(createSnapshot("unchanged").required("copied_size_in_bytes").asLong()).isZero();
    assertThat(home.send("PUT", "/_snapshot/backups/first", null).body())
        .contains("same name already exists");

    home.post("/events/_rollover", null);
    expected.putAll(createDocuments(home, "events", 300));
    // Without the store, the attempt cannot end before its node does.
    cluster.getControl().pause(STORE);
    home.put(
        "/_slm/policy/manual",
        "{\"schedule\": \"365d\", \"name\": \"last\", \"repository\": \"backups\"}");
    String last =
        home.post("/_slm/policy/manual/_execute", null).required("snapshot_name").asString();
    assertThat(home.send("POST", "/_slm/policy/manual/_execute", null).body())
        .contains("concurrent_snapshot_execution_exception");
    String node = home.get("/_snapshot/_status").requiredAt("/snapshots/0/node").asString();
    cluster.getControl().kill(node);
    cluster.getControl().resume(STORE);
    cluster.getControl().start(node);
    waitUntilAsserted(
        () ->
            assertThat(
                    home.get("/_snapshot/backups/" + last)
                        .requiredAt("/snapshots/0/state")
                        .asString())
                .isEqualTo("SUCCESS"));

    waitUntilAsserted(() -> home.delete("/_snapshot/backups/first,unchanged"));
    home.delete("/_data_stream/events?purge=true");
    home.post("/_snapshot/backups/" + last + "/_restore?wait_for_completion=true", null);
    assertThat(readTokensById(home, "events")).hasSize(600).isEqualTo(expected);
    assertThat(home.get("/_erasure").required("repositories")).hasSize(1);

    home.delete("/_snapshot/backups/" + last);
    assertThat(Hits.listRepositoryObjects(cluster))
        .singleElement()
        .asString()
        .contains("/catalogs/");
  }

  @Test
  void missingObjectFailsARestoreAndAFailingPolicyShowsInHealth() throws IOException {
    createSnapshot("first");
    Files.delete(
        Hits.listRepositoryObjects(cluster).stream()
            .max(Comparator.comparingLong(path -> path.toFile().length()))
            .orElseThrow());
    RestClient.Response failure =
        home.send(
            "POST",
            "/_snapshot/backups/first/_restore?wait_for_completion=true",
            formatRename("events-copy"));
    assertThat(failure.body()).contains("is missing");
    assertThat(home.send("GET", "/_data_stream/events-copy", null).status()).isEqualTo(404);

    home.put(
        "/_slm/policy/often",
        """
        {"schedule": "2s", "name": "<often-{now/d}>", "repository": "backups", "config": {"indices": ["orders"]}, "retention": {"max_count": 2}}
        """);
    waitUntilAsserted(
        () ->
            assertThat(home.get("/_cluster/health").toString()).contains("policy [often] failed"));
    home.put("/orders", null);
    cluster.waitUntilGreen("home");
    Set<String> seenNames = new HashSet<>();
    waitUntilAsserted(
        () -> {
          JsonNode snapshots = home.get("/_snapshot/backups/often-*");
          seenNames.addAll(snapshots.findValuesAsString("snapshot"));
          assertThat(seenNames).hasSizeGreaterThan(3);
          assertThat(snapshots.findValuesAsString("state")).containsExactly("SUCCESS", "SUCCESS");
        });
    assertThat(home.send("GET", "/metrics", null).body())
        .containsPattern("convoy_snapshot_age_seconds\\{.*} \\d");
  }

  private JsonNode createSnapshot(String name) {
    return home.put("/_snapshot/backups/" + name + "?wait_for_completion=true", null)
        .required("snapshot");
  }
}
