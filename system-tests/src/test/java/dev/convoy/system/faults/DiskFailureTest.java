package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.load.RecordedLoad.Activity.CONDITIONAL_UPDATES;
import static dev.convoy.system.load.RecordedLoad.Activity.FLUSHES;
import static dev.convoy.system.load.RecordedLoad.Activity.ROLLOVERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskFailureTest extends FaultScenario {
  DiskFailureTest() {
    super(1, 3);
  }

  @Test
  void everyDiskCanBeReplacedInTurn() throws Exception {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    for (String node : cluster.listNodes("home")) {
      cluster.getClient("home").post("/_flush", null);
      replaceDisk(node);
      load.waitForFreshReads();
      cluster.waitUntilGreen(node);
    }
    load.stopAndCheckPromises("home");
  }

  @ParameterizedTest
  @ValueSource(strings = {"wal/**", "shards/**", "raft/**"})
  void nodeWithCorruptFilesRecoversFromTheOthers(String glob) throws Exception {
    load.start(ROLLOVERS, CONDITIONAL_UPDATES);
    cluster.getClient("home").post("/_flush", null);
    Thread.sleep(Duration.ofSeconds(2));
    String primary = findPrimary("home");
    control.kill(primary);
    DiskFaults.corruptFiles(cluster.getDataDirectory(primary), glob);
    control.start(primary);
    load.stopAndCheckPromises("home");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void primaryWithAFullDiskIsReplaced() throws Exception {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    String primary = findPrimary("home");
    DiskFaults.setFileSizeLimit(control.readManifest().getNode(primary).pid(), "0");
    waitForWritesAfter("filled the disk of " + primary, "home");
    Thread.sleep(FAULT_DURATION);
    load.waitForWrites("home");
    control.kill(primary);
    control.start(primary);
    load.stopAndCheckPromises("home");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void nodesRecoverUnaidedAfterOneAndThenEveryDiskWasFull() throws Exception {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    for (List<String> nodes : List.of(List.of(findPrimary("home")), cluster.listNodes("home"))) {
      for (String node : nodes) {
        DiskFaults.setFileSizeLimit(control.readManifest().getNode(node).pid(), "0");
      }
      Thread.sleep(FAULT_DURATION.multipliedBy(2));
      for (String node : nodes) {
        DiskFaults.setFileSizeLimit(control.readManifest().getNode(node).pid(), "unlimited");
      }
      waitForWritesAfter("freed the disks of " + nodes, "home");
      cluster.waitUntilGreen("home");
    }
    assertThat(cluster.listRunningNodes()).hasSize(3);
    load.stopAndCheckPromises("home");
  }

  /** Each round damages the store and one kind of a node's files. One node stays intact. */
  @Test
  void seededCorruptionLosesNoWriteAndStopsNoNode() throws Exception {
    var random = new Random(Long.getLong("corruption.seed", 1));
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    List<String> globs =
        new ArrayList<>(List.of("shards/**.segment", "wal/*.wal", "raft/**", "boot", "**"));
    Collections.shuffle(globs, random);
    List<String> nodes = new ArrayList<>(cluster.listNodes("home"));
    Collections.shuffle(nodes, random);
    for (String glob : globs) {
      load.waitForWrites("home");
      waitUntilAsserted(() -> cluster.getClient("home").post("/_flush", null));
      control.pause("home-store");
      DiskFaults.corruptFiles(cluster.getStoreDirectory("home"), "**", random::nextInt);
      control.resume("home-store");
      String node = nodes.get(random.nextInt(2));
      control.kill(node);
      DiskFaults.corruptFiles(cluster.getDataDirectory(node), glob, random::nextInt);
      control.start(node);
      load.waitForFreshReads();
      // A merge reads every page of its sources.
      cluster.getClient("home").send("POST", "/_forcemerge?max_num_segments=1", null);
      cluster.waitUntilGreen("home");
      assertThat(cluster.listRunningNodes()).as("running after damage to %s", glob).hasSize(3);
    }
    load.stopAndCheckPromises("home");
  }
}
