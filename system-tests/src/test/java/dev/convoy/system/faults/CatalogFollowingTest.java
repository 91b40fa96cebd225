package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.ShardCopy;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class CatalogFollowingTest extends FaultScenario {
  CatalogFollowingTest() {
    super(2, 1);
  }

  @Test
  void followerNeverAppendsToAHistoryThatARestoredLeaderReplaced() throws Exception {
    writeDocuments("shared", 100);
    cluster.waitUntilConverged("parcels");
    Path snapshot = snapshotDisk("home-0");
    writeDocuments("abandoned", 100);
    cluster.waitUntilConverged("parcels");
    RestClient east = cluster.getClient("east");
    east.post("/parcels/_ccr/pause_follow", null);
    restoreDisk("home-0", snapshot);
    cluster.waitUntilGreen("home");
    writeDocuments("replacement", 200);

    east.post("/parcels/_ccr/resume_follow", null);
    Set<List<String>> observed = new HashSet<>();
    List<String> expected = List.of("replacement", "shared");
    waitUntilAsserted(
        () -> {
          JsonNode response =
              east.post(
                  "/parcels/_search",
                  "{\"size\":0,\"aggs\":{\"a\":{\"terms\":{\"field\":\"branch.keyword\"}}}}");
          List<String> branches = response.findValuesAsString("key");
          // A rebuild may pass through an empty prefix, but must then report that it is stale.
          if (!branches.isEmpty() || !response.requiredAt("/_freshness/stale").asBoolean()) {
            observed.add(branches);
          }
          assertThat(observed).contains(expected);
        });
    assertThat(observed).isSubsetOf(List.of(List.of("abandoned", "shared"), expected));
    assertThat(cluster.waitUntilConverged("parcels"))
        .extracting(ShardCopy::checkpoint)
        .containsOnly(299L);
  }

  @Test
  void crossRegionBytesOfAChangeDoNotGrowWithTheCatalog() {
    long smallCatalogBytes = measureIndexCreation("first", 20);
    measureIndexCreation("filler", 400);
    assertThat(measureIndexCreation("last", 20)).isLessThan(3 * smallCatalogBytes);
  }

  /** Large incompressible mappings make the heartbeats during the measurement negligible. */
  private long measureIndexCreation(String prefix, int indexCount) {
    long bytesBefore = control.getTraffic().crossRegionBytes();
    Random random = new Random(prefix.hashCode());
    for (int i = 0; i < indexCount; i++) {
      String padding = new BigInteger(40_000, random).toString(32);
      cluster
          .getClient("home")
          .put(
              "/" + prefix + "-" + i,
              Map.of("mappings", Map.of("_meta", Map.of("padding", padding))));
    }
    cluster.waitUntilConverged(prefix + "-*");
    return control.getTraffic().crossRegionBytes() - bytesBefore;
  }

  private void writeDocuments(String branch, int count) {
    String body = "{\"index\":{}}\n{\"branch\":\"%s\"}\n".formatted(branch).repeat(count);
    assertThat(
            cluster.getClient("home").post("/parcels/_bulk", body).required("errors").asBoolean())
        .isFalse();
  }
}
