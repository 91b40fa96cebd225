package dev.convoy.server.read.coordinator;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits the reads that a coordinator repeats elsewhere because a node is slow or overloaded. When
 * all nodes are, repeating every read would keep them so after the cause has ended. Thread-safe.
 */
final class RetryBudget {
  static final int READS_PER_RETRY = 20;

  /** Covers the reads that are in progress when one node falls silent. */
  static final int MAX_BURST_COUNT = 20;

  private static final int MAX_CREDIT = MAX_BURST_COUNT * READS_PER_RETRY;

  private final AtomicInteger credit = new AtomicInteger(MAX_CREDIT);

  void recordRead() {
    if (credit.get() < MAX_CREDIT) {
      credit.incrementAndGet();
    }
  }

  boolean tryAcquireRetry() {
    return credit.getAndUpdate(value -> value < READS_PER_RETRY ? value : value - READS_PER_RETRY)
        >= READS_PER_RETRY;
  }
}
