package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.replication.ReplicationSettings;
import dev.convoy.simulation.Scenario.Fault;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Adds {@link LocalDataWorkload} to a {@link Simulation} of three regions without a group. No fault
 * destroys data. In the end, promotions or a new group unite the regions' catalogs.
 */
public final class LocalDataSimulation {
  private final World world;
  private final Simulation simulation;
  private final LocalDataWorkload workload;

  private LocalDataSimulation(World world, boolean forcesPromotions) {
    this.world = world;
    simulation = new Simulation(world);
    workload = new LocalDataWorkload(world);
    world.refusedPromotionHandler =
        forcesPromotions ? workload::forcePromotion : workload::retryPromotion;
  }

  /** Runs one seed in which the operator deletes the unfollowed indices that block a promotion. */
  public static Simulation.Result runSeed(long seed, @Nullable PrintStream traceOutput) {
    return runSimulation(seed, /* forcesPromotions= */ false, traceOutput);
  }

  /** Runs one seed in which the operator keeps those indices, and forces the promotion. */
  public static Simulation.Result runForcedSeed(long seed, @Nullable PrintStream traceOutput) {
    return runSimulation(seed, /* forcesPromotions= */ true, traceOutput);
  }

  private static Simulation.Result runSimulation(
      long seed, boolean forcesPromotions, @Nullable PrintStream traceOutput) {
    var scheduler = new Scheduler(seed, traceOutput);
    var world = new World(scheduler, sampleScenario(scheduler));
    String failure =
        Simulation.findFailure(
            new LocalDataSimulation(world, forcesPromotions)::runPhases, traceOutput);
    return new Simulation.Result(seed, failure, world.counters);
  }

  private static Scenario sampleScenario(Scheduler scheduler) {
    List<Fault> faults =
        new ArrayList<>(
            List.of(
                Fault.PAUSE,
                Fault.CONTROLLER_FAILOVER,
                Fault.UNRELIABLE_NETWORK,
                Fault.FOLLOW_PAUSE,
                Fault.REGION_RESTART));
    faults.removeIf(_ -> scheduler.sampleBoolean(0.7));
    faults.addAll(List.of(Fault.REGION_PARTITION, Fault.PROMOTION));
    return new Scenario(
        List.of(1, 1, 1),
        1,
        /* hasFailoverGroup= */ false,
        ReplicationSettings.DEFAULT,
        scheduler.sampleElement(List.of(2_000L, 3_600_000L)),
        scheduler.sampleNanos(SECOND, 2 * SECOND),
        /* pausesWrites= */ false,
        scheduler.sampleNanos(5 * SECOND, 100 * SECOND),
        faults,
        scheduler.sampleNanos(3 * SECOND, 8 * SECOND),
        20 * SECOND,
        scheduler.sampleNanos(10 * SECOND, 90 * SECOND));
  }

  private void runPhases() {
    simulation.runPhases(
        () -> {
          workload.scheduleOperations();
          new FaultInjector(world, simulation.operator).runFaultPhase();
          workload.changesCatalog = false;
          simulation.waitUntilEmpty(workload.checker::findUnwritableIndex);
          workload.isActive = false;
          simulation.waitUntilEmpty(_ -> workload.checker.findMissingLocalWrite());
          uniteCatalogs();
        });
    workload.checker.checkWrites();
  }

  private void uniteCatalogs() {
    boolean formsGroup = world.scheduler.sampleBoolean(0.3);
    simulation.waitUntilEmpty(
        _ -> {
          Optional<Region> pending =
              world.regions.stream().filter(region -> !tryUnite(region, formsGroup)).findFirst();
          return pending.map(region -> "the catalog remains separate in " + region);
        });
  }

  /** Takes the next step for {@code region}, and returns true if it needs none. */
  private boolean tryUnite(Region region, boolean formsGroup) {
    ClusterInfo cluster = region.getState().cluster();
    if (formsGroup) {
      ControllerProcess process = region.getController();
      process.loop.execute(() -> process.submitTask(() -> workload.enterGroup(process)));
      return Leadership.hasGroup(cluster);
    }
    if (Leadership.isLeader(cluster)) {
      return true;
    }
    if (!region.getState().indices().values().stream().allMatch(IndexInfo::hasFollow)) {
      // A reachable leader refuses a successor that skips indices.
      Runnable heal =
          world.network.addDisruption(
              new Network.Disruption(
                  (source, destination) ->
                      source.region.equals(region.name) != destination.region.equals(region.name),
                  Network.Effect.DROP,
                  1));
      region.getController().failover.requestPromotion(false);
      world.scheduler.runUntil(() -> Leadership.isLeader(region.getState().cluster()), 10 * SECOND);
      heal.run();
      world.scheduler.runFor(world.scheduler.sampleNanos(SECOND / 10, 10 * SECOND));
      return false;
    }
    Command.Builder command = FollowerCommands.createPattern(cluster, List.of());
    region.submitCommand(command);
    return region.getState().resources().containsValue(command.getPutResource());
  }
}
