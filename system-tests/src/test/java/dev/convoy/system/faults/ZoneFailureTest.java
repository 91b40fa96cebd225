package dev.convoy.system.faults;

import static dev.convoy.system.fixture.TestCluster.waitUntilAsserted;
import static dev.convoy.system.load.RecordedLoad.Activity.CONDITIONAL_UPDATES;
import static dev.convoy.system.load.RecordedLoad.Activity.FLUSHES;
import static dev.convoy.system.load.RecordedLoad.Activity.ROLLOVERS;
import static dev.convoy.system.load.RecordedLoad.STREAM_PATTERN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.system.fixture.ShardCopy;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.Test;

class ZoneFailureTest extends FaultScenario {
  ZoneFailureTest() {
    super(1, 6, 8);
  }

  @Test
  void writesContinueWithoutAZoneThatReturnsEmpty() throws Exception {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    control.kill("home-a");
    waitForWritesAfter("killed zone home-a", "home");
    Thread.sleep(FAULT_DURATION);
    IOUtils.rm(cluster.getDataDirectory("home-0"), cluster.getDataDirectory("home-3"));
    control.start("home-a");
    load.stopAndCheckPromises("home");
  }

  @Test
  void fiveVotersSurviveTwoConsecutivePrimaryFailures() {
    load.start(Map.of("index.number_of_replicas", 4), CONDITIONAL_UPDATES);
    // The first victim is no controller, so that the controllers keep their majority.
    List<String> controllers = cluster.listNodes("home").subList(0, 3);
    ShardCopy first =
        ShardCopy.fetchCopies(cluster.getClient("home"), STREAM_PATTERN).stream()
            .filter(copy -> copy.isPrimary() && !controllers.contains(copy.node()))
            .findFirst()
            .orElseThrow();
    control.kill(first.node());
    waitUntilAsserted(
        () -> {
          String successor = cluster.listCopyNodes("home", first.index()).getFirst();
          assertThat(successor).isNotEqualTo(first.node());
          control.kill(successor);
        });
    load.waitForWrites("home");
    control.start("home");
    load.stopAndCheckPromises("home");
  }
}
