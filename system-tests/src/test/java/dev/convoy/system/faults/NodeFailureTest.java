package dev.convoy.system.faults;

import static dev.convoy.system.load.RecordedLoad.Activity.CONDITIONAL_UPDATES;
import static dev.convoy.system.load.RecordedLoad.Activity.REGISTERS;
import static dev.convoy.system.load.RecordedLoad.Activity.ROLLOVERS;
import static dev.convoy.system.load.RecordedLoad.FIXED_STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.emulator.LinkConditions;
import dev.convoy.system.load.RecordedLoad.Activity;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeFailureTest extends FaultScenario {
  NodeFailureTest() {
    super(1, 3);
  }

  @Test
  void writesNeedAMajorityAndNoMore() throws Exception {
    load.start(CONDITIONAL_UPDATES);
    List<String> nodes = cluster.listCopyNodes("home", FIXED_STREAM);
    control.pause(nodes.get(1));
    assertThat(load.tryWriteToFixedStream("home", nodes.getFirst())).isTrue();
    load.waitForWrites("home");
    control.pause(nodes.get(2));
    assertThat(load.tryWriteToFixedStream("home", nodes.getFirst())).isFalse();
    control.resume("home");
    load.stopAndCheckPromises("home");
  }

  @Test
  void killedPrimariesAreReplaced() {
    load.start(Activity.values());
    for (int round = 0; round < 3; round++) {
      String primary = findPrimary("home");
      control.kill(primary);
      waitForWritesAfter("killed " + primary, "home");
      control.start(primary);
      cluster.waitUntilGreen(primary);
      load.waitForFreshReads();
    }
    load.stopAndCheckPromises("home");
  }

  @Test
  void pausedPrimariesAreReplaced() {
    load.start(Activity.values());
    for (int round = 0; round < 3; round++) {
      String primary = findPrimary("home");
      control.pause(primary);
      waitForWritesAfter("paused " + primary, "home");
      control.resume(primary);
      load.waitForFreshReads();
      cluster.waitUntilGreen(primary);
    }
    load.stopAndCheckPromises("home");
  }

  @Test
  void primariesBehindOneWayPartitionsAreReplaced() {
    load.start(ROLLOVERS, CONDITIONAL_UPDATES, REGISTERS);
    control.partitionOneWay(findPrimary("home"), "home");
    waitForWritesAfter("blocked the primary's outgoing traffic", "home");
    control.heal();
    load.waitForFreshReads();
    cluster.waitUntilGreen("home");
    control.partitionOneWay("home", findPrimary("home"));
    waitForWritesAfter("blocked the primary's incoming traffic", "home");
    control.heal();
    load.stopAndCheckPromises("home");
  }

  @Test
  void isolatedPrimaryAnswersNoGetThatItsSuccessorHasOutdated() throws Exception {
    load.start(REGISTERS);
    control.partition(cluster.listCopyNodes("home", "registers").getFirst(), "home");
    load.waitForWrites("home");
    Thread.sleep(FAULT_DURATION);
    control.heal();
    load.stopAndCheckPromises("home");
  }

  @Test
  void connectionResetsDuplicateNothing() throws Exception {
    load.start(ROLLOVERS, CONDITIONAL_UPDATES, REGISTERS);
    // The delay keeps requests in flight, so that most resets lose a response.
    control.setLink(
        "home",
        "home",
        LinkConditions.DEFAULT.withFailRate(0.5).withRoundTrip(Duration.ofMillis(60)));
    Thread.sleep(FAULT_DURATION.multipliedBy(2));
    control.setLink("home", "home", LinkConditions.DEFAULT);
    load.stopAndCheckPromises("home");
  }
}
