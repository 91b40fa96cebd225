package dev.convoy.protocol.replication;

import dev.convoy.model.proto.RetentionLease;
import java.util.HashMap;
import java.util.Map;

/**
 * The first positions from which others still need one copy's history, each {@link Long#MAX_VALUE}
 * if nobody does.
 *
 * @param isElected whether the copy has won the election of its term
 * @param copySeqNo for the connected copies of this cluster. One that returns later takes the
 *     stored commit.
 * @param leaseSeqNo for the followers that are connected or have a retention lease
 */
public record HistoryDemand(boolean isElected, long copySeqNo, long leaseSeqNo) {
  static HistoryDemand compute(ShardCopy copy) {
    long copySeqNo = Long.MAX_VALUE;
    Map<String, Long> followerSeqNos = new HashMap<>();
    for (Feed feed : copy.feeds) {
      if (feed.mode == Wire.Mode.FOLLOWER && feed.getAcknowledgedEnd() >= 0) {
        followerSeqNos.merge(feed.session.clusterUuid, feed.getAcknowledgedEnd(), Math::min);
      } else if (feed.mode != Wire.Mode.FOLLOWER && feed.term == copy.getPlacement().getTerm()) {
        copySeqNo = Math.min(copySeqNo, feed.getNeededSeqNo());
      }
    }
    for (RetentionLease lease : copy.getPlacement().getLeasesList()) {
      followerSeqNos.putIfAbsent(lease.getClusterUuid(), lease.getRetainedFrom());
    }
    return new HistoryDemand(
        copy.isElected(),
        copySeqNo,
        followerSeqNos.values().stream().reduce(Long.MAX_VALUE, Math::min));
  }
}
