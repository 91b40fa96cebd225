package dev.convoy.protocol.replication;

import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.message.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a shard's retention leases in step with its follower feeds.
 *
 * <p>An open feed renews its lease implicitly. The replicated lease changes only when a follower
 * arrives or leaves, or when the stored commit changes. The controller ends an idle lease.
 */
final class LeaseKeeper {
  private long lastCommitEnd;

  static boolean isRetained(ShardPlacement placement, String clusterUuid, long seqNo) {
    return placement.getLeasesList().stream()
        .anyMatch(
            lease ->
                lease.getClusterUuid().equals(clusterUuid) && lease.getRetainedFrom() <= seqNo);
  }

  /** Returns the leases that the placement should hold, ordered by cluster UUID. */
  List<RetentionLease> computeLeases(ShardCopy copy, ReplicationHost host) {
    ShardPlacement placement = copy.getPlacement();
    boolean commitChanged = placement.getCommit().getEnd() != lastCommitEnd;
    lastCommitEnd = placement.getCommit().getEnd();
    Map<String, Long> followerEnds = new HashMap<>();
    for (Feed feed : copy.feeds) {
      if (feed.mode == Wire.Mode.FOLLOWER && feed.getAcknowledgedEnd() >= 0) {
        followerEnds.merge(feed.session.clusterUuid, feed.getAcknowledgedEnd(), Math::min);
      }
    }
    List<RetentionLease> leases = new ArrayList<>();
    for (RetentionLease lease : placement.getLeasesList()) {
      Long end = followerEnds.get(lease.getClusterUuid());
      long idleSinceMillis = lease.getIdleSinceMillis();
      if (end != null) {
        if (idleSinceMillis == 0 && !commitChanged && lease.getRetainedFrom() <= end) {
          followerEnds.remove(lease.getClusterUuid());
          leases.add(lease);
        }
      } else if (idleSinceMillis == 0) {
        leases.add(lease.toBuilder().setIdleSinceMillis(host.getWallTimeMillis()).build());
      } else {
        leases.add(lease);
      }
    }
    followerEnds.forEach(
        (uuid, end) ->
            leases.add(
                RetentionLease.newBuilder().setClusterUuid(uuid).setRetainedFrom(end).build()));
    leases.sort(Comparator.comparing(RetentionLease::getClusterUuid));
    return leases;
  }
}
