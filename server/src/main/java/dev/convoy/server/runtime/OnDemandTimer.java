package dev.convoy.server.runtime;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a task only while it has work, so that an idle node does not wake for it. Thread-safe.
 */
public final class OnDemandTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(OnDemandTimer.class);

  private final ScheduledExecutorService scheduler;
  private final Duration interval;
  private final Runnable task;
  private final BooleanSupplier hasWork;
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  public OnDemandTimer(
      ScheduledExecutorService scheduler,
      Duration interval,
      Runnable task,
      BooleanSupplier hasWork) {
    this.scheduler = scheduler;
    this.interval = interval;
    this.task = task;
    this.hasWork = hasWork;
  }

  /** Call it after adding work. The task then runs within one interval. */
  public void start() {
    if (!isScheduled.get() && isScheduled.compareAndSet(false, true)) {
      var _ = scheduler.schedule(this::runTask, interval.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void runTask() {
    try {
      task.run();
    } catch (RuntimeException failure) {
      LOGGER.error("a repeated task failed", failure);
    }
    isScheduled.set(false);
    if (hasWork.getAsBoolean()) {
      start();
    }
  }
}
