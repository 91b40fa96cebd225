package dev.convoy.protocol.replication;

import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.replication.log.LostLog;
import dev.convoy.protocol.replication.log.SavedLog;
import dev.convoy.protocol.replication.message.ReplicationEvent;
import dev.convoy.protocol.replication.message.SourceFrame;
import java.util.List;
import java.util.function.Consumer;

/**
 * The clock and node-wide effects of a {@link ReplicationNode}. No method blocks or reenters it.
 */
public interface ReplicationHost {
  /** Returns monotonic time. */
  long getNanoTime();

  /** Returns wall time, which dates idle retention leases and varies the ids of sessions. */
  long getWallTimeMillis();

  /** Sends a frame, which may be lost, delayed, duplicated or reordered. */
  void send(String address, boolean crossCluster, byte[] frame);

  /** Like {@link #send}, for a host that encodes records for the network. */
  default void sendFromSource(String address, boolean crossCluster, SourceFrame frame) {
    send(address, crossCluster, frame.bytes());
  }

  /**
   * Appends one atomic frame to the log; answered by {@link ReplicationNode#onDurable}.
   *
   * @param syncsPosition whether the disk must reveal damage to the frame even after a power loss,
   *     when it would otherwise look like an interrupted write
   */
  void writeLog(byte[] frame, long ticket, boolean syncsPosition);

  /** Submits reports to the controller. They are repeated for as long as they are needed. */
  void report(List<ShardReport> reports);

  /** Creates an empty copy, which has no files until it flushes. */
  CopyHost createCopy(ShardId shardId);

  /** Prepares to replace the current copy of {@code shardId}. */
  RebuildHost createRebuildHost(ShardId shardId);

  /**
   * Stops a copy, and atomically moves its files and a {@link SavedLog} of its entries from {@code
   * flushedEnd} on, including those of the next {@link ReplicationNode#flush}, out of use. Retries
   * until that is durable. {@code callback} then gets a bound on all the logs that the disk records
   * as lost for the shard.
   */
  void setAside(ShardId shardId, long copyId, long flushedEnd, Consumer<LostLog> callback);

  /**
   * Deletes all that was set aside for {@code shardId}, before any later {@link #setAside} of it.
   */
  void deleteSetAside(ShardId shardId);

  /**
   * Asks the node at {@code address}, which may be this one, for the records that {@link
   * RecordRequest#readRecords} yields there, or else those of the files that it has set aside. The
   * batch is empty if it has none. A request without an answer fails after a timeout.
   */
  void fetchCommittedRecords(
      String address, RecordRequest request, RebuildHost.Callback<RecordBatch> callback);

  /** Logs and counts an event. */
  void onEvent(ReplicationEvent event);

  /** Returns whether the disk is too full for more records from other nodes. */
  boolean isDiskFull();

  boolean hasWriteLease();

  /**
   * Returns a time before which {@link #getNanoTime} may have stood still, or {@link
   * CopyStatus#NEVER}.
   */
  default long getResumedAtNanos() {
    return CopyStatus.NEVER;
  }

  /** Returns whether received history is piling up, so that sources should slow down. */
  boolean isCongested();
}
