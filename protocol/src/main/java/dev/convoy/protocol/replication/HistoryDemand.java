package dev.convoy.protocol.replication;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.protocol.controller.leadership.PromotionLeases;
import dev.convoy.protocol.replication.message.Wire;
import java.util.HashMap;
import java.util.Map;

/**
 * The first positions from which others still need one copy's history, each {@link Long#MAX_VALUE}
 * if nobody does.
 *
 * @param isReady false while the copy is being replaced, or is a primary that has yet to win its
 *     election
 * @param copySeqNo for the connected copies of this cluster. One that returns later takes the
 *     stored commit.
 * @param leaseSeqNo for the followers that are connected, have a retention lease, or have had no
 *     chance to take one since a promotion
 */
public record HistoryDemand(boolean isReady, long copySeqNo, long leaseSeqNo) {
  static HistoryDemand compute(ShardCopy copy, ClusterInfo cluster) {
    long copySeqNo = Long.MAX_VALUE;
    Map<String, Long> followerSeqNos = new HashMap<>();
    for (Feed feed : copy.feeds) {
      if (feed.mode == Wire.Mode.FOLLOWER && feed.getAcknowledgedEnd() >= 0) {
        followerSeqNos.merge(feed.session.clusterUuid, feed.getAcknowledgedEnd(), Math::min);
      } else if (feed.mode != Wire.Mode.FOLLOWER && feed.term == copy.getPlacement().getTerm()) {
        copySeqNo = Math.min(copySeqNo, feed.getNeededSeqNo());
      }
    }
    // A former leader still has the leases of clusters that now follow its successor.
    for (RetentionLease lease : copy.getPlacement().getLeasesList()) {
      if (!copy.getIndex().hasFollow() && !isReplaced(cluster, lease.getClusterUuid())) {
        followerSeqNos.putIfAbsent(lease.getClusterUuid(), lease.getRetainedFrom());
      }
    }
    if (copy.getIndex().hasFollow()
        && !copy.freeze.hasFinalLog()
        && !copy.status.isPrefixOfUpstream(copy.getPlacement().getTerm(), cluster)) {
      // The log may have a tail, whose tombstones the leader needs to erase conflict entries.
      followerSeqNos.put(cluster.getUuid(), 0L);
    }
    return new HistoryDemand(
        isReady(copy),
        copySeqNo,
        PromotionLeases.retainsHistory(cluster, copy.getIndex())
            ? 0
            : followerSeqNos.values().stream().reduce(Long.MAX_VALUE, Math::min));
  }

  /** Returns whether a member has exchanged {@code uuid} for another one, as after a restore. */
  private static boolean isReplaced(ClusterInfo cluster, String uuid) {
    return cluster.getLeadership().getMembersMap().values().stream()
        .filter(member -> member.hasBoot() && member.getFirstUuid().equals(uuid))
        .anyMatch(member -> !member.getBoot().getClusterUuid().equals(uuid));
  }

  /** A rebuilt follower primary stays stale until it is active, which may need its upload. */
  private static boolean isReady(ShardCopy copy) {
    if (copy.intake.isRebuilding()) {
      return false;
    }
    return (copy.getRole() instanceof CopyRole.Passive || copy.status.isActivePrimary())
        ? !copy.status.isStale()
        : copy.isElected();
  }
}
