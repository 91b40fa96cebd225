package dev.convoy.server.metadata.leader;

import static dev.convoy.server.metadata.leader.RolloverPacer.GROUP_INTERVAL_NANOS;
import static dev.convoy.server.metadata.leader.RolloverPacer.GROUP_SIZE;
import static dev.convoy.server.metadata.leader.RolloverPacer.MAX_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RolloverPacerTest {
  private final RolloverPacer pacer = new RolloverPacer(0);

  @Test
  void dividesABurstIntoGroups() {
    for (int index = 0; index < 400; index++) {
      assertThat(pacer.reserveDelayNanos(0)).isEqualTo(index / GROUP_SIZE * GROUP_INTERVAL_NANOS);
    }
  }

  @Test
  void boundsTheDelayAndRecoversAfterABurst() {
    for (int index = 0; index < 10_000; index++) {
      assertThat(pacer.reserveDelayNanos(0)).isLessThanOrEqualTo(MAX_DELAY_NANOS);
    }
    for (int index = 0; index < 1000; index++) {
      long nowNanos = 2 * MAX_DELAY_NANOS + index * GROUP_INTERVAL_NANOS / GROUP_SIZE;
      assertThat(pacer.reserveDelayNanos(nowNanos)).isZero();
    }
  }
}
