package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.protocol.replication.ReplicationSettings;
import dev.convoy.simulation.Scenario.Fault;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds {@link UndeleteWorkload} to a {@link Simulation} in which no fault destroys data. */
public final class UndeleteSimulation {
  private UndeleteSimulation() {}

  /** Runs one seed. */
  public static Simulation.Result runSeed(long seed, @Nullable PrintStream traceOutput) {
    var scheduler = new Scheduler(seed, traceOutput);
    var world =
        new World(
            scheduler,
            sampleScenario(scheduler),
            seed % 3 == 0 ? World.Undelete.FROM_COPIES : World.Undelete.FROM_STORE);
    String failure = Simulation.findFailure(() -> runPhases(world), traceOutput);
    return new Simulation.Result(seed, failure, world.counters);
  }

  private static Scenario sampleScenario(Scheduler scheduler) {
    List<Fault> faults =
        new ArrayList<>(
            List.of(
                Fault.CRASH,
                Fault.CLEAN_RESTART,
                Fault.PAUSE,
                Fault.PARTITION,
                Fault.FALSE_SUSPICION,
                Fault.UNRELIABLE_NETWORK,
                Fault.SLOW_DISK,
                Fault.STORE_OUTAGE,
                Fault.CONTROLLER_FAILOVER,
                Fault.DRAIN,
                Fault.FOLLOW_PAUSE));
    boolean failsRegions = scheduler.random.nextBoolean();
    faults.removeIf(
        fault -> fault != Fault.STORE_OUTAGE && scheduler.sampleBoolean(failsRegions ? 0.8 : 0.4));
    if (failsRegions) {
      faults.addAll(List.of(Fault.REGION_PARTITION, Fault.REGION_RESTART, Fault.PROMOTION));
    }
    return new Scenario(
        failsRegions ? List.of(scheduler.sampleElement(List.of(1, 3)), 1, 1) : List.of(4, 1, 1),
        1,
        /* hasFailoverGroup= */ scheduler.random.nextBoolean(),
        ReplicationSettings.DEFAULT,
        scheduler.sampleElement(List.of(2_000L, 3_600_000L)),
        scheduler.sampleNanos(300 * MILLISECOND, SECOND),
        /* pausesWrites= */ false,
        scheduler.sampleNanos(SECOND, 100 * SECOND),
        faults,
        failsRegions
            ? scheduler.sampleNanos(3 * SECOND, 8 * SECOND)
            : scheduler.sampleNanos(SECOND / 3, 3 * SECOND),
        (failsRegions ? 25 : 8) * SECOND,
        (failsRegions ? 80 : 30) * SECOND);
  }

  private static void runPhases(World world) {
    var simulation = new Simulation(world);
    var workload = new UndeleteWorkload(world);
    simulation.runPhases(
        () -> {
          workload.scheduleOperations();
          new FaultInjector(world, simulation.operator).runFaultPhase();
          workload.isActive = false;
          simulation.waitUntilEmpty(_ -> workload.checker.findUnfinishedWork());
        });
    workload.checker.checkRestoredIndices();
  }
}
