package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.load.RecordedLoad.Activity.CONDITIONAL_UPDATES;
import static dev.convoy.system.load.RecordedLoad.Activity.FLUSHES;
import static dev.convoy.system.load.RecordedLoad.Activity.ROLLOVERS;
import static dev.convoy.system.load.RecordedLoad.FIXED_STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.client.RestClient.Response;
import dev.convoy.cli.emulator.LinkConditions;
import dev.convoy.system.fixture.ShardCopy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class FollowingFailureTest extends FaultScenario {
  private static final Duration LEASE_PERIOD = Duration.ofSeconds(3);
  private static final Map<String, String> SHORT_LEASE =
      Map.of("index.retention_lease.period", LEASE_PERIOD.toSeconds() + "s");
  private static final String COUNT_PATH = "/" + FIXED_STREAM + "/_count";

  FollowingFailureTest() {
    super(2, 3);
  }

  @Test
  void silentlyPartitionedFollowerReportsItsLagAndRefusesFreshReads() throws Exception {
    load.start(ROLLOVERS);
    control.partition("home", "east");
    Thread.sleep(FAULT_DURATION);
    assertThat(fetchFreshness("east-0").required("staleness_ms").asLong())
        .isGreaterThanOrEqualTo(FAULT_DURATION.toMillis());
    assertFreshReadsAreRefused("2s");
    load.waitForWrites("home");
    control.heal();
    load.stopAndCheckPromises("home");
  }

  @Test
  void followerWithExpiredLeasesReportsStaleAndBootstrapsFromTheStore() throws Exception {
    load.start(SHORT_LEASE, CONDITIONAL_UPDATES);
    cluster.getClient("east").post("/*/_ccr/pause_follow", null);
    RestClient home = cluster.getClient("home");
    waitUntilAsserted(
        () ->
            assertThat(home.get("/events-*/_checkpoints").findValuesAsString("retention_leases"))
                .containsOnly("0"));
    load.waitForWrites("home");
    String path = "/" + FIXED_STREAM + "/_checkpoints";
    long followedCheckpoint =
        cluster.getClient("east").get(path).findValues("checkpoint").stream()
            .mapToLong(JsonNode::asLong)
            .max()
            .orElseThrow();
    waitUntilAsserted(
        () -> {
          home.post("/_flush", null);
          assertThat(home.get(path).findValue("stored_checkpoint").asLong())
              .isGreaterThan(followedCheckpoint);
        });
    // Without the leader's store the follower cannot leave the stale state before it is observed.
    control.partition("east", "home-store");
    cluster.getClient("east").post("/*/_ccr/resume_follow", null);
    for (String node : cluster.listNodes("east")) {
      waitUntilAsserted(
          () -> assertThat(fetchFreshness(node).required("stale").asBoolean()).as(node).isTrue());
    }
    assertFreshReadsAreRefused("1h");
    assertThat(ShardCopy.fetchCopies(cluster.getClient("east"), FIXED_STREAM))
        .extracting(ShardCopy::state)
        .contains("stale");

    control.heal();
    load.stopAndCheckPromises("home");
    // A second download of the same files would exceed what home uploaded.
    assertThat(cluster.sumBytesSent("home-store", "east-\\d"))
        .isPositive()
        .isLessThan(cluster.sumBytesSent("home-\\d", "home-store"));
  }

  /** The leader's checkpoints arrive at once, long before the follower has committed them. */
  @Test
  void followerWithSlowCommitsDoesNotUnderstateItsLag() throws Exception {
    load.start(ROLLOVERS);
    control.setLink("east", "east", LinkConditions.DEFAULT.withRoundTrip(Duration.ofMillis(600)));
    Thread.sleep(FAULT_DURATION.multipliedBy(2));
    control.setLink("east", "east", LinkConditions.DEFAULT);
    load.stopAndCheckPromises("home");
  }

  @Test
  void pausedFollowerWithLeasesCatchesUp() throws Exception {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    cluster.getClient("east").post("/*/_ccr/pause_follow", null);
    Thread.sleep(FAULT_DURATION);
    assertFreshReadsAreRefused("2s");
    assertThat(fetchFreshness("east-0").required("stale").asBoolean()).isFalse();
    cluster.getClient("east").post("/*/_ccr/resume_follow", null);
    load.stopAndCheckPromises("home");
  }

  @Test
  void idleFollowerKeepsItsLeaseAndStaysFresh() throws Exception {
    RestClient home = cluster.getClient("home");
    home.put("/idle", Map.of("settings", SHORT_LEASE));
    home.put("/idle/_doc/1", Map.of("value", 1));
    cluster.waitUntilConverged("idle");
    Thread.sleep(LEASE_PERIOD.multipliedBy(4));
    waitUntilAsserted(() -> cluster.getClient("east").get("/idle/_count?max_staleness=2s"));

    // With no store to bootstrap from, only retained history can deliver the write.
    control.partition("east", "home-store");
    home.put("/idle/_doc/2", Map.of("value", 2));
    home.post("/idle/_flush", null);
    cluster.waitUntilConverged("idle");
    assertThat(cluster.getClient("east").get("/idle/_count").required("count").asInt())
        .isEqualTo(2);
  }

  @Test
  void followerCatchesUpAfterLosingItsControllerMajority() throws Exception {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    control.kill("east-0");
    control.kill("east-1");
    Thread.sleep(FAULT_DURATION);
    load.waitForWrites("home");
    control.start("east");
    load.stopAndCheckPromises("home");
  }

  @Test
  void followerCopiesStayIdenticalThroughPrimaryFailuresOnBothSides() {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    for (String region : List.of("east", "home", "east")) {
      String primary = findPrimary(region);
      control.kill(primary);
      load.waitForWrites("home");
      load.waitForFreshReads();
      control.start(primary);
      cluster.waitUntilGreen(primary);
    }
    load.stopAndCheckPromises("home");
  }

  @Test
  void followingResumesAfterASlowLeaderRestart() throws Exception {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    control.kill("home");
    Thread.sleep(FAULT_DURATION);
    List.of("home-2", "home-1", "home-store", "home-0").forEach(control::start);
    load.stopAndCheckPromises("home");
  }

  private JsonNode fetchFreshness(String node) {
    return cluster
        .getClient(node)
        .get(COUNT_PATH + "?preference=_only_nodes:" + node)
        .required("_freshness");
  }

  private void assertFreshReadsAreRefused(String maxStaleness) {
    for (String node : cluster.listNodes("east")) {
      Response response =
          cluster.getClient(node).send("GET", COUNT_PATH + "?max_staleness=" + maxStaleness, null);
      assertThat(response.status()).as("%s: %s", node, response).isEqualTo(503);
      assertThat(response.parseJson().at("/error/type").asString())
          .isEqualTo("stale_follower_exception");
    }
  }
}
