package dev.convoy.server.runtime;

import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks that are usually cancelled. They run up to 10 ms late, but scheduling one wakes no
 * thread. A timer wheel wakes 100 times a second, so it exists only while it is used. Thread-safe.
 */
public final class CoarseTimer implements AutoCloseable {
  private static final long TICK_MILLIS = 10;

  private final ThreadFactory threadFactory;
  private final Executor executor;
  private final Duration idleTimeout;

  // Guarded by this.
  private @Nullable HashedWheelTimer wheel;
  private boolean wasUsed;
  private boolean isClosed;

  /** Tasks run on {@code executor}, which must have threads of its own. */
  public CoarseTimer(ThreadFactory threadFactory, Executor executor, Duration idleTimeout) {
    this.threadFactory = threadFactory;
    this.executor = executor;
    this.idleTimeout = idleTimeout;
  }

  public synchronized Timeout scheduleTask(Runnable task, long delayNanos) {
    if (isClosed) {
      throw new IllegalStateException("the timer is closed");
    }
    if (wheel == null) {
      wheel = new HashedWheelTimer(threadFactory, TICK_MILLIS, TimeUnit.MILLISECONDS);
      scheduleIdleCheck(wheel);
    }
    wasUsed = true;
    return wheel.newTimeout(_ -> executor.execute(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    HashedWheelTimer stopped;
    synchronized (this) {
      isClosed = true;
      stopped = wheel;
      wheel = null;
    }
    if (stopped != null) {
      stopped.stop();
    }
  }

  private void scheduleIdleCheck(HashedWheelTimer current) {
    var _ = current.newTimeout(_ -> stopIfIdle(), idleTimeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  private synchronized void stopIfIdle() {
    if (wheel == null) {
      return;
    }
    if (wasUsed || wheel.pendingTimeouts() > 0) {
      wasUsed = false;
      scheduleIdleCheck(wheel);
      return;
    }
    // A wheel's own thread cannot stop it.
    executor.execute(wheel::stop);
    wheel = null;
  }
}
