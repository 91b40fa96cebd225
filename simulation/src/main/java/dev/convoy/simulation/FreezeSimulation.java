package dev.convoy.simulation;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds old generations to a {@link Simulation}. Streams roll over regularly, their generations
 * freeze within a second, and every cluster that takes itself for the leader writes to them again.
 */
public final class FreezeSimulation {
  private static final int MAX_ROLLOVER_COUNT = 8;
  private static final long LATE_WRITE_RETRY_NANOS = 150 * Scheduler.MILLISECOND;
  private static final int MAX_LATE_WRITE_ATTEMPTS = 10;

  private final World world;
  private final Scheduler scheduler;
  private final Simulation simulation;
  private boolean isActive = true;

  private FreezeSimulation(World world) {
    this.world = world;
    scheduler = world.scheduler;
    simulation = new Simulation(world);
  }

  /** Runs one seed. Two of three fail whole regions. */
  public static Simulation.Result runSeed(long seed, @Nullable PrintStream traceOutput) {
    var scheduler = new Scheduler(seed, traceOutput);
    Scenario scenario;
    do {
      scenario =
          seed % 3 == 0
              ? Scenario.sampleScenario(scheduler)
              : Scenario.sampleRegionScenario(scheduler);
    } while (scenario.streamCount() == 0 || !scenario.getFreezeDelay().equals("1s"));
    scheduler.trace("seed " + seed, scenario::toString);
    var world = new World(scheduler, scenario);
    // Each create with an id would unfreeze the generations of the retry window.
    world.shipper.limitIdsToBursts();
    String failure = Simulation.findFailure(new FreezeSimulation(world)::runPhases, traceOutput);
    return new Simulation.Result(seed, failure, world.counters);
  }

  private void runPhases() {
    simulation.runPhases(
        () -> {
          for (int count = 0; count < 3; count++) {
            simulation.operator.rollOverStreams();
            scheduler.runFor(2 * Scheduler.SECOND);
          }
          scheduleRollover(MAX_ROLLOVER_COUNT);
          scheduleLateWrite(scheduler.sampleNanos(Scheduler.SECOND, 20 * Scheduler.SECOND));
          new FaultInjector(world, simulation.operator).runFaultPhase();
          isActive = false;
        });
  }

  private void scheduleRollover(int remainingCount) {
    scheduler.schedule(
        scheduler.sampleNanos(2 * Scheduler.SECOND, 40 * Scheduler.SECOND),
        () -> {
          if (isActive && remainingCount > 0) {
            simulation.operator.rollOverStreams();
            scheduleRollover(remainingCount - 1);
          }
        });
  }

  private void scheduleLateWrite(long meanIntervalNanos) {
    scheduler.schedule(
        (long) (scheduler.random.nextExponential() * meanIntervalNanos),
        () -> {
          if (isActive) {
            world.regions.stream()
                .filter(region -> Leadership.isLeader(region.getState().cluster()))
                .forEach(this::startLateWrite);
            scheduleLateWrite(meanIntervalNanos);
          }
        });
  }

  private void startLateWrite(Region region) {
    StreamInfo stream =
        region
            .getState()
            .streams()
            .get("stream-" + scheduler.random.nextInt(world.scenario.streamCount()));
    if (stream != null) {
      var shardId = new ShardId(scheduler.sampleElement(stream.getIndexUuidsList()), 0);
      region.machines.forEach(machine -> sendLateWrite(machine, shardId, MAX_LATE_WRITE_ATTEMPTS));
    }
  }

  /** Offers the write to a copy in any role, so that a deposed primary gets it too. */
  private void sendLateWrite(Machine machine, ShardId shardId, int remainingAttempts) {
    machine.execute(
        node -> {
          SimulatedCopy copy = node.copies.get(shardId);
          if (copy == null
              || !isActive
              || node.getState().findIndex(shardId.indexUuid()) == null
              || copy.getIndex().hasPendingDeletion()) {
            return;
          }
          SimulatedWriter writer = copy.requestWriter();
          if (writer != null) {
            world.countEvent("late writes");
            writer.writeRecord();
          } else if (remainingAttempts > 0) {
            scheduler.schedule(
                LATE_WRITE_RETRY_NANOS,
                () -> sendLateWrite(machine, shardId, remainingAttempts - 1));
          }
        });
  }
}
