package dev.convoy.server.store;

import dev.convoy.server.runtime.NodeExecutors;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Limits the rate of a node's transfers to and from its region's store while the node logs writes.
 * A thread's priority applies neither to the link nor to the kernel's work for it, so a transfer at
 * full speed delays replication. See journal/transfer-pacing.md. Thread-safe.
 */
public final class TransferPacer {
  /** Twice what a primary of two cores uploads on average at the target rate. */
  static final long BYTES_PER_CORE_SECOND = 5 << 20;

  /** The rate doubles for this excess of busy over idle time, so no backlog can grow forever. */
  static final Duration DOUBLING_TIME = Duration.ofMinutes(1);

  /** A node counts as written for one window after it has logged this much within one. */
  static final int MIN_LOGGED_BYTES = 64 << 10;

  static final Duration LOG_WINDOW = Duration.ofSeconds(1);

  private final double baseBytesPerNano;
  private final LongSupplier nanoClock;
  private final AtomicInteger suspensionCount = new AtomicInteger();
  private volatile long writtenUntilNanos;

  // Confined to the caller of recordLogWrite.
  private long windowStartNanos;
  private long windowByteCount;

  // Guarded by this.
  private long reservedUntilNanos;
  private long excessBusyNanos;

  public TransferPacer() {
    this(NodeExecutors.CORE_COUNT, System::nanoTime);
  }

  TransferPacer(int coreCount, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    baseBytesPerNano = (double) (coreCount * BYTES_PER_CORE_SECOND) / 1e9;
    writtenUntilNanos = nanoClock.getAsLong();
    windowStartNanos = writtenUntilNanos;
    reservedUntilNanos = writtenUntilNanos;
  }

  /** Records an append to the write-ahead log. Calls must not be concurrent. */
  public void recordLogWrite(int byteCount, long nowNanos) {
    if (nowNanos - windowStartNanos > LOG_WINDOW.toNanos()) {
      windowStartNanos = nowNanos;
      windowByteCount = 0;
    }
    windowByteCount += byteCount;
    if (windowByteCount >= MIN_LOGGED_BYTES) {
      writtenUntilNanos = nowNanos + LOG_WINDOW.toNanos();
      windowStartNanos = nowNanos;
      windowByteCount = 0;
    }
  }

  /**
   * Lifts the limit until {@code operation} completes, and returns it. That applies to all
   * transfers, because they hold permits for which the operation may wait.
   */
  public <F extends CompletableFuture<?>> F suspendDuring(F operation) {
    suspensionCount.incrementAndGet();
    var _ = operation.whenComplete((_, _) -> suspensionCount.decrementAndGet());
    return operation;
  }

  public boolean isNodeWritten() {
    return nanoClock.getAsLong() - writtenUntilNanos < 0;
  }

  /** Blocks until a transfer that has moved {@code byteCount} bytes may continue. */
  void waitAfterTransfer(int byteCount) {
    LockSupport.parkNanos(reserveDelayNanos(byteCount));
  }

  synchronized long reserveDelayNanos(int byteCount) {
    long nowNanos = nanoClock.getAsLong();
    if (suspensionCount.get() > 0 || !isNodeWritten()) {
      return 0;
    }
    long idleNanos = Math.max(0, nowNanos - reservedUntilNanos);
    excessBusyNanos = Math.max(0, excessBusyNanos - idleNanos);
    double speedup = Math.pow(2, (double) excessBusyNanos / (double) DOUBLING_TIME.toNanos());
    long busyNanos = (long) (byteCount / (baseBytesPerNano * speedup));
    excessBusyNanos += busyNanos;
    reservedUntilNanos += idleNanos + busyNanos;
    return reservedUntilNanos - nowNanos;
  }
}
