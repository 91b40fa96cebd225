package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;

/** Times failovers with 400 streams. Runs only when named with {@code -Dtest}. */
@Execution(ExecutionMode.SAME_THREAD)
class FailoverBenchmark extends FaultScenario {
  FailoverBenchmark() {
    super(3, 3, 400);
  }

  @Test
  void killHomeAndSwitchBack() {
    load.start();
    control.kill("home");
    waitForWritesAfter("killed home", "east");
    control.start("home");
    waitUntilReconciled("east");
    for (String region : List.of("west", "east", "home")) {
      long startNanos = System.nanoTime();
      JsonNode status = cluster.getClient(region).post("/_failover/promote", null);
      load.reportDuration(
          "switchover with " + status.path("incomplete_indices") + " incomplete indices writable",
          Duration.ofNanos(System.nanoTime() - startNanos));
      waitForWritesAfter("writable", region);
      waitUntilReconciled(region);
    }
    load.stopAndCheckPromises("home");
  }

  @Test
  void isolateHome() {
    load.start();
    control.partition("home", "east");
    control.partition("home", "west");
    waitForWritesAfter("isolated home", "east");
    control.heal();
    waitUntilReconciled("east");
    load.stopAndCheckPromises("east");
  }

  private void waitUntilReconciled(String leader) {
    long startNanos = System.nanoTime();
    waitUntilAsserted(
        () ->
            assertThat(cluster.getClient(leader).get("/_failover").required("unreconciled_shards"))
                .isEmpty());
    load.reportDuration("reconciled", Duration.ofNanos(System.nanoTime() - startNanos));
    load.waitForFreshReads();
  }
}
