package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.model.proto.ShardSurvey;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.TailSources;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of a switchover. It stops writes, and may then vote before its lease expires,
 * once no primary can still acknowledge one. It resumes writes if the successor falls silent.
 */
final class WriteFence {
  private static final long SUCCESSOR_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private long version;
  private long startNanos;
  private long requestedAtNanos;
  private long completionId;
  private boolean confirmed;
  private @Nullable ShardSurvey finalEnds;

  WriteFence() {}

  /** Returns the state version for which {@link #recordSurvey} needs a survey, or 0. */
  long getUnconfirmedVersion() {
    return finalEnds == null ? version : 0;
  }

  /**
   * Once every primary or every node has state {@code fenceVersion}, none can acknowledge a write.
   */
  void recordSurvey(long fenceVersion, EndSurvey.Result result) {
    if (fenceVersion == version && (result.coversAllShards() || result.coversAllNodes())) {
      confirmed = true;
      finalEnds = result.coversAllShards() ? result.toSurvey() : null;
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
    // The successor can catch up only after its own tail is merged, and the fence stops merges.
    if (TailSources.isPending(transaction, request.getCluster()) && !request.getForced()) {
      return;
    }
    beginIfAbsent(transaction, request.getCluster());
    FailoverInfo failover = transaction.getCluster().getFailover();
    if (failover.getSwitchoverTarget().equals(request.getCluster())) {
      trackVersion(transaction.getCluster(), nowNanos);
      requestedAtNanos = nowNanos;
      if (finalEnds != null && request.getSwitchoverVersion() != version) {
        response.setFinalEnds(finalEnds);
      }
    }
  }

  /**
   * Stops writes before this leader succeeds itself, and returns whether they have stopped. A node
   * that is cut off from its controller would otherwise acknowledge in the old epoch after the new
   * one has begun, and that write would order before earlier ones. Repeat the call to keep the
   * fence.
   */
  boolean tryStopWrites(Transaction transaction, long nowNanos) {
    beginIfAbsent(transaction, transaction.getCluster().getName());
    trackVersion(transaction.getCluster(), nowNanos);
    requestedAtNanos = nowNanos;
    return haveWritesStopped(nowNanos);
  }

  void tick(Transaction transaction, long nowNanos) {
    trackVersion(transaction.getCluster(), nowNanos);
    if (version != 0 && nowNanos - requestedAtNanos > SUCCESSOR_TIMEOUT_NANOS) {
      transaction.updateCluster(
          cluster -> cluster.getFailoverBuilder().clearSwitchoverTarget().clearSwitchoverVersion());
    }
  }

  /**
   * Returns whether writes have stopped, and the sender of {@code voteRequest} holds all of them.
   */
  boolean mayReleaseLease(ClusterInfo cluster, FailoverMessage voteRequest, long nowNanos) {
    trackVersion(cluster, nowNanos);
    boolean isDrained = voteRequest.getSwitchoverVersion() == version || voteRequest.getForced();
    return cluster.getFailover().getSwitchoverTarget().equals(voteRequest.getCluster())
        && isDrained
        && haveWritesStopped(nowNanos);
  }

  /** Returns the leader's completion id if the final ends were read under it, and otherwise 0. */
  long getUnchangedCompletionId(ClusterInfo cluster) {
    return completionId == Completeness.getCompletionId(cluster) ? completionId : 0;
  }

  private static void beginIfAbsent(Transaction transaction, String successor) {
    if (transaction.getCluster().getFailover().getSwitchoverTarget().isEmpty()) {
      transaction.updateCluster(
          cluster ->
              cluster
                  .getFailoverBuilder()
                  .setSwitchoverTarget(successor)
                  .setSwitchoverVersion(transaction.getPendingVersion()));
    }
  }

  /** Nodes get no lease while the fence stands, so a full lease duration confirms it too. */
  private boolean haveWritesStopped(long nowNanos) {
    return confirmed || nowNanos - startNanos >= WriteLease.DURATION_NANOS;
  }

  private void trackVersion(ClusterInfo cluster, long nowNanos) {
    FailoverInfo failover = cluster.getFailover();
    if (failover.getSwitchoverVersion() != version) {
      version = failover.getSwitchoverVersion();
      startNanos = nowNanos;
      requestedAtNanos = nowNanos;
      completionId = Completeness.getCompletionId(cluster);
      confirmed = false;
      finalEnds = null;
    }
  }
}
