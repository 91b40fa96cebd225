package dev.convoy.protocol.replication;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardReport;
import java.util.List;

/**
 * The clock and node-wide effects of a {@link ReplicationNode}. No method blocks or reenters it.
 */
public interface ReplicationHost {
  /** Returns monotonic time. */
  long getNanoTime();

  /** Returns wall time, which only decides when an idle retention lease expires. */
  long getWallTimeMillis();

  /** Sends a frame, which may be lost, delayed, duplicated or reordered. */
  void send(String address, boolean crossCluster, byte[] frame);

  /** Appends one atomic frame to the log; answered by {@link ReplicationNode#onDurable}. */
  void writeLog(byte[] frame, long ticket);

  /** Submits reports to the controller. They are repeated for as long as they are needed. */
  void report(List<ShardReport> reports);

  /** Creates an empty copy. */
  CopyHost createCopy(ShardId shardId);

  boolean hasWriteLease();

  /** Returns whether received history is piling up, so that sources should slow down. */
  boolean isCongested();

  /** Returns the {@code index.retention_lease.period} of {@code index}. */
  long getLeasePeriodMillis(IndexInfo index);
}
