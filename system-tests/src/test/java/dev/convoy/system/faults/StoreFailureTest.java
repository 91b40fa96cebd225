package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.load.RecordedLoad.Activity.CONDITIONAL_UPDATES;
import static dev.convoy.system.load.RecordedLoad.Activity.FLUSHES;
import static dev.convoy.system.load.RecordedLoad.Activity.ROLLOVERS;
import static dev.convoy.system.load.RecordedLoad.FIXED_STREAM;
import static dev.convoy.system.load.RecordedLoad.STREAM_PATTERN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.emulator.LinkConditions;
import dev.convoy.system.fixture.ShardCopy;
import java.time.Duration;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;

class StoreFailureTest extends FaultScenario {
  StoreFailureTest() {
    super(1, 3);
  }

  @Test
  void writesContinueDuringAnOutageAndBootstrapFinishesAfterIt() throws Exception {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    flushAndWaitForUpload();
    control.kill("home-store");
    replaceDisk("home-2");
    Thread.sleep(FAULT_DURATION);
    load.waitForWrites("home");
    control.start("home-store");
    load.stopAndCheckPromises("home");
  }

  @Test
  void corruptObjectsAreUploadedAgain() throws Exception {
    load.start(CONDITIONAL_UPDATES);
    flushAndWaitForUpload();
    control.kill("home-store");
    DiskFaults.corruptFiles(cluster.getStoreDirectory("home"), "**");
    control.start("home-store");
    replaceDisk("home-2");
    load.stopAndCheckPromises("home");
  }

  @Test
  void missingObjectsAreUploadedAgain() throws Exception {
    load.start(CONDITIONAL_UPDATES);
    flushAndWaitForUpload();
    control.kill("home-store");
    IOUtils.rm(cluster.getStoreDirectory("home"));
    control.start("home-store");
    replaceDisk("home-2");
    load.stopAndCheckPromises("home");
  }

  @Test
  void deposedPrimaryWithStoreAccessBreaksNoBootstrap() throws Exception {
    load.start(FLUSHES, CONDITIONAL_UPDATES);
    flushAndWaitForUpload();
    List<String> nodes = cluster.listCopyNodes("home", FIXED_STREAM);
    control.partition(nodes.get(0), nodes.get(1));
    control.partition(nodes.get(0), nodes.get(2));
    load.waitForWrites("home");
    for (String node : nodes.subList(0, 2)) {
      cluster.getClient(node).send("POST", "/_forcemerge?max_num_segments=1", null);
    }
    control.heal();
    load.waitForFreshReads();
    cluster.waitUntilGreen(nodes.get(0));
    replaceDisk(nodes.get(2));
    load.stopAndCheckPromises("home");
  }

  @Test
  void slowDownloadFinishesWhileThePrimaryCommitsAndMerges() throws Exception {
    load.start(CONDITIONAL_UPDATES);
    flushAndWaitForUpload();
    control.setLink(
        "home-2", "home-store", new LinkConditions(Duration.ofMillis(500), 2_000_000L, null));
    replaceDisk("home-2");
    RestClient home = cluster.getClient("home");
    waitUntilAsserted(
        () -> {
          home.post("/" + STREAM_PATTERN + "/_forcemerge?max_num_segments=1", null);
          assertThat(ShardCopy.fetchCopies(home, STREAM_PATTERN))
              .hasSize(3 * load.getStreams().size())
              .allMatch(ShardCopy::isStarted);
        });
    load.stopAndCheckPromises("home");
  }

  private void flushAndWaitForUpload() {
    RestClient home = cluster.getClient("home");
    waitUntilAsserted(
        () -> {
          home.post("/_flush", null);
          assertThat(
                  home.get("/" + FIXED_STREAM + "/_checkpoints")
                      .findValuesAsString("stored_checkpoint"))
              .doesNotContain("-1");
          assertThat(control.getTraffic().objectStoreBytes()).isGreaterThan(10_000);
        });
    load.waitForFreshReads();
  }
}
