package dev.convoy.protocol.controller.following;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.merge.IndexMerges;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a follower with a restricted certificate may discard. No leader takes its tails, so they can
 * be the only copy of acknowledged writes. It keeps them until the loss of their epoch has been
 * accepted on the leader, and then on the follower itself.
 */
public final class AbandonedTails {
  private AbandonedTails() {}

  /** Returns the epochs of which {@code cluster} need not keep what its leader lacks. */
  public static Set<Long> listEpochs(ClusterInfo cluster) {
    return listLostEpochs(cluster).stream()
        .filter(epoch -> epoch <= cluster.getCatalog().getMaxDiscardableEpoch())
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the indices that the leader has given up, and that only this follower may hold. */
  public static List<IndexInfo> listKeptIndices(ClusterState state) {
    return listUnlistedIndices(state, listLostEpochs(state.cluster()));
  }

  /** Handles {@code accept_loss} on a follower. It fails unless the leader has accepted a loss. */
  public static void acceptLoss(Transaction transaction) {
    ClusterInfo current = transaction.getCluster();
    Set<Long> epochs = listLostEpochs(current);
    if (epochs.isEmpty()) {
      throw Following.createWriteError(current, "_failover/accept_loss");
    }
    transaction.updateCluster(
        cluster -> cluster.getCatalogBuilder().setMaxDiscardableEpoch(Collections.max(epochs)));
    removeIndices(transaction);
  }

  /** Removes the indices that no leader has listed since one of {@link #listEpochs}. */
  static void removeIndices(Transaction transaction) {
    ClusterState state = transaction.getState();
    for (IndexInfo index : listUnlistedIndices(state, listEpochs(state.cluster()))) {
      transaction.removeIndex(index);
      IndexMerges.removeFromTarget(transaction, index);
      Streams.pruneIndices(transaction, index.getStream());
    }
  }

  /** Returns the epochs whose loss the leader of the restricted {@code cluster} has accepted. */
  private static Set<Long> listLostEpochs(ClusterInfo cluster) {
    if (!cluster.getCatalog().getHasLimitedScope()
        || Leadership.isLeader(cluster)
        || Completeness.mayLackWrites(cluster)) {
      return Set.of();
    }
    return cluster.getLeadership().getEpochsList().stream()
        .filter(record -> record.getOutcome() == EpochRecord.Outcome.LOSS_ACCEPTED)
        .map(EpochRecord::getEpoch)
        .filter(epoch -> epoch < cluster.getEpoch())
        .collect(Collectors.toUnmodifiableSet());
  }

  private static List<IndexInfo> listUnlistedIndices(ClusterState state, Set<Long> epochs) {
    return epochs.isEmpty()
        ? List.of()
        : state.indices().values().stream()
            .filter(
                index -> index.hasFollow() && epochs.contains(index.getFollow().getListedEpoch()))
            .toList();
  }
}
