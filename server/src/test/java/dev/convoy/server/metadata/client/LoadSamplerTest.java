package dev.convoy.server.metadata.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.NodeLoad;
import dev.convoy.server.metadata.client.LoadSampler.MachineTimes;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The time is simulated. */
class LoadSamplerTest {
  private final StallMeter meter = new StallMeter();

  @Test
  void stealOfAStartingNodeIsNotReported() {
    MachineTimes start = MachineTimes.parse("cpu  10 0 10 100 0 0 0 5 0 0");
    MachineTimes end = MachineTimes.parse("cpu  40 0 30 190 10 0 0 55 0 0");

    NodeLoad.Builder early = NodeLoad.newBuilder().setIntervalMillis(1_000).setStalledMillis(600);
    NodeLoad.Builder late = early.clone();
    NodeLoad.Builder expected = early.clone();

    end.subtract(start).addTo(early, Duration.ofSeconds(20));
    end.subtract(start).addTo(late, Duration.ofMinutes(1));

    assertThat(early.build()).isEqualTo(expected.clone().setStalledMillis(100).build());
    assertThat(late.build())
        .isEqualTo(
            expected.setMachineMillis(2_000).setRunnableMillis(1_000).setStolenMillis(500).build());
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 75, 90})
  void cpuQuotaShowsInTheStalledTimeAndThenTheTimerSlowsDown(int stoppedPercent) {
    runTimer(3_000, stoppedPercent);
    assertThat(meter.getStalledMillis()).isGreaterThan(3_000 / 5);

    runTimer(3_000, 0);
    assertThat(meter.getIntervalMillis()).isEqualTo(StallMeter.SLOW_INTERVAL_MILLIS);
  }

  /** The process is stopped at the end of every 100 ms. */
  private void runTimer(long durationMillis, int stoppedPercent) {
    for (long nowMillis = 0; nowMillis < durationMillis; ) {
      long dueMillis = nowMillis + meter.getIntervalMillis();
      long wakeMillis =
          dueMillis % 100 < 100 - stoppedPercent ? dueMillis : Math.ceilDiv(dueMillis, 100) * 100;
      meter.recordWakeUp(wakeMillis - nowMillis);
      nowMillis = wakeMillis;
    }
  }
}
