package dev.convoy.server.read.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ShedRatiosTest {
  private long nowNanos;
  private final ShedRatios ratios = new ShedRatios("local", () -> 0.5, () -> nowNanos);

  @Test
  void readsMoveByTheDifferenceOfTheRatios() {
    ratios.recordRatio("busier", (byte) 80);
    ratios.recordRatio("equal", ratios.encodeLocalRatio());

    assertThat(countMovedReads("local", "idle")).isEqualTo(50);
    assertThat(countMovedReads("busier", "local")).isEqualTo(30);
    assertThat(countMovedReads("local", "busier")).isZero();
    assertThat(countMovedReads("local", "equal")).isZero();
  }

  @Test
  void ratioEndsWithTheNextResponseOrTheTimeout() {
    ratios.recordRatio("recovered", (byte) 90);
    ratios.recordRatio("silent", (byte) 90);

    ratios.recordRatio("recovered", (byte) 0);
    nowNanos += ShedRatios.TIMEOUT_NANOS;
    assertThat(countMovedReads("recovered", "idle")).isZero();
    assertThat(countMovedReads("silent", "idle")).isEqualTo(90);

    nowNanos++;
    assertThat(countMovedReads("silent", "idle")).isZero();
  }

  /** Counts among 100 reads with distinct seeds. */
  private long countMovedReads(String source, String target) {
    return IntStream.range(-50, 50)
        .filter(seed -> ratios.shedsRead(source, seed) && !ratios.shedsRead(target, seed))
        .count();
  }
}
