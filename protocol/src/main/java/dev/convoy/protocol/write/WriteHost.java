package dev.convoy.protocol.write;

import dev.convoy.model.ClusterState;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.protocol.request.LeaseGrant;
import dev.convoy.protocol.request.LeaseRenewer;
import dev.convoy.protocol.request.RequestLeases;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link BulkWrite} needs from its node. No method blocks. The host runs the callbacks of
 * one request one at a time, and never inside the call that registers them.
 */
public interface WriteHost extends LeaseRenewer.Sender {
  ClusterState getState();

  long getNowNanos();

  RequestLeases getLeases();

  /** Returns the lease of a request that a follower has forwarded, or else null. */
  default @Nullable LeaseGrant getCallerLease() {
    return null;
  }

  /** Returns whether waiting for this cluster to acknowledge a write is futile. */
  boolean isWriteLeaseLost();

  int drawRandomInt();

  /** Returns the parser of the timestamp that an item would have in {@code index}. */
  Function<WriteItem, OptionalLong> getTimestampParser(IndexInfo index);

  /**
   * Sends {@code writes} to their primaries on {@code node}. {@code callback} gets one response per
   * write, at most once. A lost connection is reported as {@link ShardWriteResponse.Retry}. The
   * clock reading in the answer of another node goes to {@link #getLeases} first.
   */
  void sendWrites(
      NodeInfo node,
      List<ShardWrite> writes,
      Duration timeout,
      Consumer<List<ShardWriteResponse>> callback);

  void scheduleTask(Duration delay, Runnable task);
}
