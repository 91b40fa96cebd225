package dev.convoy.server.reconcile;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.merge.TailRecovery;
import dev.convoy.protocol.merge.TailTask;
import dev.convoy.server.runtime.NodeExecutors;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Runs a {@link TailRecovery} for every tail source of this node's primaries. The placement is the
 * only record of pending work, so every failure is just retried. A waiting shard holds no thread.
 */
final class RecoveryScheduler {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryScheduler.class);
  private static final int MAX_WORKER_COUNT = 512;
  private static final Duration INITIAL_BACKOFF = Duration.ofMillis(20);
  private static final int MAX_BACKOFF_DOUBLINGS = 7;
  private static final int ATTEMPTS_PER_WARNING = 16;

  private final String nodeName;
  private final NodeServices node;
  private final NodeExecutors executors;
  private final Executor workers;
  private final Set<ShardId> scheduledShards = new HashSet<>();
  private final Queue<ShardRecoveries> readyShards = new ArrayDeque<>();
  private int workerCount;
  private volatile boolean isClosed;

  RecoveryScheduler(String nodeName, NodeServices node, NodeExecutors executors) {
    this.nodeName = nodeName;
    this.node = node;
    this.executors = executors;
    this.workers = executors.createVirtualThreadExecutor("reconcile");
  }

  synchronized void onStateChanged(ClusterState state, MetadataDelta delta) {
    for (ShardPlacement placement : delta.getShardsList()) {
      ShardId shardId = ShardId.fromKey(placement.getKey());
      if (placement.getTailSourcesCount() > 0
          && !listTasks(state, shardId).isEmpty()
          && scheduledShards.add(shardId)) {
        enqueueShard(new ShardRecoveries(shardId));
      }
    }
  }

  /** Workers end after their current attempt. An interrupt would close the index's files. */
  void close() {
    isClosed = true;
  }

  private synchronized void enqueueShard(ShardRecoveries shard) {
    readyShards.add(shard);
    if (workerCount < MAX_WORKER_COUNT && !isClosed) {
      workerCount++;
      workers.execute(this::runWorker);
    }
  }

  private void runWorker() {
    for (ShardRecoveries shard = pollShard(); shard != null; shard = pollShard()) {
      shard.runAttempts();
      rescheduleShard(shard);
    }
  }

  private synchronized @Nullable ShardRecoveries pollShard() {
    workerCount -= readyShards.isEmpty() ? 1 : 0;
    return readyShards.poll();
  }

  private synchronized void rescheduleShard(ShardRecoveries shard) {
    if (listTasks(node.metadata().getState(), shard.shardId).isEmpty()) {
      scheduledShards.remove(shard.shardId);
      return;
    }
    Duration backoff =
        INITIAL_BACKOFF.multipliedBy(1L << Math.min(shard.attemptCount, MAX_BACKOFF_DOUBLINGS));
    executors.getDelayedExecutor(backoff).execute(() -> enqueueShard(shard));
  }

  private List<TailTask> listTasks(ClusterState state, ShardId shardId) {
    return isClosed ? List.of() : TailTask.listTasks(state, shardId, nodeName);
  }

  /** One worker at a time uses an instance. */
  private final class ShardRecoveries {
    final ShardId shardId;
    final BlockingMergeHost host = new BlockingMergeHost(node);
    final Map<TailTask, TailRecovery> recoveries = new HashMap<>();
    int attemptCount;

    ShardRecoveries(ShardId shardId) {
      this.shardId = shardId;
    }

    void runAttempts() {
      attemptCount++;
      List<TailTask> tasks = listTasks(host.getState(), shardId);
      recoveries.keySet().retainAll(tasks);
      for (TailTask task : tasks) {
        TailRecovery recovery = recoveries.computeIfAbsent(task, _ -> new TailRecovery(host, task));
        try {
          if (task.address().isEmpty()) {
            host.acquirePagePermit();
          }
          host.runAttempt(() -> recovery.startAttempt(() -> {}));
        } catch (IOException | RuntimeException | InternalError failure) {
          LOGGER
              .atLevel(attemptCount % ATTEMPTS_PER_WARNING == 0 ? Level.WARN : Level.DEBUG)
              .log(
                  "attempt {} of tail recovery {} failed: {}",
                  attemptCount,
                  task,
                  failure.toString());
        }
      }
    }
  }
}
