package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.protocol.failover.WriteLease;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Injects the faults and operator actions that concern whole regions. */
final class RegionFaultInjector {
  private final World world;
  private final Scheduler scheduler;
  private final Operator operator;
  private final RepairScheduler repairs;
  private final Map<Region, Region.Disks> backups = new HashMap<>();
  private Runnable healRegions = () -> {};

  /** Runs a repair after a delay, or when the faults end. */
  @FunctionalInterface
  interface RepairScheduler {
    void scheduleRepair(long delayNanos, Runnable repair);
  }

  RegionFaultInjector(World world, Operator operator, RepairScheduler repairs) {
    this.world = world;
    this.operator = operator;
    this.repairs = repairs;
    scheduler = world.scheduler;
    if (world.scenario.failsWholeRegions()) {
      world.regions.forEach(this::backUp);
    }
  }

  /** Replaces the previous partition. Half of them isolate the leader. */
  void partitionRegions() {
    healRegions.run();
    String isolated = scheduler.random.nextBoolean() ? world.findLeader().name : "";
    Set<String> cutLinks = new HashSet<>();
    for (String first : World.REGION_NAMES) {
      for (String second : World.REGION_NAMES) {
        if (!first.equals(second)
            && (first.equals(isolated)
                || scheduler.sampleBoolean(isolated.isEmpty() ? 0.25 : 0.05))) {
          cutLinks.add(first + second);
          if (scheduler.sampleBoolean(0.9)) {
            cutLinks.add(second + first);
          }
        }
      }
    }
    healRegions =
        dropMessages(
            (source, destination) -> cutLinks.contains(source.region + destination.region));
    repairs.scheduleRepair(60 * SECOND, healRegions);
  }

  /**
   * Elects a second Raft leader while the first one keeps the nodes and one other region. The third
   * region reaches only the second, once its grant has expired.
   */
  void splitControllers() {
    healRegions.run();
    scheduler.runFor(SECOND);
    Region region = world.findLeader();
    Host deposed = region.getController().loop.host;
    String third = sampleOtherRegion(region).name;
    Predicate<Host> isOnNewSide =
        host ->
            host.region.equals(third) || (host.name.equals(deposed.name) && !host.equals(deposed));
    region.replaceController(10 * MILLISECOND, 20 * SECOND);
    Runnable heal =
        dropMessages(
            (source, destination) -> isOnNewSide.test(source) != isOnNewSide.test(destination));
    isolate(world.getRegion(third));
    scheduler.runFor(WriteLease.DURATION_NANOS);
    healRegions.run();
    scheduler.runFor(10 * SECOND);
    heal.run();
  }

  /** Gives some controllers a transaction that can outlast a lease. */
  void stallBatches() {
    for (Region region : world.regions) {
      if (scheduler.random.nextBoolean()) {
        ControllerProcess controller = region.getController();
        controller.stallBatch(
            scheduler.sampleNanos(SECOND, 25 * SECOND), scheduler.sampleBoolean(0.3));
        repairs.scheduleRepair(60 * SECOND, () -> controller.stallBatch(0, false));
      }
    }
  }

  void backUp(Region region) {
    if (world.hasJoined(region) && region.intactDisks == null) {
      backups.put(region, region.copyDisks());
    }
  }

  void restart(Region region, long durationNanos) {
    region.stop();
    scheduleBoot(region, durationNanos, () -> {});
  }

  void restore(Region region, long durationNanos) {
    restore(region, scheduler.sampleBoolean(0.3), durationNanos);
  }

  /**
   * Restores or rebuilds the voter of an election, and lets it reach first the deposed leader and
   * then the new one.
   */
  void forgetElection() {
    Region deposed = world.findLeader();
    world.regions.forEach(this::backUp);
    isolate(deposed);
    scheduler.runFor(scheduler.sampleNanos(18 * SECOND, 24 * SECOND));
    Region successor = world.findLeader();
    isolate(successor);
    Region voter = sampleOtherRegion(deposed, successor);
    if (mayBootEmpty() && scheduler.sampleBoolean(0.3)) {
      replaceDisks(voter, voter.createEmptyDisks(), true);
      scheduleBoot(
          voter,
          0,
          () ->
              voter
                  .getController()
                  .loop
                  .schedule(SECOND, () -> operator.configureRegion(voter, deposed)));
    } else {
      restore(voter, SECOND);
    }
    scheduler.runFor(scheduler.sampleNanos(15 * SECOND, 22 * SECOND));
    isolate(deposed);
  }

  /** Lets a former leader's tail arrive while a follower of the new leader is paused. */
  void recoverBesidePausedFollower() {
    Region deposed = world.findLeader();
    isolate(deposed);
    scheduler.runFor(22 * SECOND);
    Region follower = sampleOtherRegion(deposed, world.findLeader());
    operator.setFollowPaused(follower, true);
    healRegions.run();
    scheduler.runFor(5 * SECOND);
    operator.setFollowPaused(follower, false);
  }

  /**
   * Replaces the disks of a leader whose last writes are in no backup, and mostly in no follower.
   */
  void destroyTail() {
    Region leader = world.findLeader();
    backUp(leader);
    boolean isReplicated = scheduler.sampleBoolean(0.3);
    if (isReplicated) {
      healRegions.run();
    } else {
      isolate(leader);
    }
    scheduler.runFor(3 * SECOND);
    if (!isReplicated && scheduler.sampleBoolean(0.3)) {
      bootEmpty(leader, false, SECOND);
    } else {
      restore(leader, !isReplicated && scheduler.sampleBoolean(0.7), SECOND);
    }
    healRegions.run();
    scheduler.runFor(scheduler.sampleNanos(10 * SECOND, 30 * SECOND));
  }

  /** Boots without disks. The region may then be set up again, and its intact disks may return. */
  void bootEmpty(Region region, boolean takesWrites, long durationNanos) {
    if (!mayBootEmpty()) {
      return;
    }
    boolean keepsDisks = scheduler.random.nextBoolean();
    Region.Disks intactDisks = region.copyDisks();
    region.intactDisks = keepsDisks ? intactDisks : null;
    replaceDisks(region, region.createEmptyDisks(), true);
    boolean isSetUp = !keepsDisks || scheduler.random.nextBoolean();
    scheduleBoot(
        region,
        durationNanos / 4,
        () -> {
          EventLoop loop = region.getController().loop;
          if (takesWrites) {
            loop.schedule(SECOND / 2, () -> operator.createIndices(region));
          }
          if (isSetUp) {
            loop.schedule(3 * SECOND, () -> Runbook.setUpRebuiltRegion(region, operator));
          }
        });
    if (keepsDisks) {
      repairs.scheduleRepair(
          durationNanos + scheduler.random.nextLong(50 * SECOND),
          () -> {
            region.intactDisks = null;
            replaceDisks(region, intactDisks, false);
            scheduleBoot(region, 0, () -> {});
          });
    }
  }

  void forcePromotion(Region region) {
    if (world.hasJoined(region)) {
      region.getController().failover.requestPromotion(true);
    }
  }

  void restore(Region region, boolean isDeclared, long durationNanos) {
    if (region.intactDisks == null) {
      replaceDisks(region, Objects.requireNonNull(backups.get(region)), isDeclared);
      scheduleBoot(region, durationNanos / 4, () -> {});
    }
  }

  /** A region joins only while the other two can elect a leader. */
  private boolean mayBootEmpty() {
    return world.regions.stream()
        .allMatch(other -> world.hasJoined(other) && other.intactDisks == null);
  }

  private void isolate(Region region) {
    healRegions.run();
    healRegions =
        dropMessages(
            (source, destination) ->
                source.region.equals(region.name) != destination.region.equals(region.name));
    repairs.scheduleRepair(40 * SECOND, healRegions);
  }

  private Region sampleOtherRegion(Region... excluded) {
    return scheduler.sampleElement(
        world.regions.stream()
            .filter(region -> !Arrays.asList(excluded).contains(region))
            .toList());
  }

  void replaceDisks(Region region, Region.Disks disks, boolean isEvident) {
    world.countEvent("replaced regions");
    scheduler.trace(
        region,
        () -> "gets the disks of state version " + disks.metadata().getLatestState().version());
    region.stop();
    region.installDisks(disks);
    region.restoredUuid = isEvident ? region.getState().cluster().getUuid() : "";
    world.exemptions.recordReplacement(isEvident);
    world.documents.compactedRemovals.recordReplacement(world.regions);
    world.retention.recordReplacement(region);
  }

  private void scheduleBoot(Region region, long delayNanos, Runnable onBoot) {
    int stopCount = region.getStopCount();
    repairs.scheduleRepair(
        delayNanos,
        () -> {
          if (region.getStopCount() == stopCount) {
            world.countEvent("region boots");
            region.boot();
            onBoot.run();
          }
        });
  }

  private Runnable dropMessages(BiPredicate<Host, Host> links) {
    return world.network.addDisruption(new Network.Disruption(links, Network.Effect.DROP, 1));
  }
}
