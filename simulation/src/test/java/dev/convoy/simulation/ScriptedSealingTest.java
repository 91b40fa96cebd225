package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.model.proto.ShardPlacement;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy primary hands a generation to a backup for sealing, with faults during the handover. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ScriptedSealingTest extends ScriptedTestCase {
  private static final int MAX_ROLLOVER_COUNT = 5;

  ScriptedSealingTest(long seed) {
    super(seed);
  }

  @Test
  void backupSealsTheGeneration() {
    runHandover(
        offered -> {
          waitUntil(
              () -> getPlacement(home, offered).getPrimary().equals(offered.getPreferredPrimary()));
          assertThat(getPlacement(home, offered).getCommit().getHistoryStart())
              .as("sealed end at the handover")
              .isEqualTo(offered.getCommit().getHistoryStart());
        });
  }

  @Test
  void generationIsSealedIfThePrimaryCrashesAfterItsOffer() {
    runHandover(offered -> restartMachine(offered.getPrimary()));
  }

  @Test
  void generationIsSealedIfTheBackupCrashesBeforeItLeads() {
    runHandover(offered -> restartMachine(offered.getPreferredPrimary()));
  }

  @Test
  void generationIsSealedIfTheBackupCrashesOnceItLeads() {
    runHandover(
        offered -> {
          waitUntil(() -> getPlacement(home, offered).getTerm() > offered.getTerm());
          restartMachine(offered.getPreferredPrimary());
        });
  }

  @Test
  void generationIsSealedIfTheRegionFailsOverDuringTheHandover() {
    hasFailoverGroup = true;
    runHandover(_ -> isolateHomeUntilFailover().run());
  }

  /** Calls {@code fault} with the first placement that shows an accepted offer. */
  private void runHandover(Consumer<ShardPlacement> fault) {
    compactsHistory = true;
    runScript(
        12,
        () -> {
          world.forcesCompactions = false;
          // The clients exceed a quarter of this rate, and too few shards take writes to occupy
          // every node.
          home.submitCommand(
              Command.newBuilder()
                  .setUpdateClusterSettings(
                      SettingsChange.newBuilder()
                          .putUpdated("cluster.rollover.target_shard_write_rate", "20")));
          scheduler.runFor(35 * SECOND);
          // A handover of the warm-up has ended, so no fault could hit it.
          world.sealingHandovers.clear();
          ShardPlacement offered = rollOverUntilOfferIsAccepted();
          fault.accept(offered);
          for (Region region : world.regions) {
            waitUntil(
                () ->
                    getPlacement(region, offered).getCommit().getHistoryStart()
                        > offered.getCommit().getHistoryStart());
          }
        });
  }

  private ShardPlacement rollOverUntilOfferIsAccepted() {
    for (int count = 0; count < MAX_ROLLOVER_COUNT && world.sealingHandovers.isEmpty(); count++) {
      operator.rollOverStreams();
      long deadlineNanos = scheduler.getNowNanos() + 20 * SECOND;
      waitUntil(() -> !world.sealingHandovers.isEmpty() || scheduler.getNowNanos() > deadlineNanos);
    }
    assertThat(world.sealingHandovers).as("accepted offers").isNotEmpty();
    return world.sealingHandovers.getFirst();
  }

  private void restartMachine(String name) {
    Machine machine = world.getMachine(home.getState().nodes().get(name).getTransportAddress());
    machine.stopProcess(/* clean= */ false);
    scheduler.runFor(5 * SECOND);
    machine.startProcess();
  }

  private static ShardPlacement getPlacement(Region region, ShardPlacement shard) {
    return region.getState().shards().get(ShardId.fromKey(shard.getKey()));
  }
}
