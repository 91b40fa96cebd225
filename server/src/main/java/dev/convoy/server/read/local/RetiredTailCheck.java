package dev.convoy.server.read.local;

import dev.convoy.index.search.common.SearchBudget;
import java.util.concurrent.TimeUnit;

/**
 * Charges a long search for the memory tails that were flushed while it ran, since only its
 * snapshots keep them alive. The slices of the search call it concurrently.
 */
final class RetiredTailCheck implements Runnable {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ShardBatches shards;
  private final SearchBudget budget;
  private volatile long lastCheckNanos = System.nanoTime();
  private long reservedBytes;

  RetiredTailCheck(ShardBatches shards, SearchBudget budget) {
    this.shards = shards;
    this.budget = budget;
  }

  @Override
  public void run() {
    if (System.nanoTime() - lastCheckNanos > INTERVAL_NANOS) {
      reserveRetiredBytes();
    }
  }

  private synchronized void reserveRetiredBytes() {
    lastCheckNanos = System.nanoTime();
    long retiredBytes =
        shards.getBatch().stream().mapToLong(shard -> shard.getSnapshot().getRetiredBytes()).sum();
    budget.reserveBytes(retiredBytes - reservedBytes);
    reservedBytes = retiredBytes;
  }
}
