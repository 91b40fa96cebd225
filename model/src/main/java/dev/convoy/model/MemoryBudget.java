package dev.convoy.model;

import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that one kind of work holds. A reservation also counts in the budget's parent, so
 * the limits of siblings may overlap while their total stays bounded. Thread-safe.
 */
public final class MemoryBudget {
  /** Large requests leave this fraction of each limit to small ones. */
  private static final int HEADROOM_DIVISOR = 16;

  private final String name;
  private final long limitBytes;
  private final @Nullable MemoryBudget parent;
  private final AtomicLong usedBytes = new AtomicLong();
  private volatile @Nullable Long lastRefusalNanos;

  public MemoryBudget(String name, long limitBytes) {
    this(name, limitBytes, null);
  }

  private MemoryBudget(String name, long limitBytes, @Nullable MemoryBudget parent) {
    this.name = name;
    this.limitBytes = limitBytes;
    this.parent = parent;
  }

  public MemoryBudget createChild(String childName, long childLimitBytes) {
    return new MemoryBudget(childName, Math.min(childLimitBytes, limitBytes), this);
  }

  /** Reserves {@code bytes}, or throws {@link ErrorCode#OVERLOADED} and reserves nothing. */
  public void reserve(long bytes) {
    reserve(bytes, /* leavesHeadroom= */ false, ErrorCode.OVERLOADED);
  }

  /** Like {@link #reserve(long)}, but leaves the last sixteenth of each limit to small requests. */
  public void reserveWithHeadroom(long bytes) {
    reserve(bytes, /* leavesHeadroom= */ true, ErrorCode.OVERLOADED);
  }

  public void reserve(long bytes, boolean leavesHeadroom, ErrorCode refusalCode) {
    MemoryBudget exhausted = reserveOrFindExhausted(bytes, leavesHeadroom);
    if (exhausted != null) {
      throw new ConvoyException(
          refusalCode,
          "[%s] hold %d of %d bytes and this request needs %d more"
              .formatted(exhausted.name, exhausted.getUsedBytes(), exhausted.limitBytes, bytes));
    }
  }

  /** Reserves {@code bytes}, or returns false and reserves nothing. */
  public boolean tryReserve(long bytes) {
    return reserveOrFindExhausted(bytes, /* leavesHeadroom= */ false) == null;
  }

  /** Counts {@code bytes} that are already allocated, even beyond the limit. */
  public void forceReserve(long bytes) {
    usedBytes.addAndGet(bytes);
    if (parent != null) {
      parent.forceReserve(bytes);
    }
  }

  public void release(long bytes) {
    forceReserve(-bytes);
  }

  public String getName() {
    return name;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns whether this budget or an ancestor refused a request after {@code startNanos}. */
  public boolean hasRefusedSince(long startNanos) {
    Long refusalNanos = lastRefusalNanos;
    return (refusalNanos != null && refusalNanos - startNanos > 0)
        || (parent != null && parent.hasRefusedSince(startNanos));
  }

  private @Nullable MemoryBudget reserveOrFindExhausted(long bytes, boolean leavesHeadroom) {
    long maxBytes = leavesHeadroom ? limitBytes - limitBytes / HEADROOM_DIVISOR : limitBytes;
    long previous = usedBytes.getAndUpdate(used -> bytes > maxBytes - used ? used : used + bytes);
    if (bytes > maxBytes - previous) {
      lastRefusalNanos = System.nanoTime();
      return this;
    }
    MemoryBudget exhausted =
        parent == null ? null : parent.reserveOrFindExhausted(bytes, leavesHeadroom);
    if (exhausted != null) {
      usedBytes.addAndGet(-bytes);
    }
    return exhausted;
  }
}
