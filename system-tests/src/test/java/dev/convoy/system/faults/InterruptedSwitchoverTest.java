package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.load.RecordedLoad.Activity.ROLLOVERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class InterruptedSwitchoverTest extends FaultScenario {
  InterruptedSwitchoverTest() {
    super(3, 3);
  }

  @Test
  void switchoverSurvivesTheLossOfBothRaftLeaders() {
    load.start(ROLLOVERS);
    List<String> raftLeaders =
        Stream.of("home", "east")
            .map(
                region ->
                    cluster.getClient(region).get("/_failover").required("controller").asString())
            .toList();
    RestClient east =
        cluster.getClient(
            cluster.listNodes("east").stream()
                .filter(node -> !raftLeaders.contains(node))
                .findFirst()
                .orElseThrow());
    // Only the Raft leaders stay connected, which holds the switchover in its drain phase.
    for (String homeNode : cluster.listNodes("home")) {
      for (String eastNode : cluster.listNodes("east")) {
        if (!raftLeaders.equals(List.of(homeNode, eastNode))) {
          control.partition(homeNode, eastNode);
        }
      }
    }
    load.waitForWrites("home");

    var promotion =
        CompletableFuture.supplyAsync(
            () -> east.withTimeout(TestCluster.LIVENESS_TIMEOUT).post("/_failover/promote", null),
            Thread::startVirtualThread);
    waitUntilAsserted(
        () ->
            assertThat(cluster.getClient("home").get("/_failover").required("writable").asBoolean())
                .isFalse());
    raftLeaders.forEach(control::kill);
    control.heal();

    waitForWritesAfter("killed both Raft leaders", "east");
    assertThat(promotion.join().required("leader").asString()).isEqualTo("east");
    raftLeaders.forEach(control::start);
    load.stopAndCheckPromises("east");
  }
}
