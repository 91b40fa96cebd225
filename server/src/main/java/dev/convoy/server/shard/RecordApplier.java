package dev.convoy.server.shard;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.directory.CopyCoverage;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RecordBatch;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies one copy's committed records in order, and wakes those who wait for them. */
final class RecordApplier {
  private static final int MAX_SHARED_TASK_BYTES = 16 << 10;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Serializes applying, as {@link ShardIndex} requires. */
  final ReentrantLock lock = new ReentrantLock();

  private final ShardContext context;
  private final ShardIndex index;
  private final CopyCoverage.Copy termCoverage;
  private final Predicate<RecordBatch> shouldIndex;
  private final CopyFailureReporter failures;
  private final Queue<RecordBatch> batches = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean delegated = new AtomicBoolean();
  private volatile boolean stopped;

  // Guarded by the lock.
  private boolean isRetrying;
  private long retryAtNanos;

  private record Waiter(long end, CompletableFuture<@Nullable Void> future) {}

  RecordApplier(
      ShardContext context,
      ShardIndex index,
      CopyCoverage.Copy termCoverage,
      Predicate<RecordBatch> shouldIndex,
      CopyFailureReporter failures) {
    this.context = context;
    this.index = index;
    this.termCoverage = termCoverage;
    this.shouldIndex = shouldIndex;
    this.failures = failures;
  }

  void enqueue(RecordBatch batch) {
    countQueuedBytes(batch.bytes().length);
    batches.add(batch);
  }

  /** Applies the queue now, unless that would hold up the other shards of a shared task. */
  void applyOrDelegate() {
    if (queuedBytes.get() <= MAX_SHARED_TASK_BYTES && lock.tryLock()) {
      applyAndUnlock();
    } else {
      delegateQueue();
    }
  }

  /** Returns whether the queue must not wait for the next tick. Call it after {@link #enqueue}. */
  boolean isApplyUrgent() {
    return !waiters.isEmpty() || queuedBytes.get() > MAX_SHARED_TASK_BYTES / 2;
  }

  private void delegateQueue() {
    if (!batches.isEmpty() && delegated.compareAndSet(false, true)) {
      context.workers.execute(
          () -> {
            lock.lock();
            delegated.set(false);
            applyAndUnlock();
          });
    }
  }

  CompletableFuture<@Nullable Void> waitUntilApplied(long end, Duration timeout) {
    if (index.getAppliedEnd() >= end) {
      return CompletableFuture.completedFuture(null);
    }
    var waiter = new Waiter(end, new CompletableFuture<>());
    waiters.add(waiter);
    try {
      delegateQueue();
    } catch (RejectedExecutionException _) {
      // The node is stopping, which fails the waiter.
    }
    completeWaiters();
    return waiter
        .future
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((_, _) -> waiters.remove(waiter))
        .exceptionally(
            _ -> {
              throw ConvoyException.shardUnavailable(
                  "the copy is at checkpoint %d and did not reach %d within %d ms"
                      .formatted(index.getAppliedEnd() - 1, end - 1, timeout.toMillis()));
            });
  }

  boolean hasQueuedRecords() {
    return !batches.isEmpty();
  }

  boolean isStopped() {
    return stopped;
  }

  /** Discards later records and fails the waiters. */
  void stop() {
    stopped = true;
    completeWaiters();
  }

  private void applyAndUnlock() {
    try {
      RecordBatch batch;
      while ((batch = batches.peek()) != null && (stopped || tryApply(batch))) {
        batches.remove();
        countQueuedBytes(-batch.bytes().length);
      }
    } finally {
      lock.unlock();
    }
    completeWaiters();
  }

  /** Returns whether {@code batch} was applied. Otherwise the node's next tick tries again. */
  private boolean tryApply(RecordBatch batch) {
    if (context.memory.areTailsFull() || (isRetrying && System.nanoTime() - retryAtNanos < 0)) {
      return false;
    }
    try {
      long bytesBefore = index.getUnflushedBytes();
      termCoverage.announceBatch(batch);
      if (shouldIndex.test(batch)) {
        index.applyAndIndex(batch);
      } else {
        index.apply(batch);
      }
      context.memory.addTailBytes(Math.max(0, index.getUnflushedBytes() - bytesBefore));
      if (isRetrying) {
        isRetrying = false;
        failures.reportStepSuccess(CopyFailureReporter.Step.APPLY);
      }
      return true;
    } catch (RuntimeException | InternalError failure) {
      isRetrying = true;
      retryAtNanos = System.nanoTime() + RETRY_DELAY.toNanos();
      if (!failures.reportStepFailure(CopyFailureReporter.Step.APPLY, failure)) {
        stopped = true;
      }
      return false;
    }
  }

  private void completeWaiters() {
    if (waiters.isEmpty()) {
      return;
    }
    for (Waiter waiter : waiters) {
      if (waiter.end <= index.getAppliedEnd()) {
        waiter.future.complete(null);
      } else if (stopped) {
        waiter.future.cancel(false);
      }
    }
  }

  private void countQueuedBytes(long change) {
    queuedBytes.addAndGet(change);
    context.memory.addQueuedBytes(change);
  }
}
