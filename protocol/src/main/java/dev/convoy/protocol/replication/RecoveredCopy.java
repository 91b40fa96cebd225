package dev.convoy.protocol.replication;

import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;

/** A copy as a disk holds it: a flushed prefix, plus what {@link LogReplay} found after it. */
public final class RecoveredCopy {
  private final ShardId shardId;
  private final long copyId;
  private final long flushedEnd;
  private final long flushedDigest;

  /** Starts at the flushed end, unless files are missing. */
  LogWindow window;

  TermHistory history = TermHistory.EMPTY;
  long committedEnd;

  /** False if the window must be written to the write-ahead log before it counts as durable. */
  boolean isLogged = true;

  private boolean hasAppendAfterGap;
  private boolean hasResetAfterGap;

  public RecoveredCopy(ShardId shardId, long copyId, long flushedEnd, long flushedDigest) {
    this.shardId = shardId;
    this.copyId = copyId;
    this.flushedEnd = flushedEnd;
    this.flushedDigest = flushedDigest;
    this.window = new LogWindow(flushedEnd, flushedDigest);
  }

  /** Returns the same copy before any replay. */
  public RecoveredCopy copyFlushedPrefix() {
    return new RecoveredCopy(shardId, copyId, flushedEnd, flushedDigest);
  }

  public ShardId getShardId() {
    return shardId;
  }

  public long getCopyId() {
    return copyId;
  }

  public long getFlushedEnd() {
    return flushedEnd;
  }

  public long getEnd() {
    return window.getEnd();
  }

  /** Returns whether the log proves that the disk has lost committed operations of this copy. */
  public boolean hasLostOperations() {
    return window.getStart() > flushedEnd || committedEnd > window.getEnd();
  }

  LogSummary summarizeLog() {
    return new LogSummary(
        history.limitTo(getEnd()),
        getEnd(),
        Math.max(committedEnd, window.getStart()),
        true,
        null,
        0);
  }

  void recordGap() {
    hasAppendAfterGap = false;
    hasResetAfterGap = false;
  }

  /**
   * Returns what the intact frames of a damaged log show. That is exact only if no lost frame can
   * have held the last record or the last term. The window may start after lost frames, whose
   * records need not have been committed.
   *
   * @param needsTerm false if no other log can compete, so that an append suffices
   */
  LostLog describeLostLog(boolean needsTerm) {
    boolean isExact = hasResetAfterGap || (hasAppendAfterGap && !needsTerm);
    return new LostLog(
        history.findTerm(getEnd()), getEnd(), Math.max(committedEnd, flushedEnd), !isExact);
  }

  void replayAppend(RecordBatch batch, long loggedCommittedEnd) {
    committedEnd = Math.max(committedEnd, loggedCommittedEnd);
    hasAppendAfterGap = true;
    // Such a batch follows lost files or frames, or else a later entry truncates it.
    if (batch.firstSeqNo() > window.getEnd()
        || (batch.firstSeqNo() < window.getEnd() && window.getEnd() > flushedEnd)) {
      restartWindow(Math.max(batch.firstSeqNo(), flushedEnd));
    }
    long end = window.getEnd();
    if (batch.end() > end && batch.findOffset(end) >= 0) {
      window.append(batch.slice(end, batch.end()));
    }
  }

  void replayReset(long end, TermHistory loggedHistory) {
    if (!window.isRecordBoundary(end)) {
      restartWindow(Math.max(end, flushedEnd));
    } else {
      window.truncate(end);
    }
    history = loggedHistory;
    hasResetAfterGap = true;
  }

  /**
   * Ends a replay that stopped at damage. The files may be newer than the replayed entries, so
   * those count only if they show that the flushed prefix was committed, and hence that they
   * continue it.
   */
  void detachFromDamagedLog() {
    isLogged = false;
    if (committedEnd < flushedEnd || hasLostOperations()) {
      replayReset(flushedEnd, TermHistory.EMPTY);
      committedEnd = flushedEnd;
    }
  }

  private void restartWindow(long start) {
    window = new LogWindow(start, flushedDigest);
  }
}
