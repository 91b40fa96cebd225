package dev.convoy.model;

/**
 * The part of a {@link MemoryBudget} that one request holds. A large account cannot take the last
 * sixteenth of the budget, so large requests never cause small ones to be refused. A closed account
 * ignores all calls. Thread-safe.
 */
public final class MemoryAccount implements AutoCloseable {
  private static final long MAX_SMALL_BYTES = 256 << 10;

  private final MemoryBudget budget;
  private final ErrorCode refusalCode;
  private long heldBytes;
  private boolean isClosed;

  public MemoryAccount(MemoryBudget budget) {
    this(budget, ErrorCode.OVERLOADED);
  }

  public MemoryAccount(MemoryBudget budget, ErrorCode refusalCode) {
    this.budget = budget;
    this.refusalCode = refusalCode;
  }

  /** Reserves {@code bytes}, or throws the refusal code and reserves nothing. */
  public synchronized void reserve(long bytes) {
    if (!isClosed && bytes > 0) {
      budget.reserve(bytes, heldBytes + bytes > MAX_SMALL_BYTES, refusalCode);
      heldBytes += bytes;
    }
  }

  /** Makes the account hold {@code totalBytes}. Growth is refused as in {@link #reserve}. */
  public synchronized void resize(long totalBytes) {
    reserve(totalBytes - heldBytes);
    forceResize(totalBytes);
  }

  /**
   * Makes the account hold {@code totalBytes} that are already allocated, even beyond the limit.
   */
  public synchronized void forceResize(long totalBytes) {
    if (!isClosed && totalBytes != heldBytes) {
      budget.forceReserve(totalBytes - heldBytes);
      heldBytes = totalBytes;
    }
  }

  /** Moves the held bytes to {@code target}, an older account of the same budget. */
  public synchronized void transferTo(MemoryAccount target) {
    synchronized (target) {
      if (!target.isClosed) {
        target.heldBytes += heldBytes;
        heldBytes = 0;
      }
    }
  }

  public synchronized long getHeldBytes() {
    return heldBytes;
  }

  /**
   * Returns whether this account holds memory that a request was refused after {@code startNanos}.
   */
  public synchronized boolean isContendedSince(long startNanos) {
    return heldBytes > 0 && budget.hasRefusedSince(startNanos);
  }

  @Override
  public synchronized void close() {
    forceResize(0);
    isClosed = true;
  }
}
