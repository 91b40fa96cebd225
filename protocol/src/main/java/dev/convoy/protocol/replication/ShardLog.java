package dev.convoy.protocol.replication;

import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;

/**
 * One copy's log and its checkpoints. Every change goes to the write-ahead log, and records reach
 * the index once they are both committed and locally durable.
 */
final class ShardLog {
  /** The host checks its memory budget between batches, so a replayed log must not be one batch. */
  static final int MAX_DELIVERY_BYTES = 64 << 10;

  private final ShardId shardId;
  private final CopyHost host;
  private final LogWriter writer;
  private final LogWindow window;
  private TermHistory history;
  private long committedEnd;
  private long durableEnd;
  private long deliveredEnd;
  // Distinguishes a pending fsync of truncated records from one of their replacements.
  private int resetCount;

  ShardLog(RecoveredCopy recovered, CopyHost host, LogWriter writer) {
    this.shardId = recovered.getShardId();
    this.host = host;
    this.writer = writer;
    this.window = recovered.window;
    this.history = recovered.history;
    this.durableEnd = window.getEnd();
    this.deliveredEnd = window.getStart();
    commit(Math.clamp(recovered.committedEnd, deliveredEnd, durableEnd));
  }

  LogWindow getWindow() {
    return window;
  }

  TermHistory getHistory() {
    return history;
  }

  long getEnd() {
    return window.getEnd();
  }

  long getCommittedEnd() {
    return committedEnd;
  }

  long getDurableEnd() {
    return durableEnd;
  }

  LogSummary summarize(boolean abstaining) {
    return new LogSummary(history.limitTo(getEnd()), getEnd(), committedEnd, abstaining, 0);
  }

  void append(RecordBatch batch, Runnable onDurable) {
    window.append(batch);
    writer.writeAppend(host.getCopyId(), batch, committedEnd);
    awaitDurable(onDurable);
  }

  /** Atomically discards the uncommitted records from {@code end} on and adopts a history. */
  void reset(long end, TermHistory newHistory, Runnable onDurable) {
    if (end < committedEnd) {
      throw new IllegalStateException(
          "shard %s: truncation to %d is below committed end %d"
              .formatted(shardId, end, committedEnd));
    }
    window.truncate(end);
    history = newHistory;
    durableEnd = Math.min(durableEnd, end);
    resetCount++;
    writer.writeReset(host.getCopyId(), shardId, end, history);
    awaitDurable(onDurable);
  }

  /** Raises the global checkpoint, and returns whether it moved. */
  boolean commit(long end) {
    if (end <= committedEnd) {
      return false;
    }
    committedEnd = end;
    deliverCommitted();
    return true;
  }

  /**
   * Logs again everything that the index has not been given, and returns the end that the index
   * must flush before earlier entries of the write-ahead log can be deleted.
   */
  long writeCheckpoint() {
    writer.writeReset(host.getCopyId(), shardId, deliveredEnd, history);
    if (deliveredEnd < getEnd()) {
      RecordBatch rest = window.read(deliveredEnd, getEnd(), Integer.MAX_VALUE);
      writer.writeAppend(host.getCopyId(), rest, committedEnd);
    }
    return deliveredEnd;
  }

  private void awaitDurable(Runnable onDurable) {
    long end = getEnd();
    int expectedResetCount = resetCount;
    writer.runWhenDurable(
        () -> {
          if (resetCount == expectedResetCount) {
            durableEnd = end;
            deliverCommitted();
            onDurable.run();
          }
        });
  }

  /** Cancels the callbacks of pending fsyncs. */
  void close() {
    resetCount++;
  }

  private void deliverCommitted() {
    long limit = Math.min(committedEnd, durableEnd);
    while (deliveredEnd < limit) {
      RecordBatch batch = window.read(deliveredEnd, limit, MAX_DELIVERY_BYTES);
      host.apply(batch);
      deliveredEnd = batch.end();
    }
  }
}
