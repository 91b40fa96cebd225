package dev.convoy.protocol.controller.following;

import dev.convoy.model.AbandonedBranches;
import dev.convoy.model.Branch;
import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.IndexOrigin;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.IndexMerges;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/**
 * What a follower with a restricted certificate may discard. No leader takes its tails, so they can
 * be the only copy of acknowledged writes. It keeps them until the leader awaits nothing more, and
 * their loss has then been accepted on the follower itself.
 */
public final class AbandonedTails {
  private AbandonedTails() {}

  /** Returns the epochs of which {@code cluster} need not keep what its leader lacks. */
  public static Set<Long> listEpochs(ClusterInfo cluster) {
    return listLostEpochs(cluster).stream()
        .filter(epoch -> epoch <= cluster.getCatalog().getMaxDiscardableEpoch())
        .collect(Collectors.toUnmodifiableSet());
  }

  /**
   * Returns the branches of which {@code cluster} need not keep what its leader lacks. Each repair
   * or restore of the leader begins a branch, so an earlier consent does not cover its loss.
   */
  public static AbandonedBranches getBranches(ClusterInfo cluster) {
    IndexOrigin consent = cluster.getCatalog().getDiscardingBranch();
    return new AbandonedBranches(
        listEpochs(cluster),
        isLeaderFinal(cluster) && consent.equals(getLeaderBranch(cluster))
            ? new Branch(consent.getEpoch(), consent.getIncarnation())
            : Branch.NONE);
  }

  /** Returns the indices that the leader has given up, and that only this follower may hold. */
  public static List<IndexInfo> listKeptIndices(ClusterState state) {
    return isLeaderFinal(state.cluster())
        ? listFollowedIndices(state, epoch -> epoch != state.cluster().getEpoch())
        : List.of();
  }

  /**
   * Returns the leader of the restricted follower {@code cluster} if it was restored to below that
   * one's epoch, or else an empty string.
   */
  public static String getRestoredLeader(ClusterInfo cluster) {
    return cluster.getCatalog().getHasLimitedScope() && !Leadership.isLeader(cluster)
        ? cluster.getCatalog().getRestoredLeader()
        : "";
  }

  /** Handles {@code accept_loss} on a follower. It fails while the leader may recover writes. */
  public static void acceptLoss(Transaction transaction) {
    ClusterState state = transaction.getState();
    ClusterInfo current = state.cluster();
    if (!getRestoredLeader(current).isEmpty()) {
      // A log cannot return to a lower epoch, so this cluster starts again without its copies.
      Following.join(transaction, getRestoredLeader(current));
      removeIndices(transaction, listFollowedIndices(transaction.getState(), _ -> true));
      return;
    }
    if (!isLeaderFinal(current)) {
      throw Following.createWriteError(current, "_failover/accept_loss");
    }
    transaction.updateCluster(
        cluster ->
            cluster
                .getCatalogBuilder()
                .setMaxDiscardableEpoch(listLostEpochs(current).stream().reduce(0L, Math::max))
                .setDiscardingBranch(getLeaderBranch(current)));
    removeIndices(transaction, listKeptIndices(state));
  }

  private static void removeIndices(Transaction transaction, List<IndexInfo> indices) {
    for (IndexInfo index : indices) {
      transaction.removeIndex(index);
      IndexMerges.removeFromTarget(transaction, index);
      Streams.pruneIndices(transaction, index.getStream());
    }
  }

  /**
   * Returns whether the restricted {@code cluster} has the catalog of a leader that awaits no tail.
   */
  private static boolean isLeaderFinal(ClusterInfo cluster) {
    return cluster.getCatalog().getHasLimitedScope()
        && !Leadership.isLeader(cluster)
        && cluster.getCatalog().getAppliedEpoch() == cluster.getEpoch()
        && !Completeness.mayLackWrites(cluster)
        && EpochProofs.listUnproven(cluster).stream()
            .allMatch(record -> EpochProofs.isAccountedFor(cluster, record.getEpoch()));
  }

  private static IndexOrigin getLeaderBranch(ClusterInfo cluster) {
    return IndexOrigin.newBuilder()
        .setEpoch(cluster.getEpoch())
        .setIncarnation(cluster.getIncarnation())
        .build();
  }

  /** Returns the epochs whose loss the leader of the restricted {@code cluster} has accepted. */
  private static Set<Long> listLostEpochs(ClusterInfo cluster) {
    if (!isLeaderFinal(cluster)) {
      return Set.of();
    }
    return cluster.getLeadership().getEpochsList().stream()
        .filter(record -> record.getOutcome() == EpochRecord.Outcome.LOSS_ACCEPTED)
        .map(EpochRecord::getEpoch)
        .filter(epoch -> epoch < cluster.getEpoch())
        .collect(Collectors.toUnmodifiableSet());
  }

  private static List<IndexInfo> listFollowedIndices(
      ClusterState state, LongPredicate isListedEpoch) {
    // The mirror unfreezes an index that the leader no longer lists, and so does a join.
    return state.unfrozenIndices().values().stream()
        .filter(
            index -> index.hasFollow() && isListedEpoch.test(index.getFollow().getListedEpoch()))
        .toList();
  }
}
