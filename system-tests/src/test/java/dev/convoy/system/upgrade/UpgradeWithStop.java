package dev.convoy.system.upgrade;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import dev.convoy.cli.local.Installation;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;

/**
 * Stops three regions of a release that is too old for a rolling upgrade, and starts them on this
 * one. East leads, and home, the former leader, has a tail that east lacks.
 */
@Execution(CONCURRENT)
@Timeout(value = 20, unit = TimeUnit.MINUTES)
abstract class UpgradeWithStop {
  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(3, 3).withInitialClassPath(() -> getRelease().buildClassPath());

  private final UpgradeLoad load = new UpgradeLoad();

  abstract Release getRelease();

  @BeforeEach
  void createData() {
    load.createFlushedDataAndUnmergedTail(cluster);
  }

  @Test
  void formerLeaderStartsFirst() {
    stopAllNodes();
    cluster.getControl().heal();
    List.of("home", "west", "east").forEach(this::startUpgraded);
    assertAllWritesSurvive();
  }

  @Test
  void formerLeaderStartsAfterNewWrites() {
    stopAllNodes();
    List.of("west", "east").forEach(this::startUpgraded);
    waitUntilAsserted(() -> cluster.getClient("east").get("/_failover/writable"));
    load.sendBulks(cluster.getClient("east"), 5);
    cluster.getControl().heal();
    startUpgraded("home");
    assertAllWritesSurvive();
  }

  @Test
  void upgradedNodeDoesNotJoinOldOnes() {
    cluster.getControl().stop("west-1");
    cluster.getControl().setNodeClassPath("west-1", Installation.getConvoyClassPath());
    cluster.getControl().start("west-1");
    waitUntilAsserted(
        () ->
            assertThat(cluster.getControl().getLogFile("west-1"))
                .content()
                .contains("supports feature level " + getRelease().getFeatureLevel().getNumber()));
    load.sendBulks(cluster.getClient("east"), 5);
    assertThat(cluster.getClient("west-1").send("GET", "/orders/_count", null).status())
        .isEqualTo(503);

    stopAllNodes();
    cluster.getControl().heal();
    cluster.listRegions().forEach(this::startUpgraded);
    assertAllWritesSurvive();
  }

  private void stopAllNodes() {
    cluster.listRegions().stream()
        .flatMap(region -> cluster.listNodes(region).stream())
        .forEach(cluster.getControl()::kill);
  }

  private void startUpgraded(String region) {
    for (String node : cluster.listNodes(region)) {
      cluster.getControl().setNodeClassPath(node, Installation.getConvoyClassPath());
      cluster.getControl().start(node);
    }
  }

  /** Also fails back to home, which uses the new formats. */
  private void assertAllWritesSurvive() {
    for (String region : cluster.listRegions()) {
      waitUntilAsserted(
          () ->
              assertThat(
                      cluster
                          .getClient(region)
                          .get("/_cluster/upgrade")
                          .path("feature_level")
                          .asInt())
                  .isEqualTo(FeatureLevel.LATEST.getNumber()));
      waitUntilAsserted(() -> load.assertDocuments(cluster.getClient(region)));
    }
    cluster.waitUntilConverged("*");
    cluster.getClient("home").post("/_failover/promote", null);
    load.sendBulks(cluster.getClient("home"), 5);
    cluster.waitUntilConverged("*");
    for (String region : cluster.listRegions()) {
      waitUntilAsserted(() -> load.assertDocuments(cluster.getClient(region)));
    }
  }
}
