package dev.convoy.server.search;

import dev.convoy.protocol.read.Freshness;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens the shards of one read in batches, so that the segments which the read holds do not grow
 * with its number of shards. Most reads have one batch. Not thread-safe.
 */
final class ShardBatches implements AutoCloseable {
  private final Iterator<ShardTarget> targets;
  private final Supplier<Opener> openers;
  private final int targetCount;
  private final long maxBatchBytes;
  private final List<OpenShard> batch = new ArrayList<>();
  private final List<ShardFailure> failures = new ArrayList<>();
  private Freshness freshness = Freshness.CURRENT;

  @FunctionalInterface
  interface Opener {
    /**
     * Adds the shard to {@code batch} unless it counts as empty, or returns why its copy may not
     * answer.
     */
    @Nullable ShardFailure openShard(ShardTarget target, List<OpenShard> batch);
  }

  /**
   * Opens no shard yet.
   *
   * @param openers called once per batch, so that a late batch sees the current cluster state
   * @param maxBatchBytes a batch ends with the shard whose segments reach this total
   */
  ShardBatches(List<ShardTarget> targets, Supplier<Opener> openers, long maxBatchBytes) {
    this.targets = targets.iterator();
    this.targetCount = targets.size();
    this.openers = openers;
    this.maxBatchBytes = maxBatchBytes;
  }

  /** Returns the open shards. The list is valid until {@link #openNextBatch}. */
  List<OpenShard> getBatch() {
    return batch;
  }

  int getTargetCount() {
    return targetCount;
  }

  boolean isLastBatch() {
    return !targets.hasNext();
  }

  /** Releases the open shards, and returns whether it opened others. */
  boolean openNextBatch() {
    close();
    if (isLastBatch()) {
      return false;
    }
    Opener opener = openers.get();
    long batchBytes = 0;
    while (targets.hasNext() && batchBytes < maxBatchBytes) {
      int openCount = batch.size();
      ShardFailure failure = opener.openShard(targets.next(), batch);
      if (failure != null) {
        failures.add(failure);
      } else if (batch.size() > openCount) {
        freshness = freshness.combine(batch.getLast().freshness());
        batchBytes += batch.getLast().getSnapshot().getSegmentHeapBytes();
      }
    }
    return !batch.isEmpty();
  }

  /** Must follow the last batch. {@code results} cover all shards that were opened. */
  <R> ReadOutcome<R> createOutcome(List<R> results) {
    if (!isLastBatch()) {
      throw new IllegalStateException("the read ended before its last batch of shards");
    }
    return new ReadOutcome<>(results, freshness, failures);
  }

  @Override
  public void close() {
    batch.forEach(shard -> shard.shared().release());
    batch.clear();
  }
}
