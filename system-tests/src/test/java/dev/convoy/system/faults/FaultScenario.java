package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.load.RecordedLoad.FIXED_STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.ShardCopy;
import dev.convoy.system.fixture.TestCluster;
import dev.convoy.system.load.RecordedLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import tools.jackson.databind.JsonNode;

/** Gives each test its own cluster and recorded load. */
@Execution(CONCURRENT)
abstract class FaultScenario {
  /** Longer than failure detection plus an election. */
  static final Duration FAULT_DURATION = Duration.ofSeconds(6);

  private static final Pattern SHARD_NAME = Pattern.compile("shard \\[([^]]+)]\\[(\\d+)]");

  @RegisterExtension final TestCluster cluster;
  @RegisterExtension final RecordedLoad load;
  LocalCluster control;

  FaultScenario(int regionCount, int nodesPerRegion) {
    this(regionCount, nodesPerRegion, 4);
  }

  FaultScenario(int regionCount, int nodesPerRegion, int streamCount) {
    cluster = new TestCluster(regionCount, nodesPerRegion);
    load = new RecordedLoad(cluster, streamCount);
  }

  @BeforeEach
  void initializeControl() {
    control = cluster.getControl();
  }

  String findPrimary(String region) {
    return cluster.listCopyNodes(region, FIXED_STREAM).getFirst();
  }

  /** Waits until {@code region} acknowledges writes in every stream, and reports the delay. */
  void waitForWritesAfter(String fault, String region) {
    load.reportDuration(fault + ", " + region + " acknowledged writes", load.waitForWrites(region));
  }

  void waitForStartedCopies(String target, int expectedCount) {
    waitUntilAsserted(
        () ->
            assertThat(ShardCopy.fetchCopies(cluster.getClient("home"), target))
                .filteredOn(ShardCopy::isStarted)
                .hasSize(expectedCount));
  }

  void replaceDisk(String node) throws IOException {
    control.kill(node);
    IOUtils.rm(cluster.getDataDirectory(node));
    control.start(node);
  }

  /** Copies a running node's disk. A snapshot of the same boot is the hardest to recognize. */
  Path snapshotDisk(String node) throws IOException {
    Path snapshot = cluster.getDataDirectory(node).resolveSibling("snapshot");
    control.pause(node);
    DiskFaults.copyDirectory(cluster.getDataDirectory(node), snapshot);
    control.resume(node);
    return snapshot;
  }

  void restoreDisk(String node, Path snapshot) throws IOException {
    control.kill(node);
    DiskFaults.restoreSnapshot(snapshot, cluster.getDataDirectory(node));
    control.start(node);
  }

  /**
   * Follows the runbook for each shard that a crash beside a lost disk quarantines, until health is
   * green. The checks of the load still require every acknowledged write.
   */
  void releaseQuarantinedShards(String region) {
    RestClient client = cluster.getClient(region);
    Set<String> paths = new HashSet<>();
    waitUntilAsserted(
        () -> {
          JsonNode health = client.send("GET", "/_cluster/health", null).parseJson();
          for (JsonNode problem : health.path("problems")) {
            Matcher shard = SHARD_NAME.matcher(problem.path("reason").asString());
            while (problem.path("check").asString().equals("quarantined_copies") && shard.find()) {
              String path =
                  "/%s/_repair?shard=%s&accept_data_loss=true"
                      .formatted(shard.group(1), shard.group(2));
              if (!paths.contains(path)) {
                client.post(path, null);
                paths.add(path);
              }
            }
          }
          assertThat(health.path("status").asString()).as(health.toString()).isEqualTo("green");
        });
  }

  /**
   * Follows the runbook for each controller that has restarted beside one with an empty disk, until
   * all take part in Raft. The checks of the load still require every acknowledged write.
   */
  void releaseAbstainingControllers(String region) {
    waitUntilAsserted(
        () -> {
          List<String> problems = new ArrayList<>();
          for (JsonNode controller :
              cluster.getClient(region).get("/_cluster/controllers").required("controllers")) {
            problems.add(controller.path("problem").asString(""));
            if (problems.getLast().contains("from a disk that is not empty")) {
              cluster
                  .getClient(controller.required("name").asString())
                  .post("/_cluster/controllers/_trust_local_log?accept_data_loss=true", null);
            }
          }
          assertThat(problems).containsOnly("");
        });
  }

  void isolateRegion(String region) {
    cluster.listRegions().stream()
        .filter(other -> !other.equals(region))
        .forEach(other -> control.partition(region, other));
  }
}
