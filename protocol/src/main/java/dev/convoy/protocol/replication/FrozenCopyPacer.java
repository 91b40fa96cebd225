package dev.convoy.protocol.replication;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Spreads the work that one event causes for many idle frozen copies over several ticks, so that no
 * write waits for all of it.
 *
 * <p>Such a copy takes no records and needs no vouch, so to its peers the delay is that of a slow
 * message. A change of its placement or index is never deferred, and neither is a vote in a new
 * term.
 */
final class FrozenCopyPacer {
  /** A task for each of the node's copies takes at most this many ticks. */
  private static final int MAX_TICKS_PER_PASS = 32;

  private final NodeContext node;
  private final SequencedMap<Object, Runnable> deferredTasks = new LinkedHashMap<>();
  private int startedTaskCount;

  FrozenCopyPacer(NodeContext node) {
    this.node = node;
  }

  /**
   * Runs {@code task} now, unless {@code copy} is idle and frozen and this tick's limit is reached.
   * A deferred task replaces one with the same {@code key}, and must tolerate any change of the
   * copy.
   */
  void runOrDefer(ShardCopy copy, Object key, Runnable task) {
    if (!copy.isIdleAndFrozen()) {
      task.run();
    } else if (deferredTasks.isEmpty() && tryStartTask()) {
      task.run();
    } else {
      deferredTasks.put(key, task);
    }
  }

  void cancelTask(Object key) {
    deferredTasks.remove(key);
  }

  void tick() {
    startedTaskCount = 0;
    while (!deferredTasks.isEmpty() && tryStartTask()) {
      node.runGuarded(deferredTasks.pollFirstEntry().getValue());
    }
  }

  private boolean tryStartTask() {
    int limit =
        Math.max(
            node.settings.frozenTasksPerTick(),
            Math.ceilDiv(node.copies.size(), MAX_TICKS_PER_PASS));
    if (startedTaskCount >= limit) {
      return false;
    }
    startedTaskCount++;
    return true;
  }
}
