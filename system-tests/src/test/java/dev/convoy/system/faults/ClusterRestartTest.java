package dev.convoy.system.faults;

import static dev.convoy.system.load.RecordedLoad.Activity.CONDITIONAL_UPDATES;
import static dev.convoy.system.load.RecordedLoad.Activity.FLUSHES;
import static dev.convoy.system.load.RecordedLoad.Activity.ROLLOVERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.emulator.LinkConditions;
import org.junit.jupiter.api.Test;

class ClusterRestartTest extends FaultScenario {
  ClusterRestartTest() {
    super(3, 3);
  }

  @Test
  void followersShowPrefixesAndTheLeadersStreamsUnderLoad() throws Exception {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    Thread.sleep(FAULT_DURATION);
    control.setLink("home", "west", LinkConditions.DEFAULT.withFailRate(0.33));
    Thread.sleep(FAULT_DURATION);
    control.setLink("home", "west", LinkConditions.DEFAULT);
    load.stopAndCheckPromises("home");
  }

  @Test
  void acknowledgedEventsSurviveKillingEveryProcess() throws Exception {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    Thread.sleep(FAULT_DURATION);
    control.killAll();
    control.up();
    load.stopAndCheckPromises("home");
  }

  @Test
  void acknowledgedEventsSurviveAGracefulRestart() {
    load.start(ROLLOVERS, FLUSHES, CONDITIONAL_UPDATES);
    control.down();
    assertThat(cluster.listRunningNodes()).isEmpty();
    control.up();
    load.stopAndCheckPromises("home");
  }
}
