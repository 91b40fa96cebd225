package dev.convoy.cli.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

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
            1000,
            1,
            startNanos,
            startNanos + 500_000_000);
    assertThat(unsentCount).isPositive();
    assertThat(offsetsNanos)
        .containsExactlyElementsOf(
            LongStream.range(0, 500 - unsentCount).mapToObj(index -> index * 1_000_000).toList());
  }
}
