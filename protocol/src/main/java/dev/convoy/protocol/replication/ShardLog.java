package dev.convoy.protocol.replication;

import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.log.LogSummary;
import dev.convoy.protocol.replication.log.LogWindow;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.log.RecoveredCopy;
import dev.convoy.protocol.replication.log.TermHistory;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One copy's log and its checkpoints. Every change goes to the write-ahead log, and records reach
 * the index once they are both committed and locally durable.
 *
 * <p>Invariant: {@code window.start <= deliveredEnd == min(committedEnd, durableEnd)}, and neither
 * checkpoint exceeds the end.
 */
final class ShardLog {
  /** The host checks its memory budget between batches, so a replayed log must not be one batch. */
  static final int MAX_DELIVERY_BYTES = 64 << 10;

  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  /** The {@code created_version} of the placement that this log belongs to. */
  final long placementVersion;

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
  // Counts ticks and not time, so that a pause of this process is no stall.
  private long ticksWithoutCommit;

  ShardLog(RecoveredCopy recovered, long placementVersion, CopyHost host, LogWriter writer) {
    this.placementVersion = placementVersion;
    this.shardId = recovered.getShardId();
    this.host = host;
    this.writer = writer;
    this.window = recovered.window;
    this.history = recovered.history;
    this.durableEnd = recovered.isLogged ? window.getEnd() : window.getStart();
    this.deliveredEnd = window.getStart();
    commit(Math.clamp(recovered.committedEnd, deliveredEnd, getEnd()));
    if (!recovered.isLogged) {
      writeCheckpoint();
      awaitDurable(() -> {});
    }
  }

  void checkInvariants() {
    if (window.getStart() > deliveredEnd
        || deliveredEnd != Math.min(committedEnd, durableEnd)
        || Math.max(committedEnd, durableEnd) > getEnd()) {
      throw new CopyInvariantException(
          shardId,
          "the log window [%d, %d) has delivered end %d, committed end %d and durable end %d"
              .formatted(window.getStart(), getEnd(), deliveredEnd, committedEnd, durableEnd));
    }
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

  void countTick() {
    ticksWithoutCommit = committedEnd < getEnd() ? ticksWithoutCommit + 1 : 0;
  }

  /** Returns for how long records have waited without any of them committing. */
  Duration getCommitDelay() {
    return ReplicationNode.TICK_INTERVAL.multipliedBy(ticksWithoutCommit);
  }

  boolean isStalled() {
    return getCommitDelay().compareTo(STALL_TIMEOUT) >= 0;
  }

  LogSummary summarize(boolean abstaining, @Nullable LostLog lostLog) {
    return new LogSummary(
        history.limitTo(getEnd()),
        getEnd(),
        committedEnd,
        abstaining || lostLog != null,
        lostLog,
        0);
  }

  void append(RecordBatch batch, Runnable onDurable) {
    if (batch.firstSeqNo() != getEnd()) {
      throw new CopyInvariantException(
          shardId,
          "a batch starts at %d, but the log ends at %d".formatted(batch.firstSeqNo(), getEnd()));
    }
    window.append(batch);
    writer.writeAppend(host.getCopyId(), batch, committedEnd);
    awaitDurable(onDurable);
  }

  /** Atomically discards the uncommitted records from {@code end} on and adopts a history. */
  void reset(long end, TermHistory newHistory, Runnable onDurable) {
    if (end < committedEnd) {
      throw new CopyInvariantException(
          shardId, "truncation to %d is below committed end %d".formatted(end, committedEnd));
    }
    window.truncate(end);
    history = newHistory;
    durableEnd = Math.min(durableEnd, end);
    resetCount++;
    writeEnd();
    awaitDurable(onDurable);
  }

  /** Raises the global checkpoint, and returns whether it moved. */
  boolean commit(long end) {
    if (end <= committedEnd) {
      return false;
    }
    committedEnd = end;
    ticksWithoutCommit = 0;
    deliverCommitted();
    return true;
  }

  /**
   * Logs again everything that the index has not been given, and returns the end that the index
   * must flush before earlier entries of the write-ahead log can be deleted.
   */
  long writeCheckpoint() {
    writer.writeReset(host.getCopyId(), placementVersion, shardId, deliveredEnd, history);
    if (deliveredEnd < getEnd()) {
      RecordBatch rest = window.read(deliveredEnd, getEnd(), Integer.MAX_VALUE);
      writer.writeAppend(host.getCopyId(), rest, committedEnd);
    }
    return deliveredEnd;
  }

  /** Logs the end and the term history again, which changes nothing in a replay. */
  void writeEnd() {
    writer.writeReset(host.getCopyId(), placementVersion, shardId, getEnd(), history);
  }

  /**
   * Releases applied records, but keeps up to {@code retainedBytes} that {@code feeds} still need.
   */
  void evictAppliedRecords(List<Feed> feeds, int retainedBytes) {
    if (window.getByteCount() == 0) {
      return;
    }
    long appliedEnd = host.getAppliedEnd();
    long retainedFrom = appliedEnd;
    for (Feed feed : feeds) {
      retainedFrom = Math.min(retainedFrom, feed.getRetainedFrom());
    }
    window.evictBefore(retainedFrom);
    if (window.getByteCount() > retainedBytes) {
      window.evictBefore(appliedEnd);
    }
  }

  /** Yields, now or later, the digest before {@code seqNo}, or null if no record starts there. */
  void readDigest(long seqNo, Consumer<@Nullable Long> callback) {
    if (seqNo >= window.getStart()) {
      callback.accept(window.findDigest(seqNo));
    } else {
      host.readHistory(
          seqNo, 0, slice -> callback.accept(slice == null ? null : slice.digestBefore()));
    }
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
