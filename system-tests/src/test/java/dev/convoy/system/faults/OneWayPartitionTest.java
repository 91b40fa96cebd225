package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OneWayPartitionTest extends FaultScenario {
  OneWayPartitionTest() {
    super(3, 1);
  }

  @Test
  void oneRegionLeadsThroughOneWayAndFlappingPartitions() throws Exception {
    load.start();
    List.of("east", "west").forEach(other -> control.partitionOneWay(other, "home"));
    waitForWritesAfter("home receives nothing", "east");
    // Tail recovery runs, and is interrupted, while the links flap.
    for (int round = 0; round < 5; round++) {
      control.heal();
      Thread.sleep(Duration.ofMillis(150));
      List.of("home", "west").forEach(other -> control.partitionOneWay("east", other));
      Thread.sleep(Duration.ofMillis(700));
    }
    waitUntilAsserted(() -> assertThat(readLeader()).isNotEqualTo("east"));
    load.waitForWrites(readLeader());
    control.heal();
    load.waitForFreshReads();
    load.stopAndCheckPromises(readLeader());
  }

  private String readLeader() {
    return cluster.getClient("west").get("/_failover").required("leader").asString();
  }
}
