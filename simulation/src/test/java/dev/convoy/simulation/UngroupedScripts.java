package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.simulation.Network.Effect;

/** The {@link FaultScript}s whose regions form no failover group. */
final class UngroupedScripts extends ScriptedTestCase {
  UngroupedScripts(long seed) {
    super(seed);
  }

  /** East is promoted and acknowledges writes while the isolated leader still answers reads. */
  void promoteBesideIsolatedLeader() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          Runnable heal = disruptHomeLinks(Effect.DROP, 1);
          east.getController().failover.requestPromotion(false);
          waitUntil(() -> world.findLeader().equals(east));
          scheduler.runFor(3 * SECOND);
          heal.run();
        });
  }

  /**
   * The leader returns from a backup that lacks an acknowledged catalog change. It reaches neither
   * the followers nor its store, so nothing reveals the restore.
   */
  void restoreLeaderAfterCatalogChange() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          var faults = new RegionFaultInjector(world, operator, scheduler::schedule);
          faults.backUp(home);
          ControllerProcess process = home.getController();
          process.submitTask(
              () ->
                  CatalogWorkload.applyChange(
                      process, CatalogWorkload.createCredentialChange("key-scripted", "1")));
          scheduler.runFor(2 * SECOND);
          assertThat(world.counters).containsEntry("acknowledged catalog changes", 1L);

          Runnable heal = disruptHomeLinks(Effect.DROP, 1);
          home.store.available = false;
          faults.restore(home, /* isDeclared= */ false, SECOND);
          scheduler.runFor(5 * SECOND);
          home.store.available = true;
          heal.run();
        });
  }
}
