package dev.convoy.server.shard;

import dev.convoy.protocol.replication.ReplicationNode;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * The thread that owns the replication state machine.
 *
 * <p>Its queue is bounded by its producers: sessions have a flow control window and client writes
 * pass admission control.
 */
final class ProtocolLoop implements Executor {
  private static final int MAX_TASKS_PER_FLUSH = 4096;

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private volatile boolean stopped;

  ProtocolLoop(Runnable tickAction, Runnable flushAction) {
    thread =
        Thread.ofPlatform()
            .name("replication")
            .uncaughtExceptionHandler((_, failure) -> FailStop.haltNode("replication", failure))
            .unstarted(() -> runTasks(tickAction, flushAction));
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
    LockSupport.unpark(thread);
  }

  /** Drops the tasks after the current one, flushes once more and ends the thread. */
  void stop() {
    stopped = true;
  }

  void awaitTermination() throws InterruptedException {
    thread.join();
  }

  private void runTasks(Runnable tickAction, Runnable flushAction) {
    long nextTickNanos = System.nanoTime();
    while (!stopped) {
      if (tasks.isEmpty()) {
        LockSupport.parkNanos(nextTickNanos - System.nanoTime());
      }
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
      flushAction.run();
    }
  }
}
