package dev.convoy.protocol.replication;

import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;

/** A copy as a disk holds it: a flushed prefix, plus what {@link LogReplay} found after it. */
public final class RecoveredCopy {
  private final ShardId shardId;
  private final long copyId;
  final LogWindow window;
  TermHistory history = TermHistory.EMPTY;
  long committedEnd;

  // Only the last reset counts: an earlier one may cover records that were truncated afterwards.
  private long lastResetEnd;

  public RecoveredCopy(ShardId shardId, long copyId, long flushedEnd, long flushedDigest) {
    this.shardId = shardId;
    this.copyId = copyId;
    this.window = new LogWindow(flushedEnd, flushedDigest);
  }

  public ShardId getShardId() {
    return shardId;
  }

  public long getCopyId() {
    return copyId;
  }

  public long getEnd() {
    return window.getEnd();
  }

  /** Returns whether the log proves that the disk has lost committed operations of this copy. */
  public boolean hasLostOperations() {
    return Math.max(committedEnd, lastResetEnd) > window.getEnd();
  }

  void replayAppend(RecordBatch batch, long loggedCommittedEnd) {
    committedEnd = Math.max(committedEnd, loggedCommittedEnd);
    // Any other batch is flushed already, or is truncated by a later entry, or follows lost files.
    long end = window.getEnd();
    if (batch.end() > end && batch.findOffset(end) >= 0) {
      window.append(batch.slice(end, batch.end()));
    }
  }

  void replayReset(long end, TermHistory loggedHistory) {
    lastResetEnd = end;
    window.truncate(Math.max(end, window.getStart()));
    history = loggedHistory;
  }
}
