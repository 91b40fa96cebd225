package dev.convoy.protocol.controller.placement;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Requests the handovers that give each replica set one primary, on a strong node, and each node
 * its part of them.
 */
final class PrimaryBalancer {
  private static final int MAX_HANDOVERS_PER_ROUND = 500;

  /** A node's elections run on the thread that replicates its written shards. */
  static final int MAX_ROLLED_OVER_HANDOVERS_PER_NODE = 100;

  private static final long MAX_MOVED_UNSEALED_COUNT = 100_000;
  private static final double TOLERATED_IMBALANCE = 0.1;

  /** A primary hands over if it has less than this part of a backup's power. */
  private static final double MIN_RELATIVE_POWER = 0.65;

  /** Any node keeps up with a set below this part of the target rate. */
  private static final double MIN_RELATIVE_SET_LOAD = 0.03;

  /**
   * A primary is busy from this part of the target rate on, and a backup free below this part of
   * that.
   */
  private static final double MIN_RELATIVE_SEALING_LOAD = 0.25;

  private final Transaction transaction;
  private final Topology topology;
  private int handoverCount;

  PrimaryBalancer(Transaction transaction) {
    this.transaction = transaction;
    topology = transaction.getTopology();
  }

  /** Elections pick the best log of each shard, so they can divide a set among its voters. */
  void reuniteSets() {
    for (List<ShardPlacement> shards : ReplicaSets.listShardsBySet(transaction).values()) {
      if (shards.size() > 1) {
        requestHandovers(shards, findMainPrimary(shards), "the replica set has several primaries");
      }
    }
  }

  /**
   * Moves the primary of each loaded set to a much stronger backup. That node must lead fewer sets,
   * or {@link #balanceWritePrimaries} would move it back. See journal/primary-selection.md.
   */
  void replaceWeakPrimaries() {
    NodeLoads nodeLoads = transaction.getSamples().getNodeLoads();
    Map<ReplicaSets.Id, List<ShardPlacement>> sets = ReplicaSets.listShardsBySet(transaction);
    Map<String, Integer> setCounts = countSets(sets.values());
    double minLoad =
        MIN_RELATIVE_SET_LOAD * ClusterSettings.getTargetShardRate(transaction.getCluster());
    sets.forEach(
        (set, shards) -> {
          String source = findMainPrimary(shards);
          double power = nodeLoads.getPower(source);
          streamTargets(shards, source)
              .filter(node -> topology.isAvailable(node) && !topology.isBusyController(node))
              .filter(node -> setCounts.getOrDefault(node, 0) < setCounts.getOrDefault(source, 0))
              .max(Comparator.comparingDouble(nodeLoads::getPower))
              .filter(node -> power > 0 && power < MIN_RELATIVE_POWER * nodeLoads.getPower(node))
              .ifPresent(
                  target -> {
                    if (transaction.getSamples().getWriteLoad(transaction).getSetLoad(set)
                            >= minLoad
                        && transaction
                            .getReplicaSets()
                            .tryRecordHandover(set, transaction.getRunningMillis())) {
                      requestHandovers(shards, target, "the backup is much stronger");
                      setCounts.merge(source, -1, Integer::sum);
                      setCounts.merge(target, 1, Integer::sum);
                    }
                  });
        });
  }

  /**
   * Lets a backup seal {@code shard} if its primary is busy with other shards' writes. The shards
   * of a set get the same one, so that its other backup keeps commits fast. The load falls with
   * every move, so no shard returns. An impaired voter is only excluded as the target. See
   * journal/sealing-on-backups.md.
   */
  void moveSealing(ShardPlacement shard, long term) {
    if (shard.getTerm() != term
        || shard.getLearnersCount() > 0
        || !shard.getVotersList().stream().allMatch(topology::isAlive)) {
      return;
    }
    WriteLoad loads = transaction.getSamples().getWriteLoad(transaction);
    double load = loads.getPrimaryLoad(shard.getPrimary());
    if (load
        >= MIN_RELATIVE_SEALING_LOAD
            * ClusterSettings.getTargetShardRate(transaction.getCluster())) {
      shard.getVotersList().stream()
          .filter(
              node ->
                  loads.getPrimaryLoad(node) < MIN_RELATIVE_SEALING_LOAD * load
                      && topology.isAvailable(node)
                      && !topology.isBusyController(node))
          .min(
              Comparator.comparingDouble(loads::getNodeLoad)
                  .thenComparing(Comparator.naturalOrder()))
          .ifPresent(
              target ->
                  requestHandovers(List.of(shard), target, "the primary is too busy to seal"));
    }
  }

  boolean hasRequestedHandover() {
    return handoverCount > 0;
  }

  /** Balances the replica sets and {@code plainShards}. Other shards cost a primary little. */
  void balanceWritePrimaries(List<ShardPlacement> plainShards) {
    List<List<ShardPlacement>> sets =
        new ArrayList<>(ReplicaSets.listShardsBySet(transaction).values());
    plainShards.forEach(shard -> sets.add(List.of(shard)));
    Map<String, Integer> setCounts = countSets(sets);
    for (List<ShardPlacement> shards : sets) {
      if (handoverCount < MAX_HANDOVERS_PER_ROUND) {
        balanceSet(shards, setCounts, topology::isBusyController, _ -> true);
      }
    }
  }

  /**
   * Visits no shard if the outlines show a balance. Returns false if {@code scan} needs another
   * round.
   */
  boolean balanceRolledOverPrimaries(MoveScan scan, List<MoveOrder.Group> groups) {
    ClusterState state = transaction.getState();
    Map<ShardPlacement, Integer> outlineCounts =
        new HashMap<>(state.shardTable().getOutlineCounts());
    // Only the outlines of frozen generations lack a key.
    outlineCounts.keySet().removeIf(shard -> shard.hasKey() && !isRolledOver(state, shard));
    Map<String, Integer> shardCounts = new HashMap<>();
    outlineCounts.forEach(
        (shard, count) -> shardCounts.merge(findMainPrimary(List.of(shard)), count, Integer::sum));
    outlineCounts.keySet().removeIf(shard -> !hasLessLoadedVoter(shard, shardCounts));
    if (outlineCounts.isEmpty()) {
      return true;
    }
    Map<String, Integer> moveCounts = new HashMap<>();
    Predicate<String> hasCapacity =
        node -> moveCounts.getOrDefault(node, 0) < MAX_ROLLED_OVER_HANDOVERS_PER_NODE;
    return scan.visitShards(
        state,
        groups,
        MoveScan.MAX_VISITS_PER_ROUND,
        (shardId, outline) -> {
          if (!outlineCounts.containsKey(outline) || !hasCapacity.test(outline.getPrimary())) {
            return false;
          }
          ShardPlacement shard = transaction.getShard(shardId);
          // A new primary would upload all the unsealed files again, or restart their sealing.
          String target =
              shard.getCommit().getEnd() - shard.getCommit().getHistoryStart()
                      < MAX_MOVED_UNSEALED_COUNT
                  ? balanceSet(List.of(shard), shardCounts, _ -> false, hasCapacity)
                  : null;
          if (target != null) {
            moveCounts.merge(shard.getPrimary(), 1, Integer::sum);
            moveCounts.merge(target, 1, Integer::sum);
          }
          return target != null;
        },
        () -> handoverCount >= MAX_HANDOVERS_PER_ROUND);
  }

  private static boolean hasLessLoadedVoter(ShardPlacement shard, Map<String, Integer> counts) {
    int primaryCount = counts.getOrDefault(shard.getPrimary(), 0);
    return shard.getPreferredPrimary().isEmpty()
        && shard.getVotersList().stream()
            .anyMatch(voter -> isImbalanced(primaryCount, counts.getOrDefault(voter, 0)));
  }

  private static boolean isRolledOver(ClusterState state, ShardPlacement shard) {
    IndexInfo index = requireNonNull(state.indices().get(shard.getKey().getIndexUuid()));
    return ClusterState.isVisible(index)
        && !index.getStream().isEmpty()
        && !Streams.isWriteIndex(state, index);
  }

  private static boolean isImbalanced(int sourceCount, int targetCount) {
    return sourceCount - targetCount > Math.max(1, sourceCount * TOLERATED_IMBALANCE);
  }

  /** Returns the node to which {@code shards} hand over, or null if they stay. */
  private @Nullable String balanceSet(
      List<ShardPlacement> shards,
      Map<String, Integer> setCounts,
      Predicate<String> isAvoided,
      Predicate<String> hasCapacity) {
    Comparator<String> byPreference =
        Comparator.comparing(isAvoided::test)
            .thenComparingInt(node -> setCounts.getOrDefault(node, 0));
    String source = findMainPrimary(shards);
    String target = streamTargets(shards, source).min(byPreference).orElse(source);
    int sourceCount = setCounts.getOrDefault(source, 0);
    boolean isBetter =
        isAvoided.test(source) == isAvoided.test(target)
            ? isImbalanced(sourceCount, setCounts.getOrDefault(target, 0))
            : isAvoided.test(source);
    if (!isBetter
        || !hasCapacity.test(target)
        || !shards.stream()
            .allMatch(shard -> topology.isStable(shard) && shard.getPreferredPrimary().isEmpty())) {
      return null;
    }
    requestHandovers(
        shards,
        target,
        isAvoided.test(source) && !isAvoided.test(target)
            ? "the primary is a busy controller"
            : "the backup has fewer primaries");
    setCounts.merge(source, -1, Integer::sum);
    setCounts.merge(target, 1, Integer::sum);
    return target;
  }

  private void requestHandovers(List<ShardPlacement> shards, String target, String reason) {
    for (ShardPlacement shard : shards) {
      if (!shard.getPrimary().equals(target)
          && shard.getPreferredPrimary().isEmpty()
          && shard.getVotersList().contains(target)
          && topology.isAvailable(target)
          && shard.getLeavingVoter().isEmpty()
          && shard.getOutgoingVotersCount() == 0) {
        PlacementLog.recordHandoverRequest(transaction, shard, target, reason);
        transaction.putShard(shard.toBuilder().setPreferredPrimary(target));
        handoverCount++;
      }
    }
  }

  private static Map<String, Integer> countSets(Collection<List<ShardPlacement>> sets) {
    Map<String, Integer> setCounts = new HashMap<>();
    sets.forEach(shards -> setCounts.merge(findMainPrimary(shards), 1, Integer::sum));
    return setCounts;
  }

  /** Returns the common voters of {@code shards} that may take over from {@code source} now. */
  private Stream<String> streamTargets(List<ShardPlacement> shards, String source) {
    return shards.getFirst().getVotersList().stream()
        .filter(node -> shards.stream().allMatch(shard -> shard.getVotersList().contains(node)))
        .filter(node -> !StartingNodes.defersHandover(transaction, source, node));
  }

  /** Returns the node that is, or is about to become, the primary of most of {@code shards}. */
  private static String findMainPrimary(List<ShardPlacement> shards) {
    Map<String, Integer> shardCounts = new TreeMap<>();
    for (ShardPlacement shard : shards) {
      shardCounts.merge(
          shard.getPreferredPrimary().isEmpty() ? shard.getPrimary() : shard.getPreferredPrimary(),
          1,
          Integer::sum);
    }
    return Collections.max(shardCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }
}
