package dev.convoy.protocol.controller.leadership;

import dev.convoy.model.ClusterState;
import dev.convoy.model.Epochs;
import dev.convoy.model.RunningTime;
import dev.convoy.model.freeze.FrozenLogs;
import dev.convoy.model.proto.ClusterInfo;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.PromotionRecord;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.state.DeadlineQueue;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.RunningClock;
import dev.convoy.protocol.controller.state.ShardLeases;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.List;

/**
 * Stands in for the retention leases that a new leader lacks.
 *
 * <p>A follower takes a lease by subscribing, so one that is unreachable or paused at a promotion
 * has none. Until its catalog is merged, the leader knows neither its UUID nor what it follows. It
 * is <em>absent</em> for that time, and counts as holding a lease on every shard that became idle
 * at the promotion. The merge then stores real leases. A promotion thus writes no entry per shard.
 */
public final class PromotionLeases {
  private PromotionLeases() {}

  /** Call it in the transaction that has promoted the cluster {@code before}. */
  public static void recordPromotion(Transaction transaction, ClusterInfo before) {
    boolean hadCompleteLeader =
        !Leadership.isLeader(before)
            && before.getCatalog().getAppliedEpoch() == before.getEpoch()
            && !Completeness.mayLackWrites(before);
    storePromotion(transaction, hadCompleteLeader ? before.getLeader() : "");
  }

  /** Records a promotion that a controller of an earlier release has made, as of now. */
  public static void recordPromotionIfMissing(Transaction transaction) {
    ClusterInfo cluster = transaction.getCluster();
    if (Leadership.isLeader(cluster)
        && cluster.getEpoch() != Epochs.FIRST
        && getPromotion(cluster).getEpoch() == 0) {
      storePromotion(transaction, "");
    }
  }

  /**
   * Gives an absent member its leases. Call it when its catalog {@code source} has been merged.
   * They cover the unfrozen indices that it follows, and the later generations of its streams.
   */
  public static void addLeases(Transaction transaction, ClusterState source) {
    String member = source.cluster().getName();
    PromotionRecord promotion = getPromotion(transaction.getCluster());
    if (!promotion.getAbsentMembersList().contains(member)) {
      return;
    }
    transaction.updateCluster(
        cluster ->
            cluster
                .getLeadershipBuilder()
                .getPromotionBuilder()
                .clearAbsentMembers()
                .addAllAbsentMembers(Lists.copyWithout(promotion.getAbsentMembersList(), member)));
    ClusterState state = transaction.getState();
    List<IndexInfo> indices = new ArrayList<>();
    if (!isFormerLeader(state.cluster(), member)) {
      state.unfrozenIndices().values().stream()
          .filter(index -> source.indices().containsKey(index.getUuid()))
          .forEach(indices::add);
    }
    for (String name : source.streams().keySet()) {
      StreamInfo stream = state.streams().getOrDefault(name, StreamInfo.getDefaultInstance());
      stream.getIndexUuidsList().reversed().stream()
          .takeWhile(uuid -> !source.indices().containsKey(uuid))
          .forEach(uuid -> indices.add(transaction.getIndex(uuid)));
    }
    RunningClock.storeTime(transaction);
    for (IndexInfo index : indices) {
      if (ClusterState.isDeleted(index)
          || hasExpired(promotion.getRunningMillis(), index, transaction.getRunningMillis())) {
        continue;
      }
      transaction
          .listShards(index)
          .forEach(shard -> addIdleLease(transaction, shard, source.cluster().getUuid()));
    }
  }

  /** Returns whether an absent follower may need the whole history of {@code index}. */
  public static boolean retainsHistory(ClusterInfo cluster, IndexInfo index) {
    PromotionRecord promotion = getPromotion(cluster);
    return promotion.getAbsentMembersList().stream()
            .filter(member -> isAbsent(cluster, member))
            .filter(member -> !MemberReports.isExcluded(cluster, member))
            .anyMatch(member -> !isFormerLeader(cluster, member))
        && !hasExpired(promotion.getRunningMillis(), index, RunningTime.getMillis(cluster));
  }

  /** Returns whether the catalog of {@code member} has not been merged since the promotion. */
  public static boolean isAbsent(ClusterInfo cluster, String member) {
    return getPromotion(cluster).getAbsentMembersList().contains(member)
        && cluster.getFailover().getUnadoptedClustersList().contains(member);
  }

  /**
   * Returns whether a lease that is missing on {@code index} still counts. No follower could take
   * one before the promotion or before the index existed, so its period begins at the later one.
   */
  public static boolean isMissingLeaseValid(Transaction transaction, IndexInfo index) {
    long startMillis =
        Math.max(
            getPromotion(transaction.getCluster()).getRunningMillis(),
            RunningTime.getCreatedMillis(index));
    return !hasExpired(startMillis, index, transaction.getRunningMillis());
  }

  /**
   * Returns whether {@code member} led before the promotion, and so holds the shard of {@code
   * sample}, which has had no record since.
   */
  public static boolean isHeldByPredecessor(
      ClusterInfo cluster, String member, IndexInfo index, ShardSample sample) {
    boolean isUnchanged =
        FrozenLogs.isFrozen(index)
            ? RoleChanges.precedesEpoch(cluster, index)
            : sample.hasLastRecordEpoch() && sample.getLastRecordEpoch() < cluster.getEpoch();
    return isUnchanged
        && member.equals(getPromotion(cluster).getCompletePredecessor())
        && index.getOrigin().getEpoch() < cluster.getEpoch();
  }

  /** Returns whether the samples of {@code index} need their {@code last_record_epoch}. */
  public static boolean needsLastRecordEpoch(ClusterInfo cluster, IndexInfo index) {
    return Leadership.isLeader(cluster)
        && !index.getStream().isEmpty()
        && !FrozenLogs.isFrozen(index)
        && index.getOrigin().getEpoch() < cluster.getEpoch();
  }

  /** A former leader whose report is outstanding has never fetched the indices that it holds. */
  private static boolean isFormerLeader(ClusterInfo cluster, String member) {
    return EpochProofs.listUnproven(cluster).stream()
        .anyMatch(epoch -> epoch.getLeader().equals(member));
  }

  private static void storePromotion(Transaction transaction, String completePredecessor) {
    RunningClock.storeTime(transaction);
    transaction.updateCluster(
        cluster ->
            cluster
                .getLeadershipBuilder()
                .setPromotion(
                    PromotionRecord.newBuilder()
                        .setEpoch(cluster.getEpoch())
                        .setRunningMillis(transaction.getRunningMillis())
                        .addAllAbsentMembers(cluster.getFailover().getUnadoptedClustersList())
                        .setCompletePredecessor(completePredecessor)));
  }

  /** Returns an empty record unless the cluster leads an epoch to which it was promoted. */
  private static PromotionRecord getPromotion(ClusterInfo cluster) {
    PromotionRecord promotion = cluster.getLeadership().getPromotion();
    return Leadership.isLeader(cluster) && promotion.getEpoch() == cluster.getEpoch()
        ? promotion
        : PromotionRecord.getDefaultInstance();
  }

  private static boolean hasExpired(long startMillis, IndexInfo index, long nowMillis) {
    return DeadlineQueue.computeDeadline(startMillis, ShardLeases.getLeasePeriodMillis(index))
        <= nowMillis;
  }

  private static void addIdleLease(
      Transaction transaction, ShardPlacement shard, String clusterUuid) {
    RetentionLease lease =
        RetentionLease.newBuilder()
            .setClusterUuid(clusterUuid)
            .setIdleSinceMillis(Math.max(1, transaction.getNowMillis()))
            .setIdleSinceRunningMillis(transaction.getRunningMillis())
            .build();
    transaction.putShard(
        ShardLeases.mergeLeases(shard.toBuilder(), shard.getLeasesList(), List.of(lease)));
  }
}
