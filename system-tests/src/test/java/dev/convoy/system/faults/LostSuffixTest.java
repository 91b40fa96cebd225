package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.system.fixture.ShardCopy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's only copy of a shard loses writes while its controllers keep running. */
class LostSuffixTest extends FaultScenario {
  LostSuffixTest() {
    super(2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerReturnsTheLostWritesAndNoIdRepeats(boolean isDiskEmpty) throws IOException {
    cluster
        .getClient("home")
        .put(
            "/parcels", Map.of("settings", Map.of("number_of_shards", 1, "number_of_replicas", 0)));
    List<String> ids = new ArrayList<>(List.of(writeDocument()));
    String node = cluster.listCopyNodes("home", "parcels").getFirst();
    Path snapshot = snapshotDisk(node);
    ids.addAll(List.of(writeDocument(), writeDocument()));
    cluster.waitUntilConverged("parcels");
    control.partition("home", "east");

    if (isDiskEmpty) {
      replaceDisk(node);
      waitUntilAsserted(
          () ->
              assertThat(cluster.getClient("home").send("GET", "/_cluster/health", null).body())
                  .contains("quarantined_copies"));
      cluster.getClient("home").post("/parcels/_repair?accept_data_loss=true", null);
    } else {
      restoreDisk(node, snapshot);
      // The shard is quarantined if the controller has sampled its end since the later writes.
      waitUntilAsserted(
          () -> {
            String health = cluster.getClient("home").send("GET", "/_cluster/health", null).body();
            if (health.contains("quarantined_copies")) {
              cluster.getClient("home").post("/parcels/_repair?accept_data_loss=true", null);
            }
            assertThat(ShardCopy.fetchCopies(cluster.getClient("home"), "parcels"))
                .anyMatch(ShardCopy::isStarted);
          });
    }
    waitForStartedCopies("parcels", 1);
    ids.addAll(List.of(writeDocument(), writeDocument(), writeDocument(), writeDocument()));
    control.heal();

    assertThat(ids).doesNotHaveDuplicates();
    for (String region : cluster.listRegions()) {
      waitUntilAsserted(
          () ->
              assertThat(
                      cluster
                          .getClient(region)
                          .get("/parcels/_search?max_staleness=5s")
                          .findValuesAsString("_id"))
                  .containsExactlyInAnyOrderElementsOf(ids));
    }
  }

  private String writeDocument() {
    return cluster
        .getClient("home")
        .post("/parcels/_doc", Map.of("value", 1))
        .required("_id")
        .asString();
  }
}
