package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;

/** The {@link FaultScript}s that restart the controllers of the home region. */
final class ControllerScripts extends ScriptedTestCase {
  ControllerScripts(long seed) {
    super(seed);
  }

  /**
   * Controller a boots a second time from the disk of one clean stop. Only its witness b is
   * running, and both lack the entries that a has committed with c since then.
   */
  void reuseStopRecord() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          home.stopController("a", /* isClean= */ true);
          home.raft.startMember("a");
          scheduler.runFor(5 * SECOND);
          home.stopController("b", /* isClean= */ true);
          scheduler.runFor(5 * SECOND);

          home.stopController("a", /* isClean= */ false);
          home.stopController("c", /* isClean= */ false);
          home.raft.restorePreviousDisk("a");
          home.raft.startMember("a");
          home.raft.startMember("b");
          scheduler.runFor(5 * SECOND);
          home.raft.startMember("c");
        });
  }
}
