package dev.convoy.server.metadata.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.RecordCommit;
import dev.convoy.model.proto.StoreCommand;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreCommandPacerTest {
  private static final StoreCommand UPLOAD =
      StoreCommand.newBuilder().setRecordCommit(RecordCommit.getDefaultInstance()).build();

  private final StoreCommandPacer pacer = new StoreCommandPacer(0);

  @ParameterizedTest
  @CsvSource({"3,400", "200,51", "1000,41"})
  void fortyUploadsPerSecondShareVersionsInALargeCluster(int nodeCount, int expectedGroupCount) {
    Set<Long> startTimes = new HashSet<>();
    for (int number = 0; number < 400; number++) {
      long nowNanos = TimeUnit.MILLISECONDS.toNanos(25L * number);
      long delayNanos = pacer.reserveDelayNanos(UPLOAD, nodeCount, nowNanos);
      assertThat(delayNanos).isBetween(0L, StoreCommandPacer.MAX_INTERVAL_NANOS);
      startTimes.add(nowNanos + delayNanos);
    }
    assertThat(startTimes).hasSize(expectedGroupCount);
  }

  @Test
  void pinsAndTheCommandsBeyondAFullGroupDoNotWait() {
    assertThat(pacer.reserveDelayNanos(UPLOAD, 200, 0)).isZero();
    assertThat(
            pacer.reserveDelayNanos(StoreCommand.newBuilder().setAcquirePin("pin").build(), 200, 1))
        .isZero();
    assertThat(
            LongStream.range(1, 100)
                .filter(nowNanos -> pacer.reserveDelayNanos(UPLOAD, 200, nowNanos) > 0))
        .hasSize(StoreCommandPacer.MAX_GROUP_SIZE);
  }
}
