package dev.convoy.system.snapshot;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** Kills or demotes the cluster that owns a repository, during each kind of operation. */
class RepositoryFaultTest {
  private static final String SNAPSHOT_BODY =
      "{\"indices\": \"events,absent\", \"ignore_unavailable\": true}";
  private static final int ROUND_COUNT = 9;
  private static final int DOCUMENT_COUNT = 200;
  private static final int MAX_FAULT_DELAY_MILLIS = 400;

  @RegisterExtension final TestCluster cluster = new TestCluster(3, 1);
  private final Random random = new Random(Long.getLong("seed", 1));
  private final Map<String, String> acknowledged = new HashMap<>();

  /** By snapshot, the documents that were acknowledged before it began. */
  private final Map<String, Map<String, String>> expectedBySnapshot = new HashMap<>();

  private RestClient home;

  @Test
  void finishedSnapshotsStayRestorableAndNoObjectIsOrphaned() throws Exception {
    home = cluster.getClient("home");
    Hits.putRepository(cluster);
    Hits.putStreamTemplate(home, "{\"index.number_of_shards\": 2}");
    for (int round = 0; round < ROUND_COUNT; round++) {
      writeGeneration();
      String name = "snapshot-" + round;
      expectedBySnapshot.put(name, Map.copyOf(acknowledged));
      CompletableFuture<?> deletion = CompletableFuture.completedFuture(null);
      switch (round % 3) {
        case 0 -> waitUntilAsserted(() -> home.put("/_snapshot/backups/" + name, SNAPSHOT_BODY));
        case 1 -> {
          createSnapshot(name);
          promoteRegion("home");
          home.post("/_snapshot/backups/" + name + "/_restore", Hits.formatRename("copy-" + name));
        }
        default -> {
          createSnapshot(name);
          String previous = "snapshot-" + (round - 1);
          expectedBySnapshot.remove(previous);
          deletion =
              CompletableFuture.runAsync(
                  () ->
                      waitUntilAsserted(
                          () ->
                              assertThat(
                                      home.send("DELETE", "/_snapshot/backups/" + previous, null)
                                          .status())
                                  .isIn(200, 404)));
        }
      }
      Thread.sleep(random.nextInt(MAX_FAULT_DELAY_MILLIS));
      injectFault();
      deletion.join();
      waitUntilAsserted(() -> assertThat(listSnapshots()).isEqualTo(expectedBySnapshot.keySet()));
    }

    promoteRegion("home");
    waitUntilAsserted(
        () ->
            assertThat(home.get("/_restore").findValuesAsString("state"))
                .doesNotContain("IN_PROGRESS"));
    // An interrupted restore has published its stream whole, or not at all.
    for (JsonNode stream : home.get("/_data_stream/copy-*").required("data_streams")) {
      String name = stream.required("name").asString();
      int generationCount = 1 + Integer.parseInt(name.substring("copy-snapshot-".length()));
      waitUntilAsserted(
          () ->
              assertThat(Hits.readTokensById(home, name))
                  .hasSize(DOCUMENT_COUNT * generationCount));
    }
    expectedBySnapshot.forEach(
        (name, expected) -> {
          home.post(
              "/_snapshot/backups/" + name + "/_restore?wait_for_completion=true",
              Hits.formatRename("final-" + name));
          waitUntilAsserted(
              () -> assertThat(Hits.readTokensById(home, "final-" + name)).isEqualTo(expected));
        });

    // A deletion lists only the directories of its snapshots, and nothing ran _cleanup.
    waitUntilAsserted(
        () -> home.delete("/_snapshot/backups/" + String.join(",", expectedBySnapshot.keySet())));
    assertThat(Hits.listRepositoryObjects(cluster))
        .singleElement()
        .asString()
        .contains("/catalogs/");
  }

  private void writeGeneration() {
    waitUntilAsserted(
        () -> assertThat(home.get("/_failover").required("incomplete").asBoolean()).isFalse());
    cluster.waitUntilGreen("home");
    Map<String, String> created = Hits.createDocuments(home, "events", DOCUMENT_COUNT);
    assertThat(created).hasSize(DOCUMENT_COUNT);
    acknowledged.putAll(created);
    waitUntilAsserted(() -> cluster.getClient(getLeader()).post("/events/_rollover", null));
  }

  private void createSnapshot(String name) {
    waitUntilAsserted(
        () -> home.put("/_snapshot/backups/" + name + "?wait_for_completion=true", SNAPSHOT_BODY));
  }

  private void injectFault() {
    if (random.nextBoolean()) {
      promoteRegion(getLeader().equals("east") ? "west" : "east");
    } else {
      cluster.getControl().kill("home");
      cluster.getControl().start("home");
    }
  }

  private void promoteRegion(String region) {
    waitUntilAsserted(
        () -> {
          if (!getLeader().equals(region)) {
            cluster.getClient(region).post("/_failover/promote", null);
          }
          assertThat(getLeader()).isEqualTo(region);
        });
    cluster.waitUntilGreen(region);
  }

  private String getLeader() {
    return home.get("/_failover").required("leader").asString();
  }

  /** Fails while a snapshot is running. */
  private Set<String> listSnapshots() {
    JsonNode snapshots = home.get("/_snapshot/backups/_all");
    assertThat(snapshots.findValuesAsString("state")).allMatch("SUCCESS"::equals);
    return Set.copyOf(snapshots.findValuesAsString("snapshot"));
  }
}
