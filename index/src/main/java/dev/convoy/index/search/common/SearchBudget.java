package dev.convoy.index.search.common;

import dev.convoy.model.ConvoyException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The time and heap that one request may use on this node. All requests share one heap limit. */
public final class SearchBudget implements AutoCloseable {
  private static final String TIMEOUT_ERROR_TYPE = "search_timeout_exception";
  private static final String MEMORY_ERROR_TYPE = "circuit_breaking_exception";

  private static final long SHARED_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final AtomicLong SHARED_RESERVED_BYTES = new AtomicLong();

  /** A request touches the shared counter once per this many bytes, so a small one never does. */
  private static final long RESERVATION_BYTES = 128 << 10;

  private final long deadlineNanos;

  /** Other threads may work on the same request meanwhile; the trial does not affect them. */
  private @Nullable Thread trialThread;

  private long trialEndNanos;

  private long unreservedBytes;
  private long reservedBytes;
  private volatile boolean closed;

  public SearchBudget(long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
  }

  /** Returns whether {@code error} says that a request ran out of time or heap. */
  public static boolean isExhaustion(ConvoyException error) {
    return error.getType().equals(TIMEOUT_ERROR_TYPE) || error.getType().equals(MEMORY_ERROR_TYPE);
  }

  /** Returns a budget with the same deadline whose heap is released separately. */
  public SearchBudget createChild() {
    var child = new SearchBudget(deadlineNanos);
    child.trialThread = trialThread;
    child.trialEndNanos = trialEndNanos;
    return child;
  }

  /**
   * Runs {@code read}, which must be repeatable, at most once at a time. Returns null if it checks
   * the deadline after {@code maxNanos}, or calls {@link #abortTrial}.
   */
  public <T> @Nullable T runTrial(long maxNanos, Supplier<T> read) {
    trialThread = Thread.currentThread();
    trialEndNanos = System.nanoTime() + maxNanos;
    try {
      return read.get();
    } catch (TrialAbortedException aborted) {
      return null;
    } finally {
      trialThread = null;
    }
  }

  /** Ends a running trial. Precedes work that may take long without checking the deadline. */
  public void abortTrial() {
    if (Thread.currentThread().equals(trialThread)) {
      throw new TrialAbortedException();
    }
  }

  public long getRemainingNanos() {
    return deadlineNanos - System.nanoTime();
  }

  /** Throws a 504 after the deadline, and after {@link #close}, which cancels leftover work. */
  public void checkDeadline() {
    long nowNanos = System.nanoTime();
    if (nowNanos - trialEndNanos > 0) {
      abortTrial();
    }
    if (closed || nowNanos - deadlineNanos > 0) {
      throw new ConvoyException(504, TIMEOUT_ERROR_TYPE, "the search exceeded its [timeout]");
    }
  }

  /** Accounts for heap that stays in use until {@link #close}, or throws a 429. */
  public synchronized void reserveBytes(long byteCount) {
    unreservedBytes += byteCount;
    if (unreservedBytes < RESERVATION_BYTES) {
      return;
    }
    checkDeadline();
    long sharedBytes = SHARED_RESERVED_BYTES.addAndGet(unreservedBytes);
    reservedBytes += unreservedBytes;
    unreservedBytes = 0;
    if (sharedBytes > SHARED_LIMIT_BYTES) {
      throw new ConvoyException(
          429,
          MEMORY_ERROR_TYPE,
          "searches would use [%d] bytes, [%d] of them for this request, but the limit is [%d]"
              .formatted(sharedBytes, reservedBytes, SHARED_LIMIT_BYTES));
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (reservedBytes != 0) {
      SHARED_RESERVED_BYTES.addAndGet(-reservedBytes);
      reservedBytes = 0;
    }
  }

  private static final class TrialAbortedException extends RuntimeException {
    TrialAbortedException() {
      super(null, null, false, false);
    }
  }
}
