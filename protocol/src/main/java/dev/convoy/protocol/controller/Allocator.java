package dev.convoy.protocol.controller;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the nodes for new copies. */
final class Allocator {
  /** A node this far above the least loaded one of its zone is passed over despite its copyset. */
  private static final double MAX_COPYSET_IMBALANCE = 1.2;

  private Allocator() {}

  /**
   * Places the shards of a new index.
   *
   * @param previous the stream's previous generation, whose nodes are reused while they are
   *     healthy, and whose retention leases extend to the new index
   */
  static void placeShards(Transaction transaction, IndexInfo index, @Nullable IndexInfo previous) {
    Topology topology = transaction.getTopology();
    if (topology.getDataNodes().isEmpty()) {
      throw ConvoyException.shardUnavailable(
          "cannot place index [%s]: no data node is registered".formatted(index.getName()));
    }
    int voterCount = topology.getDesiredVoterCount(index);
    var balancer = new WriteBalancer(transaction, index);
    for (int number = 0; number < index.getShardCount(); number++) {
      var shardId = new ShardId(index.getUuid(), number);
      var shard = ShardPlacement.newBuilder().setKey(shardId.toKey()).setTerm(1);
      if (previous != null && number < previous.getShardCount()) {
        inheritNodes(
            topology,
            transaction.getShard(new ShardId(previous.getUuid(), number)),
            shard,
            voterCount);
      }
      if (previous != null) {
        // A follower that is absent during a rollover cannot take its own lease on the new index.
        for (RetentionLease lease :
            transaction.getShard(new ShardId(previous.getUuid(), 0)).getLeasesList()) {
          shard.addLeases(lease.toBuilder().clearRetainedFrom());
        }
      }
      while (shard.getVotersCount() < voterCount) {
        String node = selectVoter(transaction, shard.getVotersList(), voterCount, _ -> true);
        if (node == null) {
          break;
        }
        shard.addVoters(node);
      }
      if (!topology.isAvailable(shard.getPrimary())) {
        shard.setPrimary(selectPrimary(transaction, shard.getVotersList()));
      }
      balancer.balanceShard(shard);
      placeSearchReplicas(transaction, index, shard);
      transaction.putShard(shard);
    }
  }

  /** Returns the best node to join {@code voters}, or null if the zone rule admits none. */
  static @Nullable String selectVoter(
      Transaction transaction, List<String> voters, int voterCount, Predicate<String> filter) {
    Topology topology = transaction.getTopology();
    int maxPerZone = topology.getMaxVotersPerZone(voterCount);
    ShardCounts counts = transaction.getCounts();
    List<String> candidates =
        topology.getDataNodes().stream()
            .filter(
                node -> !voters.contains(node) && topology.countInZoneOf(node, voters) < maxPerZone)
            .filter(filter)
            .toList();
    if (candidates.isEmpty()) {
      return null;
    }
    Comparator<String> bySafety =
        Comparator.comparing(topology::getHealth)
            .thenComparingInt(node -> topology.countInZoneOf(node, voters));
    Comparator<String> byLoad = Comparator.comparingInt(counts::getCopyCount);
    String best = Collections.min(candidates, bySafety.thenComparing(byLoad));
    if (voters.isEmpty()) {
      return best;
    }
    int copyset = topology.getCopyset(voters.getFirst());
    return candidates.stream()
        .filter(node -> topology.getCopyset(node) == copyset && bySafety.compare(node, best) == 0)
        .filter(
            node ->
                counts.getCopyCount(node) <= counts.getCopyCount(best) * MAX_COPYSET_IMBALANCE + 1)
        .min(byLoad)
        .orElse(best);
  }

  /** Prefers the healthiest voter, and then the one with the fewest primaries. */
  static String selectPrimary(Transaction transaction, List<String> voters) {
    Topology topology = transaction.getTopology();
    return Collections.min(
        voters,
        Comparator.comparing(topology::getHealth)
            .thenComparingInt(transaction.getCounts()::getPrimaryCount));
  }

  /** Adds and removes search replicas to match the setting. A node holds one copy of a shard. */
  static void placeSearchReplicas(
      Transaction transaction, IndexInfo index, ShardPlacement.Builder shard) {
    int desiredCount = IndexSettings.getSearchReplicaCount(index);
    if (desiredCount == 0) {
      shard.clearSearchReplicas();
      return;
    }
    Topology topology = transaction.getTopology();
    Set<String> excluded = new HashSet<>(shard.getVotersList());
    excluded.addAll(shard.getOutgoingVotersList());
    excluded.addAll(shard.getLearnersList());
    List<String> replicas =
        shard.getSearchReplicasList().stream()
            .filter(node -> !topology.isLeaving(node) && !excluded.contains(node))
            .limit(desiredCount)
            .collect(Collectors.toCollection(ArrayList::new));
    while (replicas.size() < desiredCount) {
      Optional<String> next =
          topology.getDataNodes().stream()
              .filter(
                  node ->
                      topology.isAvailable(node)
                          && !excluded.contains(node)
                          && !replicas.contains(node))
              .min(
                  Comparator.<String>comparingInt(node -> topology.countInZoneOf(node, replicas))
                      .thenComparingInt(transaction.getCounts()::getCopyCount));
      if (next.isEmpty()) {
        break;
      }
      replicas.add(next.get());
    }
    shard.clearSearchReplicas().addAllSearchReplicas(replicas);
  }

  private static void inheritNodes(
      Topology topology, ShardPlacement previous, ShardPlacement.Builder shard, int voterCount) {
    for (String node : previous.getVotersList()) {
      if (topology.isAvailable(node)
          && !node.equals(previous.getLeavingVoter())
          && shard.getVotersCount() < voterCount
          && topology.countInZoneOf(node, shard.getVotersList())
              < topology.getMaxVotersPerZone(voterCount)) {
        shard.addVoters(node);
      }
    }
    if (shard.getVotersList().contains(previous.getPrimary())) {
      shard.setPrimary(previous.getPrimary());
    }
    previous.getSearchReplicasList().stream()
        .filter(topology::isAvailable)
        .forEach(shard::addSearchReplicas);
  }
}
