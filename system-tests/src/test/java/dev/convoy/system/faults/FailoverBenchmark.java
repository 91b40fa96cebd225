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
  void killHome() {
    load.start();
    control.kill("home");
    waitForWritesAfter("killed home", "east");
    control.start("home");
    waitUntilReconciled("east");
    load.stopAndCheckPromises("east");
  }

  @Test
  void switchOver() {
    load.start();
    load.startContinuousWriters();
    load.waitForWrites("home");
    for (String region : List.of("east", "west", "home")) {
      long startNanos = System.nanoTime();
      JsonNode status = cluster.getClient(region).post("/_failover/promote", null);
      load.reportDuration(
          region + " writable with " + status.path("incomplete_indices") + " incomplete indices",
          Duration.ofNanos(System.nanoTime() - startNanos));
      load.waitForWrites(region);
      waitUntilReconciled(region);
      load.waitForWrites(region);
      load.reportDuration("longest write pause ended", load.findLongestWritePause(startNanos));
    }
    load.stopAndCheckPromises("home");
  }

  @Test
  void promoteWithoutAGroup() {
    cluster.listRegions().forEach(region -> cluster.getClient(region).delete("/_failover/group"));
    load.start();
    load.startContinuousWriters();
    load.waitForWrites("home");
    control.kill("home");
    // A promotion first waits until the leader has been silent for 1 s, as an operator would.
    waitUntilAsserted(
        () ->
            assertThat(
                    cluster
                        .getClient("east")
                        .get("/_failover")
                        .required("catalog_staleness_ms")
                        .asLong())
                .isGreaterThan(2_000));
    long startNanos = System.nanoTime();
    cluster.getClient("east").post("/_failover/promote", null);
    Duration callDuration = Duration.ofNanos(System.nanoTime() - startNanos);
    load.reportDuration("east writable", callDuration);
    load.reportDuration("east acknowledged writes", callDuration.plus(load.waitForWrites("east")));
    load.stopWritingTo("home");
    control.start("home");
    waitUntilReconciled("east");
    load.stopAndCheckPromises("east");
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
