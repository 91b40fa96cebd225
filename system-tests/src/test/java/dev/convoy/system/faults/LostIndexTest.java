package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster without followers returns from a snapshot, which leaves no evidence of a restore. */
class LostIndexTest extends FaultScenario {
  LostIndexTest() {
    super(1, 1);
  }

  @Test
  void tokenOfALostIndexIsRefusedAndThatOfADeletedIndexIsAccepted() throws IOException {
    RestClient home = cluster.getClient("home");
    String deletedToken = writeDocument("orders");
    Path snapshot = snapshotDisk("home-0");
    String lostToken = writeDocument("parcels");

    DiskFaults.killAndDeleteRestoreEvidence(cluster, "home");
    restoreDisk("home-0", snapshot);
    cluster.waitUntilGreen("home-0");
    writeDocument("parcels");
    assertThat(home.send("DELETE", "/orders", null).status()).isEqualTo(200);

    String path = "/parcels/_count?min_checkpoint=";
    waitUntilAsserted(
        () -> assertThat(home.get(path + deletedToken).path("count").asInt()).isOne());
    assertThat(home.send("GET", path + lostToken, null).body())
        .contains("stale_follower_exception");
  }

  private String writeDocument(String index) {
    return cluster
        .getClient("home")
        .post("/" + index + "/_doc", Map.of("value", 1))
        .required("_checkpoint")
        .asString();
  }
}
