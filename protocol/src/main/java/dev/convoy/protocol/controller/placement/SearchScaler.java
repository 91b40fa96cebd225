package dev.convoy.protocol.controller.placement;

import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.format.Capability;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.state.Interval;
import dev.convoy.protocol.controller.state.Lists;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Copies the most searched write shards of a busy node to an idle node of its zone, as automatic
 * search replicas, and removes those that are no longer needed. See journal/search-scaling.md. One
 * instance serves one Raft term. Not thread-safe.
 */
public final class SearchScaler {
  /** A shard is worth a replica from this many searches per survey, which is about a second. */
  private static final double MIN_SEARCH_RATE = 50;

  /** A replica indexes all events of its shard, so it must take a part of the node's searches. */
  private static final double MIN_SEARCH_FRACTION = 0.15;

  /** A node above this takes no replica, and keeps those of its shards. */
  private static final double MAX_IDLE_UTILIZATION = 0.4;

  private static final double SURVEY_WEIGHT = 0.3;
  static final int MAX_REPLICAS_PER_ZONE = 4;

  /** The time for a replica to start, and for the utilization of both nodes to show it. */
  private static final long NODE_INTERVAL_MILLIS = 15_000;

  static final long UNNEEDED_TIMEOUT_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** Searches of the last hour still read most of a generation that has just rolled over. */
  static final long ROLLED_OVER_TIMEOUT_MILLIS = TimeUnit.HOURS.toMillis(1);

  private final Interval additionInterval = new Interval(1_000);
  private final Interval removalInterval = new Interval(30_000);

  /** By node, and then by index UUID. */
  private final Map<String, Map<Long, Double>> searchRates = new TreeMap<>();

  private final Map<String, Long> nextChangeMillis = new HashMap<>();
  private Map<Replica, Long> neededAtMillis = Map.of();

  private record Replica(ShardId shardId, String node) {}

  /** Takes the searches that {@code node} has run since its last survey. */
  public void recordSearches(String node, Map<Long, Long> countsByIndexUuid) {
    Map<Long, Double> rates = searchRates.computeIfAbsent(node, _ -> new TreeMap<>());
    rates.replaceAll((_, rate) -> (1 - SURVEY_WEIGHT) * rate);
    countsByIndexUuid.forEach(
        (uuid, count) -> rates.merge(uuid, SURVEY_WEIGHT * (double) count, Double::sum));
    rates.values().removeIf(rate -> rate < SURVEY_WEIGHT / 10);
  }

  public void scaleIfDue(Transaction transaction) {
    long nowMillis = transaction.getRunningMillis();
    if (!Capability.AUTOMATIC_REPLICAS.isActive(transaction.getCluster())) {
      return;
    }
    if (additionInterval.isDue(nowMillis)) {
      NodeLoads loads = transaction.getSamples().getNodeLoads();
      searchRates.keySet().removeIf(node -> !transaction.getTopology().isAlive(node));
      nextChangeMillis.values().removeIf(millis -> millis <= nowMillis);
      searchRates.keySet().stream()
          .filter(loads::isBusy)
          .sorted(Comparator.comparingDouble(loads::getUtilization).reversed())
          .forEachOrdered(node -> relieveNode(transaction, node));
    }
    if (removalInterval.isDue(nowMillis)) {
      removeUnneededReplicas(transaction);
    }
  }

  private void relieveNode(Transaction transaction, String node) {
    List<ShardPlacement> shards = listHotShards(transaction, node);
    if (shards.isEmpty() || nextChangeMillis.containsKey(node)) {
      return;
    }
    Topology topology = transaction.getTopology();
    NodeLoads loads = transaction.getSamples().getNodeLoads();
    topology.listZoneNodes(topology.getZone(node)).stream()
        .filter(target -> topology.isAvailable(target) && !nextChangeMillis.containsKey(target))
        .filter(target -> loads.getUtilization(target) < MAX_IDLE_UTILIZATION)
        .filter(target -> shards.stream().noneMatch(shard -> holdsCopy(shard, target)))
        .min(Comparator.comparingDouble(loads::getUtilization))
        .ifPresent(
            target -> {
              shards.forEach(
                  shard ->
                      transaction.putShard(
                          shard.toBuilder()
                              .addSearchReplicas(target)
                              .addAutomaticReplicas(target)));
              long nextMillis = transaction.getRunningMillis() + NODE_INTERVAL_MILLIS;
              // The replica relieves the other copies of the zone too.
              topology.listZoneNodes(topology.getZone(node)).stream()
                  .filter(holder -> shards.stream().anyMatch(shard -> holdsCopy(shard, holder)))
                  .forEach(holder -> nextChangeMillis.put(holder, nextMillis));
              nextChangeMillis.put(target, nextMillis);
            });
  }

  private List<ShardPlacement> listHotShards(Transaction transaction, String node) {
    Map<Long, Double> rates = searchRates.getOrDefault(node, Map.of());
    double totalRate = rates.values().stream().mapToDouble(Double::doubleValue).sum();
    double minRate = Math.max(MIN_SEARCH_RATE, MIN_SEARCH_FRACTION * totalRate);
    Topology topology = transaction.getTopology();
    List<ShardPlacement> shards = new ArrayList<>();
    rates.forEach(
        (uuid, rate) -> {
          IndexInfo index = transaction.getState().findIndex(uuid);
          if (rate >= minRate && index != null && !RunningTime.isRolledOver(index)) {
            transaction.listShards(index).stream()
                .filter(shard -> holdsCopy(shard, node))
                .filter(
                    shard ->
                        topology.countInZoneOf(node, shard.getAutomaticReplicasList())
                            < MAX_REPLICAS_PER_ZONE)
                .forEach(shards::add);
          }
        });
    return shards;
  }

  /** Removes one replica of a shard at a time, whose searches then show on the other copies. */
  private void removeUnneededReplicas(Transaction transaction) {
    long nowMillis = transaction.getRunningMillis();
    Map<Replica, Long> previousMillis = neededAtMillis;
    neededAtMillis = new HashMap<>();
    for (ShardPlacement shard :
        transaction
            .getState()
            .shardTable()
            .selectByOutline(outline -> outline.getAutomaticReplicasCount() > 0)) {
      String removed = "";
      for (String node : shard.getAutomaticReplicasList()) {
        var replica = new Replica(ShardId.fromKey(shard.getKey()), node);
        long millis =
            isNeeded(transaction, shard, node)
                ? nowMillis
                : previousMillis.getOrDefault(replica, nowMillis);
        neededAtMillis.put(replica, millis);
        removed = nowMillis - millis >= UNNEEDED_TIMEOUT_MILLIS ? node : removed;
      }
      // Without a majority, a repair may need any copy.
      if (!removed.isEmpty() && transaction.getTopology().hasLiveMajority(shard.getVotersList())) {
        transaction.putShard(
            shard.toBuilder()
                .clearSearchReplicas()
                .addAllSearchReplicas(Lists.copyWithout(shard.getSearchReplicasList(), removed))
                .clearAutomaticReplicas()
                .addAllAutomaticReplicas(
                    Lists.copyWithout(shard.getAutomaticReplicasList(), removed)));
      }
    }
  }

  /** Returns whether the other copies in the zone of {@code node} could not take its searches. */
  private boolean isNeeded(Transaction transaction, ShardPlacement shard, String node) {
    IndexInfo index = transaction.getIndex(shard.getKey().getIndexUuid());
    boolean isSearched =
        RunningTime.isRolledOver(index)
            ? transaction.getRunningMillis() - RunningTime.getRolledOverMillis(index)
                < ROLLED_OVER_TIMEOUT_MILLIS
            : searchRates.getOrDefault(node, Map.of()).getOrDefault(index.getUuid(), 0.0)
                >= MIN_SEARCH_RATE / 5;
    Topology topology = transaction.getTopology();
    NodeLoads loads = transaction.getSamples().getNodeLoads();
    return isSearched
        && topology.listZoneNodes(topology.getZone(node)).stream()
            .filter(holder -> holdsCopy(shard, holder))
            .anyMatch(holder -> loads.getUtilization(holder) >= MAX_IDLE_UTILIZATION);
  }

  private static boolean holdsCopy(ShardPlacement shard, String node) {
    return shard.getVotersList().contains(node)
        || shard.getSearchReplicasList().contains(node)
        || shard.getOutgoingVotersList().contains(node)
        || shard.getLearnersList().contains(node);
  }
}
