package dev.convoy.cli.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.convoy.cli.bench.GenerationCosts.Sample;
import org.junit.jupiter.api.Test;

class GenerationCostsTest {
  @Test
  void separatesTheFixedCostFromTheCostPerEvent() {
    GenerationCosts costs =
        GenerationCosts.fitLine(
            new Sample(1_000_000, 1_000_000 * 80 + 5e6), new Sample(1000, 1000 * 80 + 5e6));
    assertEquals(80, costs.microsPerEvent(), 1e-9);
    assertEquals(5e6, costs.fixedMicros(), 1e-3);
    assertEquals(80.5, costs.computeMicrosPerEvent(10_000_000), 1e-9);
  }
}
