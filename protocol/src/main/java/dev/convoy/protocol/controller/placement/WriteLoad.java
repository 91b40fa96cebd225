package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The load that the replica sets and busy plain indices put on each node, in operations per second.
 * Searches count where their stream is written, because nearly all of them read the newest
 * generation. An instance serves one window of rates, and follows the placements made meanwhile.
 */
final class WriteLoad {
  /** Below this gain, keeping generations together matters more. */
  static final double MIN_GAIN = 1_000;

  /** A node spends about 100 us on a lookup, and 4 us on an operation of one copy. */
  private static final double OPERATIONS_PER_SEARCH = 25;

  /** A primary is busy from this part of the target rate on. */
  private static final double MIN_RELATIVE_BUSY_LOAD = 0.25;

  /** Spreads the sets whose load is unknown. */
  private static final double MIN_SET_LOAD = 1;

  private final Map<ReplicaSets.Id, Double> loadBySet = new LinkedHashMap<>();
  private final Map<ReplicaSets.Id, SetNodes> nodesBySet = new HashMap<>();
  private final Map<String, Double> loadByNode = new HashMap<>();
  private final Map<String, Double> loadByPrimary = new HashMap<>();
  private final double dataGrowth;
  private final double minSplitSetLoad;
  private double totalLoad;

  private record SetNodes(List<String> voters, String primary) {}

  WriteLoad(Transaction transaction, StreamRates rates, PlacementGroups groups) {
    ClusterState state = transaction.getState();
    Map<ReplicaSets.Id, ShardPlacement> ungroupedShards = new HashMap<>();
    List<IndexInfo> indices = new ArrayList<>(Streams.listWriteIndices(state));
    rates.listNames().stream()
        .flatMap(name -> Stream.ofNullable(state.indicesByName().get(name)))
        .forEach(indices::add);
    for (IndexInfo index : indices) {
      int group = groups.getGroup(index.getStream());
      int setCount =
          group != 0 && !index.hasFollow() && IndexSettings.hasAutomaticShardCount(index)
              ? groups.getSetCount(group)
              : index.getShardCount();
      double searchLoad =
          OPERATIONS_PER_SEARCH
              * rates.getSearchRate(index)
              / transaction.getTopology().getDesiredVoterCount(index);
      for (int number = 0; number < setCount; number++) {
        ReplicaSets.Id set = ReplicaSets.Id.of(group, index, number);
        loadBySet.merge(set, (rates.getWriteRate(index) + searchLoad) / setCount, Double::sum);
        ShardPlacement shard = state.shards().get(new ShardId(index.getUuid(), number));
        if (group == 0 && shard != null) {
          ungroupedShards.put(set, shard);
        }
      }
    }
    for (ReplicaSets.Id set : loadBySet.keySet()) {
      ShardPlacement shard =
          set.group() == 0
              ? ungroupedShards.get(set)
              : transaction.getReplicaSets().findNewestShard(state, set);
      if (shard != null) {
        putSet(
            set,
            Lists.computeUnion(shard.getVotersList(), shard.getLearnersList()),
            shard.getPrimary());
      }
    }
    minSplitSetLoad = ClusterSettings.getTargetShardRate(transaction.getCluster()) / 2.0;
    dataGrowth = DiskShares.forecastGrowth(transaction, rates);
  }

  /** A set that the leader has added since this window began counts like its group's first. */
  double getSetLoad(ReplicaSets.Id set) {
    Double load = loadBySet.get(set);
    if (set.group() == 0) {
      return load == null ? 0 : load;
    }
    return Math.max(
        MIN_SET_LOAD,
        load == null ? loadBySet.getOrDefault(new ReplicaSets.Id(set.group(), "", 0), 0.0) : load);
  }

  /**
   * Returns the part of all sets' load that the group of the new {@code index} has. The loads may
   * precede a burst, so the group has at least that for which the leader keeps its sets.
   */
  double computeGroupFraction(IndexInfo index) {
    double groupLoad = 0;
    double otherLoad = 0;
    for (Map.Entry<ReplicaSets.Id, Double> set : loadBySet.entrySet()) {
      if (set.getKey().group() == index.getPlacementGroup()) {
        groupLoad += set.getValue();
      } else {
        otherLoad += set.getValue();
      }
    }
    groupLoad = Math.max(groupLoad, index.getShardCount() * minSplitSetLoad);
    return groupLoad / (groupLoad + otherLoad);
  }

  double getMeanSetLoad() {
    return Math.max(MIN_SET_LOAD, totalLoad / Math.max(1, nodesBySet.size()));
  }

  double getNodeLoad(String node) {
    return loadByNode.getOrDefault(node, 0.0);
  }

  double getPrimaryLoad(String node) {
    return loadByPrimary.getOrDefault(node, 0.0);
  }

  /** Returns the load of the primaries on {@code node}, in whole average sets. */
  long countLedSets(String node) {
    return Math.round(getPrimaryLoad(node) / getMeanSetLoad());
  }

  /** Returns whether background work on {@code node} would delay many writes. */
  static boolean isBusyPrimary(Transaction transaction, String node) {
    return transaction.getSamples().getWriteLoad(transaction).getPrimaryLoad(node)
        >= MIN_RELATIVE_BUSY_LOAD * ClusterSettings.getTargetShardRate(transaction.getCluster());
  }

  /** Returns the empty string for a set without a load. */
  String getPrimary(ReplicaSets.Id set) {
    SetNodes nodes = nodesBySet.get(set);
    return nodes == null ? "" : nodes.primary();
  }

  /** See {@link DiskShares#forecastGrowth}. */
  double getDataGrowth() {
    return dataGrowth;
  }

  List<String> getVoters(ReplicaSets.Id set) {
    SetNodes nodes = nodesBySet.get(set);
    return nodes == null ? List.of() : nodes.voters();
  }

  void putSet(ReplicaSets.Id set, List<String> voters, String primary) {
    removeSet(set);
    if (getSetLoad(set) > 0) {
      var nodes = new SetNodes(List.copyOf(voters), primary);
      nodesBySet.put(set, nodes);
      addLoad(nodes, getSetLoad(set));
    }
  }

  void removeSet(ReplicaSets.Id set) {
    SetNodes nodes = nodesBySet.remove(set);
    if (nodes != null) {
      addLoad(nodes, -getSetLoad(set));
    }
  }

  private void addLoad(SetNodes nodes, double load) {
    loadByPrimary.merge(nodes.primary(), load, Double::sum);
    nodes.voters().forEach(node -> loadByNode.merge(node, load, Double::sum));
    totalLoad += load;
  }
}
