package dev.convoy.system.upgrade;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.Installation;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.system.fixture.TestCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;

/**
 * Upgrades three regions of a release node by node, while no request may fail. East leads, and
 * home, the former leader, is cut off with a tail that east lacks.
 */
@Execution(CONCURRENT)
@Timeout(value = 20, unit = TimeUnit.MINUTES)
abstract class RollingUpgrade {
  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(3, 3).withInitialClassPath(() -> getRelease().buildClassPath());

  private final UpgradeLoad load = new UpgradeLoad();

  /** Receives the rollovers, because a follower forwards only document writes. */
  private String leaderRegion = "east";

  abstract Release getRelease();

  @BeforeEach
  void createData() {
    load.createFlushedDataAndUnmergedTail(cluster);
  }

  @Test
  void followersFirstWithTheTailMergedBetweenReleases() {
    upgradeRegion("west");
    upgradeRegion("home");
    cluster.getControl().heal();
    upgradeNode("east-0");
    upgradeNode("east-1");
    assertThat(getFeatureLevel("east-0")).isEqualTo(getRelease().getFeatureLevel().getNumber());
    upgradeNode("east-2");
    finishUpgrade();
  }

  @Test
  void leaderFirstWithTheTailMergedAfterwards() {
    for (String region : List.of("east", "west", "home")) {
      upgradeRegion(region);
    }
    assertThat(
            cluster.getClient("east").get("/_cluster/upgrade").required("waiting_for").toString())
        .contains("cluster [home]");
    cluster.getControl().heal();
    finishUpgrade();

    cluster.getControl().stop("west-1");
    cluster.getControl().setNodeClassPath("west-1", getRelease().buildClassPath());
    assertThatThrownBy(() -> cluster.getControl().start("west-1"))
        .hasMessageContaining("west-1 exited");
    assertThat(cluster.getDataDirectory("west-1").resolveSibling("output.log"))
        .content()
        .containsPattern("Exception: .*version");
    assertThat(cluster.getDataDirectory("west-1"))
        .isDirectoryNotContaining("glob:**/raft-corrupt-*");
    upgradeNode("west-1");
    waitUntilAsserted(() -> load.assertDocuments(cluster.getClient("west-1")));
  }

  /** Waits under load for the new level, and then fails back, which uses the new formats. */
  private void finishUpgrade() {
    runUnderLoad(
        "",
        () -> {
          for (String region : cluster.listRegions()) {
            waitUntilAsserted(
                () ->
                    assertThat(getFeatureLevel(region)).isEqualTo(FeatureLevel.LATEST.getNumber()));
            waitUntilAsserted(() -> cluster.getClient(region).get("/*/_count?max_staleness=2s"));
          }
        });
    load.sendBulks(cluster.getClient("east"), 5);
    cluster.waitUntilConverged("*");
    cluster.getClient("home").post("/_failover/promote", null);
    leaderRegion = "home";
    load.sendBulks(cluster.getClient("home"), 5);
    cluster.waitUntilConverged("*");
    for (String region : cluster.listRegions()) {
      waitUntilAsserted(() -> load.assertDocuments(cluster.getClient(region)));
    }
  }

  private void upgradeRegion(String region) {
    cluster.listNodes(region).forEach(node -> upgradeNode(node));
  }

  private void upgradeNode(String node) {
    runUnderLoad(
        node,
        () -> {
          cluster.getControl().stop(node);
          cluster.getControl().setNodeClassPath(node, Installation.getConvoyClassPath());
          cluster.getControl().start(node);
          // The former leader cannot become green while it is cut off, but its indices can.
          waitUntilAsserted(
              () ->
                  cluster
                      .getClient(node)
                      .get("/_cluster/health/*?wait_for_status=green&timeout=1s"));
        });
  }

  /** Sends requests to all nodes but {@code excludedNode} until {@code action} has finished. */
  private void runUnderLoad(String excludedNode, Runnable action) {
    var completion = CompletableFuture.runAsync(action, Thread::startVirtualThread);
    try {
      for (int round = 0; !completion.isDone(); round++) {
        load.sendBulk(selectClient("east", excludedNode, round));
        for (String region : List.of("east", "west")) {
          load.assertLastBulkVisible(selectClient(region, excludedNode, round));
        }
        load.sendMaintenanceRequest(selectClient(leaderRegion, excludedNode, round));
      }
    } finally {
      completion.join();
    }
  }

  private RestClient selectClient(String region, String excludedNode, int round) {
    List<String> nodes =
        cluster.listNodes(region).stream().filter(node -> !node.equals(excludedNode)).toList();
    return cluster.getClient(nodes.get(round % nodes.size()));
  }

  private int getFeatureLevel(String nodeOrRegion) {
    return cluster
        .getClient(nodeOrRegion)
        .get("/_cluster/upgrade")
        .required("feature_level")
        .asInt();
  }
}
