package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalDataSimulationTest {
  @ParameterizedTest
  @CsvSource({"false, --local, refused promotions", "true, --reunions, forced promotions"})
  void fixedSeedsLoseNoWrite(boolean isForced, String option, String expectedEvent) {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, 150)
            .parallel()
            .mapToObj(
                seed ->
                    isForced
                        ? LocalDataSimulation.runForcedSeed(seed, null)
                        : LocalDataSimulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .filteredOn(result -> result.failure() != null)
        .as("reproduce with bin/simulate %s --trace --seed SEED", option)
        .isEmpty();
    assertThat(results.stream().flatMap(result -> result.counters().keySet().stream()).distinct())
        .contains(
            "unfollows",
            "follower writes",
            "documents of joiners",
            "conflict entries",
            expectedEvent);
  }

  @Test
  void fixedSeedsShortenNoRetention() {
    assertThat(
            LongStream.rangeClosed(1, 1000)
                .parallel()
                .mapToObj(seed -> CatalogSimulation.runLocalSeed(seed, null))
                .filter(result -> result.failure() != null))
        .as("reproduce with bin/simulate --catalogs --local --trace --seed SEED")
        .isEmpty();
  }
}
