package dev.convoy.protocol.controller.lifecycle;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.placement.ShardExpiry;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.stream.Stream;

/**
 * Delays the expiry of a generation whose writes a possible successor may lack. That cluster can
 * take over and extend the policy, and then needs the tail. {@link RetainedDeletions} keeps the
 * copies of every other deleted index.
 */
public final class UnreplicatedGenerations {
  private UnreplicatedGenerations() {}

  /**
   * Returns whether retention must keep {@code index} for now.
   *
   * @param overdueMillis the running time since {@code index} reached its policy's age
   */
  static boolean shouldDelayExpiry(Transaction transaction, IndexInfo index, long overdueMillis) {
    ClusterInfo cluster = transaction.getCluster();
    StreamInfo stream = transaction.getState().streams().get(index.getStream());
    return stream != null
        && Leadership.isLeader(cluster)
        && overdueMillis < ShardExpiry.getLeasePeriodMillis(index)
        && RetainedDeletions.listPossibleSuccessors(cluster).stream()
            .anyMatch(member -> mayLackWrites(transaction, member, stream, index))
        && !hasLowDisk(transaction);
  }

  /**
   * Returns whether a possible successor still fetches {@code index} and may lack some of its
   * writes. Its link may have failed a moment ago.
   */
  public static boolean hasLaggingFollower(Transaction transaction, IndexInfo index) {
    return RetainedDeletions.listPossibleSuccessors(transaction.getCluster()).stream()
        .flatMap(member -> streamLaggingLeases(transaction, member, index))
        .anyMatch(lease -> lease.getIdleSinceMillis() == 0);
  }

  /**
   * A lease becomes idle only after a timeout, so a follower that has not mirrored the rollover
   * counts as disconnected too.
   */
  private static boolean mayLackWrites(
      Transaction transaction, String member, StreamInfo stream, IndexInfo index) {
    List<Long> uuids = stream.getIndexUuidsList();
    IndexInfo nextGeneration = transaction.getIndex(uuids.get(uuids.indexOf(index.getUuid()) + 1));
    boolean hasMirroredRollover = transaction.isMirroredBy(member, nextGeneration.getOrigin());
    return streamLaggingLeases(transaction, member, index)
        .anyMatch(lease -> lease.getIdleSinceMillis() != 0 || !hasMirroredRollover);
  }

  /** Returns the leases of {@code member} that are not known to have reached their shard's end. */
  private static Stream<RetentionLease> streamLaggingLeases(
      Transaction transaction, String member, IndexInfo index) {
    String clusterUuid =
        Members.getMember(transaction.getCluster(), member).getBoot().getClusterUuid();
    return transaction.listShards(index).stream()
        .flatMap(
            shard -> {
              ShardSample sample = transaction.getSamples().getSample(shard.getKey());
              return shard.getLeasesList().stream()
                  .filter(lease -> lease.getClusterUuid().equals(clusterUuid))
                  .filter(lease -> !sample.hasKey() || lease.getRetainedFrom() < sample.getEnd());
            });
  }

  /** Retention resumes before a disk is full, which would stop writes. */
  private static boolean hasLowDisk(Transaction transaction) {
    return transaction.getState().nodes().values().stream()
        .anyMatch(node -> node.getAlive() && node.getDiskLevel() != NodeInfo.DiskLevel.NORMAL);
  }
}
