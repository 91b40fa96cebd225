package dev.convoy.index.engine;

import dev.convoy.index.engine.segment.Segment;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides which flushes of one engine write only the history, and counts the indexing that they put
 * off. A cost is in the units of {@link ShardEngine#estimateIndexingCost}, each of which takes 3 to
 * 5 us to index and write. Thread-safe.
 */
final class OmittedColumns {
  /** One thread builds the columns of a copy, within 20 s. */
  private static final long MAX_COPY_COST = 4_000_000;

  /** A node has at least two such threads. */
  private static final long MAX_NODE_COST = 2 * MAX_COPY_COST;

  /** A smaller tail saves less than the file that would replace it costs. */
  private static final int MIN_TAIL_COST = 1024;

  private final AtomicLong nodeCost;
  private volatile long cost;
  private volatile boolean areColumnsRequired;

  OmittedColumns(AtomicLong nodeCost) {
    this.nodeCost = nodeCost;
  }

  boolean isEmpty() {
    return cost == 0;
  }

  /** From now on every flush writes columns, and merges follow the usual policy. */
  void requireColumns() {
    if (!areColumnsRequired) {
      areColumnsRequired = true;
    }
  }

  boolean areColumnsRequired() {
    return areColumnsRequired;
  }

  /** Concurrent flushes may exceed the node's limit by their tails. */
  boolean mayOmitColumns(long tailCost) {
    return !areColumnsRequired
        && tailCost >= MIN_TAIL_COST
        && cost + tailCost <= MAX_COPY_COST
        && nodeCost.get() + tailCost <= MAX_NODE_COST;
  }

  /** Called under the engine's state lock, whenever its segments have changed. */
  void countSegments(List<Segment> segments) {
    long newCost = 0;
    for (Segment segment : segments) {
      newCost +=
          segment.lacksColumns() ? ShardEngine.estimateIndexingCost(segment.getHistory()) : 0;
    }
    nodeCost.addAndGet(newCost - cost);
    cost = newCost;
  }
}
