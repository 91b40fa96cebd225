package dev.convoy.simulation;

import java.io.PrintStream;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The true time, the event queue and the only random source of a run. */
final class Scheduler {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1000 * MILLISECOND;

  final long seed;
  final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final @Nullable PrintStream traceOutput;
  private long nowNanos;
  private long eventCount;

  private record Event(long dueNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  Scheduler(long seed, @Nullable PrintStream traceOutput) {
    this.seed = seed;
    this.random = new SplittableRandom(seed).split();
    this.traceOutput = traceOutput;
  }

  long getNowNanos() {
    return nowNanos;
  }

  long getEventCount() {
    return eventCount;
  }

  /** Tasks with equal due times run in the order of their scheduling. */
  void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, task));
  }

  void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!events.isEmpty() && events.element().dueNanos <= endNanos) {
      if (Thread.currentThread().isInterrupted()) {
        throw new CancellationException("the simulation was interrupted");
      }
      Event event = events.remove();
      nowNanos = event.dueNanos;
      event.task.run();
    }
    nowNanos = endNanos;
  }

  /** Returns whether {@code condition} became true within {@code timeoutNanos}. */
  boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      if (nowNanos >= deadlineNanos) {
        return false;
      }
      runFor(200 * MILLISECOND);
    }
    return true;
  }

  boolean sampleBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  /** Samples log-uniformly, so that short races and long outages are both common. */
  long sampleNanos(long minNanos, long maxNanos) {
    return (long) (minNanos * Math.pow((double) maxNanos / minNanos, random.nextDouble()));
  }

  <T> T sampleElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void trace(Object source, Supplier<String> message) {
    if (traceOutput != null) {
      for (String line : message.get().lines().toList()) {
        traceOutput.printf("%10.6f %s: %s%n", nowNanos / 1e9, source, line);
      }
    }
  }
}
