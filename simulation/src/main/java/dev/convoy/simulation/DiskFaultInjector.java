package dev.convoy.simulation;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.RepairShards;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.CopyFailure;
import dev.convoy.protocol.replication.CopyHealth;
import dev.convoy.simulation.Scenario.Fault;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Destroys, damages and fills the disks of data nodes. No fault destroys every copy of a write. */
final class DiskFaultInjector {
  private final World world;
  private final Scheduler scheduler;
  private final BiConsumer<Long, Runnable> repairScheduler;
  private final Set<Region> regionsWithPendingRemoval = new HashSet<>();
  private final Map<Region, Machine> lastVictims = new HashMap<>();
  private final Set<Region> watchedRegions = new HashSet<>();

  /** The number of damaged copies whose files an operator has yet to restore. */
  private final Map<Region, Integer> pendingRestoreCounts = new HashMap<>();

  /** Those that have lost data, until every voter is reliable again. */
  private final Set<Region> regionsWithLoss = new HashSet<>();

  /** The epoch in which a region's copies last became unreadable, until every voter is reliable. */
  private final Map<Region, Long> damageEpochs = new HashMap<>();

  /** The last time at which the operator accepted a loss. */
  private final Map<Region, Long> acceptedAtNanos = new HashMap<>();

  /** {@code repairScheduler} runs a task after a delay, or at the end of the fault phase. */
  DiskFaultInjector(World world, BiConsumer<Long, Runnable> repairScheduler) {
    this.world = world;
    this.scheduler = world.scheduler;
    this.repairScheduler = repairScheduler;
  }

  void injectFault(Fault fault, Machine machine, long durationNanos) {
    if (fault == Fault.FULL_DISK) {
      fillDisks(
          scheduler.random.nextBoolean() ? List.of(machine) : machine.region.machines,
          durationNanos);
    } else if (fault == Fault.UNREADABLE_COPIES) {
      if (hasOnlyReliableVoters(machine.region, 1) && !mayAcceptLoss(machine.region)) {
        damageCopiesTemporarily(machine.region, durationNanos);
      }
    } else if (fault == Fault.OLD_DISK && scheduler.random.nextBoolean()) {
      restoreDiskBesideLaggingVoters(machine, durationNanos);
    } else if (hasOnlyReliableVoters(machine.region, 2)) {
      destroyData(fault, machine, durationNanos);
    }
  }

  private void fillDisks(List<Machine> machines, long durationNanos) {
    for (Machine machine : machines) {
      machine.diskSpace =
          scheduler.random.nextBoolean()
              ? Machine.DiskSpace.NONE
              : Machine.DiskSpace.BELOW_WATERMARK;
      repairScheduler.accept(durationNanos, () -> machine.diskSpace = Machine.DiskSpace.SUFFICIENT);
    }
  }

  /** Two nodes commit alone. One then returns on an old disk while the other is down. */
  private void restoreDiskBesideLaggingVoters(Machine machine, long durationNanos) {
    Region region = machine.region;
    if (!hasOnlyReliableVoters(region, 2)) {
      return;
    }
    if (machine.shutdownBackup.sessionId == 0 && machine.getProcess() != null) {
      machine.stopProcess(true);
      machine.startProcess();
    }
    List<Machine> others = new ArrayList<>(region.machines);
    others.remove(machine);
    Machine partner = others.remove(scheduler.random.nextInt(others.size()));
    others.forEach(other -> other.diskSpace = Machine.DiskSpace.BELOW_WATERMARK);
    repairScheduler.accept(
        300 * Scheduler.MILLISECOND,
        () -> {
          others.forEach(other -> other.diskSpace = Machine.DiskSpace.SUFFICIENT);
          if (hasOnlyReliableVoters(region, 2)) {
            destroyData(Fault.OLD_DISK, machine, durationNanos);
            crashMachine(partner, durationNanos + Scheduler.SECOND);
          }
        });
  }

  /** Fails most copies of a shard, or its only one. An operator later restores their files. */
  private void damageCopiesTemporarily(Region region, long durationNanos) {
    ShardId shardId = scheduler.sampleElement(List.copyOf(region.getState().shards().keySet()));
    for (Machine machine : region.machines) {
      SimulatedCopy copy = region.findCopy(machine.host.name, shardId);
      if (copy != null && scheduler.sampleBoolean(0.8)) {
        corruptCopy(copy, durationNanos);
        pendingRestoreCounts.merge(region, 1, Integer::sum);
        repairScheduler.accept(
            durationNanos,
            () -> {
              machine.disk.corruptCopyIds.remove(copy.getCopyId());
              pendingRestoreCounts.merge(region, -1, Integer::sum);
            });
      }
    }
    damageEpochs.put(region, region.getState().cluster().getEpoch());
    watchRegion(region);
  }

  private void watchRegion(Region region) {
    if (watchedRegions.add(region)) {
      repairQuarantinedShards(region);
    }
  }

  /** Returns whether a command that accepts a loss may be in flight or in force. */
  private boolean mayAcceptLoss(Region region) {
    Long lastNanos = acceptedAtNanos.get(region);
    return (lastNanos != null && scheduler.getNowNanos() - lastNanos < 30 * Scheduler.SECOND)
        || region.getState().shards().values().stream()
            .anyMatch(ShardPlacement::getAcceptsDataLoss);
  }

  /**
   * Follows the runbook every few seconds. A crash beside a destroyed disk quarantines a shard, and
   * so does a new epoch while a follower fetches again what its damaged copies held. The operator
   * then accepts the loss once every file is restored. No checker excuses one.
   */
  private void repairQuarantinedShards(Region region) {
    if (hasOnlyReliableVoters(region, 1)) {
      regionsWithLoss.remove(region);
      damageEpochs.remove(region);
    }
    if (damageEpochs.getOrDefault(region, Long.MAX_VALUE)
        < region.getState().cluster().getEpoch()) {
      regionsWithLoss.add(region);
    }
    boolean acceptsLoss =
        regionsWithLoss.contains(region) && pendingRestoreCounts.getOrDefault(region, 0) == 0;
    region.machines.stream()
        .flatMap(machine -> Stream.ofNullable(machine.getProcess()))
        .flatMap(process -> process.listDamagedCopies().stream())
        .filter(copy -> copy.health() == CopyHealth.QUARANTINED)
        .forEach(
            copy -> {
              if (acceptsLoss) {
                world.countEvent("repairs that accept a loss");
                acceptedAtNanos.put(region, scheduler.getNowNanos());
              }
              region.submitCommand(
                  Command.newBuilder()
                      .setRepairShards(
                          RepairShards.newBuilder()
                              .addKeys(copy.shardId().toKey())
                              .setAcceptDataLoss(acceptsLoss)));
            });
    scheduler.schedule(3 * Scheduler.SECOND, () -> repairQuarantinedShards(region));
  }

  /** The node finds the damage either at once or at its next boot. */
  private void corruptCopy(SimulatedCopy copy, long durationNanos) {
    scheduler.trace(copy, () -> "is corrupt");
    Machine machine = copy.node.machine;
    machine.disk.corruptCopyIds.add(copy.getCopyId());
    if (scheduler.sampleBoolean(0.3)) {
      crashMachine(machine, scheduler.random.nextLong(durationNanos));
    } else {
      var failure =
          new CopyFailure(
              copy.shardId, copy.getCopyId(), scheduler.random.nextBoolean(), "checksum mismatch");
      copy.node.callReplication(replication -> replication.onCopyFailed(failure));
    }
  }

  private void destroyData(Fault fault, Machine machine, long durationNanos) {
    Region region = machine.region;
    world.countEvent("data losses");
    lastVictims.put(region, machine);
    watchRegion(region);
    regionsWithLoss.add(region);
    scheduler.trace(machine, () -> "loses data");
    NodeProcess process = machine.getProcess();
    if (fault == Fault.CORRUPT_COPY && process != null && !process.copies.isEmpty()) {
      corruptCopy(scheduler.sampleElement(List.copyOf(process.copies.values())), durationNanos);
      return;
    }
    crashMachine(
        machine,
        fault == Fault.NODE_REMOVAL ? durationNanos + 2 * Scheduler.SECOND : durationNanos);
    if (fault == Fault.CORRUPT_LOG) {
      corruptLog(machine.disk);
      return;
    }
    Disk backup =
        machine.shutdownBackup.sessionId != 0 && scheduler.random.nextBoolean()
            ? machine.shutdownBackup
            : machine.backup;
    machine.disk = fault == Fault.OLD_DISK ? backup.createSnapshot() : new Disk();
    if (fault == Fault.NODE_REMOVAL) {
      regionsWithPendingRemoval.add(region);
      repairScheduler.accept(
          1500 * Scheduler.MILLISECOND,
          () -> {
            regionsWithPendingRemoval.remove(region);
            region.submitCommand(Command.newBuilder().setRemoveNode(machine.host.name));
          });
    }
  }

  private void corruptLog(Disk disk) {
    disk.isLogCorrupt = true;
    List<byte[]> frames = disk.logSegments.values().stream().flatMap(List::stream).toList();
    if (!frames.isEmpty()) {
      int index = scheduler.random.nextInt(frames.size());
      disk.logSegments.clear();
      disk.logSegments.put(1L, frames.subList(0, index));
      disk.framesAfterDamage = frames.subList(index + 1, frames.size());
    }
  }

  private void crashMachine(Machine machine, long durationNanos) {
    machine.stopProcess(false);
    repairScheduler.accept(durationNanos, machine::startProcess);
  }

  /** Losing a second disk before the first is replaced could destroy every copy of a write. */
  private boolean hasOnlyReliableVoters(Region region, int minVoterCount) {
    Map<ShardId, ShardPlacement> shards = region.getState().shards();
    // A node that is down can become a voter of a new shard.
    Machine victim = lastVictims.get(region);
    NodeProcess process = victim == null ? null : victim.getProcess();
    return (victim == null || (process != null && process.isReplicating()))
        && !regionsWithPendingRemoval.contains(region)
        && !shards.isEmpty()
        && shards.entrySet().stream()
            .allMatch(
                shard ->
                    shard.getValue().getVotersCount() >= minVoterCount
                        && Stream.concat(
                                shard.getValue().getVotersList().stream(),
                                shard.getValue().getOutgoingVotersList().stream())
                            .allMatch(
                                voter -> {
                                  SimulatedCopy copy = region.findCopy(voter, shard.getKey());
                                  return copy != null && copy.node.isReliable(copy);
                                }));
  }
}
