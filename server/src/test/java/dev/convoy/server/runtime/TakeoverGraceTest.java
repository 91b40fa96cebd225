package dev.convoy.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TakeoverGraceTest {
  private static final long DURATION_NANOS = TakeoverGrace.DURATION.toNanos();

  private boolean isNodeWritten = true;
  private final TakeoverGrace grace = new TakeoverGrace(() -> isNodeWritten, 0);

  @Test
  void workIsDeferredOnlyAfterATakeoverAndWhileTheNodeIsWritten() {
    assertThat(grace.defersWork(0)).isFalse();

    grace.recordTakeover(0);
    assertThat(grace.defersWork(DURATION_NANOS - 1)).isTrue();
    assertThat(grace.defersWork(DURATION_NANOS)).isFalse();

    isNodeWritten = false;
    assertThat(grace.defersWork(DURATION_NANOS - 1)).isFalse();
  }

  @Test
  void repeatedTakeoversLeaveHalfOfTheTime() {
    long deferredCount =
        LongStream.range(0, 100)
            .map(step -> step * DURATION_NANOS / 10)
            .filter(
                nowNanos -> {
                  grace.recordTakeover(nowNanos);
                  return grace.defersWork(nowNanos);
                })
            .count();

    assertThat(deferredCount).isEqualTo(50);
  }
}
