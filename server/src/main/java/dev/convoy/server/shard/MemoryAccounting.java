package dev.convoy.server.shard;

import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.log.StalledVoters;
import dev.convoy.server.runtime.HeapBudgets;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that a node's copies hold in queued records and memory tails. Thread-safe. */
final class MemoryAccounting {
  private static final long MAX_UNTHROTTLED_QUEUE_BYTES = 32 << 20;

  private final HeapBudgets budgets;

  /** Bytes that wait for an fsync or to be applied. */
  private final AtomicLong queuedBytes = new AtomicLong();

  /** Measured at each tick, and raised by each apply in between. */
  private final AtomicLong tailBytes = new AtomicLong();

  /** The records of the writes that this node's primaries have not yet answered. */
  private final AtomicLong unansweredBytes = new AtomicLong();

  private volatile boolean isWindowMemoryExhausted;
  private volatile StalledVoters stalledVoters = StalledVoters.NONE;

  MemoryAccounting(HeapBudgets budgets) {
    this.budgets = budgets;
  }

  void addQueuedBytes(long change) {
    queuedBytes.addAndGet(change);
  }

  void addTailBytes(long change) {
    tailBytes.addAndGet(change);
  }

  void setTailBytes(long byteCount) {
    tailBytes.set(byteCount);
  }

  void setWindowMemoryExhausted(boolean isExhausted) {
    isWindowMemoryExhausted = isExhausted;
  }

  void addUnansweredBytes(long change) {
    unansweredBytes.addAndGet(change);
  }

  void setStalledVoters(StalledVoters voters) {
    stalledVoters = voters;
  }

  /**
   * Returns whether a write to the shard must wait at its coordinator. A record stays in memory
   * until it commits, so shards without a majority would otherwise exhaust the window memory. The
   * limit on unanswered bytes covers the time until their stall is detected.
   */
  boolean shouldDeferWrite(ShardPlacement placement) {
    return unansweredBytes.get() > budgets.recordQueueBytes
        || stalledVoters.blocksCommits(placement);
  }

  /** Returns whether replication should slow down. */
  boolean isCongested() {
    return queuedBytes.get() > Math.min(MAX_UNTHROTTLED_QUEUE_BYTES, budgets.recordQueueBytes / 2)
        || tailBytes.get() > budgets.tailThrottleBytes;
  }

  /** Returns whether client writes are refused. Catching up is throttled before that happens. */
  boolean isOverloaded() {
    return queuedBytes.get() > budgets.recordQueueBytes
        || areTailsFull()
        || isWindowMemoryExhausted;
  }

  /** While this holds, committed records stay encoded, which takes a fraction of the heap. */
  boolean areTailsFull() {
    return tailBytes.get() > budgets.tailLimitBytes;
  }
}
