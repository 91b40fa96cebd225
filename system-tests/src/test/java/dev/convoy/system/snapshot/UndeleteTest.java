package dev.convoy.system.snapshot;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.snapshot.Hits.createDocuments;
import static dev.convoy.system.snapshot.Hits.formatRename;
import static dev.convoy.system.snapshot.Hits.listShardObjects;
import static dev.convoy.system.snapshot.Hits.readTokensById;
import static dev.convoy.system.snapshot.Hits.restoreDeleted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Undelete in one region: restarts, store outages, damage, retention and erasure. */
class UndeleteTest {
  private static final String STORE = "home-store";
  private static final String INDEX_BODY =
      """
      {"settings": {"index.number_of_shards": 3}, "mappings": {"properties": {"token": {"type": "keyword"}}}}
      """;

  @RegisterExtension final TestCluster cluster = new TestCluster(1, 3);

  @Test
  void idsSurviveWritesCompactionRestartsAndASecondUndelete() throws IOException {
    RestClient home = cluster.getClient("home");
    home.put("/orders", INDEX_BODY);
    Map<String, String> expected = createDocuments(home, "orders", 60);
    List<String> originalIds = List.copyOf(expected.keySet());
    home.delete("/orders");
    restoreDeleted(home, "orders", "{}");
    assertThat(readTokensById(home, "orders")).isEqualTo(expected);

    expected.putAll(createDocuments(home, "orders", 60));
    home.put("/orders/_doc/" + originalIds.get(0), "{\"token\": \"replaced\"}");
    expected.put(originalIds.get(0), "replaced");
    home.delete("/orders/_doc/" + originalIds.get(1));
    expected.remove(originalIds.get(1));
    home.post("/orders/_forcemerge", null);
    // The compaction has erased the document, but the snapshot still holds it.
    assertThat(home.get("/orders/_erasure").required("snapshots")).hasSize(1);
    home.delete("/_snapshot/deleted/orders");
    waitUntilAsserted(
        () -> assertThat(home.get("/_erasure").required("pending").asBoolean()).isFalse());
    expected.putAll(createDocuments(home, "orders", 60));
    cluster.getControl().kill("home");
    cluster.getControl().start("home");
    waitUntilAsserted(
        () -> assertThat(readTokensById(home, "orders")).hasSize(179).isEqualTo(expected));
    assertThat(cluster.getDataDirectory("home-0").resolve("damaged")).isEmptyDirectory();

    home.delete("/orders");
    restoreDeleted(home, "orders", formatRename("third"));
    expected.forEach(
        (id, token) ->
            assertThat(home.get("/third/_doc/" + id).requiredAt("/_source/token").asString())
                .isEqualTo(token));

    home.delete("/third?purge=true");
    assertThat(home.get("/_erasure").required("snapshots")).hasSize(1);
    home.put("/_cluster/settings", "{\"persistent\": {\"cluster.undelete.period\": \"1s\"}}");
    waitUntilAsserted(
        () -> assertThat(home.get("/_erasure").required("pending").asBoolean()).isFalse());
    assertThat(listShardObjects(cluster.getStoreDirectory("home"))).isEmpty();
  }

  @Test
  void copiesStayUntilTheStoreReturnsAndARestoreResumes() {
    RestClient home = cluster.getClient("home-0");
    LocalCluster control = cluster.getControl();
    home.put("/orders", INDEX_BODY);
    control.kill(STORE);
    Map<String, String> expected = createDocuments(home, "orders", 60);
    assertThat(home.delete("/orders").requiredAt("/incomplete_snapshots/0/state").asString())
        .isEqualTo("IN_PROGRESS");
    control.kill("home-1");
    control.start(STORE);
    waitUntilAsserted(
        () ->
            assertThat(
                    home.get("/_snapshot/deleted/orders")
                        .requiredAt("/snapshots/0/state")
                        .asString())
                .isEqualTo("SUCCESS"));
    control.start("home-1");
    cluster.waitUntilGreen("home");

    control.kill(STORE);
    String cancelledId =
        home.post("/_snapshot/deleted/orders/_restore", formatRename("cancelled"))
            .requiredAt("/restores/cancelled")
            .asString();
    home.delete("/_restore/" + cancelledId);
    home.post("/_snapshot/deleted/orders/_restore", null);
    assertThat(home.get("/_restore").findValuesAsString("state"))
        .containsExactlyInAnyOrder("FAILED", "IN_PROGRESS");
    control.kill("home");
    control.start("home");
    control.start(STORE);

    waitUntilAsserted(
        () -> assertThat(readTokensById(home, "orders")).hasSize(60).isEqualTo(expected));
    assertThat(home.send("GET", "/cancelled", null).status()).isEqualTo(404);
  }

  @Test
  void expiredGenerationReturnsAndADamagedSnapshotChangesNothing() throws IOException {
    RestClient home = cluster.getClient("home");
    Hits.putStreamTemplate(home, "{\"index.lifecycle.name\": \"short\"}");
    Map<String, String> expected = createDocuments(home, "events", 60);
    String generation = home.post("/events/_rollover", null).required("old_index").asString();
    home.put(
        "/_ilm/policy/short",
        """
        {"policy": {"phases": {"hot": {"actions": {"rollover": {"max_age": "1d"}}}, "delete": {"actions": {"delete": {}}}}}}
        """);
    waitUntilAsserted(
        () ->
            assertThat(
                    home.get("/_snapshot/deleted/" + generation)
                        .requiredAt("/snapshots/0/state")
                        .asString())
                .isEqualTo("SUCCESS"));
    home.put(
        "/_ilm/policy/short",
        "{\"policy\": {\"phases\": {\"hot\": {\"actions\": {\"rollover\": {\"max_age\": \"1d\"}}}}}}");
    List<Path> snapshotObjects = listShardObjects(cluster.getStoreDirectory("home"));

    restoreDeleted(home, generation, formatRename("events-old"));
    assertThat(readTokensById(home, "events-old")).hasSize(60).isEqualTo(expected);
    for (String id : expected.keySet()) {
      assertThat(home.get("/events-old/_count?q=_id:%22" + id + "%22").required("count").asInt())
          .isOne();
    }

    List<Path> objectsBefore = listShardObjects(cluster.getStoreDirectory("home"));
    Path chunk =
        snapshotObjects.stream()
            .max(Comparator.comparingLong(path -> path.toFile().length()))
            .orElseThrow();
    byte[] content = Files.readAllBytes(chunk);
    content[0] ^= 1;
    Files.write(chunk, content);
    RestClient.Response failure =
        home.send(
            "POST",
            "/_snapshot/deleted/" + generation + "/_restore?wait_for_completion=true",
            formatRename("events-damaged"));
    assertThat(failure.status()).isEqualTo(400);
    assertThat(failure.body()).contains("does not match its checksum");
    assertThat(home.send("GET", "/_data_stream/events-damaged", null).status()).isEqualTo(404);
    waitUntilAsserted(
        () ->
            assertThat(listShardObjects(cluster.getStoreDirectory("home")))
                .isSubsetOf(objectsBefore));
  }
}
