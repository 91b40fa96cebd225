package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.load.RecordedLoad.FIXED_STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import dev.convoy.cli.local.LocalCluster;
import dev.convoy.system.fixture.ShardCopy;
import dev.convoy.system.fixture.TestCluster;
import dev.convoy.system.load.RecordedLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;

/** Gives each test its own cluster and recorded load. */
@Execution(CONCURRENT)
abstract class FaultScenario {
  /** Longer than failure detection plus an election. */
  static final Duration FAULT_DURATION = Duration.ofSeconds(6);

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
    IOUtils.rm(cluster.getDataDirectory(node));
    Files.move(snapshot, cluster.getDataDirectory(node));
    control.start(node);
  }

  void isolateRegion(String region) {
    cluster.listRegions().stream()
        .filter(other -> !other.equals(region))
        .forEach(other -> control.partition(region, other));
  }
}
