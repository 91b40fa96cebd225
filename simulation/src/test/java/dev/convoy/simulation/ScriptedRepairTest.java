package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RepairShards;
import dev.convoy.model.proto.SettingsChange;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.UpdateIndexSettings;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.replication.CopyHealth;
import dev.convoy.protocol.store.ObjectKey;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Some copy holds every acknowledged write in each of these sequences, so none may be lost. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class ScriptedRepairTest extends ScriptedTestCase {
  ScriptedRepairTest(long seed) {
    super(seed);
  }

  @Test
  void laggingSurvivorTakesTheRecordsOfASearchReplica() {
    runScript(
        7,
        () -> {
          addSearchReplicas();
          home.store.available = false;
          List<Machine> voters = listVotersWithPrimaryFirst();
          Machine survivor = voters.getLast();
          survivor.diskSpace = Machine.DiskSpace.BELOW_WATERMARK;
          scheduler.runFor(3 * SECOND);
          simulation.writing = false;
          scheduler.runFor(5 * SECOND);
          long committedEnd = getAppliedEnd(voters.getFirst());
          assertThat(getAppliedEnd(survivor)).isLessThan(committedEnd);

          List<Machine> lostMachines = voters.subList(0, 2);
          lostMachines.forEach(machine -> machine.stopProcess(false));
          scheduler.runFor(5 * SECOND);
          for (Machine machine : lostMachines) {
            machine.disk = new Disk();
            home.submitCommand(Command.newBuilder().setRemoveNode(machine.host.name));
          }
          scheduler.runFor(SECOND);
          home.machines.forEach(machine -> machine.diskSpace = Machine.DiskSpace.SUFFICIENT);
          acceptDataLoss();
          waitUntil(() -> getAppliedEnd(survivor) >= committedEnd);

          home.store.available = true;
          lostMachines.forEach(Machine::startProcess);
          simulation.writing = true;
        });
  }

  @Test
  void repairIsRefusedWhileOnlyCompactedSearchReplicasHoldTheWrites() {
    compactsHistory = true;
    runScript(
        7,
        () -> {
          addSearchReplicas();
          ShardId shardId = ShardId.fromKey(getPlainShard().getKey());
          List<String> searchReplicas = getPlainShard().getSearchReplicasList();
          waitUntil(
              () ->
                  searchReplicas.stream()
                      .allMatch(name -> home.findCopy(name, shardId).getHistoryStart() > 0));
          simulation.writing = false;
          scheduler.runFor(5 * SECOND);
          Machine searchReplica = home.getMachine(searchReplicas.getFirst());
          long committedEnd = getAppliedEnd(searchReplica);

          List<Machine> voters = listVotersWithPrimaryFirst();
          for (Machine voter : voters) {
            voter.stopProcess(false);
            voter.disk = new Disk();
          }
          ObjectKey manifestKey = ObjectKey.parse(getPlainShard().getCommit().getManifestKey());
          while (home.store.isIntact(manifestKey)) {
            home.store.damageObjects(scheduler);
          }
          voters.forEach(Machine::startProcess);
          waitUntil(this::isPlainShardQuarantined);
          acceptDataLoss();
          scheduler.runFor(15 * SECOND);
          assertThat(isPlainShardQuarantined()).isTrue();
          assertThat(getAppliedEnd(searchReplica)).isGreaterThanOrEqualTo(committedEnd);

          voters.forEach(machine -> machine.stopProcess(false));
          scheduler.runFor(5 * SECOND);
          for (Machine voter : voters) {
            voter.disk = new Disk();
            home.submitCommand(Command.newBuilder().setRemoveNode(voter.host.name));
          }
          scheduler.runFor(SECOND);
          acceptDataLoss();
          scheduler.runFor(15 * SECOND);
          assertThat(getAppliedEnd(listVotersWithPrimaryFirst().getFirst()))
              .isGreaterThanOrEqualTo(committedEnd);

          voters.forEach(Machine::startProcess);
          simulation.writing = true;
        });
  }

  @Test
  void repairSucceedsIfACrashHidTheCommitOfCompactedRecords() {
    compactsHistory = true;
    runScript(
        7,
        () -> {
          addSearchReplicas();
          ShardId shardId = ShardId.fromKey(getPlainShard().getKey());
          List<Machine> voters = listVotersWithPrimaryFirst();
          SimulatedCopy primary = getPrimary(home, shardId);
          waitUntil(() -> primary.getContents().getCompactionStatus().garbageCount() > 0);
          simulation.writing = false;
          waitUntil(() -> primary.getApplied().lastResetEnd == primary.getAppliedEnd());
          voters.subList(1, 3).forEach(machine -> machine.stopProcess(false));
          long committedEnd = primary.getAppliedEnd();
          String searchReplica = getPlainShard().getSearchReplicas(0);
          waitUntil(() -> home.findCopy(searchReplica, shardId).getHistoryStart() == committedEnd);

          voters.getFirst().stopProcess(false);
          voters.getFirst().disk = new Disk();
          voters.forEach(Machine::startProcess);
          waitUntil(this::isPlainShardQuarantined);
          acceptDataLoss();
          scheduler.runFor(15 * SECOND);
          assertThat(isPlainShardQuarantined()).isFalse();
          simulation.writing = true;
        });
  }

  @Test
  void crashOfThePrimaryWhileAnEmptyDiskWaitsForTheStoreNeedsNoOperator() {
    runScript(
        3,
        () -> {
          waitUntil(() -> listShards().stream().allMatch(shard -> shard.getCommit().getEnd() > 5));
          home.store.available = false;
          List<Machine> voters = listVotersWithPrimaryFirst();
          voters.getLast().stopProcess(false);
          voters.getLast().disk = new Disk();
          voters.getLast().startProcess();
          scheduler.runFor(10 * SECOND);
          assertThat(voters.getLast().getProcess().listDamagedCopies()).isNotEmpty();

          voters.getFirst().stopProcess(false);
          voters.getFirst().startProcess();
          scheduler.runFor(5 * SECOND);
          home.store.available = true;
        });
    assertThat(world.counters).doesNotContainKey("quarantine events");
  }

  @Test
  void votersOnDisksOfAnEarlierBootTakeTheRecordsOfASearchReplica() {
    runScript(
        7,
        () -> {
          addSearchReplicas();
          home.store.available = false;
          List<Machine> voters = listVotersWithPrimaryFirst();
          long snapshotEnd = getAppliedEnd(voters.getFirst());
          voters.forEach(machine -> machine.stopProcess(false));
          List<Disk> snapshots =
              voters.stream().map(machine -> machine.disk.createSnapshot()).toList();
          voters.forEach(Machine::startProcess);
          scheduler.runFor(10 * SECOND);
          simulation.writing = false;
          scheduler.runFor(5 * SECOND);
          long committedEnd = getAppliedEnd(voters.getFirst());
          assertThat(committedEnd).isGreaterThan(snapshotEnd + 5);

          // The followers would return the writes too.
          Runnable healLinks = disruptHomeLinks(Network.Effect.DROP, 1);
          voters.forEach(machine -> machine.stopProcess(false));
          for (int position = 0; position < voters.size(); position++) {
            voters.get(position).disk = snapshots.get(position);
          }
          voters.forEach(Machine::startProcess);
          waitUntil(this::isPlainShardQuarantined);
          // The boot records are current after another restart, and the loss is not repaired.
          voters.forEach(machine -> machine.stopProcess(true));
          voters.forEach(Machine::startProcess);
          scheduler.runFor(10 * SECOND);
          assertThat(isPlainShardQuarantined()).isTrue();
          acceptDataLoss();
          scheduler.runFor(15 * SECOND);
          assertThat(getAppliedEnd(listVotersWithPrimaryFirst().getFirst()))
              .isGreaterThanOrEqualTo(committedEnd);

          healLinks.run();
          home.store.available = true;
          simulation.writing = true;
        });
  }

  @Test
  void votersOnSnapshotsOfTheirLatestBootAreQuarantinedUntilTheLossIsAccepted() {
    runScript(
        7,
        () -> {
          List<Disk> snapshots = takeSnapshotsAndWrite();
          List<Machine> voters = listVotersWithPrimaryFirst();
          long committedEnd = getAppliedEnd(voters.getFirst());
          List<Machine> searchReplicas =
              getPlainShard().getSearchReplicasList().stream().map(home::getMachine).toList();
          searchReplicas.forEach(machine -> machine.stopProcess(false));

          // The followers would return the writes too.
          Runnable healLinks = disruptHomeLinks(Network.Effect.DROP, 1);
          restoreSnapshots(voters, snapshots);
          waitUntil(this::isPlainShardQuarantined);
          // Later terms inherit the end, and a clean restart verifies no log.
          voters.forEach(machine -> machine.stopProcess(true));
          voters.forEach(Machine::startProcess);
          waitUntil(this::isPlainShardQuarantined);
          acceptDataLoss();
          searchReplicas.forEach(Machine::startProcess);
          scheduler.runFor(15 * SECOND);
          assertThat(getAppliedEnd(listVotersWithPrimaryFirst().getFirst()))
              .isGreaterThanOrEqualTo(committedEnd);

          healLinks.run();
          home.store.available = true;
          simulation.writing = true;
        });
  }

  @Test
  void votersOnSnapshotsOfTheirLatestBootTakeTheRecordsOfALiveSearchReplica() {
    runScript(
        7,
        () -> {
          List<Disk> snapshots = takeSnapshotsAndWrite();
          List<Machine> voters = listVotersWithPrimaryFirst();
          long committedEnd = getAppliedEnd(voters.getFirst());

          Runnable healLinks = disruptHomeLinks(Network.Effect.DROP, 1);
          restoreSnapshots(voters, snapshots);
          scheduler.runFor(15 * SECOND);
          assertThat(isPlainShardQuarantined()).isFalse();
          assertThat(getAppliedEnd(listVotersWithPrimaryFirst().getFirst()))
              .isGreaterThanOrEqualTo(committedEnd);

          healLinks.run();
          home.store.available = true;
          simulation.writing = true;
        });
  }

  @Test
  void voterThatCaughtUpOnAReplacedDiskDoesNotWaitForASearchReplica() {
    runScript(
        7,
        () -> {
          addSearchReplicas();
          // A shorter delay would remove the search replica, which also ends a wait for it.
          postponeReallocation();
          for (Machine voter : listVotersWithPrimaryFirst()) {
            voter.stopProcess(false);
            voter.disk = new Disk();
            voter.startProcess();
            scheduler.runFor(20 * SECOND);
          }
          List<Machine> voters = listVotersWithPrimaryFirst();
          Machine survivor = voters.getLast();
          Machine searchReplica =
              home.getMachine(getPlainShard().getSearchReplicasList().getLast());
          simulation.writing = false;
          scheduler.runFor(5 * SECOND);
          long committedEnd = getAppliedEnd(survivor);

          searchReplica.stopProcess(false);
          voters.subList(0, 2).forEach(machine -> machine.stopProcess(false));
          scheduler.runFor(3 * SECOND);
          voters.subList(0, 2).forEach(Machine::startProcess);
          simulation.writing = true;
          waitUntil(() -> getAppliedEnd(survivor) > committedEnd);

          assertThat(getPlainShard().getSearchReplicasList()).contains(searchReplica.host.name);
          searchReplica.startProcess();
        });
  }

  @Test
  void crashesAtEachStepOfABootNeedNoOperator() {
    runScript(
        3,
        () -> {
          for (Machine machine : home.machines) {
            machine.stopProcess(false);
          }
          for (Machine machine : home.machines) {
            Supplier<NodeInfo> info = () -> home.getState().nodes().get(machine.host.name);
            for (LongSupplier step :
                List.<LongSupplier>of(
                    () -> info.get().getSessionId(),
                    () -> machine.disk.sessionId,
                    () -> info.get().getConfirmedSessionId())) {
              long previousSessionId = step.getAsLong();
              machine.startProcess();
              waitUntil(() -> step.getAsLong() > previousSessionId);
              machine.stopProcess(false);
            }
          }
          home.machines.forEach(Machine::startProcess);
        });
    assertThat(world.counters).doesNotContainKey("quarantine events");
  }

  private void acceptDataLoss() {
    home.submitCommand(
        Command.newBuilder()
            .setRepairShards(
                RepairShards.newBuilder()
                    .addAllKeys(listShards().stream().map(ShardPlacement::getKey).toList())
                    .setAcceptDataLoss(true)));
  }

  private boolean isPlainShardQuarantined() {
    ShardId shardId = ShardId.fromKey(getPlainShard().getKey());
    return listVotersWithPrimaryFirst().getFirst().getProcess().listDamagedCopies().stream()
        .anyMatch(
            copy -> copy.shardId().equals(shardId) && copy.health() == CopyHealth.QUARANTINED);
  }

  /** Returns snapshots of the plain shard's voters, which lack writes that no store has either. */
  private List<Disk> takeSnapshotsAndWrite() {
    addSearchReplicas();
    postponeReallocation();
    home.store.available = false;
    scheduler.runFor(2 * SECOND);
    List<Machine> voters = listVotersWithPrimaryFirst();
    List<Disk> snapshots = voters.stream().map(machine -> machine.disk.createSnapshot()).toList();
    long snapshotEnd = getAppliedEnd(voters.getFirst());
    waitUntil(() -> getAppliedEnd(voters.getFirst()) > snapshotEnd + 10);
    simulation.writing = false;
    scheduler.runFor(5 * SECOND);
    assertThat(listVotersWithPrimaryFirst()).isEqualTo(voters);
    return snapshots;
  }

  private void restoreSnapshots(List<Machine> machines, List<Disk> snapshots) {
    world.hasRestoredMajority = true;
    machines.forEach(machine -> machine.stopProcess(false));
    for (int position = 0; position < machines.size(); position++) {
      machines.get(position).disk = snapshots.get(position);
    }
    machines.forEach(Machine::startProcess);
  }

  /** Keeps the copies of a node that is down in their placements for a minute. */
  private void postponeReallocation() {
    home.submitCommand(
        Command.newBuilder()
            .setUpdateClusterSettings(
                SettingsChange.newBuilder()
                    .putUpdated("cluster.routing.allocation.node_left.delayed_timeout", "1m")));
  }

  private void addSearchReplicas() {
    home.submitCommand(
        Command.newBuilder()
            .setUpdateIndexSettings(
                UpdateIndexSettings.newBuilder()
                    .addAllIndexUuids(home.getState().indices().keySet())
                    .setChange(
                        SettingsChange.newBuilder()
                            .putUpdated(IndexSettings.SEARCH_REPLICA_COUNT, "4"))));
    scheduler.runFor(5 * SECOND);
  }

  private Collection<ShardPlacement> listShards() {
    return home.getState().shards().values();
  }

  private List<Machine> listVotersWithPrimaryFirst() {
    ShardPlacement shard = getPlainShard();
    return shard.getVotersList().stream()
        .sorted(Comparator.comparing(voter -> !voter.equals(shard.getPrimary())))
        .map(home::getMachine)
        .toList();
  }

  private long getAppliedEnd(Machine machine) {
    return home.findCopy(machine.host.name, ShardId.fromKey(getPlainShard().getKey()))
        .getAppliedEnd();
  }
}
