package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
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

  /** The nodes that have begun to give copies away. */
  private final Map<String, MoveScan> scansBySource = new HashMap<>();

  private final MoveScan primaryScan = new MoveScan();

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
    boolean isPlanFinished = true;
    if (!isAnyCopyMoving(transaction)) {
      if (plannedMoves.isEmpty()) {
        isPlanFinished = planMoves(transaction);
      }
      plannedMoves.removeIf(move -> tryMove(transaction, move));
    }
    if (isAnyCopyMoving(transaction) || balanceAllPrimaries(transaction) || !isPlanFinished) {
      transaction.getRepairQueue().requestRebalance();
    } else {
      scansBySource.clear();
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

  /** Returns whether it requested a handover, or may do so in another round. */
  private boolean balanceAllPrimaries(Transaction transaction) {
    List<MoveOrder.Group> groups = MoveOrder.listGroups(transaction.getState());
    var balancer = new PrimaryBalancer(transaction);
    balancer.balanceWritePrimaries(
        groups.stream()
            .filter(group -> !group.isStream())
            .flatMap(group -> group.listShardIds().stream())
            .map(transaction::getShard)
            .toList());
    return !balancer.balanceRolledOverPrimaries(primaryScan, groups)
        || balancer.hasRequestedHandover();
  }

  /** Returns false if another round may find more moves. */
  private boolean planMoves(Transaction transaction) {
    if (!areSizesKnown(transaction)) {
      return false;
    }
    Collection<List<ShardPlacement>> sets = ReplicaSets.listShardsBySet(transaction).values();
    double growth = transaction.getSamples().getWriteLoad(transaction).getDataGrowth();
    List<Transfer> transfers = new ArrayList<>();
    for (List<String> zone : transaction.getTopology().listZones()) {
      // With more nodes than replica sets, some nodes get their share only as the data grows.
      double nodesPerSet =
          (double) zone.size() / Math.max(PlacementGroups.GROUP_COUNT, sets.size());
      transfers.addAll(
          pairNodes(
              transaction, zone, new DiskShares(transaction, Math.clamp(nodesPerSet, 1, growth))));
    }
    ClusterState state = transaction.getState();
    List<MoveOrder.Group> groups = transfers.isEmpty() ? List.of() : MoveOrder.listGroups(state);
    boolean isFinished = true;
    for (Transfer transfer : transfers) {
      if (transfer.scan.visitShards(
          state,
          groups,
          Math.ceilDiv(MoveScan.MAX_VISITS_PER_ROUND, transfers.size()),
          (shardId, outline) ->
              outline.getVotersList().contains(transfer.source)
                  && tryPlan(transaction, transfer, List.of(transaction.getShard(shardId))),
          () -> transfer.remainingCopies <= 0)) {
        // The replica sets come last.
        sets.forEach(set -> tryPlan(transaction, transfer, set));
      } else {
        isFinished = false;
      }
    }
    return isFinished;
  }

  /** Pairs the fullest node of {@code zone} with the emptiest one, and so on inwards. */
  private List<Transfer> pairNodes(Transaction transaction, List<String> zone, DiskShares shares) {
    ShardCounts counts = transaction.getCounts();
    List<String> nodes =
        zone.stream()
            .filter(transaction.getTopology()::isAvailable)
            .sorted(Comparator.comparingLong(counts::getBytes))
            .toList();
    List<Transfer> transfers = new ArrayList<>();
    Set<ShardKey> plannedKeys = new HashSet<>();
    for (int rank = 0; rank < nodes.size() / 2; rank++) {
      String source = nodes.get(nodes.size() - 1 - rank);
      String target = nodes.get(rank);
      if (shares.getUsedShare(source)
          > (scansBySource.containsKey(source) ? TARGET_USED_SHARE : MAX_USED_SHARE)) {
        var transfer =
            new Transfer(
                source,
                target,
                scansBySource.computeIfAbsent(source, _ -> new MoveScan()),
                plannedKeys);
        transfer.remainingBytes = (counts.getBytes(source) - counts.getBytes(target)) / 2;
        transfer.remainingCopies =
            ClusterSettings.getConcurrentRecoveries(transaction.getCluster());
        transfers.add(transfer);
      }
    }
    return transfers;
  }

  /** Returns whether {@code transfer} takes {@code shards}, which move together. */
  private boolean tryPlan(Transaction transaction, Transfer transfer, List<ShardPlacement> shards) {
    long bytes = shards.stream().mapToLong(transaction.getCounts()::getCopyBytes).sum();
    if (transfer.remainingCopies <= 0
        || bytes > transfer.remainingBytes
        || !shards.stream()
            .allMatch(
                shard ->
                    isMovable(transaction.getTopology(), shard, transfer.source, transfer.target))
        || !transfer.plannedKeys.add(shards.getFirst().getKey())) {
      return false;
    }
    for (ShardPlacement shard : shards) {
      plannedMoves.add(new Move(ShardId.fromKey(shard.getKey()), transfer.source, transfer.target));
    }
    transfer.remainingBytes -= bytes;
    transfer.remainingCopies -= shards.size();
    return true;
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

  /** What {@code source} may still give to {@code target} in this round. */
  private static final class Transfer {
    final String source;
    final String target;
    final MoveScan scan;

    /** The transfers of one zone share it, so that a shard makes one move there. */
    final Set<ShardKey> plannedKeys;

    long remainingBytes;
    int remainingCopies;

    Transfer(String source, String target, MoveScan scan, Set<ShardKey> plannedKeys) {
      this.source = source;
      this.target = target;
      this.scan = scan;
      this.plannedKeys = plannedKeys;
    }
  }
}
