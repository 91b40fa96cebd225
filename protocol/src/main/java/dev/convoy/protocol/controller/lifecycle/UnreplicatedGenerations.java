package dev.convoy.protocol.controller.lifecycle;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.leadership.PromotionLeases;
import dev.convoy.protocol.controller.merge.RetainedDeletions;
import dev.convoy.protocol.controller.state.ShardLeases;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delays the expiry of a generation whose writes a possible successor may lack. That cluster can
 * take over and extend the policy, and then needs the tail. {@link RetainedDeletions} keeps the
 * copies of every other deleted index.
 *
 * <p>A missing lease is no evidence that a member holds a shard; see {@link PromotionLeases}.
 */
public final class UnreplicatedGenerations {
  /** The state of a member that may lack some writes of a shard. */
  private enum Lag {
    FETCHING,
    IDLE
  }

  private UnreplicatedGenerations() {}

  /**
   * Returns whether retention must keep {@code index} for now.
   *
   * @param overdueMillis the running time since {@code index} reached its policy's age
   */
  static boolean shouldDelayExpiry(Transaction transaction, IndexInfo index, long overdueMillis) {
    ClusterInfo cluster = transaction.getCluster();
    return transaction.getState().streams().containsKey(index.getStream())
        && Leadership.isLeader(cluster)
        && overdueMillis < ShardLeases.getLeasePeriodMillis(index)
        && RetainedDeletions.listPossibleSuccessors(cluster).stream()
            .anyMatch(member -> mayLackWrites(transaction, member, index))
        // Retention resumes before a disk is full, which would stop writes.
        && !transaction.getTopology().hasLowDisk();
  }

  /**
   * Returns whether a possible successor still fetches {@code index} and may lack some of its
   * writes. Its link may have failed a moment ago.
   */
  public static boolean hasLaggingFollower(Transaction transaction, IndexInfo index) {
    return RetainedDeletions.listPossibleSuccessors(transaction.getCluster()).stream()
        .flatMap(member -> streamLags(transaction, member, index))
        .anyMatch(lag -> lag == Lag.FETCHING);
  }

  /**
   * A lease becomes idle only after a timeout, so a follower that has not mirrored the rollover
   * counts as disconnected too.
   */
  private static boolean mayLackWrites(Transaction transaction, String member, IndexInfo index) {
    boolean hasMirroredRollover = hasMirroredRollover(transaction, member, index);
    return streamLags(transaction, member, index)
        .anyMatch(lag -> lag == Lag.IDLE || !hasMirroredRollover);
  }

  private static boolean hasMirroredRollover(
      Transaction transaction, String member, IndexInfo index) {
    List<Long> uuids =
        requireNonNull(transaction.getState().streams().get(index.getStream())).getIndexUuidsList();
    IndexInfo nextGeneration = transaction.getIndex(uuids.get(uuids.indexOf(index.getUuid()) + 1));
    return transaction.isMirroredBy(member, nextGeneration.getOrigin());
  }

  /** Has an element for each shard of {@code index} that {@code member} is not known to hold. */
  private static Stream<Lag> streamLags(Transaction transaction, String member, IndexInfo index) {
    return transaction.listShards(index).stream()
        .flatMap(shard -> Stream.ofNullable(findLag(transaction, member, index, shard)));
  }

  /** Returns null if {@code member} holds {@code shard}, or its lease has expired. */
  private static @Nullable Lag findLag(
      Transaction transaction, String member, IndexInfo index, ShardPlacement shard) {
    ClusterInfo cluster = transaction.getCluster();
    String clusterUuid = Members.getMember(cluster, member).getBoot().getClusterUuid();
    ShardSample sample = transaction.getSamples().getSample(shard.getKey());
    long end = sample.hasKey() ? sample.getEnd() : Long.MAX_VALUE;
    for (RetentionLease lease : shard.getLeasesList()) {
      if (lease.getClusterUuid().equals(clusterUuid)) {
        if (lease.getRetainedFrom() >= end) {
          return null;
        }
        return lease.getIdleSinceMillis() == 0 ? Lag.FETCHING : Lag.IDLE;
      }
    }
    if (end == 0
        || !PromotionLeases.isMissingLeaseValid(transaction, index)
        || PromotionLeases.isHeldByPredecessor(cluster, member, index, sample)) {
      return null;
    }
    // A connected member may be about to subscribe. It may also skip the stream, or have frozen it.
    return !PromotionLeases.isAbsent(cluster, member)
            && hasMirroredRollover(transaction, member, index)
        ? Lag.FETCHING
        : Lag.IDLE;
  }
}
