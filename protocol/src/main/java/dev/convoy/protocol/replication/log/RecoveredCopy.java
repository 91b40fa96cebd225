package dev.convoy.protocol.replication.log;

import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.LogReplay;
import java.util.List;
import java.util.Objects;

/** A copy as a disk holds it: a flushed prefix, plus what {@link LogReplay} found after it. */
public final class RecoveredCopy {
  public static final long UNKNOWN_PLACEMENT = -1;

  private final ShardId shardId;
  private final long copyId;
  private long flushedEnd;
  private long flushedDigest;

  /** The last consecutive run of committed records that the replay has released from the heap. */
  private long evictedStart;

  private long evictedEnd;

  /** Starts at the flushed end, unless files are missing or records were evicted. */
  public LogWindow window;

  public TermHistory history = TermHistory.EMPTY;
  public long committedEnd;

  /** The {@code created_version} of the copy's placement, once a log entry has shown it. */
  public long placementVersion = UNKNOWN_PLACEMENT;

  /** False if the window must be written to the write-ahead log before it counts as durable. */
  public boolean isLogged = true;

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

  /** Returns whether the replay has evicted records that directly follow the flushed ones. */
  public boolean hasEvictedUnflushedRecords() {
    return hasEvictedRecords() && evictedStart == flushedEnd;
  }

  /**
   * Returns whether the log proves that the disk has lost committed operations of this copy, or the
   * replay has evicted some that are not flushed.
   */
  public boolean hasLostOperations() {
    return window.getStart() > flushedEnd || committedEnd > window.getEnd();
  }

  public LogSummary summarizeLog() {
    return new LogSummary(
        history.limitTo(getEnd()),
        getEnd(),
        Math.max(committedEnd, window.getStart()),
        true,
        null,
        0);
  }

  /** Returns whether the last run of evicted records directly precedes the window. */
  boolean hasEvictedRecords() {
    return evictedStart < evictedEnd && evictedEnd == window.getStart();
  }

  /** Returns where the consecutive records start, evicted ones included. */
  long getLogStart() {
    return hasEvictedRecords() ? evictedStart : window.getStart();
  }

  /** Removes and returns the committed batches, which no later entry of the log can change. */
  public List<RecordBatch> evictCommittedRecords() {
    List<RecordBatch> batches = window.listBatchesBefore(committedEnd);
    if (!batches.isEmpty()) {
      evictedStart = getLogStart();
      window.evictBefore(committedEnd);
      evictedEnd = window.getStart();
    }
    return batches;
  }

  /** Notes that the files now hold every record of the window. */
  void recordFlush() {
    flushedEnd = getEnd();
    window.evictBefore(flushedEnd);
    flushedDigest = Objects.requireNonNull(window.findDigest(flushedEnd));
  }

  public void recordGap() {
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
  public LostLog describeLostLog(boolean needsTerm) {
    boolean isExact = hasResetAfterGap || (hasAppendAfterGap && !needsTerm);
    return new LostLog(
        history.findTerm(getEnd()), getEnd(), Math.max(committedEnd, flushedEnd), !isExact);
  }

  public void replayAppend(RecordBatch batch, long loggedCommittedEnd) {
    committedEnd = Math.max(committedEnd, loggedCommittedEnd);
    hasAppendAfterGap = true;
    // Such a batch follows lost files or frames, or else a later entry truncates it.
    if (batch.firstSeqNo() > window.getEnd()
        || (batch.firstSeqNo() < window.getEnd() && window.getEnd() > getImmutableEnd())) {
      restartWindow(Math.max(batch.firstSeqNo(), getImmutableEnd()));
    }
    long end = window.getEnd();
    if (batch.end() > end && batch.findOffset(end) >= 0) {
      window.append(batch.slice(end, batch.end()));
    }
  }

  public void replayReset(long end, TermHistory loggedHistory) {
    if (!window.isRecordBoundary(end)) {
      restartWindow(Math.max(end, getImmutableEnd()));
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
  public void detachFromDamagedLog() {
    isLogged = false;
    if (committedEnd < flushedEnd || hasLostOperations()) {
      evictedStart = 0;
      evictedEnd = 0;
      replayReset(flushedEnd, TermHistory.EMPTY);
      committedEnd = flushedEnd;
    }
  }

  /** The log can repeat records below this, but cannot replace them. */
  private long getImmutableEnd() {
    return Math.max(flushedEnd, evictedEnd);
  }

  /** The digest is valid only at the flushed end. */
  private void restartWindow(long start) {
    window = new LogWindow(start, flushedDigest);
  }
}
