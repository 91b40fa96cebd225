package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LocalDataSimulationTest {
  @Test
  void fixedSeedsLoseNoWrite() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, 150)
            .parallel()
            .mapToObj(seed -> LocalDataSimulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .filteredOn(result -> result.failure() != null)
        .as("reproduce with bin/simulate --local --trace --seed SEED")
        .isEmpty();
    assertThat(results.stream().flatMap(result -> result.counters().keySet().stream()).distinct())
        .contains("unfollows", "follower writes", "documents of joiners", "conflict entries");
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
