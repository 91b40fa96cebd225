package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardPlacementOrBuilder;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.ShardCounts;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the nodes for new copies. */
public final class Allocator {
  /** A node this far above the least loaded one of its zone is passed over despite its copyset. */
  private static final double MAX_COPYSET_IMBALANCE = 1.2;

  private Allocator() {}

  /**
   * Places the shards of a new index.
   *
   * @param previous the stream's previous generation, whose healthy nodes are reused unless its
   *     group has others, and whose retention leases extend to the new index
   */
  public static void placeShards(
      Transaction transaction, IndexInfo index, @Nullable IndexInfo previous) {
    Topology topology = transaction.getTopology();
    if (topology.getDataNodes().isEmpty()) {
      throw ConvoyException.shardUnavailable(
          "cannot place index [%s]: no data node is registered".formatted(index.getName()));
    }
    int voterCount = topology.getDesiredVoterCount(index);
    var balancer = new WriteBalancer(transaction, index);
    for (int number = 0; number < index.getShardCount(); number++) {
      var shard =
          ShardPlacement.newBuilder()
              .setKey(new ShardId(index.getUuid(), number).toKey())
              .setTerm(1);
      if (Capability.PLACEMENT_VERSIONS.isActive(transaction.getCluster())) {
        shard.setCreatedVersion(transaction.getPendingVersion());
      }
      ShardPlacement predecessor =
          previous == null
              ? null
              : transaction.getState().shards().get(new ShardId(previous.getUuid(), number));
      if (previous != null) {
        // A follower that is absent during a rollover cannot take its own lease on the new index.
        for (RetentionLease lease :
            transaction.getShard(new ShardId(previous.getUuid(), 0)).getLeasesList()) {
          shard.addLeases(lease.toBuilder().clearRetainedFrom());
        }
      }
      ShardPlacement model =
          RunningTime.isRolledOver(index)
              ? null
              : transaction
                  .getReplicaSets()
                  .findLastShard(transaction.getState(), ReplicaSets.Id.of(index, number));
      inheritVoters(transaction, model, shard, voterCount);
      // A node of the stream's former group must not replace a voter: it would serve both sets.
      if (previous == null
          || previous.getPlacementGroup() == index.getPlacementGroup()
          || (model != null && shard.getVotersCount() > 0 && model.getVotersCount() < voterCount)) {
        inheritVoters(transaction, predecessor, shard, voterCount);
      }
      boolean isInherited = shard.getVotersCount() > 0;
      addMissingVoters(transaction, model, shard, voterCount);
      if (RunningTime.isRolledOver(index)) {
        balancer.balanceOldShard(shard, isInherited);
      } else {
        balancer.balanceShard(shard, isInherited);
        transaction.getReplicaSets().recordNewestShard(index, number);
      }
      if (predecessor != null) {
        predecessor.getSearchReplicasList().stream()
            .filter(topology::isAvailable)
            .filter(
                node ->
                    !(RunningTime.isRolledOver(index)
                        && predecessor.getAutomaticReplicasList().contains(node)))
            .forEach(shard::addSearchReplicas);
        shard.addAllAutomaticReplicas(predecessor.getAutomaticReplicasList());
      }
      placeSearchReplicas(transaction, index, shard);
      transaction.putShard(shard);
      transaction
          .getCounts()
          .setSize(shard.build(), DiskShares.estimateBytes(index) / index.getShardCount());
    }
  }

  /** Returns the best node to join {@code voters}, or null if the zone rule admits none. */
  public static @Nullable String selectVoter(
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
    Comparator<String> byLoad = Comparator.comparingLong(counts::getBytes);
    String best = Collections.min(candidates, bySafety.thenComparing(byLoad));
    if (voters.isEmpty()) {
      return best;
    }
    int copyset = topology.getCopyset(voters.getFirst());
    return candidates.stream()
        .filter(node -> topology.getCopyset(node) == copyset && bySafety.compare(node, best) == 0)
        .filter(
            node ->
                (double) (counts.getBytes(node) - ShardCounts.BASE_COPY_BYTES)
                    <= (double) counts.getBytes(best) * MAX_COPYSET_IMBALANCE)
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

  /**
   * Returns the next primary of {@code shard}. All write shards of a replica set get the same one.
   * A hash spreads equal successors, because primary counts change only after a handover.
   */
  static String selectSuccessor(
      Transaction transaction, ShardPlacementOrBuilder shard, List<String> candidates) {
    Topology topology = transaction.getTopology();
    IndexInfo index = transaction.getIndex(shard.getKey().getIndexUuid());
    boolean takesWrites = !RunningTime.isRolledOver(index);
    Comparator<String> byPreference =
        Comparator.comparing(topology::getHealth)
            .thenComparing(node -> takesWrites && StartingNodes.isStarting(transaction, node))
            .thenComparing(node -> takesWrites && topology.isBusyController(node));
    String best = Collections.min(candidates, byPreference);
    List<String> equals =
        candidates.stream().filter(node -> byPreference.compare(node, best) == 0).sorted().toList();
    if (takesWrites && index.getPlacementGroup() != 0) {
      return selectSetPrimary(transaction, shard, index, equals);
    }
    if (!takesWrites && !transaction.getState().indexTable().isFrozen(index.getUuid())) {
      equals = avoidBusyPrimaries(transaction, equals);
    }
    return selectByHash(index.getUuid() >> Integer.SIZE, shard, equals);
  }

  /**
   * Prefers the nodes that lead the fewest other sets. The {@link WriteLoad} records the choice for
   * the set's other shards, and for the sets that lose their primary next.
   */
  private static String selectSetPrimary(
      Transaction transaction,
      ShardPlacementOrBuilder shard,
      IndexInfo index,
      List<String> candidates) {
    WriteLoad load = transaction.getSamples().getWriteLoad(transaction);
    ReplicaSets.Id set = ReplicaSets.Id.of(index, shard.getKey().getShard());
    if (candidates.contains(load.getPrimary(set))) {
      return load.getPrimary(set);
    }
    long minSetCount = candidates.stream().mapToLong(load::countLedSets).min().orElseThrow();
    List<String> leastLoaded =
        candidates.stream().filter(node -> load.countLedSets(node) == minSetCount).toList();
    String primary =
        selectByHash(
            new SplittableRandom(index.getPlacementGroup()).nextInt(),
            shard,
            transaction.getSamples().getNodeLoads().listStrongest(leastLoaded));
    load.putSet(set, load.getVoters(set), primary);
    return primary;
  }

  /** The new primary of an unsealed generation builds its columns and uploads all its files. */
  private static List<String> avoidBusyPrimaries(Transaction transaction, List<String> candidates) {
    List<String> others =
        candidates.stream().filter(node -> !WriteLoad.isBusyPrimary(transaction, node)).toList();
    return others.isEmpty() ? candidates : others;
  }

  private static String selectByHash(long hash, ShardPlacementOrBuilder shard, List<String> nodes) {
    return nodes.get(Math.floorMod(hash + shard.getKey().getShard(), nodes.size()));
  }

  /**
   * Adds and removes search replicas to match the setting, which does not count automatic ones. A
   * node holds one copy of a shard.
   */
  static void placeSearchReplicas(
      Transaction transaction, IndexInfo index, ShardPlacement.Builder shard) {
    int desiredCount = IndexSettings.getSearchReplicaCount(index);
    if (desiredCount == 0 && shard.getAutomaticReplicasCount() == 0) {
      shard.clearSearchReplicas();
      return;
    }
    Topology topology = transaction.getTopology();
    Set<String> excluded = new HashSet<>(shard.getVotersList());
    excluded.addAll(shard.getOutgoingVotersList());
    excluded.addAll(shard.getLearnersList());
    List<String> automatic =
        shard.getAutomaticReplicasList().stream()
            .filter(shard.getSearchReplicasList()::contains)
            .filter(node -> !topology.isLeaving(node) && !excluded.contains(node))
            .toList();
    excluded.addAll(automatic);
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
                      .thenComparingLong(transaction.getCounts()::getBytes));
      if (next.isEmpty()) {
        break;
      }
      replicas.add(next.get());
    }
    shard
        .clearSearchReplicas()
        .addAllSearchReplicas(replicas)
        .addAllSearchReplicas(automatic)
        .clearAutomaticReplicas()
        .addAllAutomaticReplicas(automatic);
  }

  /**
   * A voter of {@code model} stays unless a healthier node can replace it. While a zone is down,
   * each shard of a set would otherwise get another dead node.
   */
  private static void addMissingVoters(
      Transaction transaction,
      @Nullable ShardPlacement model,
      ShardPlacement.Builder shard,
      int voterCount) {
    Topology topology = transaction.getTopology();
    while (shard.getVotersCount() < voterCount) {
      String node = selectVoter(transaction, shard.getVotersList(), voterCount, _ -> true);
      if (node == null) {
        return;
      }
      Predicate<String> isEquallyGood =
          voter ->
              model != null
                  && model.getVotersList().contains(voter)
                  && !voter.equals(model.getLeavingVoter())
                  && topology.getHealth(voter) == topology.getHealth(node)
                  && (!topology.isLeaving(voter) || topology.isLeaving(node))
                  && topology.getZone(voter).equals(topology.getZone(node));
      shard.addVoters(
          Objects.requireNonNullElse(
              selectVoter(transaction, shard.getVotersList(), voterCount, isEquallyGood), node));
    }
  }

  /**
   * Adds the healthy voters of {@code previous}, and its primary if they are the first. A voter
   * stays through an episode of steal, or a stream's generations would spread over all nodes.
   */
  private static void inheritVoters(
      Transaction transaction,
      @Nullable ShardPlacement previous,
      ShardPlacement.Builder shard,
      int voterCount) {
    if (previous == null) {
      return;
    }
    Topology topology = transaction.getTopology();
    NodeLoads nodeLoads = transaction.getSamples().getNodeLoads();
    boolean isFirstSource = shard.getVotersCount() == 0;
    List<String> voters =
        previous.getVotersCount() > voterCount
            ? Lists.computeUnion(List.of(previous.getPrimary()), previous.getVotersList())
            : previous.getVotersList();
    for (String node : voters) {
      if ((topology.isAvailable(node)
              || (topology.hasOnlySteal(node) && nodeLoads.hasTolerableSteal(node)))
          && !shard.getVotersList().contains(node)
          && !node.equals(previous.getLeavingVoter())
          && shard.getVotersCount() < voterCount
          && topology.countInZoneOf(node, shard.getVotersList())
              < topology.getMaxVotersPerZone(voterCount)) {
        shard.addVoters(node);
      }
    }
    if (isFirstSource && shard.getVotersList().contains(previous.getPrimary())) {
      shard.setPrimary(previous.getPrimary());
    }
  }
}
