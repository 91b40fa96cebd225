package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.protocol.controller.Leadership;
import dev.convoy.protocol.controller.Transaction;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of a switchover. It stops writes, and may then vote before its lease expires,
 * once no primary can still acknowledge one. It resumes writes if the successor falls silent.
 */
public final class WriteFence {
  private static final long SUCCESSOR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private long version;
  private long startNanos;
  private long requestedAtNanos;
  private boolean confirmed;
  private @Nullable ShardSurvey finalEnds;

  WriteFence() {}

  /** Returns the state version that the caller must confirm with {@link #confirm}, or 0. */
  public long getUnconfirmedVersion() {
    return finalEnds == null ? version : 0;
  }

  /**
   * Records that no node that lacks state {@code fenceVersion} can commit a write.
   *
   * @param ends the committed end of every shard since then, or null if some are unknown
   */
  public void confirm(long fenceVersion, @Nullable ShardSurvey ends) {
    if (fenceVersion == version) {
      confirmed = true;
      finalEnds = ends;
    }
  }

  void handleRequest(
      Transaction transaction,
      FailoverMessage request,
      FailoverMessage.Builder response,
      long nowNanos) {
    ClusterInfo current = transaction.getCluster();
    if (!Leadership.isLeader(current)
        || request.getEpoch() != current.getEpoch()
        || !LeaderDiscovery.hasSameMembers(current, request)) {
      return;
    }
    if (transaction.getCluster().getFailover().getSwitchoverTarget().isEmpty()) {
      transaction.updateCluster(
          cluster ->
              cluster
                  .getFailoverBuilder()
                  .setSwitchoverTarget(request.getCluster())
                  .setSwitchoverVersion(transaction.getPendingVersion()));
    }
    FailoverInfo failover = transaction.getCluster().getFailover();
    if (failover.getSwitchoverTarget().equals(request.getCluster())) {
      trackVersion(failover, nowNanos);
      requestedAtNanos = nowNanos;
      if (finalEnds != null && request.getSwitchoverVersion() != version) {
        response.setFinalEnds(finalEnds);
      }
    }
  }

  void tick(Transaction transaction, long nowNanos) {
    trackVersion(transaction.getCluster().getFailover(), nowNanos);
    if (version != 0 && nowNanos - requestedAtNanos > SUCCESSOR_TIMEOUT_NANOS) {
      transaction.updateCluster(
          cluster -> cluster.getFailoverBuilder().clearSwitchoverTarget().clearSwitchoverVersion());
    }
  }

  /** Nodes get no lease while the fence stands, so a full lease duration confirms it too. */
  boolean isConfirmedFor(FailoverInfo failover, String successor, long nowNanos) {
    trackVersion(failover, nowNanos);
    return failover.getSwitchoverTarget().equals(successor)
        && (confirmed || nowNanos - startNanos >= WriteLease.DURATION_NANOS);
  }

  private void trackVersion(FailoverInfo failover, long nowNanos) {
    if (failover.getSwitchoverVersion() != version) {
      version = failover.getSwitchoverVersion();
      startNanos = nowNanos;
      requestedAtNanos = nowNanos;
      confirmed = false;
      finalEnds = null;
    }
  }
}
