package dev.convoy.simulation;

import java.io.PrintStream;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/simulate}. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Runs seeded fault simulations of the replication, controller and failover protocols.")
public final class SimulationCommand implements Callable<Integer> {
  @Option(names = "--seed", description = "The first seed.")
  long firstSeed = 1;

  @Option(names = "--count", description = "The number of seeds.")
  int seedCount = 1;

  @Option(
      names = "--step",
      description = "The distance between seeds. Multiples of 5 fail whole regions.")
  int seedStep = 1;

  @Option(names = "--threads", description = "Seeds to run concurrently.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--nodes", description = "Simulate 400 streams on this many nodes, at least 15.")
  int nodeCount;

  @Option(names = "--catalogs", description = "Simulate only the catalogs, with local policies.")
  boolean isCatalogOnly;

  @Option(names = "--names", description = "Simulate only the catalogs, with writes to aliases.")
  boolean writesByName;

  @Option(names = "--local", description = "Let followers unfollow, and change their patterns.")
  boolean hasLocalData;

  @Option(
      names = "--reunions",
      description = "As --local, but force promotions with unfollowed indices.")
  boolean hasReunions;

  @Option(names = "--undelete", description = "Delete and restore streams and indices.")
  boolean hasUndelete;

  @Option(names = "--freeze", description = "Freeze old generations, and write to them again.")
  boolean freezesGenerations;

  @Option(names = "--trace", description = "Print every fault, metadata change and write.")
  boolean tracing;

  private final Map<String, Long> totals = new ConcurrentSkipListMap<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulationCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    int passCount = 0;
    try (var executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<Boolean> passed :
          LongStream.range(0, seedCount)
              .map(index -> firstSeed + index * seedStep)
              .mapToObj(seed -> executor.submit(() -> runSeed(seed)))
              .toList()) {
        passCount += passed.get() ? 1 : 0;
      }
    }
    System.out.println(totals);
    System.out.println(passCount + " of " + seedCount + " seeds passed");
    return passCount == seedCount ? 0 : 1;
  }

  private boolean runSeed(long seed) {
    PrintStream traceOutput = tracing ? System.out : null;
    Simulation.Result result = runSelectedMode(seed, traceOutput);
    result.counters().forEach((name, count) -> totals.merge(name, count, Long::sum));
    if (result.failure() != null) {
      System.out.println("seed " + seed + ": " + result.failure());
    }
    return result.failure() == null;
  }

  private Simulation.Result runSelectedMode(long seed, @Nullable PrintStream traceOutput) {
    if (hasUndelete) {
      return UndeleteSimulation.runSeed(seed, traceOutput);
    }
    if (freezesGenerations) {
      return FreezeSimulation.runSeed(seed, traceOutput);
    }
    if (writesByName) {
      return NameSimulation.runSeed(seed, traceOutput);
    }
    if (isCatalogOnly) {
      return hasLocalData || hasReunions
          ? CatalogSimulation.runLocalSeed(seed, traceOutput)
          : CatalogSimulation.runSeed(seed, traceOutput);
    }
    if (hasReunions) {
      return LocalDataSimulation.runForcedSeed(seed, traceOutput);
    }
    return hasLocalData
        ? LocalDataSimulation.runSeed(seed, traceOutput)
        : Simulation.runSeed(seed, nodeCount, traceOutput);
  }
}
