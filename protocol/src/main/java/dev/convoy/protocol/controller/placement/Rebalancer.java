package dev.convoy.protocol.controller.placement;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Interval;
import dev.convoy.protocol.controller.state.ShardCounts;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Evens out bytes inside each zone, and primaries over each shard's voters. It runs after the set
 * of nodes changed, in rounds, until a round moves nothing. The write shards of a replica set move
 * together.
 */
public final class Rebalancer {
  private static final long INTERVAL_MILLIS = 5_000;

  /** A node gives copies away above this multiple of its share, which rollovers do not exceed. */
  private static final double MAX_USED_SHARE = 1.2;

  /** A node that has begun to give copies away continues down to this multiple. */
  private static final double TARGET_USED_SHARE = 1.05;

  private static final double MAX_UNMEASURED_FRACTION = 0.05;

  /** Downloads and elections would take the slack of a node above this CPU utilization. */
  private static final double MAX_UTILIZATION = 0.5;

  private final Interval interval = new Interval(INTERVAL_MILLIS);

  /** A replica set can have more shards than its target may recover at once. */
  private final List<Move> plannedMoves = new ArrayList<>();

  private final Set<String> sources = new HashSet<>();

  private record Move(ShardId shardId, String source, String target) {}

  public void rebalanceIfDue(Transaction transaction) {
    if (!interval.isDue(transaction.getRunningMillis())) {
      return;
    }
    new PrimaryBalancer(transaction).reuniteSets();
    if (ClusterSettings.isRebalanceEnabled(transaction.getCluster())) {
      new PrimaryBalancer(transaction).replaceWeakPrimaries();
    }
    // A node that is dead but not lost is expected back, with its copies.
    if (!ClusterSettings.isRebalanceEnabled(transaction.getCluster())
        || transaction.getState().nodes().values().stream()
            .anyMatch(node -> node.getHoldsData() && !node.getAlive() && !node.getLost())
        || !transaction.getRepairQueue().takeRebalanceRequest()) {
      return;
    }
    if (shouldYield(transaction)) {
      new PrimaryBalancer(transaction).balanceWritePrimaries(List.of());
      transaction.getRepairQueue().requestRebalance();
      return;
    }
    if (!isAnyCopyMoving(transaction)) {
      if (plannedMoves.isEmpty()) {
        planMoves(transaction);
      }
      plannedMoves.removeIf(move -> tryMove(transaction, move));
    }
    if (isAnyCopyMoving(transaction) || balanceAllPrimaries(transaction)) {
      transaction.getRepairQueue().requestRebalance();
    } else {
      sources.clear();
    }
  }

  /** Only the write primaries are balanced meanwhile. Replica sets still move at rollovers. */
  private static boolean shouldYield(Transaction transaction) {
    NodeLoads loads = transaction.getSamples().getNodeLoads();
    List<NodeInfo> nodes =
        transaction.getState().nodes().values().stream().filter(NodeInfo::getAlive).toList();
    return nodes.stream().anyMatch(node -> loads.getUtilization(node.getName()) > MAX_UTILIZATION)
        && nodes.stream().allMatch(node -> node.getDiskLevel() == NodeInfo.DiskLevel.NORMAL);
  }

  private static boolean isAnyCopyMoving(Transaction transaction) {
    return transaction.getState().shardTable().getOutlineCounts().keySet().stream()
        .anyMatch(
            shard ->
                isMoving(shard)
                    && transaction.getTopology().hasLiveMajority(shard.getVotersList()));
  }

  /** Returns whether it requested a handover. */
  private static boolean balanceAllPrimaries(Transaction transaction) {
    ClusterState state = transaction.getState();
    List<IndexInfo> plainIndices =
        state.unfrozenIndices().values().stream()
            .filter(index -> index.getStream().isEmpty() && ClusterState.isVisible(index))
            .toList();
    var balancer = new PrimaryBalancer(transaction);
    balancer.balanceWritePrimaries(
        streamByMoveRank(
                state,
                state.listShards(plainIndices).stream()
                    .map(shard -> ShardId.fromKey(shard.getKey())))
            .toList());
    balancer.balanceRolledOverPrimaries(shardIds -> streamByMoveRank(state, shardIds));
    return balancer.hasRequestedHandover();
  }

  /**
   * In this order a stream's generations are adjacent, so they move to the same node. The shards of
   * one index, and streams with similar names, are scattered, because they tend to be equally busy.
   */
  private static Stream<ShardPlacement> streamByMoveRank(
      ClusterState state, Stream<ShardId> shardIds) {
    return shardIds
        .map(shardId -> Map.entry(computeMoveRank(state, shardId), shardId))
        .sorted(Map.Entry.comparingByKey())
        // The iterator of a sorted stream would decode every placement before it returns one.
        .toList()
        .stream()
        .map(entry -> requireNonNull(state.shards().get(entry.getValue())));
  }

  private static int computeMoveRank(ClusterState state, ShardId shardId) {
    IndexInfo index = requireNonNull(state.indexTable().findOutline(shardId.indexUuid()));
    String name = ClusterState.getAccessName(index);
    return new SplittableRandom(((long) name.hashCode() << Integer.SIZE) + shardId.shard())
        .nextInt();
  }

  private void planMoves(Transaction transaction) {
    if (!areSizesKnown(transaction)) {
      transaction.getRepairQueue().requestRebalance();
      return;
    }
    Collection<List<ShardPlacement>> sets = ReplicaSets.listShardsBySet(transaction).values();
    double growth = transaction.getSamples().getWriteLoad(transaction).getDataGrowth();
    for (List<String> zone : transaction.getTopology().listZones()) {
      // With more nodes than replica sets, some nodes get their share only as the data grows.
      double nodesPerSet =
          (double) zone.size() / Math.max(PlacementGroups.GROUP_COUNT, sets.size());
      planMoves(
          transaction, zone, sets, new DiskShares(transaction, Math.clamp(nodesPerSet, 1, growth)));
    }
  }

  /** Pairs the fullest node of {@code zone} with the emptiest one, and so on inwards. */
  private void planMoves(
      Transaction transaction,
      List<String> zone,
      Collection<List<ShardPlacement>> sets,
      DiskShares shares) {
    Topology topology = transaction.getTopology();
    ShardCounts counts = transaction.getCounts();
    List<String> nodes =
        zone.stream()
            .filter(topology::isAvailable)
            .sorted(Comparator.comparingLong(counts::getBytes))
            .toList();
    int maxMoves = ClusterSettings.getConcurrentRecoveries(transaction.getCluster());
    Map<String, Transfer> transfersBySource = new HashMap<>();
    for (int rank = 0; rank < nodes.size() / 2; rank++) {
      String source = nodes.get(nodes.size() - 1 - rank);
      String target = nodes.get(rank);
      if (shares.getUsedShare(source)
          > (sources.contains(source) ? TARGET_USED_SHARE : MAX_USED_SHARE)) {
        sources.add(source);
        transfersBySource.put(
            source,
            new Transfer(
                target, (counts.getBytes(source) - counts.getBytes(target)) / 2, maxMoves));
      }
    }
    if (transfersBySource.isEmpty()) {
      return;
    }
    for (List<ShardPlacement> unit : listUnits(transaction, sets)) {
      for (String source : unit.getFirst().getVotersList()) {
        Transfer transfer = transfersBySource.get(source);
        if (transfer == null || transfer.remainingCopies() <= 0) {
          continue;
        }
        long bytes = unit.stream().mapToLong(counts::getCopyBytes).sum();
        if (bytes <= transfer.remainingBytes()
            && unit.stream()
                .allMatch(shard -> isMovable(topology, shard, source, transfer.target()))) {
          unit.forEach(
              shard ->
                  plannedMoves.add(
                      new Move(ShardId.fromKey(shard.getKey()), source, transfer.target())));
          transfersBySource.put(
              source,
              new Transfer(
                  transfer.target(),
                  transfer.remainingBytes() - bytes,
                  transfer.remainingCopies() - unit.size()));
          break;
        }
      }
    }
  }

  /** Returns the groups of shards that move together, with the replica {@code sets} last. */
  private static List<List<ShardPlacement>> listUnits(
      Transaction transaction, Collection<List<ShardPlacement>> sets) {
    ClusterState state = transaction.getState();
    Stream<ShardId> shardIds =
        state.indicesByName().values().stream()
            .filter(index -> !Streams.isWriteIndex(state, index))
            .flatMap(
                index ->
                    IntStream.range(0, index.getShardCount())
                        .mapToObj(shard -> new ShardId(index.getUuid(), shard)));
    List<List<ShardPlacement>> units = new ArrayList<>();
    streamByMoveRank(state, shardIds).forEach(shard -> units.add(List.of(shard)));
    units.addAll(sets);
    return units;
  }

  /** Returns false if {@code move} has to wait, and true if it has started or is obsolete. */
  private static boolean tryMove(Transaction transaction, Move move) {
    ShardPlacement shard = transaction.getState().shards().get(move.shardId());
    Topology topology = transaction.getTopology();
    if (shard == null
        || !topology.isAvailable(move.target())
        || !topology.hasLiveMajority(shard.getVotersList())) {
      return true;
    }
    if (isMoving(shard)
        || transaction.getCounts().getLearnerCount(move.target())
            >= ClusterSettings.getConcurrentRecoveries(transaction.getCluster())) {
      return false;
    }
    if (isMovable(topology, shard, move.source(), move.target())) {
      transaction.putShard(
          shard.toBuilder().addLearners(move.target()).setLeavingVoter(move.source()));
    }
    return true;
  }

  private static boolean isMoving(ShardPlacement shard) {
    return shard.getLearnersCount() + shard.getOutgoingVotersCount() > 0
        || (!shard.getLeavingVoter().isEmpty() && !shard.getPreferredPrimary().isEmpty());
  }

  private static boolean isMovable(
      Topology topology, ShardPlacement shard, String source, String target) {
    return topology.isStable(shard)
        && shard.getVotersList().contains(source)
        && !shard.getVotersList().contains(target)
        && !shard.getSearchReplicasList().contains(target);
  }

  /** A new Raft leader has no samples, and would take shards that hold data for empty. */
  private static boolean areSizesKnown(Transaction transaction) {
    Map<ShardId, ShardPlacement> shards = transaction.getState().shardTable().getOutlines();
    double maxUnmeasuredCount = MAX_UNMEASURED_FRACTION * shards.size();
    if (shards.size() - transaction.getSamples().getSampleCount() <= maxUnmeasuredCount) {
      return true;
    }
    long unmeasuredCount =
        shards.entrySet().stream()
            .filter(shard -> !transaction.getSamples().getSample(shard.getKey().toKey()).hasKey())
            .filter(
                shard ->
                    shard.getValue().hasCommit()
                        || transaction.getIndex(shard.getKey().indexUuid()).getExpectedWriteRate()
                            > 0)
            .count();
    return (double) unmeasuredCount <= maxUnmeasuredCount;
  }

  /** What one node may still give to {@code target} in this round. */
  private record Transfer(String target, long remainingBytes, int remainingCopies) {}
}
