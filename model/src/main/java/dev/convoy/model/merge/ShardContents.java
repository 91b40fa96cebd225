package dev.convoy.model.merge;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.LogLineage;
import dev.convoy.model.proto.TimeRangeSet;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a merge reads from one copy's applied log, which may grow between calls. */
public interface ShardContents {
  /** Returns the lineage of exactly the applied records. Loads no idle shard. */
  LogLineage getLineage() throws IOException;

  /**
   * Returns whole records from {@code fromSeqNo} on: at least one, then no more than {@code
   * maxBytes}. At the applied end the batch is empty and the digest is the copy's current one.
   * Returns null if no record starts at {@code fromSeqNo}.
   */
  @Nullable HistorySlice readHistory(long fromSeqNo, int maxBytes) throws IOException;

  /** Returns the compaction point, below which {@link #readHistory} returns null. */
  long getHistoryStart() throws IOException;

  /** Returns the current records. Indexes no field but the id. */
  RecordSnapshot acquireRecords() throws IOException;

  /**
   * Summarizes the timestamps that {@code excluded} does not contain. Deleted events count too,
   * because a tombstone must be found when a tail brings another copy of its event.
   */
  TimeRangeSet scanTimeRanges(TimeRangeSet excluded) throws IOException;

  /** Returns whether the log has a prefix with this {@code end} and {@code digest}. */
  default boolean hasPrefix(long end, long digest) throws IOException {
    HistorySlice slice = readHistory(end, 0);
    return slice != null && slice.digestBefore() == digest;
  }

  /** Like {@link #readHistory}, for a {@code fromSeqNo} that must be a record boundary. */
  default HistorySlice readPage(long fromSeqNo, int maxBytes) throws IOException {
    HistorySlice slice = readHistory(fromSeqNo, maxBytes);
    if (slice == null && fromSeqNo < getHistoryStart()) {
      throw ConvoyException.shardUnavailable("the history at seqNo " + fromSeqNo + " is compacted");
    }
    if (slice == null) {
      throw new IllegalStateException("no record starts at seqNo " + fromSeqNo);
    }
    return slice;
  }
}
