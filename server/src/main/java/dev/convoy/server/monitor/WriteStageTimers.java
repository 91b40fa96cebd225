package dev.convoy.server.monitor;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.DoubleStream;

/** One latency histogram per {@link WriteStage}. Thread-safe. */
public final class WriteStageTimers {
  private static final Duration[] BUCKETS =
      DoubleStream.of(
              0.1, 0.25, 0.5, 1, 1.5, 2, 3, 5, 7.5, 10, 15, 20, 30, 50, 75, 100, 150, 250, 1000)
          .mapToObj(millis -> Duration.ofNanos((long) (millis * 1e6)))
          .toArray(Duration[]::new);

  private final Map<WriteStage, Timer> timers = new EnumMap<>(WriteStage.class);

  WriteStageTimers(MeterRegistry registry) {
    for (WriteStage stage : WriteStage.values()) {
      timers.put(
          stage,
          Timer.builder("convoy.write.stage")
              .tag("stage", stage.name().toLowerCase(Locale.ROOT))
              .serviceLevelObjectives(BUCKETS)
              .register(registry));
    }
  }

  /** Records the time since {@code startNanos}, and returns the current {@link System#nanoTime}. */
  public long finishStage(WriteStage stage, long startNanos) {
    long nowNanos = System.nanoTime();
    Objects.requireNonNull(timers.get(stage)).record(nowNanos - startNanos, TimeUnit.NANOSECONDS);
    return nowNanos;
  }
}
