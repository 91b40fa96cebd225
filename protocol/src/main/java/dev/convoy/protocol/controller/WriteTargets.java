package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.util.function.Predicate;

/** Tells whether any shard that new documents go to can take them. */
public final class WriteTargets {
  private WriteTargets() {}

  /**
   * Returns true also if there is no index, since a write then creates one. It stops at the first
   * shard that qualifies.
   *
   * @param requiresSample whether the primary must have been sampled in its term, which shows that
   *     it has won its election
   */
  public static boolean hasWritableShard(Transaction transaction, boolean requiresSample) {
    ClusterState state = transaction.getState();
    Predicate<IndexInfo> isWritable =
        index ->
            transaction.listShards(index).stream()
                .anyMatch(shard -> isWritable(transaction, shard, requiresSample));
    return state.indices().isEmpty()
        || state.streams().values().stream().map(transaction::getWriteIndex).anyMatch(isWritable)
        || state.indices().values().stream()
            .filter(index -> index.getStream().isEmpty())
            .anyMatch(isWritable);
  }

  private static boolean isWritable(
      Transaction transaction, ShardPlacement shard, boolean requiresSample) {
    NodeInfo primary = transaction.getState().nodes().get(shard.getPrimary());
    return primary != null
        && primary.getAlive()
        && primary.getDiskLevel() != NodeInfo.DiskLevel.FULL
        && transaction.getTopology().hasLiveMajority(shard.getVotersList())
        && (!requiresSample
            || transaction.getSamples().getSample(shard.getKey()).getTerm() == shard.getTerm());
  }
}
