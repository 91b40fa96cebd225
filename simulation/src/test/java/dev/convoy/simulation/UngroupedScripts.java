package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.simulation.Network.Disruption;
import dev.convoy.simulation.Network.Effect;
import java.util.List;

/** The {@link FaultScript}s whose regions form no failover group. */
final class UngroupedScripts extends ScriptedTestCase {
  private static final String SKIPPED_INDEX = "deletable";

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
          promoteRegion(east);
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

  /**
   * A restored leader accepts the loss of its own epoch. The followers answer its controller, and
   * hold writes that its nodes cannot fetch yet.
   */
  void acceptLossBesideTail() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          var faults = new RegionFaultInjector(world, operator, scheduler::schedule);
          faults.backUp(home);
          scheduler.runFor(3 * SECOND);
          Host node = home.machines.getFirst().host;
          Runnable heal =
              world.network.addDisruption(
                  new Disruption(
                      (source, destination) ->
                          !source.region.equals(destination.region)
                              && (source.equals(node) || destination.equals(node)),
                      Effect.DROP,
                      1));
          faults.restore(home, /* isDeclared= */ true, SECOND);
          scheduler.runFor(8 * SECOND);
          assertThat(world.findLeader()).isEqualTo(home);
          Runbook.acceptLoss(world);
          scheduler.runFor(8 * SECOND);
          heal.run();
        });
  }

  /**
   * East skips an index, because it has a local one of that name, and alone mirrors a change of the
   * index's aliases and settings. Home then loses its disks, and east adopts west's copy.
   */
  void loseLeaderAfterChangeOfSkippedIndex() {
    runScript(
        1,
        () -> {
          scheduler.runFor(3 * SECOND);
          east.submitCommand(
              FollowerCommands.createPattern(east.getState().cluster(), List.of(SKIPPED_INDEX)));
          scheduler.runFor(SECOND);
          for (Region region : List.of(home, east)) {
            region.submitCommand(
                Command.newBuilder()
                    .setCreateIndex(CreateIndex.newBuilder().setName(SKIPPED_INDEX)));
          }
          scheduler.runFor(5 * SECOND);
          long uuid = home.getState().indicesByName().get(SKIPPED_INDEX).getUuid();
          assertThat(east.getState().indicesByName().get(SKIPPED_INDEX).hasFollow()).isFalse();

          Runnable healWest = isolateRegion("west");
          ControllerProcess process = home.getController();
          for (CatalogWorkload.Change change :
              List.of(
                  new CatalogWorkload(world, SKIPPED_INDEX)
                      .createAliasChange("alias-0", uuid, true),
                  CatalogWorkload.createSettingChange(uuid, "1"))) {
            process.submitTask(() -> CatalogWorkload.applyChange(process, change));
          }
          scheduler.runFor(2 * SECOND);
          assertThat(world.counters).containsEntry("acknowledged catalog changes", 2L);

          new RegionFaultInjector(world, operator, scheduler::schedule)
              .replaceDisks(home, home.createEmptyDisks(), /* isEvident= */ true);
          healWest.run();
          promoteRegion(east);
          scheduler.runFor(5 * SECOND);
          home.boot();
          scheduler.runFor(3 * SECOND);
          Runbook.setUpRebuiltRegion(home, operator);
          scheduler.runFor(5 * SECOND);
          Runbook.acceptLoss(world);
        });
  }
}
