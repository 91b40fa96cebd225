package dev.convoy.server.read.local;

import dev.convoy.server.runtime.ThreadTimes;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the search threads of a node that searches have overloaded for {@link #MAX_BURST_PERIODS}
 * to those that get half a core each. Further ones would answer no more searches, and only take the
 * cores from writes, replication and the controller. It needs no thread priorities.
 *
 * <p>Guarded by the scheduler's lock, except where noted.
 */
final class SearchThrottle {
  static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A period is overloaded if so many reads wait at its end or were refused in it. */
  static final int MIN_OVERLOAD_READS = 64;

  static final int MAX_BURST_PERIODS = 10;
  static final int RECOVERY_PERIODS = 3;

  /** A timer for every quantum would cost a starved node as much as its searches. */
  static final long TIMER_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The part of its runnable time for which a search thread should run. */
  private static final double TARGET_CORE_SHARE = 0.5;

  private static final double MIN_THREADS_PER_CORE = 1.0 / 4;

  /** Searches keep the threads that they need for this part of all cores' time. */
  private static final double MIN_CPU_SHARE = 0.025;

  /** No region takes writes until the takeover has ended, so searches wait for that. */
  private static final double MIN_TAKEOVER_THREADS_PER_CORE = 1.0 / 32;

  private static final double MIN_STEP = 0.25;
  private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long READING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final Logger LOGGER = LoggerFactory.getLogger(SearchThrottle.class);

  private final int maxThreadCount;
  private final int coreCount;
  private final BooleanSupplier isTakeoverPending;
  private final Supplier<ThreadTimes> threadTimes;
  private final ThreadLocal<Reading> lastReading;
  private final LongAdder refusalCount = new LongAdder();
  private final LongAdder cpuNanos = new LongAdder();
  private final LongAdder waitNanos = new LongAdder();

  /** Below 1, the part of the time for which one thread runs. */
  private volatile double threadLimit;

  private volatile boolean isMeasuring;
  private volatile long measuringSinceNanos;
  private long periodStartNanos;
  private long pausedUntilNanos;
  private int overloadedPeriodCount;
  private long calmPeriodCount;

  private record Reading(long timeNanos, ThreadTimes times) {}

  /** {@code threadTimes} describes the calling thread. */
  SearchThrottle(
      int coreCount,
      int maxThreadCount,
      Supplier<ThreadTimes> threadTimes,
      BooleanSupplier isTakeoverPending,
      long nowNanos) {
    this.maxThreadCount = maxThreadCount;
    this.threadTimes = threadTimes;
    lastReading = ThreadLocal.withInitial(() -> new Reading(nowNanos, ThreadTimes.ZERO));
    this.coreCount = coreCount;
    this.isTakeoverPending = isTakeoverPending;
    threadLimit = maxThreadCount;
    periodStartNanos = nowNanos;
    pausedUntilNanos = nowNanos;
  }

  /** Thread-safe. */
  boolean isActive() {
    return threadLimit < maxThreadCount;
  }

  /** Returns the number of running tasks at which no other starts. */
  int getMaxRunningCount(long nowNanos) {
    if (threadLimit >= 1) {
      return (int) threadLimit;
    }
    return nowNanos - pausedUntilNanos < 0 ? 0 : 1;
  }

  /** Thread-safe. */
  void recordRefusal() {
    refusalCount.increment();
  }

  /** Call it on a search thread before and after each task, without the lock. */
  void sampleThread(long nowNanos) {
    if (!isMeasuring) {
      return;
    }
    Reading previous = lastReading.get();
    boolean isCurrent = previous.timeNanos - measuringSinceNanos >= 0;
    if (isCurrent && nowNanos - previous.timeNanos < READING_INTERVAL_NANOS) {
      return;
    }
    ThreadTimes times = threadTimes.get();
    lastReading.set(new Reading(nowNanos, times));
    if (isCurrent) {
      cpuNanos.add(times.cpuNanos() - previous.times.cpuNanos());
      waitNanos.add(times.waitNanos() - previous.times.waitNanos());
    }
  }

  void recordFinishedTask(long durationNanos, long nowNanos) {
    if (threadLimit < 1) {
      // The time by which the last pause was overslept counts towards this one, so that short tasks
      // share a wake-up.
      long startNanos = Math.max(pausedUntilNanos + durationNanos, nowNanos - MAX_CREDIT_NANOS);
      long pauseNanos = (long) ((double) durationNanos * (1 / threadLimit - 1));
      pausedUntilNanos = startNanos + Math.min(pauseNanos, MAX_PAUSE_NANOS);
    }
  }

  /** Call it before tasks are started. */
  void updateLimit(int waitingCount, long nowNanos) {
    if (nowNanos - periodStartNanos < PERIOD_NANOS) {
      return;
    }
    long periodCount = (nowNanos - periodStartNanos) / PERIOD_NANOS;
    periodStartNanos = nowNanos;
    boolean wasActive = isActive();
    boolean isOverloaded =
        waitingCount + refusalCount.sumThenReset() / periodCount >= MIN_OVERLOAD_READS;
    // Refusals take longer during a takeover, so fewer of them show the same overload.
    isOverloaded |= wasActive && isTakeoverPending.getAsBoolean();
    calmPeriodCount = isOverloaded ? 0 : calmPeriodCount + periodCount;
    if (calmPeriodCount >= (wasActive ? RECOVERY_PERIODS : 1)) {
      overloadedPeriodCount = 0;
      isMeasuring = false;
      threadLimit = maxThreadCount;
    } else if (overloadedPeriodCount < MAX_BURST_PERIODS) {
      if (++overloadedPeriodCount == MAX_BURST_PERIODS / 2) {
        cpuNanos.reset();
        waitNanos.reset();
        measuringSinceNanos = nowNanos;
        isMeasuring = true;
      }
    } else {
      adaptLimit();
    }
    if (isActive() != wasActive) {
      LOGGER.info(
          wasActive
              ? "searches are no longer throttled"
              : "searches are throttled, because they overload this node and its cores are contended");
    }
  }

  private void adaptLimit() {
    double runningNanos = (double) cpuNanos.sumThenReset();
    double runnableNanos = runningNanos + (double) waitNanos.sumThenReset();
    if (runningNanos > 0) {
      double coreShare = runningNanos / runnableNanos;
      double minThreadsPerCore =
          isTakeoverPending.getAsBoolean()
              ? MIN_TAKEOVER_THREADS_PER_CORE
              : Math.clamp(MIN_CPU_SHARE / coreShare, MIN_THREADS_PER_CORE, 1);
      double step = Math.max(coreShare / TARGET_CORE_SHARE, MIN_STEP);
      threadLimit =
          Math.min(maxThreadCount, Math.max(threadLimit * step, minThreadsPerCore * coreCount));
    }
  }
}
