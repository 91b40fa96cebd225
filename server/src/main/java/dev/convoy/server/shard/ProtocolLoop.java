package dev.convoy.server.shard;

import dev.convoy.protocol.replication.ReplicationNode;
import dev.convoy.server.copy.FailStop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Serializes the access to the replication state machine in turns, each of which runs tasks and
 * then a flush. The loop's own thread runs ticks, and any task that may be long or has to wait. A
 * brief task runs on the thread that has its input, which saves a wake-up on the way to every
 * acknowledgement (journal/inline-turns.md).
 *
 * <p>Its queue is bounded by its producers: sessions have a flow control window and client writes
 * pass admission control.
 */
final class ProtocolLoop implements Executor {
  private static final String NAME = "replication";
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
  private final Runnable tickAction;
  private final BooleanSupplier flushAction;
  private final LongSupplier clock;
  private final Thread thread;

  /** Held during a turn. */
  private final ReentrantLock lock = new ReentrantLock();

  /** Whether a task of {@link #execute} may be queued. No inline task may overtake one. */
  private volatile boolean hasOrderedTasks;

  private volatile long nextFlushNanos;
  private volatile boolean stopped;
  private volatile boolean idle;

  /** {@code flushAction} returns whether it wrote to the log. {@code clock} returns nanoseconds. */
  ProtocolLoop(Runnable tickAction, BooleanSupplier flushAction, LongSupplier clock) {
    this.tickAction = tickAction;
    this.flushAction = flushAction;
    this.clock = clock;
    nextFlushNanos = clock.getAsLong();
    thread =
        Thread.ofPlatform()
            .name(NAME)
            .uncaughtExceptionHandler((_, failure) -> FailStop.haltNode(NAME, failure))
            .unstarted(this::runTurns);
  }

  /** Returns whether the calling thread runs the current turn. */
  boolean isCurrentThread() {
    return lock.isHeldByCurrentThread();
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
    hasOrderedTasks = true;
    wakeUp();
  }

  /**
   * Runs a brief {@code task} on the calling thread if the loop is idle, and otherwise queues it.
   * It overtakes only tasks of {@link #enqueue}, whose flush it thus does not split. The caller
   * must hold no lock.
   */
  void executeInline(Runnable task) {
    if (!tryRunTurn(task)) {
      execute(task);
    }
  }

  /** Like {@link #wakeUp}, but an idle loop's tasks run on the caller, which must hold no lock. */
  void runEnqueuedInline() {
    if (!tryRunTurn(this::runQueuedTasks)) {
      wakeUp();
    }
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
    wakeUp();
  }

  void awaitTermination() throws InterruptedException {
    thread.join();
  }

  private void runTurns() {
    long nextTickNanos = clock.getAsLong();
    while (!stopped) {
      LockSupport.parkNanos(nextFlushNanos - clock.getAsLong());
      idle = true;
      if (tasks.isEmpty()) {
        LockSupport.parkNanos(nextTickNanos - clock.getAsLong());
      }
      idle = false;
      lock.lock();
      try {
        runQueuedTasks();
        long nowNanos = clock.getAsLong();
        if (nowNanos - nextTickNanos >= 0 && !stopped) {
          nextTickNanos = nowNanos + ReplicationNode.TICK_INTERVAL.toNanos();
          tickAction.run();
        }
        flush();
      } finally {
        lock.unlock();
      }
    }
  }

  /** Runs {@code task} and a flush on the calling thread, unless either would have to wait. */
  private boolean tryRunTurn(Runnable task) {
    if (isCurrentThread() || lock.hasQueuedThreads() || !lock.tryLock()) {
      return false;
    }
    try {
      if (stopped || hasOrderedTasks || clock.getAsLong() - nextFlushNanos < 0) {
        return false;
      }
      task.run();
      flush();
    } catch (RuntimeException | Error failure) {
      FailStop.haltNode(NAME, failure);
    } finally {
      lock.unlock();
    }
    return true;
  }

  private void runQueuedTasks() {
    hasOrderedTasks = false;
    for (int count = 0; count < MAX_TASKS_PER_FLUSH; count++) {
      Runnable task = stopped ? null : tasks.poll();
      if (task == null) {
        return;
      }
      task.run();
    }
    hasOrderedTasks = true;
    wakeUp();
  }

  private void flush() {
    long nowNanos = clock.getAsLong();
    if (flushAction.getAsBoolean()) {
      long creditNanos =
          Math.clamp(nowNanos - nextFlushNanos, 0, MAX_BURST_FLUSHES * FLUSH_INTERVAL_NANOS);
      nextFlushNanos = nowNanos - creditNanos + FLUSH_INTERVAL_NANOS;
    }
  }
}
