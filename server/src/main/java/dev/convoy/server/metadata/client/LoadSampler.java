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
  private static final Duration SPEED_INTERVAL = Duration.ofSeconds(10);

  /** A starting JVM takes all cores, as do the others of a starting cluster on the same host. */
  private static final Duration START_DURATION = Duration.ofSeconds(40);

  private final long startNanos = System.nanoTime();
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

  private final StallMeter stalls = new StallMeter();
  private Totals previous = readTotals();

  private record Totals(long nanos, long cpuMillis, long stalledMillis, MachineTimes machine) {}

  /** The sums over all processors since the machine's boot. */
  record MachineTimes(long totalMillis, long runnableMillis, long stolenMillis) {
    private static final long TICK_MILLIS = 10;
    private static final MachineTimes UNKNOWN = new MachineTimes(0, 0, 0);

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
              TICK_MILLIS * Arrays.stream(ticks).sum(),
              TICK_MILLIS * (Arrays.stream(ticks).sum() - ticks[3] - ticks[4]),
              TICK_MILLIS * ticks[7]);
    }

    MachineTimes subtract(MachineTimes start) {
      return new MachineTimes(
          Math.max(0, totalMillis - start.totalMillis),
          Math.max(0, runnableMillis - start.runnableMillis),
          Math.max(0, stolenMillis - start.stolenMillis));
    }

    /** A starting node reports no steal, and so none of the stalls that steal explains either. */
    void addTo(NodeLoad.Builder load, Duration uptime) {
      if (uptime.compareTo(START_DURATION) < 0) {
        long explainedMillis =
            load.getIntervalMillis() * stolenMillis / Math.max(1, runnableMillis);
        load.setStalledMillis(Math.max(0, load.getStalledMillis() - explainedMillis));
      } else {
        load.setMachineMillis(totalMillis)
            .setRunnableMillis(runnableMillis)
            .setStolenMillis(stolenMillis);
      }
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
    timer.schedule(Duration.ZERO, () -> sampler.measureStall(timer));
    return sampler;
  }

  /** Returns the measurements since the previous call. */
  synchronized NodeLoad takeLoad() {
    Totals start = previous;
    Totals end = readTotals();
    previous = end;
    NodeLoad.Builder load =
        NodeLoad.newBuilder()
            .setIntervalMillis(TimeUnit.NANOSECONDS.toMillis(end.nanos - start.nanos))
            .setCoreCount(NodeExecutors.CORE_COUNT)
            .setCpuMillis(end.cpuMillis - start.cpuMillis)
            .setStalledMillis(end.stalledMillis - start.stalledMillis)
            .setProcessorSpeed(speed.getRunsPerSecond())
            .setWrites(takeWriteStatistics.get());
    end.machine.subtract(start.machine).addTo(load, Duration.ofNanos(start.nanos - startNanos));
    return load.build();
  }

  private void measureStall(Async timer) {
    long nowNanos = System.nanoTime();
    long pauseMillis = getPauseMillis();
    stalls.recordWakeUp(
        TimeUnit.NANOSECONDS.toMillis(nowNanos - timerNanos) - (pauseMillis - timerPauseMillis));
    timerNanos = nowNanos;
    timerPauseMillis = pauseMillis;
    timer.schedule(Duration.ofMillis(stalls.getIntervalMillis()), () -> measureStall(timer));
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
        stalls.getStalledMillis(),
        MachineTimes.read());
  }
}
