package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogSimulationTest {
  @Test
  void fixedSeedsShortenNoRetentionAndFailNoStep() {
    assertThat(
            LongStream.rangeClosed(1, 1000)
                .parallel()
                .mapToObj(seed -> CatalogSimulation.runSeed(seed, null))
                .filter(result -> result.failure() != null))
        .as("reproduce with bin/simulate --catalogs --trace --seed SEED")
        .isEmpty();
  }
}
