package dev.convoy.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class UndeleteSimulationTest {
  @Test
  void fixedSeedsRestoreEveryWrite() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, 60)
            .parallel()
            .mapToObj(seed -> UndeleteSimulation.runSeed(seed, null))
            .toList();

    assertThat(results)
        .filteredOn(result -> result.failure() != null)
        .as("reproduce with bin/simulate --undelete --trace --seed SEED")
        .isEmpty();
    assertThat(results.stream().flatMap(result -> result.counters().keySet().stream()).distinct())
        .contains("restored indices", "failed restores", "success snapshots", "partial snapshots");
  }
}
