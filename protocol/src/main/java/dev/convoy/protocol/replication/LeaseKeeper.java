package dev.convoy.protocol.replication;

import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.replication.message.Wire;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps a shard's retention leases in step with its follower feeds.
 *
 * <p>An open feed renews its lease implicitly. The replicated lease changes only when a follower
 * arrives or leaves, or when the stored commit changes. The controller ends an idle lease. A
 * follower that has the final log of a frozen shard needs no feed, and keeps its lease.
 */
final class LeaseKeeper {
  private long lastCommitEnd;

  /** The followers that have left with the final log, until their leases record that. */
  private List<String> finishedFollowers = List.of();

  void onFeedClosed(ShardCopy copy, Feed feed) {
    if (copy.freeze.hasFinalLog() && feed.getAcknowledgedEnd() == copy.log.getEnd()) {
      finishedFollowers =
          Stream.concat(finishedFollowers.stream(), Stream.of(feed.session.clusterUuid))
              .distinct()
              .toList();
    }
  }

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
    long finalEnd = copy.freeze.hasFinalLog() ? copy.log.getEnd() : -1;
    finishedFollowers =
        finishedFollowers.stream()
            .filter(
                uuid ->
                    finalEnd >= 0
                        && placement.getLeasesList().stream()
                            .noneMatch(
                                lease ->
                                    lease.getClusterUuid().equals(uuid)
                                        && lease.getRetainedFrom() == finalEnd
                                        && lease.getIdleSinceMillis() == 0))
            .toList();
    finishedFollowers.forEach(uuid -> followerEnds.putIfAbsent(uuid, finalEnd));
    commitChanged |= !finishedFollowers.isEmpty();
    List<RetentionLease> leases = new ArrayList<>();
    for (RetentionLease lease : placement.getLeasesList()) {
      Long end = followerEnds.get(lease.getClusterUuid());
      long idleSinceMillis = lease.getIdleSinceMillis();
      if (end != null) {
        if (idleSinceMillis == 0 && !commitChanged && lease.getRetainedFrom() <= end) {
          followerEnds.remove(lease.getClusterUuid());
          leases.add(lease);
        }
      } else if (lease.getRetainedFrom() == finalEnd) {
        leases.add(lease.toBuilder().clearIdleSinceMillis().clearIdleSinceRunningMillis().build());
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
