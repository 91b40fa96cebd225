package dev.convoy.protocol.controller;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import java.util.List;

/** Tracks, on a new leader, the clusters that may hold operations which its shards lack. */
public final class TailSources {
  private TailSources() {}

  /**
   * Returns whether this cluster still needs the catalog or some shard's tail from {@code cluster}.
   */
  public static boolean isPending(Transaction transaction, String cluster) {
    return transaction.getCounts().getTailSourceCount(cluster) > 0
        || transaction.getCluster().getFailover().getUnadoptedClustersList().contains(cluster);
  }

  static List<RemoteShard> create(List<String> clusters, boolean recoveryInterrupted) {
    return clusters.stream()
        .map(
            cluster ->
                RemoteShard.newBuilder()
                    .setCluster(cluster)
                    .setRecoveryInterrupted(recoveryInterrupted)
                    .build())
        .toList();
  }

  /** Returns the index of {@code cluster} in the shard's tail sources, or -1. */
  static int findSource(ShardPlacement shard, String cluster) {
    for (int i = 0; i < shard.getTailSourcesCount(); i++) {
      if (shard.getTailSources(i).getCluster().equals(cluster)) {
        return i;
      }
    }
    return -1;
  }

  /** The first report stands, so a later primary resumes from the same point. */
  static void recordRecoveryStart(
      Transaction transaction, ShardPlacement shard, RemoteShard report) {
    int position = findSource(shard, report.getCluster());
    if (position >= 0 && !shard.getTailSources(position).hasRecoveryStart()) {
      transaction.putShard(
          shard.toBuilder()
              .setTailSources(
                  position,
                  shard.getTailSources(position).toBuilder()
                      .setRecoveryStart(report.getRecoveryStart())));
    }
  }

  static void remove(Transaction transaction, ShardPlacement shard, String cluster) {
    int position = findSource(shard, cluster);
    if (position < 0) {
      return;
    }
    transaction.putShard(shard.toBuilder().removeTailSources(position));
    IndexInfo index = transaction.getIndex(shard.getKey().getIndexUuid());
    if (index.getIncompleteClustersList().contains(cluster)
        && transaction.listShards(index).stream()
            .allMatch(other -> findSource(other, cluster) < 0)) {
      transaction.putIndex(
          setIncomplete(
                  index.toBuilder(), Lists.copyWithout(index.getIncompleteClustersList(), cluster))
              .build());
    }
  }

  static IndexInfo.Builder setIncomplete(IndexInfo.Builder index, List<String> clusters) {
    return index
        .clearIncompleteClusters()
        .addAllIncompleteClusters(clusters)
        .setIncomplete(!clusters.isEmpty());
  }

  /**
   * Clears the flags but keeps the sources: a former leader that does return is still recovered.
   */
  static void acceptLoss(Transaction transaction) {
    if (!Leadership.isLeader(transaction.getCluster())) {
      throw Following.createWriteError(transaction.getCluster(), "_failover/accept_loss");
    }
    for (IndexInfo index : transaction.getState().indices().values()) {
      if (index.getIncomplete()) {
        transaction.putIndex(setIncomplete(index.toBuilder(), List.of()).build());
      }
    }
  }
}
