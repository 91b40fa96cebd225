package dev.convoy.index.search.common;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.engine.segment.encoding.ReadTrial;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ErrorCode;
import dev.convoy.model.MemoryAccount;
import dev.convoy.model.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The time and heap that one request may use on this node. All requests share one heap limit. */
public final class SearchBudget extends ReadTrial implements AutoCloseable {
  // Heap is reserved ahead, in steps that grow with the request, to spare the shared counter.
  private static final long MIN_STEP_BYTES = 16 << 10;
  private static final long MAX_STEP_BYTES = 256 << 10;

  /** A smaller sample is too imprecise for {@link #checkProjection}. */
  private static final long MIN_PROJECTION_SAMPLE_BYTES = 256 << 10;

  /** The node counts as short of heap for this long after a refusal. */
  private static final long SHORTAGE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final SearchResources resources;
  private final MemoryAccount memory;
  private final BooleanSupplier cancellation;
  private final long deadlineNanos;

  /** Other threads may work on the same request meanwhile; the trial does not affect them. */
  private @Nullable Thread trialThread;

  private long trialEndNanos;

  private long spareBytes;
  private final List<Object> sharedObjects = new ArrayList<>();
  private @Nullable ShardSnapshot snapshot;
  private volatile boolean closed;

  /** Creates a budget outside a node, which limits only the time. */
  public SearchBudget(long deadlineNanos) {
    this(SearchResources.createUnlimited(), deadlineNanos, () -> false);
  }

  /** {@code cancellation} returns whether the result is no longer needed. */
  public SearchBudget(SearchResources resources, long deadlineNanos, BooleanSupplier cancellation) {
    this.resources = resources;
    this.memory = new MemoryAccount(resources.memory(), ErrorCode.SEARCH_MEMORY_EXHAUSTED);
    this.deadlineNanos = deadlineNanos;
    this.cancellation = cancellation;
  }

  /** Returns whether {@code error} says that a request ran out of time or heap. */
  public static boolean isExhaustion(ConvoyException error) {
    return error.hasCode(ErrorCode.SEARCH_TIMEOUT)
        || error.hasCode(ErrorCode.SEARCH_MEMORY_EXHAUSTED);
  }

  /** Returns a budget that ends with this one, and whose heap is released separately. */
  public SearchBudget createChild() {
    return createChild(() -> {});
  }

  /** Like {@link #createChild()}. Each deadline check of the child also runs {@code check}. */
  public SearchBudget createChild(Runnable check) {
    var child =
        new SearchBudget(
            resources,
            deadlineNanos,
            () -> {
              check.run();
              return isCancelled();
            });
    child.snapshot = snapshot;
    child.trialThread = trialThread;
    child.trialEndNanos = trialEndNanos;
    return child;
  }

  /** Like {@link #createChild()}, for the search of one shard. */
  public SearchBudget createShardChild(ShardSnapshot shard) {
    SearchBudget child = createChild();
    child.snapshot = shard;
    return child;
  }

  /**
   * Returns the shard of {@link #createShardChild}, under which readers of its segments may cache.
   */
  @Nullable ShardSnapshot findSnapshot() {
    return snapshot;
  }

  /** Takes over the heap of {@code child}, whose results outlive it. */
  public void adoptMemory(SearchBudget child) {
    child.memory.transferTo(memory);
  }

  public SearchCache getCache() {
    return resources.cache();
  }

  /** A trial runs on an I/O thread, which must not wait for other threads. */
  public IdleCores getIdleCores() {
    return isTrial() ? IdleCores.NONE : resources.idleCores();
  }

  /** Returns the heap that all searches of the node share. */
  public long getLimitBytes() {
    return resources.memory().getLimitBytes();
  }

  /** Returns whether searches hold so much heap that none should take more to finish sooner. */
  public boolean isHeapScarce() {
    return resources.memory().getUsedBytes() > getLimitBytes() / 2;
  }

  /** Returns the sum of this budget's reservations. */
  public synchronized long getReservedBytes() {
    return memory.getHeldBytes() - spareBytes;
  }

  /**
   * Runs {@code read}, which must be repeatable, at most once at a time. Returns null if it checks
   * the deadline after {@code maxNanos}, or calls {@link #abortTrial}.
   */
  public <T> @Nullable T runTrial(long maxNanos, Supplier<T> read) {
    trialThread = Thread.currentThread();
    trialEndNanos = System.nanoTime() + maxNanos;
    try {
      return runAsCurrent(read);
    } catch (TrialAbortedException aborted) {
      return null;
    } finally {
      trialThread = null;
    }
  }

  /** Returns whether the calling thread is within {@link #runTrial}. */
  public boolean isTrial() {
    return Thread.currentThread().equals(trialThread);
  }

  /** Ends a running trial. Precedes work that may take long without checking the deadline. */
  @Override
  public void abortTrial() {
    if (isTrial()) {
      throw new TrialAbortedException();
    }
  }

  public long getRemainingNanos() {
    return deadlineNanos - System.nanoTime();
  }

  /** Returns whether the client has left or this budget is closed. */
  public boolean isCancelled() {
    return closed || cancellation.getAsBoolean();
  }

  /** Throws after the deadline or a cancellation. Long work calls it about once a millisecond. */
  @Override
  public void checkDeadline() {
    long nowNanos = System.nanoTime();
    if (nowNanos - trialEndNanos > 0) {
      abortTrial();
    }
    if (nowNanos - deadlineNanos > 0) {
      throw new ConvoyException(ErrorCode.SEARCH_TIMEOUT, "the search exceeded its [timeout]");
    }
    if (isCancelled()) {
      throw new ConvoyException(
          ErrorCode.SEARCH_CANCELLED,
          "the search was cancelled, by a request to [_tasks] or because its client disconnected");
    }
    resources.preemptionPoint().run();
  }

  /** Accounts for heap that stays in use until {@link #close}, or throws a 429. */
  public void reserveBytes(long byteCount) {
    if (takeBytes(byteCount) > MIN_STEP_BYTES) {
      checkDeadline();
    }
  }

  /**
   * Like {@link #reserveBytes}, for an object that other searches may hold too. The node charges it
   * once. {@link #adoptMemory} does not take it over.
   */
  public synchronized void reserveSharedBytes(Object object, long byteCount) {
    if (!closed) {
      resources.sharedReservations().retainObject(object, byteCount);
      sharedObjects.add(object);
    }
  }

  /**
   * Throws a 429 if {@code totalCount} parts like the {@code sampleCount} that took {@code
   * sampleBytes} exceed the whole budget. The parts may differ, so this applies only while the node
   * is short of heap, and does not prolong that time.
   */
  public void checkProjection(long sampleBytes, int sampleCount, int totalCount) {
    long projectedBytes = sampleBytes / sampleCount * totalCount;
    MemoryBudget shared = resources.memory();
    if (sampleBytes >= MIN_PROJECTION_SAMPLE_BYTES
        && projectedBytes > shared.getLimitBytes()
        && shared.hasRefusedSince(System.nanoTime() - SHORTAGE_NANOS)) {
      throw new ConvoyException(
          ErrorCode.SEARCH_MEMORY_EXHAUSTED,
          "[%s] can hold %d bytes and this request needs about %d, judging by %d of its %d parts"
              .formatted(
                  shared.getName(),
                  shared.getLimitBytes(),
                  projectedBytes,
                  sampleCount,
                  totalCount));
    }
  }

  @Override
  public void close() {
    closed = true;
    memory.close();
    releaseSharedObjects();
  }

  private synchronized void releaseSharedObjects() {
    for (Object object : sharedObjects) {
      resources.sharedReservations().releaseObject(object);
    }
    sharedObjects.clear();
  }

  /** Returns the number of bytes that it had to reserve in the shared budget. */
  private synchronized long takeBytes(long byteCount) {
    long stepBytes = 0;
    if (byteCount > spareBytes) {
      stepBytes =
          Math.max(
              byteCount - spareBytes,
              Math.clamp(memory.getHeldBytes() / 4, MIN_STEP_BYTES, MAX_STEP_BYTES));
      memory.reserve(stepBytes);
    }
    spareBytes += stepBytes - byteCount;
    return stepBytes;
  }

  private static final class TrialAbortedException extends RuntimeException {
    TrialAbortedException() {
      super(null, null, false, false);
    }
  }
}
