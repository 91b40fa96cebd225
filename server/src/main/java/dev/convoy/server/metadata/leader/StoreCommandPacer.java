package dev.convoy.server.metadata.leader;

import dev.convoy.model.proto.StoreCommand;
import java.util.concurrent.TimeUnit;

/**
 * Lets the records of uploads and collections share state versions. Every node fetches and applies
 * each version, so the interval grows with the cluster (journal/idle-shards.md). Thread-safe.
 */
final class StoreCommandPacer {
  static final long INTERVAL_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(1);
  static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Further commands are not delayed, because a delay would then limit the rate of uploads. */
  static final int MAX_GROUP_SIZE = 24;

  private long groupStartNanos;
  private int groupCount;

  StoreCommandPacer(long nowNanos) {
    groupStartNanos = nowNanos - MAX_INTERVAL_NANOS;
  }

  /** Returns the time until {@code command} may run. Pins and reports of damage never wait. */
  synchronized long reserveDelayNanos(StoreCommand command, int nodeCount, long nowNanos) {
    if (!command.hasRecordCommit() && !command.hasRecordCollection()) {
      return 0;
    }
    if (groupStartNanos - nowNanos <= 0) {
      long intervalNanos = Math.min(MAX_INTERVAL_NANOS, nodeCount * INTERVAL_NANOS_PER_NODE);
      groupStartNanos = nowNanos + Math.max(0, groupStartNanos + intervalNanos - nowNanos);
      groupCount = 0;
    }
    return ++groupCount > MAX_GROUP_SIZE ? 0 : groupStartNanos - nowNanos;
  }
}
