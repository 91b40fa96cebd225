package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

/** The {@link FaultScript}s for replication within the home region. */
final class ReplicationScripts extends ScriptedTestCase {
  ReplicationScripts(long seed) {
    super(seed);
  }

  /** Two voters fsync each record at different times, and only both together are a majority. */
  void writeWithTwoVoters() {
    runScript(
        2,
        () -> {
          // This script injects no fault, so MAJORITY_DURABLE applies to all of its writes.
          world.faultsStarted = false;
          scheduler.runFor(5 * SECOND);
          world.faultsStarted = true;
          assertThat(getPlainShard().getVotersCount()).isEqualTo(2);
        });
  }
}
