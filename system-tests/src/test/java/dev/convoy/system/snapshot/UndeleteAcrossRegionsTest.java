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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Undelete in a failover group of three regions. */
class UndeleteAcrossRegionsTest {
  private static final int WRITER_COUNT = 4;
  private static final int MAX_LOAD_COUNT = 6_000;

  @RegisterExtension final TestCluster cluster = new TestCluster(3, 1);

  @Test
  void streamDeletedUnderLoadReturnsInEveryRegion() {
    RestClient home = cluster.getClient("home");
    Hits.putStreamTemplate(home, "{\"index.number_of_shards\": 2}");
    Map<String, String> acknowledged =
        new ConcurrentHashMap<>(createDocuments(home, "events", 500));
    home.post("/events/_rollover", null);
    home.post("/events/_forcemerge", null);
    acknowledged.putAll(createDocuments(home, "events", 500));
    home.post("/events/_rollover", null);
    home.post(
        "/_aliases", "{\"actions\": [{\"add\": {\"index\": \"events\", \"alias\": \"all\"}}]}");
    List<JsonNode> hitsBeforeLoad = readHits(home, "events");
    List<String> generations = home.get("/_data_stream/events").findValuesAsString("index_name");

    var isWriting = new AtomicBoolean(true);
    Set<String> idsBeforeDeletion;
    try (ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT)) {
      for (int writer = 0; writer < WRITER_COUNT; writer++) {
        writers.execute(
            () -> {
              while (isWriting.get() && acknowledged.size() < MAX_LOAD_COUNT) {
                acknowledged.putAll(createDocuments(home, "events", 5));
              }
            });
      }
      waitUntilAsserted(() -> assertThat(acknowledged).hasSizeGreaterThan(1_500));
      idsBeforeDeletion = Set.copyOf(acknowledged.keySet());
      assertThat(home.delete("/_data_stream/events").toString())
          .isEqualTo("{\"acknowledged\":true}");
      isWriting.set(false);
    }
    // The writers have created the stream again. What it lacks was acknowledged by the deleted one.
    acknowledged.putAll(createDocuments(home, "events", 1));
    acknowledged.keySet().removeAll(readTokensById(home, "events").keySet());
    assertThat(acknowledged.keySet()).containsAll(idsBeforeDeletion);
    RestClient.Response collision = home.send("POST", "/_snapshot/deleted/events/_restore", null);
    assertThat(collision.status()).isEqualTo(400);
    assertThat(collision.body()).contains("a stream or index of that name exists");
    assertThat(
            cluster
                .getClient("east")
                .send("POST", "/_snapshot/deleted/events/_restore", null)
                .status())
        .isEqualTo(404);
    home.delete("/_data_stream/events?purge=true");

    restoreDeleted(home, "events", "{}");

    List<JsonNode> restoredHits = readHits(home, "events");
    assertThat(restoredHits).containsAll(hitsBeforeLoad);
    assertThat(readTokensById(home, "events")).containsAllEntriesOf(acknowledged);
    String sealedId =
        hitsBeforeLoad.stream()
            .filter(hit -> hit.required("_index").asString().equals(generations.getFirst()))
            .findFirst()
            .orElseThrow()
            .required("_id")
            .asString();
    for (String region : cluster.listRegions()) {
      RestClient client = cluster.getClient(region);
      waitUntilAsserted(() -> assertThat(readHits(client, "all")).isEqualTo(restoredHits));
      assertThat(client.get("/_data_stream/events").findValuesAsString("index_name"))
          .hasSize(generations.size() + 1)
          .startsWith(generations.toArray(String[]::new));
      assertThat(
              client
                  .get("/" + generations.getFirst() + "/_doc/" + sealedId)
                  .requiredAt("/_source/token")
                  .asString())
          .isEqualTo(acknowledged.get(sealedId));
    }
    assertThat(createDocuments(home, "events", 10)).hasSize(10);
    cluster.waitUntilConverged("events");
  }

  @Test
  void restoredIndexIsRecoveredLikeATailAndMergedWithNoOther() {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    LocalCluster control = cluster.getControl();
    home.put(
        "/orders",
        "{\"settings\": {\"index.number_of_shards\": 2}, \"mappings\": {\"properties\": {\"token\": {\"type\": \"keyword\"}}}}");
    Map<String, String> original = createDocuments(home, "orders", 100);
    home.delete("/orders");
    restoreDeleted(home, "orders", "{}");
    Map<String, String> expected = new HashMap<>(original);
    expected.putAll(createDocuments(east, "orders", 10));
    cluster.waitUntilConverged("orders");

    control.partition("home", "east");
    control.partition("home", "west");
    restoreDeleted(home, "orders", formatRename("archive"));
    Map<String, String> tail = createDocuments(home, "orders", 10);
    assertThat(tail).hasSize(10);
    expected.putAll(tail);
    control.kill("home");
    control.heal();
    waitUntilAsserted(
        () ->
            east.put(
                "/archive",
                "{\"mappings\": {\"properties\": {\"token\": {\"type\": \"keyword\"}}}, \"settings\": {\"index.number_of_shards\": 2}}"));
    Map<String, String> successorArchive = createDocuments(east, "archive", 10);
    expected.putAll(createDocuments(east, "orders", 10));
    control.start("home");

    assertThat(expected).hasSize(130);
    for (String region : cluster.listRegions()) {
      RestClient client = cluster.getClient(region);
      waitUntilAsserted(
          () -> {
            assertThat(readTokensById(client, "orders")).isEqualTo(expected);
            assertThat(readTokensById(client, "archive")).isEqualTo(successorArchive);
            assertThat(readTokensById(client, "archive-recovered-*")).isEqualTo(original);
          });
    }
    // The former leader keeps its snapshot, and restores it once it leads again.
    assertThat(
            home.send("POST", "/_snapshot/deleted/orders/_restore", formatRename("again")).status())
        .isEqualTo(403);
    waitUntilAsserted(() -> home.post("/_failover/promote", null));
    restoreDeleted(home, "orders", formatRename("again"));
    waitUntilAsserted(() -> assertThat(readTokensById(east, "again")).isEqualTo(original));
  }
}
