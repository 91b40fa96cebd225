package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NameSimulationTest {
  @Test
  void writesOfFixedSeedsReachTheirNames() {
    assertThat(
            LongStream.rangeClosed(1, 2000)
                .mapToObj(seed -> NameSimulation.runSeed(seed, null))
                .filter(result -> result.failure() != null))
        .as("reproduce with bin/simulate --names --trace --seed SEED")
        .isEmpty();
  }
}
