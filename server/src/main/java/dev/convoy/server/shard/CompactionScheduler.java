package dev.convoy.server.shard;

import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.MetadataDelta;
import dev.convoy.protocol.compaction.CompactionQueue;
import dev.convoy.protocol.compaction.CompactionStep;
import dev.convoy.protocol.controller.state.DeadlineQueue;
import dev.convoy.server.runtime.NodeExecutors;
import dev.convoy.server.store.CommitStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Runs the {@link CopyCompaction} of each copy that is active, has a changed placement or has
 * reached a deadline. Any other copy costs nothing.
 */
final class CompactionScheduler implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionScheduler.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_RUNNING_COPIES = 16;
  private static final int MAX_BACKOFF_DOUBLINGS = 6;

  /**
   * Readers usually pass a reset within a round trip. Later polls follow the stored running time.
   */
  private static final int MAX_QUICK_POLLS = 10;

  /** A forced compaction waits this long for the copies and followers to reach its reset. */
  private static final Duration FORCED_WAIT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration QUICK_POLL_INTERVAL = Duration.ofMillis(100);

  private final ShardContext context;
  private final CommitStore store;
  private final ScheduledExecutorService timer;
  private final ExecutorService workers;
  private final Semaphore copyPermits = new Semaphore(MAX_RUNNING_COPIES, true);

  /** A user waits for a forced compaction, so it may use every thread of the pool. */
  private final Semaphore forcedCompactionPermits =
      new Semaphore(Runtime.getRuntime().availableProcessors(), true);

  /** Keeps background compactions from delaying writes and searches. */
  private final Semaphore compactionPermits =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 16), true);

  private final CompactionQueue queue = new CompactionQueue();

  /** A pass over all copies can outlast {@link #INTERVAL}, and further ones must not queue up. */
  private final AtomicBoolean hasPendingPass = new AtomicBoolean();

  private volatile boolean isClosed;

  CompactionScheduler(ShardContext context, CommitStore store, NodeExecutors executors) {
    this.context = context;
    this.store = store;
    workers = executors.createVirtualThreadExecutor("compaction");
    timer = executors.createScheduler("compaction-timer");
    context.metadata.addListener((_, delta) -> trackChanges(delta));
  }

  /** Call it once the node's copies are restored. */
  void start() {
    context.copies.listAll().forEach(copy -> queue.markChanged(copy.getShardId()));
    var _ =
        timer.scheduleWithFixedDelay(
            this::requestPass, 0, INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * Completes once {@code copy} has done what it can towards a compaction up to {@code forcedEnd}.
   */
  CompletableFuture<?> compactNow(HostedCopy copy, long forcedEnd) {
    return store.getPacer().suspendDuring(runForcedSteps(copy, forcedEnd));
  }

  private CompletableFuture<?> runForcedSteps(HostedCopy copy, long forcedEnd) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            for (long pollCount = FORCED_WAIT_TIMEOUT.dividedBy(QUICK_POLL_INTERVAL);
                pollCount > 0; ) {
              CompactionStep step =
                  copy.compaction.runNextStep(store, forcedCompactionPermits, forcedEnd);
              if (step instanceof CompactionStep.Sleep
                  || (endsCompaction(step) && copy.getIndex().getHistoryStart() >= forcedEnd)) {
                return;
              }
              if (step instanceof CompactionStep.Wait) {
                pollCount--;
                LockSupport.parkNanos(QUICK_POLL_INTERVAL.toNanos());
              }
            }
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          } finally {
            queue.markChanged(copy.getShardId());
          }
        },
        workers);
  }

  /** Workers end after their current step. An interrupt would close the index's files. */
  @Override
  public void close() {
    isClosed = true;
    timer.shutdown();
  }

  private static boolean endsCompaction(CompactionStep step) {
    return step instanceof CompactionStep.Collect || step instanceof CompactionStep.Install;
  }

  private void trackChanges(MetadataDelta delta) {
    delta.getShardsList().forEach(shard -> queue.markChanged(ShardId.fromKey(shard.getKey())));
    for (IndexInfo index : delta.getIndicesList()) {
      for (int shard = 0; shard < index.getShardCount(); shard++) {
        queue.markChanged(new ShardId(index.getUuid(), shard));
        // A hidden index obeys the settings of the index that it is merged into.
        for (long hiddenUuid : index.getMergedUuidsList()) {
          queue.markChanged(new ShardId(hiddenUuid, shard));
        }
      }
    }
  }

  private void requestPass() {
    if (hasPendingPass.compareAndSet(false, true)) {
      context.loop.execute(
          () -> {
            List<ShardId> activeShards = context.protocol.getReplication().listActiveShards();
            workers.execute(() -> runPass(activeShards));
          });
    }
  }

  private void runPass(List<ShardId> activeShards) {
    try {
      activeShards.forEach(queue::markChanged);
      queue.startDueShards(context.metadata.getState().cluster(), this::tryStart);
    } finally {
      hasPendingPass.set(false);
    }
  }

  private boolean tryStart(ShardId shardId) {
    HostedCopy copy = context.copies.find(shardId);
    if (copy == null || !copy.compaction.mayHaveWork()) {
      return false;
    }
    workers.execute(() -> queue.finishRun(shardId, runSteps(copy)));
    return true;
  }

  /** Returns the running time at which the copy is due again. */
  private long runSteps(HostedCopy copy) {
    int quickPollCount = 0;
    for (int failureCount = 0; !isClosed; ) {
      long delayNanos = 0;
      copyPermits.acquireUninterruptibly();
      try {
        CompactionStep step = copy.compaction.runNextStep(store, compactionPermits, 0);
        if (step instanceof CompactionStep.Sleep(long untilMillis)) {
          return untilMillis;
        }
        if (!(step instanceof CompactionStep.Wait)) {
          quickPollCount = MAX_QUICK_POLLS;
          failureCount = 0;
        } else if (quickPollCount-- > 0) {
          delayNanos = QUICK_POLL_INTERVAL.toNanos();
        } else {
          return RunningTime.getMillis(context.metadata.getState().cluster()) + 1;
        }
      } catch (IOException | RuntimeException | InternalError failure) {
        LOGGER
            .atLevel(failureCount == MAX_BACKOFF_DOUBLINGS ? Level.WARN : Level.DEBUG)
            .log(
                "the compaction of shard {} failed and is retried: {}",
                copy.getShardId(),
                failure.toString());
        delayNanos = INTERVAL.toNanos() << Math.min(failureCount++, MAX_BACKOFF_DOUBLINGS);
      } finally {
        copyPermits.release();
      }
      LockSupport.parkNanos(delayNanos);
    }
    return DeadlineQueue.NEVER;
  }
}
