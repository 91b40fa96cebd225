package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.load.RecordedLoad.Activity.CONDITIONAL_UPDATES;
import static dev.convoy.system.load.RecordedLoad.Activity.FLUSHES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Controllers and shard copies are on separate nodes, so neither guard hides a fault of the other.
 */
class OldDiskTest extends FaultScenario {
  OldDiskTest() {
    super(1, 6);
  }

  /**
   * Two nodes acknowledge writes alone, and then one of them loses them. If it voted, it and the
   * lagging node would form a majority without those writes.
   */
  @ParameterizedTest
  @CsvSource({
    "home-0, home-1, home-2, OLD",
    "home-0, home-1, home-2, EMPTY",
    "home-3, home-4, home-5, OLD",
    "home-3, home-4, home-5, EMPTY"
  })
  void oldOrEmptyDiskFormsNoMajorityWithALaggingNode(
      String intactNode, String damagedNode, String laggingNode, String diskKind) throws Exception {
    for (String controller : List.of("home-0", "home-1", "home-2")) {
      cluster.getClient("home").post("/_nodes/" + controller + "/_drain", null);
    }
    load.start(FLUSHES, CONDITIONAL_UPDATES);
    Path snapshot = snapshotDisk(damagedNode);
    // A partition, because after a restart the lagging node would abstain as well.
    control.partition(laggingNode, "home");
    RestClient client = cluster.getClient(intactNode);
    waitUntilAsserted(() -> client.post("/events-1/_rollover", null));
    load.waitForWrites("home");
    control.kill(intactNode);
    if (diskKind.equals("OLD")) {
      restoreDisk(damagedNode, snapshot);
    } else {
      replaceDisk(damagedNode);
    }
    control.heal();
    Thread.sleep(FAULT_DURATION);
    control.start(intactNode);
    // The node that crashed could be a snapshot, and no other disk would then hold the writes.
    if (diskKind.equals("EMPTY") && damagedNode.equals("home-1")) {
      releaseAbstainingControllers("home");
    } else if (diskKind.equals("EMPTY")) {
      waitUntilAsserted(
          () ->
              assertThat(client.send("GET", "/_cluster/health", null).body())
                  .contains("quarantined_copies"));
      releaseQuarantinedShards("home");
    }
    load.stopAndCheckPromises("home");
  }
}
