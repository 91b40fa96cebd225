package dev.convoy.server.shard;

import dev.convoy.index.ShardIndex;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.RecordBatch;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies one copy's committed records in order, and wakes those who wait for them. */
final class RecordApplier {
  private static final int MAX_SHARED_TASK_BYTES = 16 << 10;

  /** Serializes applying with the primary's validation, as {@link ShardIndex} requires. */
  final ReentrantLock lock = new ReentrantLock();

  private final ShardContext context;
  private final ShardIndex index;
  private final Predicate<RecordBatch> shouldIndex;
  private final Consumer<Throwable> failureHandler;
  private final Queue<RecordBatch> batches = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean delegated = new AtomicBoolean();
  private volatile boolean stopped;

  private record Waiter(long end, CompletableFuture<@Nullable Void> future) {}

  RecordApplier(
      ShardContext context,
      ShardIndex index,
      Predicate<RecordBatch> shouldIndex,
      Consumer<Throwable> failureHandler) {
    this.context = context;
    this.index = index;
    this.shouldIndex = shouldIndex;
    this.failureHandler = failureHandler;
  }

  void enqueue(RecordBatch batch) {
    countQueuedBytes(batch.bytes().length);
    batches.add(batch);
  }

  /** Applies the queue now, unless that would hold up the other shards of a shared task. */
  void applyOrDelegate() {
    if (queuedBytes.get() <= MAX_SHARED_TASK_BYTES && lock.tryLock()) {
      applyAndUnlock();
    } else if (!batches.isEmpty() && delegated.compareAndSet(false, true)) {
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
      for (RecordBatch batch;
          (stopped || !context.areTailsFull()) && (batch = batches.poll()) != null; ) {
        applyBatch(batch);
      }
    } finally {
      lock.unlock();
    }
    completeWaiters();
  }

  private void applyBatch(RecordBatch batch) {
    try {
      if (!stopped) {
        long bytesBefore = index.getUnflushedBytes();
        if (shouldIndex.test(batch)) {
          index.applyAndIndex(batch);
        } else {
          index.apply(batch);
        }
        context.tailBytes.addAndGet(Math.max(0, index.getUnflushedBytes() - bytesBefore));
      }
    } catch (RuntimeException failure) {
      stopped = true;
      failureHandler.accept(failure);
    }
    countQueuedBytes(-batch.bytes().length);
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
    context.queuedBytes.addAndGet(change);
  }
}
