package dev.convoy.server.metadata.client;

import dev.convoy.model.proto.NodeLoad;
import dev.convoy.model.proto.WriteStatistics;
import dev.convoy.server.runtime.NodeExecutors;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Measures the {@link NodeLoad} of this process and its machine. Thread-safe. */
public final class LoadSampler {
  private static final Duration TIMER_INTERVAL = Duration.ofMillis(20);

  /** A shorter delay of the timer is ordinary scheduling. */
  private static final long MIN_STALL_MILLIS = 5;

  private static final Duration SPEED_INTERVAL = Duration.ofSeconds(10);

  private final Supplier<WriteStatistics> takeWriteStatistics;
  private final ProcessorSpeed speed = new ProcessorSpeed();

  /** The beans that count concurrent cycles do not measure pauses. */
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> !collector.getName().endsWith("Cycles"))
          .toList();

  // Confined to the timer's thread.
  private long timerNanos = System.nanoTime();
  private long timerPauseMillis = getPauseMillis();

  private volatile long stalledMillis;
  private Totals previous = readTotals();

  private record Totals(long nanos, long cpuMillis, long stalledMillis, MachineTimes machine) {}

  /** The sums over all processors since the machine's boot. */
  record MachineTimes(long runnableMillis, long stolenMillis) {
    private static final long TICK_MILLIS = 10;
    private static final MachineTimes UNKNOWN = new MachineTimes(0, 0);

    /** The fields are user, nice, system, idle, iowait, irq, softirq and steal. */
    static MachineTimes parse(String firstLine) {
      long[] ticks =
          Arrays.stream(firstLine.split(" +"))
              .skip(1)
              .limit(8)
              .mapToLong(Long::parseLong)
              .toArray();
      return ticks.length < 8
          ? UNKNOWN
          : new MachineTimes(
              TICK_MILLIS * (Arrays.stream(ticks).sum() - ticks[3] - ticks[4]),
              TICK_MILLIS * ticks[7]);
    }

    /** Only Linux reports steal time. */
    static MachineTimes read() {
      try (Stream<String> lines = Files.lines(Path.of("/proc/stat"))) {
        return lines.findFirst().map(MachineTimes::parse).orElse(UNKNOWN);
      } catch (IOException _) {
        return UNKNOWN;
      }
    }
  }

  private LoadSampler(Supplier<WriteStatistics> takeWriteStatistics) {
    this.takeWriteStatistics = takeWriteStatistics;
  }

  /** {@code timer} must run nothing else, because its delays count as stalls of the process. */
  public static LoadSampler start(Async timer, Supplier<WriteStatistics> takeWriteStatistics) {
    var sampler = new LoadSampler(takeWriteStatistics);
    timer.scheduleRepeatedly(SPEED_INTERVAL, sampler::measureSpeed);
    timer.scheduleRepeatedly(TIMER_INTERVAL, sampler::measureStall);
    return sampler;
  }

  /** Returns the measurements since the previous call. */
  synchronized NodeLoad takeLoad() {
    Totals start = previous;
    Totals end = readTotals();
    previous = end;
    return NodeLoad.newBuilder()
        .setIntervalMillis(TimeUnit.NANOSECONDS.toMillis(end.nanos - start.nanos))
        .setCoreCount(NodeExecutors.CORE_COUNT)
        .setCpuMillis(end.cpuMillis - start.cpuMillis)
        .setStalledMillis(end.stalledMillis - start.stalledMillis)
        .setRunnableMillis(Math.max(0, end.machine.runnableMillis - start.machine.runnableMillis))
        .setStolenMillis(Math.max(0, end.machine.stolenMillis - start.machine.stolenMillis))
        .setProcessorSpeed(speed.getRunsPerSecond())
        .setWrites(takeWriteStatistics.get())
        .build();
  }

  private void measureStall() {
    long nowNanos = System.nanoTime();
    long delayMillis =
        TimeUnit.NANOSECONDS.toMillis(nowNanos - timerNanos) - TIMER_INTERVAL.toMillis();
    long pauseMillis = getPauseMillis();
    delayMillis -= pauseMillis - timerPauseMillis;
    if (delayMillis >= MIN_STALL_MILLIS) {
      stalledMillis = Math.addExact(stalledMillis, delayMillis);
    }
    timerNanos = nowNanos;
    timerPauseMillis = pauseMillis;
  }

  private void measureSpeed() {
    timerNanos += speed.measureOnce();
  }

  private long getPauseMillis() {
    return collectors.stream().mapToLong(GarbageCollectorMXBean::getCollectionTime).sum();
  }

  private Totals readTotals() {
    var system =
        (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new Totals(
        System.nanoTime(),
        TimeUnit.NANOSECONDS.toMillis(system.getProcessCpuTime()),
        stalledMillis,
        MachineTimes.read());
  }
}
