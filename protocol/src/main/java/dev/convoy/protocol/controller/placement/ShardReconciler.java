package dev.convoy.protocol.controller.placement;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Moves a shard's placement one step towards the desired one. A replacement joins as a learner,
 * becomes a voter, and only then does the old voter leave. Each step starts from the persisted
 * placement, so a new controller continues where the last one stopped.
 */
public final class ShardReconciler {
  static final int MAX_SHARDS_PER_TICK = 500;

  /** Thousands of elections at once delay all writes, and these shards take almost none. */
  static final int MAX_ROLLED_OVER_HANDOVERS_PER_TICK = 25;

  private ShardReconciler() {}

  public static void reconcilePending(Transaction transaction) {
    RepairQueue queue = transaction.getRepairQueue();
    if (queue.takeScanRequest()) {
      queueUnsettledShards(transaction);
    }
    int handoverCount = 0;
    for (ShardId shardId : queue.takeShards(MAX_SHARDS_PER_TICK)) {
      ShardPlacement shard = transaction.getState().shards().get(shardId);
      if (shard == null) {
        continue;
      }
      if (needsRolledOverHandover(transaction, shard)
          && ++handoverCount > MAX_ROLLED_OVER_HANDOVERS_PER_TICK) {
        transaction.queueRepair(shard.getKey());
      } else {
        reconcile(transaction, Nodes.replaceDeadPrimary(transaction, shard));
      }
    }
  }

  /** Visits no frozen shard unless the outlines show that one may be unsettled. */
  private static void queueUnsettledShards(Transaction transaction) {
    ClusterState state = transaction.getState();
    Topology topology = transaction.getTopology();
    // These are all that isSettled reads of a rolled-over index.
    Map<List<Integer>, IndexInfo> frozenIndicesByCounts = new HashMap<>();
    for (IndexInfo index : state.indexTable().getFrozenOutlines()) {
      frozenIndicesByCounts.put(
          List.of(topology.getDesiredVoterCount(index), IndexSettings.getSearchReplicaCount(index)),
          index);
    }
    // Only the outlines of frozen generations lack a key.
    Stream.concat(
            state.listUnfrozenShards().stream()
                .map(shard -> Map.entry(ShardId.fromKey(shard.getKey()), shard)),
            state
                .shardTable()
                .selectOutlines(
                    shard ->
                        !shard.hasKey()
                            && frozenIndicesByCounts.values().stream()
                                .anyMatch(index -> !isSettled(topology, index, shard))))
        .forEach(
            shard -> {
              IndexInfo index =
                  requireNonNull(state.indexTable().findOutline(shard.getKey().indexUuid()));
              if (!isSettled(topology, index, shard.getValue())) {
                transaction.getRepairQueue().addShard(state, shard.getKey());
              }
            });
  }

  private static boolean needsRolledOverHandover(Transaction transaction, ShardPlacement shard) {
    Topology topology = transaction.getTopology();
    IndexInfo index = transaction.getIndex(shard.getKey().getIndexUuid());
    return RunningTime.isRolledOver(index)
        && topology.isAlive(shard.getPrimary())
        && !topology.keepsPrimary(shard.getPrimary(), index)
        && shard.getPreferredPrimary().isEmpty()
        && shard.getVotersList().stream().anyMatch(topology::isUsable);
  }

  /** Stores {@code shard} with its next step applied. */
  static void reconcile(Transaction transaction, ShardPlacement.Builder shard) {
    Topology topology = transaction.getTopology();
    IndexInfo index = transaction.getIndex(shard.getKey().getIndexUuid());
    if (shard.getLearnersList().stream().anyMatch(topology::isLeaving)) {
      shard.clearLearners().clearLeavingVoter();
    }
    if (!topology.isUsable(shard.getPreferredPrimary())) {
      shard.clearPreferredPrimary();
    }
    // Without a live majority no change could commit, and a smaller voter set could lose writes.
    // So could one during a repair that is still looking for the most complete log.
    if (shard.getOutgoingVotersCount() == 0
        && !shard.getAcceptsDataLoss()
        && topology.hasLiveMajority(shard.getVotersList())) {
      int voterCount = topology.getDesiredVoterCount(index);
      if (shard.getVotersCount() > voterCount) {
        removeVoter(transaction, shard);
      } else {
        updateLearner(transaction, shard, voterCount);
      }
    }
    if (!topology.keepsPrimary(shard.getPrimary(), index)
        && shard.getPreferredPrimary().isEmpty()) {
      requestHandover(
          transaction,
          shard,
          shard.getVotersList().stream().filter(topology::isUsable).toList(),
          PlacementLog.describeUnusableNode(transaction, shard.getPrimary()));
    }
    Allocator.placeSearchReplicas(transaction, index, shard);
    transaction.putShard(shard);
  }

  /** Does nothing without {@code candidates}, or if the primary waits for them to start. */
  private static void requestHandover(
      Transaction transaction,
      ShardPlacement.Builder shard,
      List<String> candidates,
      String reason) {
    String primary = shard.getPrimary();
    boolean canWait = transaction.getTopology().canAwaitSuccessor(primary);
    List<String> successors =
        candidates.stream()
            .filter(node -> !(canWait && StartingNodes.defersHandover(transaction, primary, node)))
            .toList();
    if (successors.isEmpty()) {
      return;
    }
    String successor = Allocator.selectSuccessor(transaction, shard, successors);
    PlacementLog.recordHandoverRequest(transaction, shard, successor, reason);
    shard.setPreferredPrimary(successor);
  }

  /** Gives {@code primary} the next term. */
  public static ShardPlacement.Builder startTerm(ShardPlacement.Builder shard, String primary) {
    if (primary.equals(shard.getPreferredPrimary())) {
      shard.clearPreferredPrimary();
    }
    return shard.setTerm(shard.getTerm() + 1).setPrimary(primary);
  }

  /** Enters the joint configuration of the current voters and {@code voters}. */
  static void changeVoters(ShardPlacement.Builder shard, List<String> voters, String primary) {
    List<String> outgoing = List.copyOf(shard.getVotersList());
    startTerm(shard, primary)
        .clearOutgoingVoters()
        .addAllOutgoingVoters(outgoing)
        .clearVoters()
        .addAllVoters(voters);
    if (!voters.contains(shard.getPreferredPrimary())) {
      shard.clearPreferredPrimary();
    }
  }

  /** {@code index} and {@code shard} are outlines. */
  private static boolean isSettled(Topology topology, IndexInfo index, ShardPlacement shard) {
    return shard.getVotersCount() == topology.getDesiredVoterCount(index)
        && shard.getLearnersCount() == 0
        && topology.keepsPrimary(shard.getPrimary(), index)
        && shard.getPreferredPrimary().isEmpty()
        && findMisplacedVoter(topology, shard.getVotersList(), shard.getVotersCount()).isEmpty()
        && shard.getSearchReplicasCount() - shard.getAutomaticReplicasCount()
            == IndexSettings.getSearchReplicaCount(index)
        && shard.getSearchReplicasList().stream().noneMatch(topology::isLeaving);
  }

  /** Returns a voter that is leaving or whose zone holds a majority, or the empty string. */
  private static String findMisplacedVoter(Topology topology, List<String> voters, int voterCount) {
    String misplaced = "";
    for (String node : voters) {
      if (topology.isLeaving(node)) {
        return node;
      }
      if (topology.countInZoneOf(node, voters) > topology.getMaxVotersPerZone(voterCount)) {
        misplaced = node;
      }
    }
    return misplaced;
  }

  private static void updateLearner(
      Transaction transaction, ShardPlacement.Builder shard, int voterCount) {
    Topology topology = transaction.getTopology();
    List<String> voters = shard.getVotersList();
    String misplaced = findMisplacedVoter(topology, voters, voterCount);
    if (voters.size() == voterCount && misplaced.isEmpty()) {
      if (shard.getLeavingVoter().isEmpty()) {
        shard.clearLearners();
      }
      return;
    }
    if (shard.getLearnersCount() > 0) {
      return;
    }
    List<String> staying = Lists.copyWithout(voters, misplaced);
    Predicate<String> isEligible = node -> topology.isUsable(node) && !voters.contains(node);
    int maxLearners = ClusterSettings.getConcurrentRecoveries(transaction.getCluster());
    Predicate<String> hasCapacity =
        isEligible.and(node -> transaction.getCounts().getLearnerCount(node) < maxLearners);
    String learner = Allocator.selectVoter(transaction, staying, voterCount, hasCapacity);
    IndexInfo index = transaction.getIndex(shard.getKey().getIndexUuid());
    if (learner != null && Streams.isWriteIndex(transaction.getState(), index)) {
      learner = new WriteBalancer(transaction, index).balanceLearner(shard, learner, isEligible);
    }
    if (learner != null && hasCapacity.test(learner)) {
      shard.addLearners(learner);
    } else if (Allocator.selectVoter(transaction, staying, voterCount, isEligible) != null) {
      transaction.queueRepair(shard.getKey());
    }
  }

  private static void removeVoter(Transaction transaction, ShardPlacement.Builder shard) {
    Topology topology = transaction.getTopology();
    List<String> voters = shard.getVotersList();
    String removed =
        Collections.max(
            voters,
            Comparator.<String, Boolean>comparing(topology::isLeaving)
                .thenComparingInt(node -> topology.countInZoneOf(node, voters))
                .thenComparing(node -> !topology.isAlive(node))
                .thenComparing(node -> node.equals(shard.getLeavingVoter()))
                .thenComparing(node -> !node.equals(shard.getPrimary()))
                .thenComparingLong(transaction.getCounts()::getBytes));
    List<String> remaining = Lists.copyWithout(voters, removed);
    List<String> successors = remaining.stream().filter(topology::isAvailable).toList();
    if (removed.equals(shard.getPrimary()) && topology.isAlive(removed) && !successors.isEmpty()) {
      // A successor that has not caught up would nominate this voter and so reverse the change.
      shard.setLeavingVoter(removed);
      if (shard.getPreferredPrimary().isEmpty()) {
        requestHandover(transaction, shard, successors, "the primary's copy is being removed");
      }
    } else if (topology.hasLiveMajority(remaining)) {
      String primary =
          remaining.contains(shard.getPrimary())
              ? shard.getPrimary()
              : Allocator.selectSuccessor(transaction, shard, remaining);
      PlacementLog.recordElection(transaction, shard, primary, "a voter is removed");
      changeVoters(shard.clearLearners().clearLeavingVoter(), remaining, primary);
    }
  }

  /** Gives each primary of {@code index} the next term. */
  public static void startTerms(Transaction transaction, IndexInfo index) {
    for (ShardPlacement shard : transaction.listShards(index)) {
      transaction.putShard(startTerm(shard.toBuilder(), shard.getPrimary()));
    }
  }
}
