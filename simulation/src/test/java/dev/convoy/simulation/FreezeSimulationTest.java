package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FreezeSimulationTest {
  @Test
  void fixedSeedsKeepEveryLateWrite() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, 60)
            .parallel()
            .mapToObj(seed -> FreezeSimulation.runSeed(seed, null))
            .toList();
    assertThat(results)
        .filteredOn(result -> result.failure() != null)
        .as("reproduce with bin/simulate --freeze --trace --seed SEED")
        .isEmpty();
    assertThat(results.stream().flatMap(result -> result.counters().keySet().stream()).distinct())
        .contains(
            "freezes on leaders",
            "freezes on followers",
            "late writes",
            "role changes of frozen indices",
            "unfreezes with a tail source",
            "snapshots that omit frozen indices");
  }
}
