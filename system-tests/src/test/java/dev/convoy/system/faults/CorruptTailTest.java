package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CorruptTailTest extends FaultScenario {
  CorruptTailTest() {
    super(2, 1);
  }

  @Test
  void unreadableTailStaysIncompleteUntilItsLossIsAccepted() throws Exception {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    control.kill("home-store");
    failOverWithCorruptTail();
    control.start("home-store");
    Path log = cluster.getDataDirectory("east-0").resolveSibling("output.log");
    waitUntilAsserted(() -> assertThat(log).content().contains("/_failover/accept_loss"));
    assertThat(east.get("/_failover").required("incomplete_indices").asInt()).isOne();

    east.post("/_failover/accept_loss", null);

    cluster.waitUntilConverged("parcels");
    waitUntilAsserted(
        () ->
            assertThat(home.get("/parcels/_search?max_staleness=5s").findValuesAsString("_id"))
                .containsExactlyInAnyOrder("shared", "new"));
    assertThat(east.get("/_failover").required("unreconciled_shards")).isEmpty();
  }

  @Test
  void corruptTailIsRecoveredFromItsRegionsStore() throws Exception {
    failOverWithCorruptTail();
    cluster.waitUntilConverged("parcels");
    waitUntilAsserted(
        () ->
            assertThat(
                    cluster
                        .getClient("home")
                        .get("/parcels/_search?max_staleness=5s")
                        .findValuesAsString("_id"))
                .containsExactlyInAnyOrder("shared", "tail", "new"));
  }

  private void failOverWithCorruptTail() throws IOException {
    RestClient home = cluster.getClient("home");
    RestClient east = cluster.getClient("east");
    // Without indexed fields, the middle of the segment file is the tail's history.
    home.put("/parcels", Map.of("mappings", Map.of("dynamic", false)));
    home.put("/parcels/_doc/shared", Map.of("value", 1));
    cluster.waitUntilConverged("parcels");
    control.partition("home", "east");
    byte[] filler = new byte[500_000];
    new Random(1).nextBytes(filler);
    home.put("/parcels/_doc/tail", Map.of("value", HexFormat.of().formatHex(filler)));
    home.post("/parcels/_flush", null);
    control.kill("home-0");
    DiskFaults.corruptFiles(cluster.getDataDirectory("home-0"), "shards/**.segment");
    east.post("/_failover/promote", null);
    east.put("/parcels/_doc/new", Map.of("value", 2));

    control.start("home-0");
    control.heal();
  }
}
