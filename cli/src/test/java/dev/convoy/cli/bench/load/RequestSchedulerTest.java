package dev.convoy.cli.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.cli.bench.load.RequestScheduler.Schedule;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestSchedulerTest {
  @Test
  void slowResponsesDoNotShiftIntendedSendTimes() {
    var offsetsNanos = new ArrayList<Long>();
    long startNanos = System.nanoTime();
    long unsentCount =
        RequestScheduler.runSchedule(
            () ->
                intendedNanos -> {
                  offsetsNanos.add(intendedNanos - startNanos);
                  return new CompletableFuture<String>()
                      .completeOnTimeout("response", 50, TimeUnit.MILLISECONDS);
                },
            new Schedule(1000, startNanos, 0, startNanos + 500_000_000),
            1);
    assertThat(unsentCount).isPositive();
    assertThat(offsetsNanos)
        .containsExactlyElementsOf(
            LongStream.range(0, 500 - unsentCount).mapToObj(index -> index * 1_000_000).toList());
  }

  @Test
  void rampReachesTheFullRateAtItsEnd() {
    var schedule = new Schedule(100, 0, 2_000_000_000, 3_000_000_000L);
    assertThat(schedule.countRequests()).isEqualTo(200);
    assertThat(LongStream.of(0, 25, 100, 101, 199).map(schedule::computeSendNanos))
        .containsExactly(0L, 1_000_000_000L, 2_000_000_000L, 2_010_000_000L, 2_990_000_000L);
  }
}
