package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.load.RecordedLoad.Activity.CONDITIONAL_UPDATES;
import static dev.convoy.system.load.RecordedLoad.Activity.FLUSHES;
import static dev.convoy.system.load.RecordedLoad.Activity.REGISTERS;
import static dev.convoy.system.load.RecordedLoad.Activity.ROLLOVERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RegionFailoverTest extends FaultScenario {
  RegionFailoverTest() {
    super(3, 3);
  }

  @Test
  void leadershipMovesThroughAllRegionsWithNothingLost() throws Exception {
    load.start(ROLLOVERS, FLUSHES);
    // West receives writes that east, the next in priority, lacks.
    control.partition("home", "east");
    Thread.sleep(Duration.ofSeconds(2));
    control.kill("home");
    waitForWritesAfter("killed home", "east");
    control.heal();
    control.start("home");
    load.waitForFreshReads();

    for (String region : List.of("west", "home")) {
      cluster.getClient(region).post("/_failover/promote", null);
      waitForWritesAfter("promoted", region);
      load.waitForFreshReads();
    }
    load.stopAndCheckPromises("home");
  }

  @Test
  void isolatedLeaderStopsBeforeItsSuccessorStartsAndKeepsItsWrites() {
    load.start(ROLLOVERS, FLUSHES, REGISTERS);
    String leader = "home";
    for (int round = 0; round < 3; round++) {
      load.waitForFreshReads();
      long startNanos = System.nanoTime();
      isolateRegion(leader);
      leader = waitForSuccessor(leader);
      Duration electionTime = Duration.ofNanos(System.nanoTime() - startNanos);
      load.reportDuration(leader + " took over", electionTime.plus(load.waitForWrites(leader)));
      control.heal();
    }
    load.stopAndCheckPromises(leader);
  }

  @Test
  void pausedLeaderAcknowledgesNothingWhenItResumes() throws Exception {
    load.start(ROLLOVERS);
    control.pause("home");
    waitForWritesAfter("paused home", "east");
    isolateRegion("home");
    control.resume("home");
    load.assertNoAcknowledgements("home", FAULT_DURATION);
    control.heal();
    load.stopAndCheckPromises("east");
  }

  @Test
  void losingOneFollowerNeverStopsTheLeader() throws Exception {
    load.start(ROLLOVERS, CONDITIONAL_UPDATES);
    control.kill("east");
    // Longer than the write lease.
    Thread.sleep(Duration.ofSeconds(25));
    waitForWritesAfter("25 s without east", "home");
    control.start("east");
    load.stopAndCheckPromises("home");
    assertThat(cluster.getClient("home").get("/_failover").required("epoch").asInt()).isOne();
  }

  @Test
  void switchoversSurviveControllerCrashesOnEitherSide() throws Exception {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    promoteWhileKillingController("east", "east");
    promoteWhileKillingController("west", "east");
    promoteWhileKillingController("home", "east");
    load.stopAndCheckPromises("home");
  }

  private void promoteWhileKillingController(String candidate, String crashingRegion)
      throws Exception {
    String controller =
        cluster.getClient(crashingRegion).get("/_failover").required("controller").asString();
    RestClient client = cluster.getClient(candidate);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      // This attempt may fail. The operator's remedy is to repeat it.
      var _ = executor.submit(() -> client.post("/_failover/promote", null));
      Thread.sleep(200);
      control.kill(controller);
    }
    waitUntilAsserted(() -> cluster.getClient(candidate).post("/_failover/promote", null));
    load.waitForWrites(candidate);
    control.start(controller);
    load.waitForFreshReads();
    cluster.waitUntilGreen(controller);
  }

  private String waitForSuccessor(String formerLeader) {
    RestClient observer = cluster.getClient(formerLeader.equals("west") ? "east" : "west");
    Supplier<String> leader = () -> observer.get("/_failover").required("leader").asString();
    waitUntilAsserted(() -> assertThat(leader.get()).isNotEqualTo(formerLeader));
    return leader.get();
  }
}
