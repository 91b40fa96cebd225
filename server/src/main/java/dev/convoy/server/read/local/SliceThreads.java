package dev.convoy.server.read.local;

import com.sun.management.OperatingSystemMXBean;
import dev.convoy.index.search.common.IdleCores;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Starts the slices of searches on the cores that neither other searches nor the rest of the node
 * use. The rest is measured as the process's CPU time minus the time of searches. Thread-safe.
 */
final class SliceThreads implements IdleCores {
  static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final int coreCount;
  private final SearchScheduler scheduler;
  private final Executor threads;
  private final LongSupplier cpuClock;
  private final LongSupplier clock;
  private final AtomicInteger runningCount = new AtomicInteger();
  private final LongAdder busyNanos = new LongAdder();
  private volatile Sample sample;

  /**
   * @param otherNanos the CPU time outside searches until {@code timeNanos}
   * @param freeCoreCount the cores that this work left since the previous sample
   */
  private record Sample(long timeNanos, long otherNanos, int freeCoreCount) {}

  SliceThreads(
      int coreCount,
      SearchScheduler scheduler,
      Executor threads,
      LongSupplier cpuClock,
      LongSupplier clock) {
    this.coreCount = coreCount;
    this.scheduler = scheduler;
    this.threads = threads;
    this.cpuClock = cpuClock;
    this.clock = clock;
    this.sample = new Sample(clock.getAsLong(), cpuClock.getAsLong(), coreCount);
  }

  static long readProcessCpuNanos() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
        .getProcessCpuTime();
  }

  @Override
  public boolean tryStartTask(Runnable task) {
    int maxCount = countIdleCores();
    if (maxCount <= 0
        || runningCount.getAndUpdate(count -> count < maxCount ? count + 1 : count) >= maxCount) {
      return false;
    }
    try {
      threads.execute(() -> runTask(task));
      return true;
    } catch (RejectedExecutionException _) {
      runningCount.decrementAndGet();
      return false;
    }
  }

  @Override
  public boolean hasIdleCore() {
    return runningCount.get() < countIdleCores();
  }

  @Override
  public boolean isOversubscribed() {
    return runningCount.get() > countIdleCores();
  }

  private void runTask(Runnable task) {
    long startNanos = clock.getAsLong();
    try {
      task.run();
    } finally {
      busyNanos.add(clock.getAsLong() - startNanos);
      runningCount.decrementAndGet();
    }
  }

  private int countIdleCores() {
    // A search on an I/O thread is no task of the scheduler.
    int searchCount = Math.max(1, scheduler.countRunningTasks());
    return searchCount >= coreCount || scheduler.isThrottled()
        ? 0
        : getSample().freeCoreCount - searchCount;
  }

  private Sample getSample() {
    Sample previous = sample;
    long nowNanos = clock.getAsLong();
    if (nowNanos - previous.timeNanos < SAMPLE_NANOS) {
      return previous;
    }
    long otherNanos = cpuClock.getAsLong() - scheduler.getBusyNanos() - busyNanos.sum();
    long usedCount =
        Math.round(
            (double) (otherNanos - previous.otherNanos) / (double) (nowNanos - previous.timeNanos));
    var next = new Sample(nowNanos, otherNanos, coreCount - Math.clamp(usedCount, 0, coreCount));
    sample = next;
    return next;
  }
}
