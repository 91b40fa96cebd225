package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.Epochs;
import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CreateIndex;
import dev.convoy.model.proto.RepairShards;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.simulation.Network.Disruption;
import dev.convoy.simulation.Network.Effect;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences of promotions and boots that random seeds rarely draw. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ScriptedFailoverTest extends ScriptedTestCase {
  ScriptedFailoverTest(long seed) {
    super(seed);
  }

  @Test
  void formerLeaderProvesItsEpochWithAnEmptyCopyOfAnIndexThatItDeleted() {
    // The deleted index's copies are retained for one lease period.
    checkProofAfterVoidedDeletion("1s", 0);
  }

  @Test
  void formerLeaderProvesItsEpochWithARetainedCopyOfAnIndexThatItDeleted() {
    checkProofAfterVoidedDeletion("1h", 2);
  }

  @Test
  void leaderWithoutDataNodesYieldsToAFollower() {
    hasFailoverGroup = true;
    runScript(
        3,
        () -> {
          scheduler.runFor(5 * SECOND);
          home.machines.forEach(machine -> machine.stopProcess(/* clean= */ false));
          long stoppedAtNanos = scheduler.getNowNanos();
          waitUntil(() -> world.findLeader().equals(east));
          waitUntil(
              () ->
                  new ConvergenceChecker(world)
                      .findUnwritableShard(stoppedAtNanos + SECOND)
                      .isEmpty());
          home.machines.forEach(Machine::startProcess);
        });
  }

  @Test
  void longTransactionsInAllRegionsKeepTheWriteLease() {
    hasFailoverGroup = true;
    runScript(
        3,
        () -> {
          scheduler.runFor(5 * SECOND);
          long epoch = home.getState().cluster().getEpoch();
          world.regions.forEach(
              region -> region.getController().stallBatch(40 * SECOND, /* onlyNewEpoch= */ false));
          scheduler.runFor(30 * SECOND);
          long lateNanos = scheduler.getNowNanos();
          scheduler.runFor(8 * SECOND);
          assertThat(new ConvergenceChecker(world).findUnwritableShard(lateNanos)).isEmpty();
          scheduler.runFor(30 * SECOND);
          assertThat(world.findLeader().getState().cluster().getEpoch()).isEqualTo(epoch);
        });
  }

  @Test
  void longPromotionAndLongChangesOfTheLeaderBeginOneEpoch() {
    hasFailoverGroup = true;
    runScript(
        3,
        () -> {
          scheduler.runFor(5 * SECOND);
          world.regions.forEach(
              region -> region.getController().stallBatch(20 * SECOND, /* onlyNewEpoch= */ true));
          promoteRegion(east);
          scheduler.runFor(60 * SECOND);
          assertThat(world.findLeader()).isEqualTo(east);
          assertThat(Epochs.getNumber(east.getState().cluster().getEpoch())).isEqualTo(2);
        });
  }

  private void checkProofAfterVoidedDeletion(String leasePeriod, long expectedEnd) {
    runScript(
        3,
        () -> {
          String homeUuid = home.getState().cluster().getUuid();
          home.submitCommand(
              Command.newBuilder()
                  .setCreateIndex(
                      CreateIndex.newBuilder()
                          .setName("deletable")
                          .putSettings(IndexSettings.LEASE_PERIOD, leasePeriod)));
          scheduler.runFor(SECOND);
          var shardId = new ShardId(home.getState().indicesByName().get("deletable").getUuid(), 0);
          writeDocument(home, shardId);
          scheduler.runFor(3 * SECOND);
          Runnable heal = disruptHomeLinks(Effect.DROP, 1);
          home.submitCommand(Command.newBuilder().setDeleteIndex(shardId.indexUuid()));
          scheduler.runFor(3 * SECOND);
          home.stop();
          promoteRegion(east);
          scheduler.runFor(SECOND);
          // A write in a later epoch voids the deletion.
          writeDocument(east, shardId);
          scheduler.runFor(5 * SECOND);

          // Home cannot bootstrap the index before the report that follows its wait.
          home.store.available = false;
          heal.run();
          home.boot();
          scheduler.runFor(15 * SECOND);

          assertThat(getPrimary(home, shardId).getAppliedEnd()).isEqualTo(expectedEnd);
          assertThat(home.getState().cluster().getUuid()).isEqualTo(homeUuid);
          home.store.available = true;
        });
  }

  @Test
  void formerLeaderProvesItsEpochAfterLosingAShardThatItHadHandedOver() {
    hasFailoverGroup = true;
    runScript(
        1,
        () -> {
          String homeUuid = home.getState().cluster().getUuid();
          ShardId shardId = ShardId.fromKey(getPlainShard().getKey());
          scheduler.runFor(5 * SECOND);
          home.stop();
          promoteRegion(east);
          home.boot();
          waitUntil(
              () ->
                  home.getState().shards().values().stream().allMatch(ShardPlacement::hasUpstream));

          // Home cannot rebuild its shards before the report that follows its wait.
          home.store.available = false;
          east.store.available = false;
          Machine machine = home.machines.getFirst();
          machine.stopProcess(false);
          machine.disk = new Disk();
          machine.startProcess();
          scheduler.runFor(20 * SECOND);
          assertThat(getPrimary(home, shardId).getAppliedEnd()).isZero();
          east.store.available = true;
          scheduler.runFor(20 * SECOND);

          assertThat(home.getState().cluster().getUuid()).isEqualTo(homeUuid);
          home.store.available = true;
        });
  }

  @Test
  void restoredFollowerTakesNoRecordOfALaterEpoch() {
    runScript(
        1,
        () -> {
          Region west = world.getRegion("west");
          ShardId shardId = ShardId.fromKey(getPlainShard().getKey());
          scheduler.runFor(3 * SECOND);
          var faults = new RegionFaultInjector(world, operator, scheduler::schedule);
          faults.backUp(west);
          promoteRegion(east);
          scheduler.runFor(3 * SECOND);
          promoteRegion(home);
          scheduler.runFor(3 * SECOND);

          // Only the data nodes of west reach home, at the addresses from the backup.
          String controller = west.getController().loop.host.name;
          Runnable heal =
              world.network.addDisruption(
                  new Disruption(
                      (source, destination) ->
                          !source.region.equals(destination.region)
                              && (source.name.equals(controller)
                                  || destination.name.equals(controller)),
                      Effect.DROP,
                      1));
          faults.restore(west, 0);
          scheduler.runFor(10 * SECOND);

          assertThat(getPrimary(west, shardId).getApplied().branch.epoch())
              .isEqualTo(west.getState().cluster().getEpoch())
              .isLessThan(home.getState().cluster().getEpoch());
          heal.run();
        });
  }

  @Test
  void switchoverSucceedsAfterTheLeaderHasBegunAnIncarnationWithoutNewTerms() {
    runScript(
        3,
        () -> {
          scheduler.runFor(3 * SECOND);
          ControllerProcess process = home.getController();
          process.loop.execute(
              () ->
                  process.submitTask(
                      () ->
                          process.controller.update(
                              process.loop.getWallTimeMillis(), MemberReports::requestAfterLoss)));
          scheduler.runFor(3 * SECOND);

          promoteRegion(east);

          assertThat(EpochProofs.listUnproven(east.getState().cluster())).isEmpty();
        });
  }

  @Test
  void shardElectionAfterTheSuccessorsSurveyLeavesTheOldEpochUnproven() {
    runScript(
        3,
        () -> {
          scheduler.runFor(3 * SECOND);
          east.getController().failover.requestPromotion(false);
          waitUntil(() -> Leadership.hasResigned(home.getState().cluster()));
          east.submitCommand(
              Command.newBuilder()
                  .setRepairShards(RepairShards.newBuilder().addKeys(getPlainShard().getKey())));
          waitUntil(() -> world.findLeader().equals(east));

          assertThat(EpochProofs.listUnproven(east.getState().cluster())).hasSize(1);
        });
  }

  @Test
  void restoredLeaderWithASlowClockKeepsItsWritesOverAForgottenBranch() {
    runScript(
        1,
        () -> {
          ShardId shardId = ShardId.fromKey(getPlainShard().getKey());
          var faults = new RegionFaultInjector(world, operator, scheduler::schedule);
          scheduler.runFor(3 * SECOND);
          faults.backUp(home);
          faults.restart(home, SECOND);
          scheduler.runFor(12 * SECOND);
          writeItem(home, shardId, WriteItem.Type.DELETE);
          scheduler.runFor(2 * SECOND);

          Runnable heal = disruptHomeLinks(Effect.DROP, 1);
          home.store.available = false;
          faults.restore(home, /* isDeclared= */ false, SECOND);
          home.machines.forEach(machine -> machine.host.wallClockOffsetMillis -= 3_600_000);
          scheduler.runFor(3 * SECOND);
          Runbook.acceptLoss(world);
          scheduler.runFor(10 * SECOND);
          writeItem(home, shardId, WriteItem.Type.INDEX);
          scheduler.runFor(SECOND);
          heal.run();
          home.store.available = true;
          scheduler.runFor(30 * SECOND);

          assertThat(world.counters).containsKey("joined records");
          assertThat(getPrimary(east, shardId).getApplied().findRecord(home.name).isLive())
              .isTrue();
          Runbook.acceptLoss(world);
        });
  }

  /** No client awaits the write, so the checkers allow the deletion of its index. */
  private static void writeDocument(Region region, ShardId shardId) {
    writeItem(region, shardId, WriteItem.Type.CREATE);
  }

  private static void writeItem(Region region, ShardId shardId, WriteItem.Type type) {
    SimulatedCopy primary = getPrimary(region, shardId);
    byte[] source = {'{', '}'};
    primary.node.machine.execute(
        _ -> {
          SimulatedRecord record = primary.getWriter().startRecord();
          record.addItem(new WriteItem(type, region.name, -1, -1, source, 0, source.length));
          record.createRecords(RequestId.INTERNAL).forEach(primary.getWriter()::appendRecord);
        });
  }
}
