package dev.convoy.protocol.controller;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.EpochRecord;
import dev.convoy.model.proto.IndexInfo;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a follower with a restricted certificate may discard. No leader takes its tails, so it keeps
 * them only until an operator has accepted the loss of their epoch.
 */
public final class AbandonedTails {
  private AbandonedTails() {}

  /** Returns the epochs of which {@code cluster} need not keep what its leader lacks. */
  public static Set<Long> listEpochs(ClusterInfo cluster) {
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

  /** Removes the indices that no leader has listed since such an epoch. Call it after mirroring. */
  static void removeIndices(Transaction transaction) {
    Set<Long> epochs = listEpochs(transaction.getCluster());
    if (epochs.isEmpty()) {
      return;
    }
    for (IndexInfo index : transaction.getState().indices().values()) {
      if (index.hasFollow() && epochs.contains(index.getFollow().getListedEpoch())) {
        transaction.removeIndex(index);
        IndexMerges.removeFromTarget(transaction, index);
        Streams.pruneIndices(transaction, index.getStream());
      }
    }
  }
}
