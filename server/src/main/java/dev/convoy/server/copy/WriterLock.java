package dev.convoy.server.copy;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The reentrant lock of a primary's writer. A thread blocks on it only while its holders are quick,
 * so that the writes of one slow shard cannot take all workers. Thread-safe.
 */
public final class WriterLock {
  static final long MAX_BLOCKING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ReentrantLock lock = new ReentrantLock();
  private final Queue<CompletableFuture<Void>> waiters = new ConcurrentLinkedQueue<>();
  private final LongSupplier nanoClock;
  private volatile long lockedAtNanos;
  private volatile boolean wasLastHolderSlow;

  public WriterLock(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  public void lock() {
    lock.lock();
    recordLock();
  }

  /**
   * Takes the lock and returns null, or returns a future that completes when the caller should try
   * again.
   */
  public @Nullable CompletableFuture<?> lockOrDefer() {
    if (tryLockBriefly()) {
      recordLock();
      return null;
    }
    var release = new CompletableFuture<Void>();
    waiters.add(release);
    // The holder may have left before it could see this waiter.
    if (!lock.isLocked()) {
      completeWaiters();
    }
    return release;
  }

  public void unlock() {
    if (lock.getHoldCount() == 1) {
      wasLastHolderSlow = nanoClock.getAsLong() - lockedAtNanos > MAX_BLOCKING_NANOS;
    }
    lock.unlock();
    completeWaiters();
  }

  private boolean tryLockBriefly() {
    try {
      return lock.tryLock()
          || (!wasLastHolderSlow
              && nanoClock.getAsLong() - lockedAtNanos <= MAX_BLOCKING_NANOS
              && lock.tryLock(MAX_BLOCKING_NANOS, TimeUnit.NANOSECONDS));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private void recordLock() {
    if (lock.getHoldCount() == 1) {
      lockedAtNanos = nanoClock.getAsLong();
    }
  }

  /** All try again, because any of them may be refused before it reaches the lock. */
  private void completeWaiters() {
    // A waiter that returns during this loop is left to the next holder.
    for (int count = waiters.isEmpty() ? 0 : waiters.size(); count > 0; count--) {
      CompletableFuture<Void> release = waiters.poll();
      if (release != null) {
        release.complete(null);
      }
    }
  }
}
