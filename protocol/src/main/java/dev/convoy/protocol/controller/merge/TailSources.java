package dev.convoy.protocol.controller.merge;

import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RemoteShard;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.following.AbandonedTails;
import dev.convoy.protocol.controller.leadership.Completeness;
import dev.convoy.protocol.controller.leadership.EpochProofs;
import dev.convoy.protocol.controller.leadership.Leadership;
import dev.convoy.protocol.controller.leadership.MemberReports;
import dev.convoy.protocol.controller.leadership.Members;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.List;

/** Tracks, on a new leader, the clusters that may hold operations which its shards lack. */
public final class TailSources {
  private TailSources() {}

  /**
   * Returns whether this cluster still needs the catalog or some shard's tail from {@code cluster}.
   */
  public static boolean isPending(Transaction transaction, String cluster) {
    return (transaction.getCounts().getTailSourceCount(cluster) > 0
            && !cluster.equals(transaction.getCluster().getName()))
        || transaction.getCluster().getFailover().getUnadoptedClustersList().contains(cluster);
  }

  public static List<RemoteShard> create(List<String> clusters) {
    return clusters.stream()
        .map(cluster -> RemoteShard.newBuilder().setCluster(cluster).build())
        .toList();
  }

  /**
   * Lists this cluster as a source, which stands for the removal of duplicates, if a recovery has
   * begun to import operations. The removal starts where the earliest recovery did.
   */
  static ShardPlacement.Builder scheduleDuplicateRemoval(
      Transaction transaction, ShardPlacement shard) {
    String localCluster = transaction.getCluster().getName();
    if (shard.getTailSourcesList().stream().noneMatch(RemoteShard::hasRecoveryStart)) {
      return shard.toBuilder();
    }
    long start =
        shard.getTailSourcesList().stream()
            .filter(source -> source.hasRecoveryStart() || source.getCluster().equals(localCluster))
            .mapToLong(RemoteShard::getRecoveryStart)
            .min()
            .orElseThrow();
    return putLocalSource(transaction, shard, RemoteShard.newBuilder().setRecoveryStart(start));
  }

  /**
   * Makes the primaries of a backing index derive from their logs whether a former leader left
   * duplicates. Call it whenever that leader's removals are not known to have finished.
   */
  private static void scheduleDuplicateCheck(Transaction transaction, long indexUuid) {
    IndexInfo index = transaction.getIndex(indexUuid);
    if (index.getStream().isEmpty()) {
      return;
    }
    transaction.putIndex(index.toBuilder().setMayHaveDuplicates(true).build());
    for (ShardPlacement shard : transaction.listShards(index)) {
      int position = findSource(shard, transaction.getCluster().getName());
      RemoteShard.Builder local = RemoteShard.newBuilder();
      if (position >= 0 && shard.getTailSources(position).hasRecoveryStart()) {
        local.setRecoveryStart(0);
      }
      transaction.putShard(putLocalSource(transaction, shard, local));
    }
  }

  /** Unfreezes every generation, so its time grows with their number. */
  public static void scheduleAllDuplicateChecks(Transaction transaction) {
    for (long uuid : transaction.getState().indices().keySet()) {
      if (transaction.getState().hasIndex(uuid)) {
        scheduleDuplicateCheck(transaction, uuid);
      }
    }
  }

  /**
   * Takes over the removals that were pending in a member's catalog. A follower can receive a
   * merged tail before the catalog change that announces it, and then imports nothing as the next
   * leader.
   */
  static void inheritDuplicateCheck(Transaction transaction, IndexInfo remote) {
    if (remote.getMayHaveReplayedIds()) {
      markReplayedIds(transaction, remote.getUuid());
    }
    if (remote.getMayHaveDuplicates()
        && remote.getFollow().getListedEpoch() != transaction.getCluster().getEpoch()) {
      scheduleDuplicateCheck(transaction, remote.getUuid());
    }
  }

  /** Makes the removal of duplicates look up the generated ids of a backing index too. */
  static void markReplayedIds(Transaction transaction, long indexUuid) {
    IndexInfo index = transaction.getIndex(indexUuid);
    if (!index.getStream().isEmpty() && !index.getMayHaveReplayedIds()) {
      transaction.putIndex(index.toBuilder().setMayHaveReplayedIds(true).build());
    }
  }

  /** Outdates a removal that is in progress. */
  private static ShardPlacement.Builder putLocalSource(
      Transaction transaction, ShardPlacement shard, RemoteShard.Builder local) {
    local.setCluster(transaction.getCluster().getName());
    local.setRemovalRound(transaction.getPendingVersion());
    int position = findSource(shard, local.getCluster());
    return position < 0
        ? shard.toBuilder().addTailSources(local)
        : shard.toBuilder().setTailSources(position, local);
  }

  /** Returns the round that a report needs to remove {@code source} from the shard's sources. */
  public static long getRound(ClusterInfo cluster, ShardPlacement shard, String source) {
    int position = findSource(shard, source);
    return position >= 0 && source.equals(cluster.getName())
        ? shard.getTailSources(position).getRemovalRound()
        : MemberReports.getRound(cluster, source);
  }

  /** Returns the index of {@code cluster} in the shard's tail sources, or -1. */
  public static int findSource(ShardPlacement shard, String cluster) {
    for (int i = 0; i < shard.getTailSourcesCount(); i++) {
      if (shard.getTailSources(i).getCluster().equals(cluster)) {
        return i;
      }
    }
    return -1;
  }

  /** The first report stands, so a later primary resumes from the same point. */
  public static void recordRecoveryStart(
      Transaction transaction, ShardPlacement shard, RemoteShard report) {
    int position = findSource(shard, report.getCluster());
    if (position >= 0 && !shard.getTailSources(position).hasRecoveryStart()) {
      transaction.putShard(
          shard.toBuilder()
              .setTailSources(
                  position,
                  shard.getTailSources(position).toBuilder()
                      .setRecoveryStart(report.getRecoveryStart())));
      IndexInfo index = transaction.getIndex(shard.getKey().getIndexUuid());
      if (index.getMayHaveDuplicates()) {
        // Reads can see both copies of a retried create until the recovery ends.
        List<String> clusters =
            Lists.computeUnion(index.getIncompleteClustersList(), List.of(report.getCluster()));
        // The import can show a deleted event, so RemovalWatch must see the removal before it.
        clusters = Lists.computeUnion(clusters, List.of(transaction.getCluster().getName()));
        transaction.putIndex(setIncomplete(index.toBuilder(), clusters).build());
      }
    }
  }

  /**
   * Removes a source whose tail is merged.
   *
   * @param lackingEpochs the epochs of which this shard has operations that the source lacks
   */
  public static void recordRecovered(
      Transaction transaction, ShardPlacement shard, String cluster, List<Long> lackingEpochs) {
    // A leader's copy holds every operation that its epoch committed there, unless it was restored.
    // A merged index also has operations that were committed in another one.
    boolean isMerged =
        transaction.getIndex(shard.getKey().getIndexUuid()).getMergedUuidsCount() > 0;
    if (findSource(shard, cluster) >= 0
        && !isMerged
        && EpochProofs.awaitsProof(transaction.getCluster(), cluster, lackingEpochs)) {
      Members.recordRestore(transaction, cluster);
    }
    remove(transaction, shard, cluster);
  }

  /**
   * If operations were imported from {@code cluster}, the removal of duplicates takes its place.
   */
  public static void remove(Transaction transaction, ShardPlacement shard, String cluster) {
    int position = findSource(shard, cluster);
    if (position < 0) {
      return;
    }
    String localCluster = transaction.getCluster().getName();
    boolean hasImported =
        shard.getTailSources(position).hasRecoveryStart() && !cluster.equals(localCluster);
    transaction.putShard(
        (hasImported ? scheduleDuplicateRemoval(transaction, shard) : shard.toBuilder())
            .removeTailSources(position));
    IndexInfo index = transaction.getIndex(shard.getKey().getIndexUuid());
    IndexInfo.Builder updated = index.toBuilder();
    if (hasImported && index.getIncomplete()) {
      setIncomplete(
          updated, Lists.computeUnion(index.getIncompleteClustersList(), List.of(localCluster)));
    }
    List<ShardPlacement> shards = transaction.listShards(index);
    if (shards.stream().allMatch(other -> findSource(other, cluster) < 0)
        && !(cluster.equals(localCluster) && isImporting(index, shards))) {
      setIncomplete(updated, Lists.copyWithout(updated.getIncompleteClustersList(), cluster));
    }
    if (shards.stream().allMatch(other -> other.getTailSourcesCount() == 0)) {
      updated.clearMayHaveDuplicates();
    }
    transaction.putIndex(updated.build());
    IndexMerges.onTailRecovered(transaction, shard.getKey());
    PendingDeletions.onTailRecovered(transaction, shard.getKey());
  }

  /** An import whose loss was accepted does not count, since it may never end. */
  private static boolean isImporting(IndexInfo index, List<ShardPlacement> shards) {
    return shards.stream()
        .flatMap(shard -> shard.getTailSourcesList().stream())
        .filter(RemoteShard::hasRecoveryStart)
        .anyMatch(source -> index.getIncompleteClustersList().contains(source.getCluster()));
  }

  public static IndexInfo.Builder setIncomplete(IndexInfo.Builder index, List<String> clusters) {
    return index
        .clearIncompleteClusters()
        .addAllIncompleteClusters(clusters)
        .setIncomplete(!clusters.isEmpty());
  }

  /**
   * Clears the flags but keeps the sources: a former leader that does return is still recovered.
   */
  public static void acceptLoss(Transaction transaction) {
    if (!Leadership.isLeader(transaction.getCluster())) {
      AbandonedTails.acceptLoss(transaction);
      return;
    }
    RoleChanges.finishChange(transaction);
    Completeness.acceptLoss(transaction);
    for (IndexInfo index : transaction.getState().indices().values()) {
      if (index.getIncomplete()) {
        transaction.putIndex(
            setIncomplete(index.toBuilder(), List.of()).setMayHaveDuplicates(true).build());
        for (ShardPlacement shard : transaction.listShards(index)) {
          transaction.putShard(scheduleDuplicateRemoval(transaction, shard));
        }
      }
      markReplayedIds(transaction, index.getUuid());
      // A lost leader will report neither its pending removals nor those that it had logged.
      scheduleDuplicateCheck(transaction, index.getUuid());
    }
  }
}
