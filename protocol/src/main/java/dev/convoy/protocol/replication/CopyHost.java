package dev.convoy.protocol.replication;

import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The index behind one copy. No method blocks or reenters the {@link ReplicationNode}; results
 * arrive later on its thread.
 */
public interface CopyHost {
  /**
   * Identifies this copy in the write-ahead log. It is higher than that of every earlier copy on
   * the node, so the entries of a replaced copy are never replayed into its successor.
   */
  long getCopyId();

  /** Returns the same instance on every call. */
  CopyStatus getStatus();

  long getAppliedEnd();

  /** Returns the end of what the copy's own files hold durably. */
  long getFlushedEnd();

  /** Returns the compaction point, at least as of the last completed {@link #readHistory}. */
  long getHistoryStart();

  /** Returns whether this copy can be left out of {@link ReplicationNode#listActiveShards}. */
  boolean isIdle();

  /** Queues the next records, which are committed and locally durable. */
  void apply(RecordBatch batch);

  /** Reads applied records. The slice is null if no record starts at {@code fromSeqNo}. */
  void readHistory(long fromSeqNo, int maxBytes, Consumer<@Nullable HistorySlice> callback);

  /** This copy is the leader's active primary: {@link ReplicationNode#append} may be called. */
  void startWrites(long term, long logEnd);

  /** Ends {@link #startWrites}. Unacknowledged records may or may not survive. */
  void stopWrites();

  /** Between {@link #startWrites} and {@link #stopWrites}: a majority has fsynced up to here. */
  void acknowledgeWrites(long committedEnd);

  /**
   * Repeats at each tick before the next {@link #acknowledgeWrites}: records have waited for {@code
   * delay}, and more of them would only fill the heap.
   */
  void onCommitStalled(Duration delay);

  /** Deletes this copy's data: it was replaced, or the placement no longer lists it. */
  void delete();
}
