package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintStream;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plants bugs in the protocol's source and requires a violation of a safety invariant for each. A
 * subclass lists one area's bugs in a static method {@code listMutations}.
 */
abstract class MutationTestCase {
  private static final int MAX_SEED = 5000;
  private static final int SCRIPT_SEED_COUNT = 5;
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 12);

  private record Detection(long seed, String failure) {}

  /** Returns the number whose multiples are tried as seeds. */
  int getSeedStep() {
    return 1;
  }

  /** Returns a class with the static method {@code runSeed(long, PrintStream)}. */
  Class<?> getSimulationClass() {
    return Simulation.class;
  }

  /** A subclass may name another method of that signature. */
  String getRunMethodName() {
    return "runSeed";
  }

  @ParameterizedTest
  @MethodSource("listMutations")
  void simulatorDetectsMutation(Mutation mutation, @TempDir Path outputDirectory) throws Exception {
    try (URLClassLoader mutant = mutation.compileMutant(outputDirectory)) {
      if (mutation.script() != null) {
        System.out.println(mutation + ": " + checkScript(mutation.script(), mutant));
        return;
      }
      Detection detection =
          searchSeeds(getRunMethod(mutant.loadClass(getSimulationClass().getName())));
      assertThat(findFailure(getRunMethod(getSimulationClass()), detection.seed))
          .as("seed %d without the mutation", detection.seed)
          .isNull();
      System.out.println(mutation + ": " + detection);
    }
  }

  /** Requires the original to pass every seed, and the mutant to violate the invariant in one. */
  private Detection checkScript(FaultScript script, ClassLoader mutant)
      throws ReflectiveOperationException {
    for (long seed = 1; seed <= SCRIPT_SEED_COUNT; seed++) {
      assertThat(FaultScript.findFailure(script.name(), seed))
          .as("%s with seed %d, without the mutation", script, seed)
          .isNull();
    }
    Method findFailure =
        mutant
            .loadClass(FaultScript.class.getName())
            .getDeclaredMethod("findFailure", String.class, long.class);
    findFailure.setAccessible(true);
    List<String> outcomes = new ArrayList<>();
    for (long seed = 1; seed <= SCRIPT_SEED_COUNT; seed++) {
      String failure = (String) findFailure.invoke(null, script.name(), seed);
      if (isSafetyViolation(failure) && failure.startsWith(script.invariant.name())) {
        return new Detection(seed, failure);
      }
      outcomes.add(failure);
    }
    throw new AssertionError(
        "no seed of %s violates %s; failures by seed: %s"
            .formatted(script, script.invariant, outcomes));
  }

  /** Takes the first violation to be found, because a mutant can make one seed run for minutes. */
  private Detection searchSeeds(Method runSeed) throws InterruptedException {
    List<Callable<Detection>> attempts =
        LongStream.range(1, MAX_SEED)
            .map(index -> index * getSeedStep())
            .<Callable<Detection>>mapToObj(
                seed ->
                    () ->
                        Optional.of(new Detection(seed, findFailure(runSeed, seed)))
                            .filter(candidate -> isSafetyViolation(candidate.failure))
                            .orElseThrow())
            .toList();
    try (var executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      return executor.invokeAny(attempts);
    } catch (ExecutionException lastAttempt) {
      throw new AssertionError("no safety violation within " + MAX_SEED + " seeds", lastAttempt);
    }
  }

  private Method getRunMethod(Class<?> simulationClass) throws NoSuchMethodException {
    return simulationClass.getMethod(getRunMethodName(), long.class, PrintStream.class);
  }

  private static String findFailure(Method runSeed, long seed) {
    try {
      Object result = runSeed.invoke(null, seed, null);
      return (String) result.getClass().getMethod("failure").invoke(result);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** A subclass may accept only the invariants that its rules protect. */
  boolean isSafetyViolation(String failure) {
    return failure != null
        && !failure.startsWith(Invariant.LIVENESS.name())
        && !failure.startsWith(Invariant.NO_EXCEPTION.name());
  }
}
