package dev.convoy.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  @Test
  void fixedSeedsSatisfyEveryInvariantAndReachEveryRecoveryPath() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, 500)
            .parallel()
            .mapToObj(seed -> Simulation.runSeed(seed, 0, null))
            .toList();

    assertThat(results)
        .filteredOn(result -> result.failure() != null)
        .as("reproduce with bin/simulate --trace --seed SEED")
        .isEmpty();
    assertThat(results.stream().flatMap(result -> result.counters().keySet().stream()).distinct())
        .contains(
            "data losses",
            "bootstraps",
            "cross-region imports",
            "history reads",
            "fast-forwarded records",
            "joined records",
            "rollbacks",
            "region boots",
            "replaced regions",
            "policy changes",
            "accepted losses");
  }

  @Test
  void seedReproducesItsTrace() {
    for (long seed = 1; seed <= 20; seed++) {
      assertThat(captureTrace(seed)).contains("acknowledges").isEqualTo(captureTrace(seed));
    }
  }

  private static String captureTrace(long seed) {
    var output = new ByteArrayOutputStream();
    Simulation.runSeed(seed, 0, new PrintStream(output, true, UTF_8));
    return output.toString(UTF_8);
  }
}
