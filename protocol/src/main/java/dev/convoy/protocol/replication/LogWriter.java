package dev.convoy.protocol.replication;

import dev.convoy.model.ByteWriter;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.VersionRange;
import dev.convoy.protocol.replication.log.TermHistory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/** Collects the log entries of all copies into frames, which {@link LogReplay} reads. */
public final class LogWriter {
  public static final int FORMAT_VERSION = 1;
  static final VersionRange READABLE_VERSIONS =
      new VersionRange("a frame of the write-ahead log", 1, FORMAT_VERSION);
  public static final int APPEND = 0;
  public static final int RESET = 1;
  static final int RESET_WITH_PLACEMENT = 2;

  /** Summaries take less than 1% of the log. */
  private static final int LOG_BYTES_PER_SUMMARY_BYTE = 128;

  private final ReplicationHost host;
  private final ByteWriter frame = new ByteWriter(1024);
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long nextTicket = 1;
  private long durableTicket;
  private long writtenBytes;
  private long nextSummaryOffset;
  private boolean syncsPosition;

  private record Waiter(long ticket, Runnable action) {}

  LogWriter(ReplicationHost host) {
    this.host = host;
  }

  void writeAppend(long copyId, RecordBatch batch, long committedEnd) {
    startEntry(APPEND, copyId);
    frame.writeVarLong(batch.firstSeqNo());
    frame.writeVarLong(batch.operationCount());
    frame.writeByteArray(batch.bytes());
    frame.writeVarLong(batch.end() - committedEnd);
  }

  /** Notes that the open frame has records whose acknowledgement relies on this node. */
  void requestPositionSync() {
    syncsPosition = true;
  }

  /** Without a {@code placementVersion}, the entry is one that every release reads. */
  void writeReset(
      long copyId, long placementVersion, ShardId shardId, long end, TermHistory history) {
    if (placementVersion == 0) {
      startEntry(RESET, copyId);
    } else {
      startEntry(RESET_WITH_PLACEMENT, copyId);
      frame.writeVarLong(placementVersion);
    }
    frame.writeShardId(shardId);
    frame.writeVarLong(end);
    history.write(frame);
  }

  /** Returns the entries that the open frame has got since it had {@code frameLength} bytes. */
  byte[] copyEntriesFrom(int frameLength) {
    // The frame's first byte is its version.
    int start = Math.min(Math.max(frameLength, 1), frame.length());
    return Arrays.copyOfRange(frame.array(), start, frame.length());
  }

  /** Adds a result of {@link #copyEntriesFrom} to the open frame. */
  void repeatEntries(byte[] entries) {
    if (entries.length > 0) {
      startFrame();
      frame.writeBytes(entries, 0, entries.length);
    }
  }

  boolean isSummaryDue() {
    return frame.length() > 0 && writtenBytes >= nextSummaryOffset;
  }

  /**
   * Adds a summary to the open frame: one reset for each copy, at its current end. If an earlier
   * frame is later damaged, the summary shows which copies lost nothing by it.
   */
  void writeSummary(Runnable writeResets) {
    int start = frame.length();
    writeResets.run();
    nextSummaryOffset = writtenBytes + (long) LOG_BYTES_PER_SUMMARY_BYTE * (frame.length() - start);
  }

  /** Returns the size of the open frame, which grows with every entry. */
  int getFrameLength() {
    return frame.length();
  }

  /** Runs {@code action} once the open frame, which must hold an entry, is durable. */
  void runWhenDurable(Runnable action) {
    waiters.add(new Waiter(nextTicket, action));
  }

  void flush() {
    if (frame.length() > 0) {
      writtenBytes += frame.length();
      host.writeLog(frame.toByteArray(), nextTicket++, syncsPosition);
      frame.truncate(0);
      syncsPosition = false;
    }
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  long getLastTicket() {
    return nextTicket - 1;
  }

  long getDurableTicket() {
    return durableTicket;
  }

  void onDurable(long ticket) {
    durableTicket = ticket;
    while (!waiters.isEmpty() && waiters.getFirst().ticket <= ticket) {
      waiters.removeFirst().action.run();
    }
  }

  private void startFrame() {
    if (frame.length() == 0) {
      frame.writeByte(FORMAT_VERSION);
    }
  }

  private void startEntry(int type, long copyId) {
    startFrame();
    frame.writeByte(type);
    frame.writeVarLong(copyId);
  }
}
