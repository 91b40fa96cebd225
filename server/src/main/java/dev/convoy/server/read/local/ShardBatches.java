package dev.convoy.server.read.local;

import dev.convoy.index.search.SearchExecution;
import dev.convoy.model.proto.IndexInfo;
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
  private Iterator<ShardTarget> targets;
  private final @Nullable DeferredShards deferredShards;

  /** The first shard is opened, which validates the request, and so is one that was deferred. */
  private boolean mayDefer;

  private boolean opensDeferredShards;
  private final Supplier<Opener> openers;
  private final int targetCount;
  private final long maxBatchBytes;
  private final List<OpenShard> batch = new ArrayList<>();
  private final List<ShardFailure> failures = new ArrayList<>();
  private long batchBytes;
  private Freshness freshness = Freshness.CURRENT;

  @FunctionalInterface
  interface Opener {
    /**
     * Passes the shard to {@link #tryDeferShard} or {@link #addShard} unless it counts as empty, or
     * returns why its copy may not answer.
     */
    @Nullable ShardFailure openShard(ShardTarget target, ShardBatches batches);
  }

  /**
   * Opens no shard yet.
   *
   * @param openers called once per batch, so that a late batch sees the current cluster state
   * @param maxBatchBytes a batch ends with the shard whose segments reach this total
   */
  ShardBatches(
      List<ShardTarget> targets,
      Supplier<Opener> openers,
      long maxBatchBytes,
      @Nullable DeferredShards deferredShards) {
    this.deferredShards = deferredShards;
    this.targets = targets.iterator();
    this.targetCount = targets.size();
    this.openers = openers;
    this.maxBatchBytes = maxBatchBytes;
  }

  /** Returns the open shards. The list is valid until {@link #openNextBatch}. */
  List<OpenShard> getBatch() {
    return batch;
  }

  /** Returns the number of shards that may have to be searched in total. */
  int getTargetCount() {
    return targetCount + (deferredShards == null ? 0 : deferredShards.getIdleCandidateCount());
  }

  boolean isLastBatch() {
    return !targets.hasNext();
  }

  void addShard(OpenShard shard) {
    batch.add(shard);
    mayDefer = !opensDeferredShards;
  }

  /** Returns false if a shard whose copy may answer must be opened now. */
  boolean tryDeferShard(ShardTarget target, IndexInfo index, Freshness shardFreshness) {
    if (!mayDefer
        || deferredShards == null
        || !deferredShards.tryDeferShard(target, index, targetCount)) {
      return false;
    }
    freshness = freshness.combine(shardFreshness);
    return true;
  }

  /** Call it once, before {@code execution} searches a shard. */
  void selectIdleShards(SearchExecution execution) {
    if (deferredShards != null) {
      deferredShards.selectIdleShards(execution);
    }
  }

  /** Continues after the last batch with the deferred shards that {@code execution} needs next. */
  void resumeDeferredShards(SearchExecution execution) {
    if (isLastBatch() && deferredShards != null) {
      opensDeferredShards = true;
      mayDefer = false;
      // Until the page is full, taking one shard at a time lets a cold lookup prefetch the next.
      boolean takesAll = execution.needsAllShards() && execution.countMissingHits() <= 0;
      List<ShardTarget> needed = new ArrayList<>(1);
      for (ShardTarget next = deferredShards.pollTarget(execution);
          next != null;
          next = takesAll ? deferredShards.pollTarget(execution) : null) {
        needed.add(next);
      }
      targets = needed.iterator();
    }
  }

  /** Opens further shards beside the open ones, up to the size of a batch. */
  void extendBatch() {
    Opener opener = openers.get();
    while (targets.hasNext() && !isBatchFull()) {
      int openCount = batch.size();
      ShardFailure failure = opener.openShard(targets.next(), this);
      if (failure != null) {
        failures.add(failure);
      } else if (batch.size() > openCount) {
        freshness = freshness.combine(batch.getLast().freshness());
        batchBytes += batch.getLast().getSnapshot().getSegmentHeapBytes();
      }
    }
  }

  boolean isBatchFull() {
    return batchBytes >= maxBatchBytes;
  }

  /** Releases the open shards, and returns whether it opened others. */
  boolean openNextBatch() {
    close();
    if (isLastBatch()) {
      return false;
    }
    extendBatch();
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
    batchBytes = 0;
  }
}
