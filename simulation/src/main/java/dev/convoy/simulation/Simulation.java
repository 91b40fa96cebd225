package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.SECOND;

import java.io.PrintStream;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** One run: writes under faults with safety checks throughout, then liveness without faults. */
public final class Simulation {
  /** Allows for a pending manual promotion, a write lease and an election. */
  private static final long LIVENESS_TIMEOUT_NANOS = 90 * SECOND;

  private static final long BURST_NANOS = 2 * SECOND;
  private static final long BURST_INTERVAL_NANOS = 7 * SECOND;

  private final World world;
  private final Scheduler scheduler;
  final Operator operator;
  boolean writing = true;

  /**
   * The outcome of a run.
   *
   * @param failure the violated invariant's name and a description, or null if the run passed
   */
  public record Result(long seed, @Nullable String failure, Map<String, Long> counters) {}

  Simulation(World world) {
    this.world = world;
    scheduler = world.scheduler;
    operator = new Operator(world);
  }

  /** Runs one seed with a small random scenario. */
  public static Result runSeed(long seed, @Nullable PrintStream traceOutput) {
    return runSeed(seed, 0, traceOutput);
  }

  /**
   * Runs one seed.
   *
   * @param nodeCount the total number of data nodes, or 0 for a small random scenario
   */
  public static Result runSeed(long seed, int nodeCount, @Nullable PrintStream traceOutput) {
    var scheduler = new Scheduler(seed, traceOutput);
    Scenario scenario = selectScenario(scheduler, seed, nodeCount);
    var world = new World(scheduler, scenario);
    scheduler.trace("seed " + seed, world.scenario::toString);
    String failure =
        findFailure(
            () -> {
              var simulation = new Simulation(world);
              simulation.runPhases(
                  () -> new FaultInjector(world, simulation.operator).runFaultPhase());
            },
            traceOutput);
    world.counters.put("events", scheduler.getEventCount());
    world.counters.put("region promotions", (long) world.catalogs.getPromotionCount());
    world.counters.put("simulated seconds", scheduler.getNowNanos() / SECOND);
    return new Result(
        seed,
        failure == null
            ? null
            : "%s, at %.6f s after %d promotions"
                .formatted(
                    failure, scheduler.getNowNanos() / 1e9, world.catalogs.getPromotionCount()),
        world.counters);
  }

  /** Returns the invariant that {@code run} violates with a description, or null. */
  static @Nullable String findFailure(Runnable run, @Nullable PrintStream traceOutput) {
    try {
      run.run();
      return null;
    } catch (Invariant.ViolationException violation) {
      return violation.invariant + ": " + violation.getMessage();
    } catch (RuntimeException exception) {
      if (traceOutput != null) {
        exception.printStackTrace(traceOutput);
      }
      return Invariant.NO_EXCEPTION + ": " + exception;
    }
  }

  private static Scenario selectScenario(Scheduler scheduler, long seed, int nodeCount) {
    if (nodeCount > 0) {
      return Scenario.createLargeScenario(nodeCount);
    }
    return seed % Scenario.REGION_SEED_INTERVAL == 0
        ? Scenario.sampleRegionScenario(scheduler)
        : Scenario.sampleScenario(scheduler);
  }

  /** {@code faultPhase} must end its faults before it returns. */
  void runPhases(Runnable faultPhase) {
    var convergence = new ConvergenceChecker(world);
    operator.setUpRegions();
    scheduleWrite();
    scheduler.runFor(SECOND / 2);
    waitUntilEmpty(convergence::findUnwritableShard);
    world.faultsStarted = true;
    faultPhase.run();
    waitUntilEmpty(convergence::findUnwritableShard);
    writing = false;
    world.writesEnded = true;
    waitUntilEmpty(_ -> world.retention.findRetainedGeneration());
    waitUntilEmpty(_ -> convergence.findActiveNode());
    waitUntilEmpty(convergence::findDifference);
    convergence.checkAcknowledgedWrites();
  }

  private void scheduleWrite() {
    scheduler.schedule(
        (long) (scheduler.random.nextExponential() * world.scenario.writeIntervalNanos()),
        () -> {
          boolean inBurst = scheduler.getNowNanos() % BURST_INTERVAL_NANOS < BURST_NANOS;
          if (writing && (inBurst || !world.scenario.pausesWrites())) {
            operator.sendWrite();
            world.shipper.sendEvents();
          }
          scheduleWrite();
        });
  }

  void waitUntilEmpty(LongFunction<Optional<String>> findProblemSince) {
    long startNanos = scheduler.getNowNanos();
    boolean resolved =
        scheduler.runUntil(
            () -> {
              operator.resumeNormalOperation();
              Runbook.repairRegions(world, operator);
              return findProblemSince.apply(startNanos).isEmpty();
            },
            LIVENESS_TIMEOUT_NANOS);
    Invariant.LIVENESS.check(resolved, () -> findProblemSince.apply(startNanos).orElseThrow());
  }
}
