package dev.convoy.protocol.failover;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.FailoverMessage;
import dev.convoy.protocol.controller.leadership.Boots;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Makes the leader of a group yield if its data nodes can take no write, and those of another
 * member can. It yields by requesting no lease, so the members replace it as they would a dark
 * leader. That needs neither a commit nor an answer from a data node.
 */
final class WriteAbility {
  /** Outlasts the restart of a node and the election of new primaries. */
  private static final long FAILURE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A new controller has surveyed its nodes by then. */
  private static final long MIN_ABLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** If no member is elected, the leader needs a lease again for an operator's repairs. */
  private static final long YIELD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(40);

  /** Doubles with each yield, so that a load which stalls every leader soon stops moving. */
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(16);
  private static final long BACKOFF_RESET_NANOS = TimeUnit.HOURS.toNanos(1);

  private final Set<String> ableSuccessors = new HashSet<>();
  private boolean canWrite = true;
  private boolean awaitsCommit;
  private long changedAtNanos;
  private boolean isYielding;
  private long yieldedAtNanos;
  private long backoffNanos;

  WriteAbility(long nowNanos) {
    changedAtNanos = nowNanos;
    yieldedAtNanos = nowNanos;
  }

  void recordCheck(boolean canWrite, boolean awaitsCommit, long nowNanos) {
    this.awaitsCommit = awaitsCommit;
    if (canWrite != this.canWrite) {
      this.canWrite = canWrite;
      changedAtNanos = nowNanos;
    }
  }

  void recordResponse(FailoverMessage response) {
    if (response.getIsAbleSuccessor()) {
      ableSuccessors.add(response.getCluster());
    } else {
      ableSuccessors.remove(response.getCluster());
    }
  }

  boolean canWrite() {
    return canWrite;
  }

  /** Returns whether this cluster has yielded too recently to ask for the leadership again. */
  boolean isBackingOff(long nowNanos) {
    return nowNanos - yieldedAtNanos < backoffNanos;
  }

  /** Returns whether the leader may yield to {@code cluster}, which is this one. */
  boolean isAbleSuccessor(ClusterInfo cluster, long nowNanos) {
    return canWrite
        && nowNanos - changedAtNanos >= MIN_ABLE_NANOS
        && !isBackingOff(nowNanos)
        && cluster.getFailover().getGroupConfirmed()
        && !Boots.isWaiting(cluster);
  }

  /** Returns whether this cluster leads, and must let its lease expire. */
  boolean isYielding() {
    return isYielding;
  }

  /** A yield outlasts the successor's silence, since one renewal would restart the whole wait. */
  void tick(ClusterInfo cluster, Peers peers, long nowNanos) {
    if (canWrite || !Leadership.isLeader(cluster) || !Leadership.hasGroup(cluster)) {
      isYielding = false;
    } else if (isYielding) {
      if (nowNanos - yieldedAtNanos >= YIELD_TIMEOUT_NANOS) {
        isYielding = false;
        changedAtNanos = nowNanos;
      }
    } else if (nowNanos - changedAtNanos >= FAILURE_TIMEOUT_NANOS
        && hasElectableSuccessor(cluster, peers)) {
      isYielding = true;
      backoffNanos =
          nowNanos - yieldedAtNanos >= BACKOFF_RESET_NANOS
              ? MIN_BACKOFF_NANOS
              : Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
      yieldedAtNanos = nowNanos;
    }
  }

  private boolean hasElectableSuccessor(ClusterInfo cluster, Peers peers) {
    List<String> reachable =
        Members.listGrantors(cluster).stream().filter(peers::hasAnsweredLastRequest).toList();
    // The leader's own vote needs a commit.
    int voteCount = reachable.size() + (awaitsCommit ? 0 : 1);
    return voteCount > cluster.getFailover().getGroupCount() / 2
        && reachable.stream().anyMatch(ableSuccessors::contains);
  }
}
