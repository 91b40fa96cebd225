package dev.convoy.system.snapshot;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.snapshot.Hits.createDocuments;
import static dev.convoy.system.snapshot.Hits.formatRename;
import static dev.convoy.system.snapshot.Hits.readHits;
import static dev.convoy.system.snapshot.Hits.readTokensById;
import static dev.convoy.system.snapshot.Hits.restoreDeleted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Undelete from the retained copies, in two regions that have no {@code object_store}. */
class UndeleteWithoutStoreTest {
  @RegisterExtension final TestCluster cluster = new TestCluster(2, 3);

  private final Map<String, String> expected = new HashMap<>();
  private RestClient home;
  private RestClient east;
  private LocalCluster control;

  @BeforeEach
  void createStream() throws IOException {
    cluster.restartWithoutStores();
    home = cluster.getClient("home-0");
    east = cluster.getClient("east");
    control = cluster.getControl();
    Hits.putStreamTemplate(home, "{\"index.number_of_shards\": 2}");
    waitUntilAsserted(() -> home.put("/_data_stream/events", null));
    expected.putAll(createDocuments(home, "events", 300));
    home.post("/events/_rollover", null);
    home.post("/events/_flush", null);
    // Reads are incomplete for a while after the boot, which would make a snapshot partial.
    waitUntilAsserted(() -> assertThat(readHits(home, "events")).hasSize(300));
  }

  @Test
  void streamReturnsInBothRegionsAfterACrashAndOutlivesThePurgeOfItsSource() {
    // This node's copies lack the last writes, and have to fetch them.
    control.kill("home-2");
    expected.putAll(createDocuments(home, "events", 300));
    List<JsonNode> hits = readHits(home, "events");
    assertThat(hits).hasSize(600);
    assertThat(home.delete("/_data_stream/events").toString()).isEqualTo("{\"acknowledged\":true}");
    control.kill("home");
    control.start("home");

    waitUntilAsserted(() -> home.get("/_failover/writable"));
    restoreDeleted(home, "events", "{}");

    assertThat(readHits(home, "events")).isEqualTo(hits);
    waitUntilAsserted(() -> assertThat(readHits(east, "events")).isEqualTo(hits));
    assertThat(home.get("/_erasure").required("snapshots")).hasSize(1);
    home.delete("/_snapshot/deleted/events");
    waitUntilErased();
    expected.putAll(createDocuments(home, "events", 50));
    control.kill("home");
    control.start("home");
    waitUntilAsserted(
        () -> assertThat(readTokensById(home, "events")).hasSize(650).isEqualTo(expected));
    cluster.waitUntilConverged("events");
    cluster.waitUntilGreen("home");

    home.delete("/_data_stream/events?purge=true");
    waitUntilErased();
    for (String node : cluster.listNodes("home")) {
      assertThat(cluster.getDataDirectory(node).resolve("shards")).isEmptyDirectory();
    }
  }

  @Test
  void formerLeaderKeepsItsSnapshotAndRestoresItAfterTheFailback() {
    home.delete("/_data_stream/events");
    restoreDeleted(home, "events", formatRename("events-first"));
    waitUntilAsserted(() -> assertThat(readTokensById(east, "events-first")).isEqualTo(expected));
    control.kill("home");
    waitUntilAsserted(() -> east.post("/_failover/promote", null));
    assertThat(createDocuments(east, "events-first", 10)).hasSize(10);
    control.start("home");
    cluster.waitUntilConverged("events-first");
    cluster.waitUntilGreen("home");
    assertThat(home.send("POST", "/_snapshot/deleted/events/_restore", null).status())
        .isEqualTo(403);

    waitUntilAsserted(() -> home.post("/_failover/promote", null));
    control.kill("home-2");
    restoreDeleted(home, "events", "{}");

    waitUntilAsserted(() -> assertThat(readTokensById(east, "events")).isEqualTo(expected));
    control.start("home-2");
    cluster.waitUntilConverged("events");
  }

  private void waitUntilErased() {
    waitUntilAsserted(
        () -> assertThat(home.get("/_erasure").required("pending").asBoolean()).isFalse());
  }
}
