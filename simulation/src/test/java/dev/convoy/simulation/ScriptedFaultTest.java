package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.UpdateIndexSettings;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.simulation.Network.Disruption;
import dev.convoy.simulation.Network.Effect;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Fault sequences that random seeds rarely draw and that take minutes on real processes. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ScriptedFaultTest extends ScriptedTestCase {
  ScriptedFaultTest(long seed) {
    super(seed);
  }

  @Test
  void followerFinishesItsBootstrapAfterAMinuteWithoutControllers() {
    runScript(
        3,
        () -> {
          operator.setFollowPaused(east, true);
          operator.rollOverStreams();
          scheduler.runFor(10 * SECOND);
          east.store.available = false;
          operator.setFollowPaused(east, false);
          waitUntil(() -> listCopies(east).anyMatch(copy -> copy.getStatus().isStale()));

          east.replaceController(60 * SECOND, 0);
          east.store.available = true;
          operator.rollOverStreams();
          scheduler.runFor(60 * SECOND);
        });
  }

  @Test
  void followerPromotedAfterALinkFailsMidBatchTakesWritesInEveryShard() {
    hasFailoverGroup = true;
    runScript(
        3,
        () -> {
          Runnable endDelay = disruptHomeLinks(Effect.DELAY, 0.05);
          scheduler.runFor(3 * SECOND);
          Runnable heal = disruptHomeLinks(Effect.DROP, 1);
          scheduler.runFor(2 * SECOND);

          east.getController().failover.requestPromotion(false);
          waitUntil(() -> world.findLeader().equals(east));
          long promotedAtNanos = scheduler.getNowNanos();
          waitUntil(
              () -> new ConvergenceChecker(world).findUnwritableShard(promotedAtNanos).isEmpty());
          endDelay.run();
          heal.run();
        });
    assertThat(world.counters).containsKey("joined records");
  }

  @Test
  void followingResumesAfterTheLeaderWasDownForFiveMinutes() {
    runScript(
        5,
        () -> {
          home.machines.forEach(machine -> machine.stopProcess(false));
          home.replaceController(300 * SECOND, 0);
          scheduler.runFor(300 * SECOND);
          // The first machine is the followers' only seed.
          for (Machine machine : home.machines.reversed()) {
            machine.startProcess();
            scheduler.runFor(10 * SECOND);
          }
        });
  }

  @Test
  void twentySearchReplicasPerShardWaitForTheStoreJustAfterAnElection() {
    runScript(
        24,
        () -> {
          waitUntil(() -> listShards().allMatch(shard -> shard.getCommit().getEnd() > 5));
          Machine primary = home.getMachine(getPlainShard().getPrimary());
          home.store.available = false;
          primary.stopProcess(false);
          waitUntil(() -> !getPlainShard().getPrimary().equals(primary.host.name));
          putSetting(IndexSettings.SEARCH_REPLICA_COUNT, 20);
          scheduler.runFor(10 * SECOND);

          assertThat(listCopies(home))
              .filteredOn(
                  copy ->
                      copy.getPlacement()
                          .getSearchReplicasList()
                          .contains(copy.node.machine.host.name))
              .hasSize(20 * home.getState().shards().size())
              .allMatch(copy -> copy.getAppliedEnd() == 0);
          home.store.available = true;
          primary.startProcess();
        });
  }

  @Test
  void fiveVotersLoseNothingWhenTheSuccessorDiesAsSoonAsItIsNamed() {
    runScript(
        5,
        () -> {
          putSetting(IndexSettings.REPLICA_COUNT, 4);
          waitUntil(
              () ->
                  listShards()
                      .allMatch(
                          shard ->
                              shard.getVotersCount() == 5 && shard.getOutgoingVotersCount() == 0));
          for (int failureCount = 0; failureCount < 2; failureCount++) {
            String primary = getPlainShard().getPrimary();
            home.getMachine(primary).stopProcess(false);
            waitUntil(() -> !getPlainShard().getPrimary().equals(primary));
          }
          long failedAtNanos = scheduler.getNowNanos();
          ShardId shardId = ShardId.fromKey(getPlainShard().getKey());
          waitUntil(() -> world.histories.hasAcknowledgedSince(shardId, failedAtNanos));
          home.machines.forEach(Machine::startProcess);
        });
  }

  @Test
  void idlePrimaryThatIsCutOffClaimsNoFreshnessForItsSuccessorsWrites() {
    runScript(
        3,
        () -> {
          simulation.writing = false;
          waitUntil(() -> new ConvergenceChecker(world).findActiveNode().isEmpty());
          Machine primary = home.getMachine(getPlainShard().getPrimary());
          Runnable heal =
              world.network.addDisruption(
                  new Disruption(
                      (source, destination) ->
                          source.equals(primary.host) != destination.equals(primary.host),
                      Effect.DROP,
                      1));
          long cutAtNanos = scheduler.getNowNanos();
          waitUntil(() -> !getPlainShard().getPrimary().equals(primary.host.name));

          simulation.writing = true;
          ShardId shardId = ShardId.fromKey(getPlainShard().getKey());
          waitUntil(() -> world.histories.hasAcknowledgedSince(shardId, cutAtNanos));
          scheduler.runFor(SECOND);
          assertThat(home.findCopy(primary.host.name, shardId).getFreshAtTrueNanos())
              .isBetween(cutAtNanos - SECOND, cutAtNanos);
          heal.run();
        });
  }

  @Test
  void retentionLeasesOfIdleShardsExpire() {
    leaseMillis = 20_000;
    runScript(
        3,
        () -> {
          simulation.writing = false;
          waitUntil(() -> listShards().allMatch(shard -> shard.getLeasesCount() == 2));
          operator.setFollowPaused(east, true);
          scheduler.runFor(15 * SECOND);
          assertThat(home.machines).allMatch(machine -> machine.getProcess().isIdle());
          assertThat(listShards()).allMatch(shard -> shard.getLeasesCount() == 2);

          waitUntil(() -> listShards().allMatch(shard -> shard.getLeasesCount() == 1));
          simulation.writing = true;
        });
  }

  private void putSetting(String key, int value) {
    home.submitCommand(
        Command.newBuilder()
            .setUpdateIndexSettings(
                UpdateIndexSettings.newBuilder()
                    .addAllIndexUuids(home.getState().indices().keySet())
                    .setChange(
                        SettingsChange.newBuilder().putUpdated(key, Integer.toString(value)))));
  }

  private Stream<ShardPlacement> listShards() {
    return home.getState().shards().values().stream();
  }

  private static Stream<SimulatedCopy> listCopies(Region region) {
    return region.machines.stream()
        .flatMap(machine -> Stream.ofNullable(machine.getProcess()))
        .flatMap(process -> process.copies.values().stream());
  }
}
