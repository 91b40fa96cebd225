package dev.convoy.protocol.controller.placement;

import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardPlacementOrBuilder;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.ShardCounts;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Decides, for each shard of a new write index or plain index, whether its replica set stays on its
 * nodes. The shard is still empty, so a move copies no data. A set's voters move together, which
 * keeps them in one copyset.
 */
final class WriteBalancer {
  /** A set leaves nodes that hold this multiple of their {@link DiskShares share}. */
  private static final double MAX_USED_SHARE = 1.1;

  /** Sets share nodes up to this part of a mean node's load. Larger units would balance badly. */
  private static final double MAX_SHARED_RELATIVE_LOAD = 0.6;

  private static final double MIN_SHARE_GAIN = 0.05;
  private static final double MIN_BYTE_GAIN = 1 << 30;

  /** A move for load must gain this fraction of an average set's load, which exceeds the noise. */
  private static final double MIN_RELATIVE_LOAD_GAIN = 0.9;

  /** In the choice of nodes, an average replica set counts like this fraction of a disk share. */
  private static final double SHARE_PER_SET = 0.5;

  /** A node without any power would count like this. It is less than a set, so load comes first. */
  private static final double SHARE_PER_WEAKNESS = 0.4;

  /** A write waits for the primary and the faster backup. The strongest voter is first. */
  private static final double[] WEAKNESS_WEIGHTS = {0.7, 0.2, 0.1};

  private final Transaction transaction;
  private final Topology topology;
  private final IndexInfo index;
  private final WriteLoad load;
  private final DiskShares shares;

  /** The copies of this index that each node has received so far. */
  private final Map<String, Integer> siblingCounts = new HashMap<>();

  private final List<String> siblingPrimaries = new ArrayList<>();
  private final List<List<String>> siblingVoters = new ArrayList<>();

  /** The shards of this index that get nodes of their own. The others share those in turn. */
  private final int spreadCount;

  WriteBalancer(Transaction transaction, IndexInfo index) {
    this.transaction = transaction;
    this.index = index;
    topology = transaction.getTopology();
    load = transaction.getSamples().getWriteLoad(transaction);
    shares = new DiskShares(transaction, load.getDataGrowth());
    spreadCount = computeSpreadCount();
  }

  /**
   * Each further node that a search reads costs about eight times as much as a further shard. A
   * follower with fewer nodes than its leader's sets have voters therefore spreads a group only as
   * far as its part of the load requires. See journal/placement-groups.md.
   */
  private int computeSpreadCount() {
    if (!index.hasFollow() || !joinsReplicaSets() || !IndexSettings.hasAutomaticShardCount(index)) {
      return index.getShardCount();
    }
    double disjointSetCount =
        (double) topology.getDataNodes().size() / topology.getDesiredVoterCount(index);
    double relativeShardLoad =
        load.computeGroupFraction(index) * disjointSetCount / index.getShardCount();
    int shardsPerNode = Math.max(1, (int) (MAX_SHARED_RELATIVE_LOAD / relativeShardLoad));
    return Math.ceilDiv(index.getShardCount(), shardsPerNode);
  }

  /**
   * Replaces the proposed voters of {@code shard} if others are clearly better, and gives it a
   * primary unless it keeps an inherited one.
   *
   * @param isInherited whether earlier shards of the set are on the proposed voters
   */
  void balanceShard(ShardPlacement.Builder shard, boolean isInherited) {
    ReplicaSets.Id set = ReplicaSets.Id.of(index, shard.getKey().getShard());
    // The sets that share nodes move together, so the load of none counts against the others.
    for (int number = set.number(); number < index.getShardCount(); number += spreadCount) {
      load.removeSet(ReplicaSets.Id.of(index, number));
    }
    List<String> proposed = List.copyOf(shard.getVotersList());
    List<String> voters;
    if (set.number() >= spreadCount) {
      voters = siblingVoters.get(set.number() - spreadCount);
    } else {
      voters = isInherited ? reviewVoters(set, proposed) : findBestVoters(proposed);
    }
    assignVoters(shard, voters);
    load.putSet(set, voters, shard.getPrimary());
  }

  /**
   * Returns the node for a copy of a write shard that has to move anyway. That is the node which
   * the rest of its set gets, or else the best eligible one of the proposed zone and health.
   */
  String balanceLearner(
      ShardPlacementOrBuilder shard, String proposed, Predicate<String> isEligible) {
    ReplicaSets.Id set = ReplicaSets.Id.of(index, shard.getKey().getShard());
    List<String> setVoters = load.getVoters(set);
    String best =
        topology.listZoneNodes(topology.getZone(proposed)).stream()
            .filter(isEligible)
            .filter(node -> topology.getHealth(node) == topology.getHealth(proposed))
            .min(
                Comparator.<String, Boolean>comparing(node -> !setVoters.contains(node))
                    .thenComparingDouble(this::computeNodeCost))
            .orElse(proposed);
    load.putSet(
        set,
        Lists.computeUnion(setVoters, List.of(best)),
        load.getPrimary(set).isEmpty() ? shard.getPrimary() : load.getPrimary(set));
    return best;
  }

  /**
   * Like {@link #balanceShard}, for another cluster's rolled-over generation. It stays with the
   * previous one until the nodes have their share of the generations that are being added.
   */
  void balanceOldShard(ShardPlacement.Builder shard, boolean isInherited) {
    ShardCounts counts = transaction.getCounts();
    List<String> voters = List.copyOf(shard.getVotersList());
    double bytes = findMax(voters, node -> (double) counts.getBytes(node)) - MIN_BYTE_GAIN;
    boolean isFull =
        bytes > (double) counts.getExpectedNodeBytes()
            && bytes > shares.getShareBytes(voters.getFirst());
    if (!isInherited || isFull || countSiblings(voters) > 0) {
      voters = findBestVoters(voters);
    }
    assignVoters(shard, voters);
  }

  private void assignVoters(ShardPlacement.Builder shard, List<String> voters) {
    if (!voters.equals(shard.getVotersList()) || !topology.isAvailable(shard.getPrimary())) {
      shard.clearVoters().addAllVoters(voters).setPrimary(selectPrimary(voters));
    }
    voters.forEach(node -> siblingCounts.merge(node, 1, Integer::sum));
    siblingPrimaries.add(shard.getPrimary());
    siblingVoters.add(voters);
  }

  private boolean joinsReplicaSets() {
    return index.getPlacementGroup() != 0 && !RunningTime.isRolledOver(index);
  }

  private List<String> reviewVoters(ReplicaSets.Id set, List<String> current) {
    double usedShare = findMax(current, shares::getUsedShare);
    double otherLoad = findMax(current, load::getNodeLoad);
    double minLoadGain =
        Math.max(WriteLoad.MIN_GAIN, MIN_RELATIVE_LOAD_GAIN * load.getMeanSetLoad());
    boolean sharesNodes = load.getSetLoad(set) >= WriteLoad.MIN_GAIN && otherLoad >= minLoadGain;
    if (!(usedShare > MAX_USED_SHARE || sharesNodes || countSiblings(current) > 0)
        || !transaction.getReplicaSets().mayMove(set, transaction.getRunningMillis())) {
      return current;
    }
    List<String> best = findBestVoters(current);
    double bestShare = findMax(best, shares::getUsedShare);
    double minShareGain =
        Math.max(MIN_SHARE_GAIN, MIN_BYTE_GAIN / shares.getShareBytes(current.getFirst()));
    boolean relievesDisks = usedShare > MAX_USED_SHARE && usedShare - bestShare >= minShareGain;
    boolean relievesLoad =
        sharesNodes
            && otherLoad - findMax(best, load::getNodeLoad) >= minLoadGain
            && bestShare <= Math.max(1, usedShare);
    int siblingGain = countSiblings(current) - countSiblings(best);
    if (siblingGain > 0 || relievesDisks || relievesLoad) {
      transaction.getReplicaSets().recordMove(set, transaction.getRunningMillis());
      return best;
    }
    return current;
  }

  // Every search of the index reads all its shards, so spreading them precedes the cost.
  private List<String> findBestVoters(List<String> proposed) {
    return Stream.concat(
            topology.listCopysets().stream().map(copyset -> selectInCopyset(copyset, proposed)),
            Stream.of(proposed))
        .filter(voters -> voters.size() == proposed.size())
        .min(
            Comparator.comparingInt(this::countSiblings)
                .thenComparing(voters -> voters.stream().allMatch(topology::isBusyController))
                .thenComparingDouble(this::computeSetCost))
        .orElseThrow();
  }

  /** Returns a node in the zone of each proposed voter, or fewer if {@code copyset} lacks one. */
  private List<String> selectInCopyset(List<String> copyset, List<String> proposed) {
    List<String> voters = new ArrayList<>();
    for (String voter : proposed) {
      boolean hasController = voters.stream().anyMatch(topology::isBusyController);
      copyset.stream()
          .filter(node -> topology.getZone(node).equals(topology.getZone(voter)))
          .filter(node -> topology.isAvailable(node) && !voters.contains(node))
          .min(
              Comparator.comparingInt(this::getSiblingCount)
                  .thenComparing(node -> hasController && topology.isBusyController(node))
                  .thenComparingDouble(this::computeNodeCost))
          .ifPresent(voters::add);
    }
    return voters;
  }

  /**
   * Spreads the primaries of an index over the zones where load and speed allow, so that
   * coordinators find one in their own.
   */
  private String selectPrimary(List<String> voters) {
    NodeLoads nodeLoads = transaction.getSamples().getNodeLoads();
    return Collections.min(
        voters,
        Comparator.comparing(topology::getHealth)
            .thenComparing(topology::isBusyController)
            .thenComparingLong(node -> joinsReplicaSets() ? load.countLedSets(node) : 0)
            .thenComparing(node -> joinsReplicaSets() && nodeLoads.isOutperformed(node, voters))
            .thenComparingInt(node -> topology.countInZoneOf(node, siblingPrimaries))
            .thenComparingDouble(this::getPrimaryLoad)
            .thenComparingDouble(this::getWeakness)
            .thenComparingInt(transaction.getCounts()::getPrimaryCount));
  }

  private double getPrimaryLoad(String node) {
    return joinsReplicaSets() ? load.getPrimaryLoad(node) : 0;
  }

  private double getWeakness(String node) {
    return joinsReplicaSets() && topology.hasChoiceOfPrimaries()
        ? transaction.getSamples().getNodeLoads().getWeakness(node)
        : 0;
  }

  private double computeNodeCost(String node) {
    return computeLoadCost(node) + SHARE_PER_WEAKNESS * getWeakness(node);
  }

  /** All voters of a follower serve searches, so they count alike. */
  private double computeSetCost(List<String> voters) {
    double[] weaknesses = voters.stream().mapToDouble(this::getWeakness).sorted().toArray();
    double weakness = 0;
    for (int rank = 0; rank < Math.min(weaknesses.length, WEAKNESS_WEIGHTS.length); rank++) {
      weakness +=
          weaknesses[rank] * (index.hasFollow() ? 1.0 / weaknesses.length : WEAKNESS_WEIGHTS[rank]);
    }
    return findMax(voters, this::computeLoadCost) + SHARE_PER_WEAKNESS * weakness;
  }

  /**
   * Replica sets move on, so their load counts only for the placement of another set. A node above
   * its share counts as having one set more.
   */
  private double computeLoadCost(String node) {
    double setCount = joinsReplicaSets() ? load.getNodeLoad(node) / load.getMeanSetLoad() : 0;
    double usedShare = shares.getUsedShare(node);
    return usedShare + SHARE_PER_SET * (usedShare > MAX_USED_SHARE ? setCount + 1 : setCount);
  }

  private static double findMax(List<String> nodes, ToDoubleFunction<String> getValue) {
    return nodes.stream().mapToDouble(getValue).max().orElse(0);
  }

  private int countSiblings(List<String> nodes) {
    return nodes.stream().mapToInt(this::getSiblingCount).sum();
  }

  private int getSiblingCount(String node) {
    return siblingCounts.getOrDefault(node, 0);
  }
}
