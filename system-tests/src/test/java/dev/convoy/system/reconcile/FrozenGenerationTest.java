package dev.convoy.system.reconcile;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
class FrozenGenerationTest {
  private static final String OLDEST_INDEX = "/.ds-events-000001";

  @RegisterExtension final TestCluster cluster = new TestCluster(2, 1);
  private LocalCluster control;
  private Documents home;
  private Documents east;

  @BeforeEach
  void freezeThreeGenerations() {
    control = cluster.getControl();
    home = new Documents(cluster.getClient("home"), "events");
    east = new Documents(cluster.getClient("east"), "events");
    home.client()
        .put(
            "/_cluster/settings",
            "{\"persistent\": {\"cluster.generation.freeze_delay\": \"2s\"}}");
    home.createStream();
    home.writeAll("create", "a=a", "b=b", "c=c");
    IntStream.range(0, 3).forEach(_ -> home.rollOver());
    waitUntilFrozen(3);
  }

  @Test
  void lateWritesAndCompactionUnfreezeAGenerationAndReachTheFollower() {
    assertThat(countFresh(east)).isEqualTo(3);
    assertThat(home.client().get(OLDEST_INDEX + "/_doc/a").required("found").asBoolean()).isTrue();
    home.client().delete(OLDEST_INDEX + "/_doc/a");
    assertThat(countFresh(east)).isEqualTo(2);
    waitUntilFrozen(3);

    assertThat(home.sendBulk("create", List.of("b=b"))).containsExactly(409);
    waitUntilFrozen(3);

    home.client().post(OLDEST_INDEX + "/_forcemerge", null);
    for (Documents region : List.of(home, east)) {
      waitUntilAsserted(
          () ->
              assertThat(region.client().get("/events/_erasure").required("pending").asBoolean())
                  .isFalse());
    }
  }

  @Test
  void forceMergeOfFreezingGenerationsReportsNoFailedShard() {
    home.client()
        .put(
            "/_cluster/settings",
            "{\"persistent\": {\"cluster.generation.freeze_delay\": \"1s\"}}");
    for (int round = 0; round < 6; round++) {
      for (int generation = 0; generation < 12; generation++) {
        home.writeAll("create", round + "-" + generation + "=a");
        home.rollOver();
      }
      for (Documents region : List.of(home, east)) {
        var shards = region.client().post("/events/_forcemerge", null).required("_shards");
        assertThat(shards.required("failed").asInt()).as("%s", shards).isZero();
      }
    }
  }

  @Test
  void switchoverAndRestartKeepGenerationsFrozenAndFresh() {
    east.client().post("/_failover/promote", null);
    control.stop("home");
    control.start("home");
    waitUntilAsserted(() -> assertThat(countFresh(home)).isEqualTo(3));
    waitUntilFrozen(3);

    east.client().delete(OLDEST_INDEX + "/_doc/a");
    assertThat(countFresh(home)).isEqualTo(2);
  }

  @Test
  void tailInAGenerationThatTheSuccessorHasFrozenIsMerged() {
    control.partition("home", "east");
    home.client().delete(OLDEST_INDEX + "/_doc/a");
    east.client().post("/_failover/promote", null);
    control.heal();

    east.waitUntilContains("*", "b", "c");
    home.waitUntilContains("*", "b", "c");
  }

  private void waitUntilFrozen(int indexCount) {
    for (Documents region : List.of(home, east)) {
      waitUntilAsserted(
          () ->
              assertThat(region.client().get("/_failover").required("frozen_indices").asInt())
                  .isEqualTo(indexCount));
    }
  }

  private static int countFresh(Documents region) {
    return region.client().get("/events/_count?max_staleness=0").required("count").asInt();
  }
}
