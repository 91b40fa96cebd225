package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintStream;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Optional;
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
  private static final int BATCH_SIZE = 8;

  private record Detection(long seed, String failure) {}

  /** Returns the number whose multiples are tried as seeds. */
  int getSeedStep() {
    return 1;
  }

  @ParameterizedTest
  @MethodSource("listMutations")
  void simulatorDetectsMutation(Mutation mutation, @TempDir Path outputDirectory) throws Exception {
    try (URLClassLoader mutant = mutation.compileMutant(outputDirectory)) {
      Method runSeed =
          mutant
              .loadClass(Simulation.class.getName())
              .getMethod("runSeed", long.class, int.class, PrintStream.class);
      Optional<Detection> detection = Optional.empty();
      for (long firstSeed = 1;
          firstSeed < MAX_SEED && detection.isEmpty();
          firstSeed += BATCH_SIZE) {
        detection =
            LongStream.range(firstSeed, firstSeed + BATCH_SIZE)
                .map(index -> index * getSeedStep())
                .parallel()
                .mapToObj(seed -> new Detection(seed, findFailure(runSeed, seed)))
                .filter(candidate -> isSafetyViolation(candidate.failure))
                .findFirst();
      }
      assertThat(detection).as("a safety violation within %d seeds", MAX_SEED).isPresent();
      assertThat(Simulation.runSeed(detection.get().seed, 0, null).failure())
          .as("the same seed without the mutation")
          .isNull();
      System.out.println(mutation + ": " + detection.get());
    }
  }

  private static String findFailure(Method runSeed, long seed) {
    try {
      Object result = runSeed.invoke(null, seed, 0, null);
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
