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

/**
 * Operations per second by stream and by node, over the last complete window. Load is balanced at
 * rollover, where moving a stream's writes to another node copies no data.
 */
final class WriteLoad {
  /** Below this difference in operations per second, keeping generations together matters more. */
  private static final double MIN_RATE_DIFFERENCE = 1_000;

  private static final double TOLERATED_IMBALANCE = 0.2;

  private final Map<String, Double> rateByStream = new HashMap<>();
  private final Map<String, Double> voterRateByNode = new HashMap<>();
  private final Map<String, Double> primaryRateByNode = new HashMap<>();

  static WriteLoad compute(ClusterState state, Map<ShardId, Long> operationCounts, double seconds) {
    var load = new WriteLoad();
    operationCounts.forEach(
        (shardId, count) -> {
          IndexInfo index = state.indices().get(shardId.indexUuid());
          ShardPlacement shard = state.shards().get(shardId);
          if (index != null && shard != null) {
            double rate = count / seconds;
            load.rateByStream.merge(index.getStream(), rate, Double::sum);
            load.primaryRateByNode.merge(shard.getPrimary(), rate, Double::sum);
            shard
                .getVotersList()
                .forEach(node -> load.voterRateByNode.merge(node, rate, Double::sum));
          }
        });
    return load;
  }

  /** Returns the next generation's shard count. It shrinks only below half of the target rate. */
  int selectShardCount(IndexInfo previous, int targetRate) {
    Double rate = rateByStream.get(previous.getStream());
    if (rate == null) {
      return previous.getShardCount();
    }
    int count =
        Math.clamp(
            previous.getShardCount(),
            (int) Math.ceil(rate / targetRate),
            (int) Math.ceil(2 * rate / targetRate));
    return Math.clamp(count, 1, IndexSettings.MAX_SHARD_COUNT);
  }

  /** Moves the voters and the primary of a new {@code shard} off overloaded nodes. */
  void placeSuccessor(
      Topology topology, IndexInfo previous, IndexInfo index, ShardPlacement.Builder shard) {
    double streamRate = rateByStream.getOrDefault(index.getStream(), 0.0);
    if (streamRate == 0) {
      return;
    }
    double rate = streamRate / index.getShardCount();
    // The inherited nodes are already charged with the previous shard's rate.
    double addedRate =
        shard.getKey().getShard() < previous.getShardCount()
            ? rate - streamRate / previous.getShardCount()
            : rate;
    for (int i = 0; i < shard.getVotersCount(); i++) {
      String voter = shard.getVoters(i);
      voterRateByNode.merge(voter, addedRate, Double::sum);
      List<String> candidates =
          topology.listNodesInZoneOf(voter).stream()
              .filter(
                  node ->
                      node.equals(voter)
                          || (topology.isAvailable(node) && !shard.getVotersList().contains(node)))
              .toList();
      shard.setVoters(i, moveRate(voterRateByNode, voter, candidates, rate));
    }
    primaryRateByNode.merge(shard.getPrimary(), addedRate, Double::sum);
    List<String> candidates =
        shard.getVotersList().stream()
            .filter(node -> node.equals(shard.getPrimary()) || topology.isAvailable(node))
            .toList();
    shard.setPrimary(moveRate(primaryRateByNode, shard.getPrimary(), candidates, rate));
  }

  /** Returns the candidate that carries {@code rate} from now on: {@code source} if it may stay. */
  private static String moveRate(
      Map<String, Double> rates, String source, List<String> candidates, double rate) {
    String target =
        Collections.min(
            candidates, Comparator.comparingDouble(node -> rates.getOrDefault(node, 0.0)));
    double sourceRate = rates.getOrDefault(source, 0.0);
    double difference = sourceRate - rates.getOrDefault(target, 0.0);
    if (candidates.contains(source)
        && (difference < MIN_RATE_DIFFERENCE
            || difference - rate < sourceRate * TOLERATED_IMBALANCE)) {
      return source;
    }
    rates.merge(source, -rate, Double::sum);
    rates.merge(target, rate, Double::sum);
    return target;
  }
}
