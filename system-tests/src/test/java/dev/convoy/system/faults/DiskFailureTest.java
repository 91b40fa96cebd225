package dev.convoy.system.faults;

import static dev.convoy.system.load.RecordedLoad.Activity.CONDITIONAL_UPDATES;
import static dev.convoy.system.load.RecordedLoad.Activity.FLUSHES;
import static dev.convoy.system.load.RecordedLoad.Activity.ROLLOVERS;

import java.time.Duration;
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
}
