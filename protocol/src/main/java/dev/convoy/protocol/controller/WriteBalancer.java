package dev.convoy.protocol.controller;

import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Moves the shards of one new index apart and off overloaded nodes. They are still empty, so a move
 * copies no data. A shard's voters move together, which keeps them in one copyset.
 */
final class WriteBalancer {
  /** Below this gain in operations per second, keeping generations together matters more. */
  private static final double MIN_LOAD_GAIN = 1_000;

  /** A node is overloaded above this multiple of the mean load. */
  private static final double MAX_RELATIVE_LOAD = 1.15;

  private final Topology topology;
  private final WriteLoad load;
  private final String stream;
  private final double shardRate;
  private final double maxNodeLoad;

  /** The copies of this index that each node has received so far. */
  private final Map<String, Integer> siblingCounts = new HashMap<>();

  // Every search of the index reads all its shards, so spreading them precedes the write load.
  private final Comparator<String> byPreference;

  WriteBalancer(Transaction transaction, IndexInfo index) {
    topology = transaction.getTopology();
    load = transaction.getSamples().getWriteLoad(transaction.getState());
    stream = index.getStream();
    shardRate = (double) index.getExpectedWriteRate() / index.getShardCount();
    long availableCount = topology.getDataNodes().stream().filter(topology::isAvailable).count();
    maxNodeLoad = MAX_RELATIVE_LOAD * load.getTotalLoad() / Math.max(1, availableCount);
    byPreference =
        Comparator.comparingInt(this::getSiblingCount)
            .thenComparingDouble(node -> shardRate == 0 ? 0 : load.getNodeLoad(node))
            .thenComparingInt(transaction.getCounts()::getCopyCount);
    if (shardRate > 0) {
      load.removeShards(stream);
    }
  }

  /** Replaces the proposed voters and primary of {@code shard} if others are clearly better. */
  void balanceShard(ShardPlacement.Builder shard) {
    List<String> voters = selectVoters(List.copyOf(shard.getVotersList()));
    String primary = voters.get(shard.getVotersList().indexOf(shard.getPrimary()));
    shard.clearVoters().addAllVoters(voters).setPrimary(selectPrimary(voters, primary));
    voters.forEach(node -> siblingCounts.merge(node, 1, Integer::sum));
    load.addShard(stream, shard.build(), shardRate);
  }

  /**
   * Returns the node for a copy that has to move anyway: {@code proposed}, or for a busy shard the
   * least loaded eligible node of the same zone and health.
   */
  static String balanceLearner(
      Transaction transaction, IndexInfo index, String proposed, Predicate<String> isEligible) {
    double rate = (double) index.getExpectedWriteRate() / index.getShardCount();
    if (index.getRolledOverMillis() != 0 || rate < MIN_LOAD_GAIN) {
      return proposed;
    }
    Topology topology = transaction.getTopology();
    WriteLoad load = transaction.getSamples().getWriteLoad(transaction.getState());
    String best =
        topology.getDataNodes().stream()
            .filter(isEligible)
            .filter(node -> topology.getZone(node).equals(topology.getZone(proposed)))
            .filter(node -> topology.getHealth(node) == topology.getHealth(proposed))
            .min(Comparator.comparingDouble(load::getNodeLoad))
            .orElse(proposed);
    load.addLearner(best, rate);
    return best;
  }

  private List<String> selectVoters(List<String> proposed) {
    boolean overloaded = shardRate > 0 && findMaxLoad(proposed) + shardRate > maxNodeLoad;
    if (!overloaded && countSiblings(proposed) == 0) {
      return proposed;
    }
    List<String> best =
        topology.listCopysets().stream()
            .map(copyset -> selectInCopyset(copyset, proposed))
            .filter(voters -> voters.size() == proposed.size())
            .min(
                Comparator.comparingInt(this::countSiblings)
                    .thenComparing(voters -> Collections.max(voters, byPreference), byPreference))
            .orElse(proposed);
    int siblingGain = countSiblings(proposed) - countSiblings(best);
    boolean relievesLoad = overloaded && findMaxLoad(proposed) - findMaxLoad(best) >= MIN_LOAD_GAIN;
    return siblingGain > 0 || (siblingGain == 0 && relievesLoad) ? best : proposed;
  }

  /** Returns a node in the zone of each proposed voter, or fewer if {@code copyset} lacks one. */
  private List<String> selectInCopyset(List<String> copyset, List<String> proposed) {
    List<String> voters = new ArrayList<>();
    for (String voter : proposed) {
      copyset.stream()
          .filter(node -> topology.getZone(node).equals(topology.getZone(voter)))
          .filter(node -> topology.isAvailable(node) && !voters.contains(node))
          .min(byPreference)
          .ifPresent(voters::add);
    }
    return voters;
  }

  private String selectPrimary(List<String> voters, String proposed) {
    String best =
        voters.stream()
            .filter(topology::isAvailable)
            .min(Comparator.comparingDouble(load::getNodeLoad))
            .orElse(proposed);
    boolean relievesLoad =
        shardRate > 0 && load.getNodeLoad(proposed) - load.getNodeLoad(best) >= MIN_LOAD_GAIN;
    return relievesLoad ? best : proposed;
  }

  private double findMaxLoad(List<String> nodes) {
    return nodes.stream().mapToDouble(load::getNodeLoad).max().orElse(0);
  }

  private int countSiblings(List<String> nodes) {
    return nodes.stream().mapToInt(this::getSiblingCount).sum();
  }

  private int getSiblingCount(String node) {
    return siblingCounts.getOrDefault(node, 0);
  }
}
