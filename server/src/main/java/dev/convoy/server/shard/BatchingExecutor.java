package dev.convoy.server.shard;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Keeps tasks off the protocol loop. Those that the loop submits between two flushes run in order
 * as one task of another executor, which costs one wake-up. Other threads run theirs directly.
 */
final class BatchingExecutor implements Executor {
  private final ProtocolLoop loop;
  private final Executor target;
  private final List<Runnable> tasks = new ArrayList<>();

  BatchingExecutor(ProtocolLoop loop, Executor target) {
    this.loop = loop;
    this.target = target;
  }

  @Override
  public void execute(Runnable task) {
    if (loop.isCurrentThread()) {
      tasks.add(task);
    } else {
      task.run();
    }
  }

  void dispatchBatch() {
    loop.checkCurrentThread();
    if (!tasks.isEmpty()) {
      List<Runnable> batch = List.copyOf(tasks);
      tasks.clear();
      target.execute(() -> batch.forEach(Runnable::run));
    }
  }
}
