package dev.convoy.server.shard;

import dev.convoy.protocol.replication.ReplicationNode;
import dev.convoy.server.copy.FailStop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The thread that owns the replication state machine.
 *
 * <p>Its queue is bounded by its producers: sessions have a flow control window and client writes
 * pass admission control.
 */
final class ProtocolLoop implements Executor {
  private static final int MAX_TASKS_PER_FLUSH = 4096;

  /**
   * The mean interval between log frames under load. Each costs an fsync, a message per peer and
   * several thread wake-ups, however little it holds. Its acknowledgements do not count. See
   * journal/write-latency.md.
   */
  private static final long FLUSH_INTERVAL_NANOS = 1_000_000;

  /** Flushes that may run ahead of that interval, so that occasional writes are not delayed. */
  private static final int MAX_BURST_FLUSHES = 32;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private volatile boolean stopped;
  private volatile boolean idle;

  /** {@code flushAction} returns whether it wrote to the log. */
  ProtocolLoop(Runnable tickAction, BooleanSupplier flushAction) {
    thread =
        Thread.ofPlatform()
            .name("replication")
            .uncaughtExceptionHandler((_, failure) -> FailStop.haltNode("replication", failure))
            .unstarted(() -> runTasks(tickAction, flushAction));
  }

  boolean isCurrentThread() {
    return thread.equals(Thread.currentThread());
  }

  /** Guards state that is confined to the loop. Once the loop has ended, any thread may read it. */
  void checkCurrentThread() {
    if (!isCurrentThread() && thread.isAlive()) {
      throw new IllegalStateException(
          "thread ["
              + Thread.currentThread().getName()
              + "] accessed the state of the replication thread");
    }
  }

  /** Guards a call that blocks. */
  void checkOtherThread() {
    if (isCurrentThread()) {
      throw new IllegalStateException("the replication thread must not block");
    }
  }

  void start() {
    thread.start();
  }

  @Override
  public void execute(Runnable task) {
    enqueue(task);
    wakeUp();
  }

  /** Queues one of several tasks that should share a flush. Call {@link #wakeUp} after the last. */
  void enqueue(Runnable task) {
    tasks.add(task);
  }

  void wakeUp() {
    if (idle) {
      LockSupport.unpark(thread);
    }
  }

  /** Drops the tasks after the current one, flushes once more and ends the thread. */
  void stop() {
    stopped = true;
  }

  void awaitTermination() throws InterruptedException {
    thread.join();
  }

  private void runTasks(Runnable tickAction, BooleanSupplier flushAction) {
    long nextTickNanos = System.nanoTime();
    long nextFlushNanos = nextTickNanos;
    while (!stopped) {
      LockSupport.parkNanos(nextFlushNanos - System.nanoTime());
      idle = true;
      if (tasks.isEmpty()) {
        LockSupport.parkNanos(nextTickNanos - System.nanoTime());
      }
      idle = false;
      Runnable task;
      for (int count = 0;
          count < MAX_TASKS_PER_FLUSH && !stopped && (task = tasks.poll()) != null;
          count++) {
        task.run();
      }
      long nowNanos = System.nanoTime();
      if (nowNanos - nextTickNanos >= 0 && !stopped) {
        nextTickNanos = nowNanos + ReplicationNode.TICK_INTERVAL.toNanos();
        tickAction.run();
      }
      if (!flushAction.getAsBoolean()) {
        continue;
      }
      long creditNanos =
          Math.clamp(nowNanos - nextFlushNanos, 0, MAX_BURST_FLUSHES * FLUSH_INTERVAL_NANOS);
      nextFlushNanos = nowNanos - creditNanos + FLUSH_INTERVAL_NANOS;
    }
  }
}
