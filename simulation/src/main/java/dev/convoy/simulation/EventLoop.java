package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.protocol.failover.WriteLease;
import dev.convoy.protocol.replication.CopyStatus;
import java.util.ArrayDeque;
import java.util.Queue;

/** The thread and clocks of one process. Its tasks wait while it is paused and die with it. */
final class EventLoop {
  final Host host;
  private final Scheduler scheduler;
  private final long clockOffsetNanos;
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private boolean paused;
  private boolean killed;
  private long pausedAtNanos;
  private long totalPausedNanos;

  EventLoop(Scheduler scheduler, Host host) {
    this.scheduler = scheduler;
    this.host = host;
    // Like System.nanoTime, the monotonic clock has an arbitrary origin and may be negative.
    this.clockOffsetNanos = scheduler.random.nextLong(-100 * SECOND, 100 * SECOND);
  }

  long getNanoTime() {
    return scheduler.getNowNanos() + clockOffsetNanos;
  }

  long toTrueNanos(long localNanos) {
    return localNanos == CopyStatus.NEVER ? CopyStatus.NEVER : localNanos - clockOffsetNanos;
  }

  /**
   * Converts a time in a response to the requester's clock, counting from the request's send time.
   */
  long convertTime(long localNanos, long requestSentAtNanos) {
    return localNanos == CopyStatus.NEVER
        ? CopyStatus.NEVER
        : requestSentAtNanos + WriteLease.discountClockDrift(localNanos - getNanoTime());
  }

  long getWallTimeMillis() {
    return scheduler.getNowNanos() / MILLISECOND + host.wallClockOffsetMillis;
  }

  void execute(Runnable task) {
    if (killed) {
      return;
    }
    if (paused) {
      deferredTasks.add(task);
    } else {
      task.run();
    }
  }

  void schedule(long delayNanos, Runnable task) {
    scheduler.schedule(delayNanos, () -> execute(task));
  }

  void scheduleRepeatedly(long intervalNanos, Runnable task) {
    schedule(
        intervalNanos + scheduler.random.nextLong(MILLISECOND),
        () -> {
          task.run();
          scheduleRepeatedly(intervalNanos, task);
        });
  }

  void pause() {
    pausedAtNanos = paused ? pausedAtNanos : getNanoTime();
    paused = true;
  }

  void resume() {
    totalPausedNanos += paused ? getNanoTime() - pausedAtNanos : 0;
    paused = false;
    while (!deferredTasks.isEmpty()) {
      execute(deferredTasks.remove());
    }
  }

  long getTotalPausedNanos() {
    return totalPausedNanos;
  }

  void kill() {
    killed = true;
  }
}
