package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Evens out copies inside each zone, and primaries over each shard's voters. It runs after the set
 * of nodes changed, in rounds, until a round moves nothing.
 */
final class Rebalancer {
  private static final long INTERVAL_MILLIS = 5_000;
  private static final int MAX_HANDOVERS_PER_ROUND = 500;
  private static final double TOLERATED_IMBALANCE = 0.1;

  private final Interval interval = new Interval(INTERVAL_MILLIS);

  void rebalanceIfDue(Transaction transaction) {
    // A node that is dead but not lost is expected back, with its copies.
    if (!interval.isDue(transaction.getRunningMillis())
        || !ClusterSettings.isRebalanceEnabled(transaction.getCluster())
        || transaction.getState().nodes().values().stream()
            .anyMatch(node -> node.getHoldsData() && !node.getAlive() && !node.getLost())
        || !transaction.getRepairQueue().takeRebalanceRequest()) {
      return;
    }
    List<ShardId> shards = listShardsByStream(transaction);
    if (!isAnyCopyMoving(transaction)) {
      transaction.getTopology().listZones().forEach(zone -> moveCopies(transaction, zone, shards));
    }
    if (isAnyCopyMoving(transaction) || movePrimaries(transaction, shards)) {
      transaction.getRepairQueue().requestRebalance();
    }
  }

  private static boolean isAnyCopyMoving(Transaction transaction) {
    return transaction.getState().shards().values().stream()
        .anyMatch(
            shard ->
                shard.getLearnersCount() + shard.getOutgoingVotersCount() > 0
                    && transaction.getTopology().hasLiveMajority(shard.getVotersList()));
  }

  /**
   * In this order a stream's generations are adjacent, so they move to the same node. The shards of
   * one index, and streams with similar names, are scattered, because they tend to be equally busy.
   */
  private static List<ShardId> listShardsByStream(Transaction transaction) {
    return transaction.getState().indicesByName().values().stream()
        .flatMap(
            index ->
                IntStream.range(0, index.getShardCount())
                    .mapToObj(shard -> new ShardId(index.getUuid(), shard)))
        .map(shardId -> Map.entry(computeMoveRank(transaction, shardId), shardId))
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue)
        .toList();
  }

  private static int computeMoveRank(Transaction transaction, ShardId shardId) {
    IndexInfo index = transaction.getIndex(shardId.indexUuid());
    String name = ClusterState.getAccessName(index);
    return new SplittableRandom(((long) name.hashCode() << Integer.SIZE) + shardId.shard())
        .nextInt();
  }

  /** Pairs the most loaded node of {@code zone} with the least loaded one, and so on inwards. */
  private static void moveCopies(Transaction transaction, List<String> zone, List<ShardId> shards) {
    Topology topology = transaction.getTopology();
    ShardCounts counts = transaction.getCounts();
    List<String> nodes =
        zone.stream()
            .filter(topology::isAvailable)
            .sorted(Comparator.comparingInt(counts::getCopyCount))
            .toList();
    int maxMoves = ClusterSettings.getConcurrentRecoveries(transaction.getCluster());
    Map<String, Move> movesBySource = new HashMap<>();
    for (int rank = 0; rank < nodes.size() / 2; rank++) {
      String source = nodes.get(nodes.size() - 1 - rank);
      int targetCount = counts.getCopyCount(nodes.get(rank));
      if (isImbalanced(counts.getCopyCount(source), targetCount)) {
        movesBySource.put(
            source,
            new Move(
                nodes.get(rank),
                Math.min(maxMoves, (counts.getCopyCount(source) - targetCount) / 2)));
      }
    }
    if (movesBySource.isEmpty()) {
      return;
    }
    for (ShardId shardId : shards) {
      ShardPlacement shard = transaction.getShard(shardId);
      for (String source : shard.getVotersList()) {
        Move move = movesBySource.get(source);
        if (move != null
            && counts.getLearnerCount(move.target()) < move.copyCount()
            && isMovable(topology, shard)
            && !shard.getVotersList().contains(move.target())
            && !shard.getSearchReplicasList().contains(move.target())) {
          transaction.putShard(
              shard.toBuilder().addLearners(move.target()).setLeavingVoter(source));
          break;
        }
      }
    }
  }

  /** Shards that take writes are balanced apart from the others, which cost a primary little. */
  private static boolean movePrimaries(Transaction transaction, List<ShardId> shards) {
    Map<Boolean, List<ShardPlacement>> byWritability =
        shards.stream()
            .map(transaction::getShard)
            .collect(
                Collectors.partitioningBy(
                    shard ->
                        transaction.getIndex(shard.getKey().getIndexUuid()).getRolledOverMillis()
                            == 0));
    int handoverCount = 0;
    for (List<ShardPlacement> group : byWritability.values()) {
      handoverCount += requestHandovers(transaction, group);
    }
    return handoverCount > 0;
  }

  private static int requestHandovers(Transaction transaction, List<ShardPlacement> shards) {
    Map<String, Integer> primaryCounts = new HashMap<>();
    for (ShardPlacement shard : shards) {
      primaryCounts.merge(
          shard.getPreferredPrimary().isEmpty() ? shard.getPrimary() : shard.getPreferredPrimary(),
          1,
          Integer::sum);
    }
    int handoverCount = 0;
    for (ShardPlacement shard : shards) {
      String target =
          Collections.min(
              shard.getVotersList(),
              Comparator.comparingInt(node -> primaryCounts.getOrDefault(node, 0)));
      if (handoverCount < MAX_HANDOVERS_PER_ROUND
          && shard.getPreferredPrimary().isEmpty()
          && isImbalanced(
              primaryCounts.getOrDefault(shard.getPrimary(), 0),
              primaryCounts.getOrDefault(target, 0))
          && isMovable(transaction.getTopology(), shard)) {
        transaction.putShard(shard.toBuilder().setPreferredPrimary(target));
        primaryCounts.merge(shard.getPrimary(), -1, Integer::sum);
        primaryCounts.merge(target, 1, Integer::sum);
        handoverCount++;
      }
    }
    return handoverCount;
  }

  private static boolean isImbalanced(int sourceCount, int targetCount) {
    return sourceCount - targetCount > Math.max(1, sourceCount * TOLERATED_IMBALANCE);
  }

  private static boolean isMovable(Topology topology, ShardPlacement shard) {
    return shard.getLearnersCount() == 0
        && shard.getOutgoingVotersCount() == 0
        && shard.getVotersList().stream().allMatch(topology::isAvailable);
  }

  private record Move(String target, int copyCount) {}
}
