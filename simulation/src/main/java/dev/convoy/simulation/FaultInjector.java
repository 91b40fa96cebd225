package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.SetNodeDraining;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.simulation.Network.Disruption;
import dev.convoy.simulation.Network.Effect;
import dev.convoy.simulation.Scenario.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Injects a scenario's faults at random times. Faults overlap, and each ends after a random time.
 */
final class FaultInjector {
  private final World world;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Operator operator;
  private final RegionFaultInjector regionFaults;
  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private final DiskFaultInjector diskFaults;

  FaultInjector(World world, Operator operator) {
    this.world = world;
    this.operator = operator;
    scheduler = world.scheduler;
    random = scheduler.random;
    diskFaults = new DiskFaultInjector(world, this::scheduleRepair);
    regionFaults = new RegionFaultInjector(world, operator, this::scheduleRepair);
  }

  /** Runs the fault phase, and then ends every fault. */
  void runFaultPhase() {
    Scenario scenario = world.scenario;
    // Faults interact only within a cluster, so most of them hit one region.
    boolean failsRegions = scenario.failsWholeRegions();
    List<Region> targets =
        world.regions.stream()
            .filter(region -> failsRegions || region.machines.size() > 1)
            .toList();
    Region focus = scheduler.sampleElement(targets);
    long endNanos = scheduler.getNowNanos() + scenario.faultPhaseNanos();
    if (scenario.faults().contains(Fault.UPGRADE)) {
      // At least one failover precedes the rise of the feature level.
      regionFaults.recoverBesidePausedFollower();
    }
    while (scheduler.getNowNanos() < endNanos && !scenario.faults().isEmpty()) {
      Region region =
          !failsRegions && scheduler.sampleBoolean(0.7) ? focus : scheduler.sampleElement(targets);
      Machine machine = selectTarget(region);
      Fault fault = scheduler.sampleElement(scenario.faults());
      long durationNanos =
          scheduler.sampleNanos(failsRegions ? SECOND : 20 * MILLISECOND, scenario.maxFaultNanos());
      scheduler.trace(
          "FAULT", () -> "%s on %s for %.3f s".formatted(fault, machine, durationNanos / 1e9));
      world.countEvent("faults");
      injectFault(fault, machine, durationNanos);
      scheduler.runFor((long) (random.nextExponential() * scenario.faultIntervalNanos()));
      Machine backedUp = scheduler.sampleElement(region.machines);
      backedUp.backup = backedUp.disk.createSnapshot();
    }
    scheduler.trace("FAULT", () -> "all faults end");
    while (!pendingRepairs.isEmpty()) {
      pendingRepairs.removeFirst().run();
    }
  }

  private Machine selectTarget(Region region) {
    List<ShardPlacement> shards = List.copyOf(region.getState().shards().values());
    return shards.isEmpty() || random.nextBoolean()
        ? scheduler.sampleElement(region.machines)
        : region.getMachine(scheduler.sampleElement(shards).getPrimary());
  }

  private void injectFault(Fault fault, Machine machine, long durationNanos) {
    Region region = machine.region;
    switch (fault) {
      case CRASH -> crashMachine(machine, durationNanos);
      case POWER_LOSS ->
          region.machines.forEach(each -> crashMachine(each, random.nextLong(durationNanos)));
      case CLEAN_RESTART -> {
        NodeProcess process = machine.getProcess();
        if (process != null) {
          // A paused process shuts down only after it resumes, so the restart has to wait for that.
          process.startShutdown(() -> scheduleRepair(durationNanos, machine::startProcess));
        }
      }
      case PAUSE -> {
        NodeProcess process = machine.getProcess();
        EventLoop loop =
            process == null || scheduler.sampleBoolean(0.2)
                ? region.getController().loop
                : process.loop;
        loop.pause();
        scheduleRepair(durationNanos, loop::resume);
      }
      case PARTITION -> {
        long salt = random.nextLong() | 1;
        partitionHosts(
            host -> host.region.equals(region.name) && host.name.hashCode() * salt < 0,
            durationNanos);
      }
      case ISOLATION -> partitionHosts(machine.host::equals, durationNanos);
      case LINK_FAILURE -> {
        Host other =
            random.nextBoolean()
                ? region.getController().loop.host
                : scheduler.sampleElement(region.machines).host;
        blockLinks(machine.host::equals, other::equals, durationNanos);
      }
      case REPLICATION_OUTAGE ->
          blockLinks(
              machine.host::equals,
              Predicate.not(region.getController().loop.host::equals),
              durationNanos);
      case FALSE_SUSPICION -> region.getController().declareDead(machine.host.name);
      case UNRELIABLE_NETWORK ->
          scheduleRepair(
              durationNanos,
              world.network.addDisruption(
                  new Disruption(
                      (source, destination) ->
                          source.region.equals(region.name)
                              || destination.region.equals(region.name),
                      scheduler.sampleElement(List.of(Effect.values())),
                      random.nextDouble(0.3))));
      case CLOCK_JUMP -> {
        Host host = random.nextBoolean() ? machine.host : region.getController().loop.host;
        long jumpMillis = WallClockFaults.sampleErrorMillis(scheduler);
        host.wallClockOffsetMillis += jumpMillis;
        scheduleRepair(durationNanos, () -> host.wallClockOffsetMillis -= jumpMillis);
      }
      case SLOW_DISK -> {
        machine.diskDelayNanos = scheduler.sampleNanos(20 * MILLISECOND, 2 * SECOND);
        scheduleRepair(durationNanos, () -> machine.diskDelayNanos = 0);
      }
      case SLOW_NODE -> slowDown(machine, durationNanos);
      case OLD_DISK,
          EMPTY_DISK,
          CORRUPT_COPY,
          CORRUPT_LOG,
          UNREADABLE_COPIES,
          FULL_DISK,
          NODE_REMOVAL ->
          diskFaults.injectFault(fault, machine, durationNanos);
      case STORE_OUTAGE -> {
        region.store.available = false;
        scheduleRepair(durationNanos, () -> region.store.available = true);
      }
      case STORE_DATA_LOSS -> region.store.damageObjects(scheduler);
      case CONTROLLER_FAILOVER ->
          region.replaceController(durationNanos / 4, random.nextBoolean() ? 0 : durationNanos / 2);
      case CONTROLLER_RESTARTS -> restartControllers(region, durationNanos);
      case DRAIN ->
          region.submitCommand(
              Command.newBuilder()
                  .setSetNodeDraining(
                      SetNodeDraining.newBuilder()
                          .setNode(machine.host.name)
                          .setDraining(random.nextBoolean())));
      case REPLICA_COUNT_CHANGE -> operator.changeReplicaCounts(region);
      case FOLLOW_PAUSE -> {
        operator.setFollowPaused(region, true);
        scheduleRepair(durationNanos, () -> operator.setFollowPaused(region, false));
      }
      case ROLLOVER -> operator.rollOverStreams();
      case REGION_OUTAGE -> injectRegionOutage(region, durationNanos);
      case PROMOTION -> {
        Region candidate = scheduler.sampleElement(world.regions);
        if ((world.scenario.hasFailoverGroup() || world.scenario.failsWholeRegions())
            && world.hasJoined(candidate)) {
          if (random.nextBoolean()) {
            // The candidate's shards lag while its controller can start a switchover.
            blockLinks(
                host -> candidate.machines.stream().anyMatch(each -> each.host.equals(host)),
                host -> !host.region.equals(candidate.name),
                SECOND + durationNanos);
            scheduler.runFor(SECOND);
          }
          candidate.getController().failover.requestPromotion(false);
        }
      }
      case REGION_PARTITION -> regionFaults.partitionRegions();
      case SPLIT_CONTROLLERS -> regionFaults.splitControllers();
      case STALLED_COMMITS -> stallCommits(world.findLeader());
      case STALLED_BATCHES -> regionFaults.stallBatches();
      case REGION_RESTART -> regionFaults.restart(region, durationNanos);
      case REGION_BACKUP -> regionFaults.backUp(region);
      case REGION_RESTORE -> regionFaults.restore(region, durationNanos);
      case EMPTY_REGION, WRITES_BEFORE_JOIN ->
          regionFaults.bootEmpty(region, fault == Fault.WRITES_BEFORE_JOIN, durationNanos);
      case FORGOTTEN_ELECTION -> regionFaults.forgetElection();
      case DESTROYED_TAIL -> regionFaults.destroyTail();
      case PAUSE_DURING_RECOVERY -> regionFaults.recoverBesidePausedFollower();
      case FORCED_PROMOTION -> regionFaults.forcePromotion(region);
      case ACCEPTED_LOSS -> Runbook.acceptLoss(world);
      case UPGRADE -> Runbook.raiseFeatureLevel(world);
    }
  }

  /**
   * The restarts overlap at random, so that a lagging controller can meet one with an old or empty
   * disk.
   */
  private void restartControllers(Region region, long durationNanos) {
    for (int count = random.nextInt(1, 7); count > 0; count--) {
      String member = scheduler.sampleElement(RaftGroup.MEMBERS);
      scheduleRepair(
          random.nextLong(durationNanos),
          () -> {
            scheduler.trace(region, () -> "controller " + member + " stops");
            region.stopController(member, random.nextBoolean());
            if (random.nextBoolean()) {
              region.raft.replaceDisk(member);
            }
            scheduleRepair(
                random.nextLong(durationNanos / 2), () -> region.raft.startMember(member));
          });
    }
  }

  private void injectRegionOutage(Region region, long durationNanos) {
    String name = (random.nextBoolean() ? world.findLeader() : region).name;
    // Only an outage that outlasts the write lease leads to an election.
    long outageNanos =
        durationNanos
            + (world.scenario.hasFailoverGroup() && random.nextBoolean() ? 15 * SECOND : 0);
    String reachable =
        scheduler.sampleElement(List.of(name, name, scheduler.sampleElement(World.REGION_NAMES)));
    blockLinks(
        host -> host.region.equals(name),
        host -> !host.region.equals(name) && !host.region.equals(reachable),
        outageNanos);
  }

  /** The region's pending writes commit after it was replaced, and before it hears of that. */
  private void stallCommits(Region region) {
    region.machines.forEach(machine -> machine.diskDelayNanos = 20 * SECOND);
    BiPredicate<Host, Host> externalLinks =
        (source, destination) ->
            source.region.equals(region.name) != destination.region.equals(region.name);
    scheduleRepair(SECOND, () -> region.machines.forEach(machine -> machine.diskDelayNanos = 0));
    scheduleRepair(
        23 * SECOND,
        world.network.addDisruption(new Disruption(externalLinks, Network.Effect.DROP, 1)));
  }

  /** Simulated work takes no CPU time, so every cause but throttling only shows in the survey. */
  private void slowDown(Machine machine, long durationNanos) {
    NodeProcess process = machine.getProcess();
    if (process == null) {
      return;
    }
    if (random.nextBoolean()) {
      process.load.symptom = scheduler.sampleElement(List.of(SimulatedLoad.Symptom.values()));
      // The controller acts only on a symptom of several rounds.
      scheduleRepair(
          3 * SECOND + durationNanos, () -> process.load.symptom = SimulatedLoad.Symptom.NONE);
      return;
    }
    long periodNanos = scheduler.sampleNanos(50 * MILLISECOND, 800 * MILLISECOND);
    for (long nanos = 0; nanos < durationNanos; nanos += periodNanos) {
      scheduleRepair(nanos, process.loop::pause);
      scheduleRepair(nanos + periodNanos * 9 / 10, process.loop::resume);
    }
  }

  private void crashMachine(Machine machine, long durationNanos) {
    machine.stopProcess(false);
    scheduleRepair(durationNanos, machine::startProcess);
  }

  private void partitionHosts(Predicate<Host> side, long durationNanos) {
    blockLinks(side, side.negate(), durationNanos);
  }

  /** Blocks one direction, the other, or both. */
  private void blockLinks(Predicate<Host> first, Predicate<Host> second, long durationNanos) {
    int openDirection = random.nextInt(4);
    scheduleRepair(
        durationNanos,
        world.network.addDisruption(
            new Disruption(
                (source, destination) ->
                    (openDirection != 0 && first.test(source) && second.test(destination))
                        || (openDirection != 1 && second.test(source) && first.test(destination)),
                Effect.DROP,
                1)));
  }

  private void scheduleRepair(long delayNanos, Runnable repair) {
    pendingRepairs.add(repair);
    scheduler.schedule(
        delayNanos,
        () -> {
          if (pendingRepairs.remove(repair)) {
            repair.run();
          }
        });
  }
}
