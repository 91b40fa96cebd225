package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.settings.ClusterSettings;
import dev.convoy.protocol.controller.settings.IndexSettings;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds, from the last few seconds, the placement groups whose primaries get more than they can
 * take while other nodes are idle. See journal/bursts.md. Not thread-safe.
 */
final class BurstDetector {
  /** A group is overloaded at this multiple of what its sets should take. */
  static final double OVERLOAD_FACTOR = 1.25;

  /** A primary with a backlog should take this part of the rate that it has managed. */
  private static final double BACKLOG_TARGET_FRACTION = 0.6;

  /**
   * A backlog can be the machine's and not the load's, and new primaries then have one too. So it
   * gives a group at most twice the sets that its rate requires.
   */
  private static final double MIN_BACKLOG_CAPACITY_FRACTION = 0.5;

  /** A backlog below this part of the target rate outlasts a split, so the node is at fault. */
  private static final double MAX_SATURATED_RATE_FRACTION = 0.6;

  /** A backlog in more groups, and in most of them, is general and relieves none. */
  private static final int MAX_UNRELATED_BACKLOGS = 2;

  /** Below this part of the target rate, a group is not the cause of its primary's backlog. */
  private static final double MIN_BACKLOG_RATE_FRACTION = 0.2;

  /** Clients repeat refused items, so the offered rate can overstate the demand. */
  private static final double MAX_OFFERED_RATIO = 4;

  /** The time for a rollover, for the backlog to drain, and for new rates. */
  static final long GROUP_INTERVAL_MILLIS = 8_000;

  private static final long PLAN_INTERVAL_MILLIS = 4_000;

  /** Clients that a failover has stalled catch up for this long, which looks like a burst. */
  private static final long CATCH_UP_MILLIS = 30_000;

  /** An overload can cause failovers, which must not keep it from being relieved. */
  private static final long MIN_CATCH_UP_INTERVAL_MILLIS = 3 * CATCH_UP_MILLIS;

  /** Three of the samples that arrive about once a second. */
  private static final long MIN_RATE_MILLIS = 2_800;

  private static final long RATE_TIMEOUT_MILLIS = 6_000;

  /** If the demand is below this part of the cluster's rate, the clients are catching up. */
  private static final double MAX_CATCH_UP_DEMAND_FRACTION = 0.9;

  private final Map<ShardId, ShardRate> shardRates = new HashMap<>();
  private final CatchUpMeter catchUp = new CatchUpMeter();
  private final long[] nextGroupMillis = new long[PlacementGroups.GROUP_COUNT + 1];
  private long nextPlanMillis = Long.MIN_VALUE;
  private long nextCatchUpMillis = Long.MIN_VALUE;

  /**
   * The basis of a new plan.
   *
   * @param streamRates the demand of each stream that has been measured
   * @param setCapacities the rate that one set should take, for each overloaded group
   * @param isRising whether the demand of the whole cluster is rising
   */
  record Burst(
      Map<String, Double> streamRates, Map<Integer, Double> setCapacities, boolean isRising) {
    static final Burst NONE = new Burst(Map.of(), Map.of(), false);
  }

  /** {@code rate} is that of the interval which ended at {@code millis} with {@code end}. */
  private record ShardRate(long end, long millis, @Nullable Double rate) {}

  BurstDetector() {
    Arrays.fill(nextGroupMillis, Long.MIN_VALUE);
  }

  /** Each shard has its own interval, because a loaded node answers a survey late. */
  void recordEnd(ShardId shardId, long end, long nowMillis) {
    ShardRate previous = shardRates.get(shardId);
    if (previous == null || nowMillis < previous.millis) {
      shardRates.put(shardId, new ShardRate(end, nowMillis, null));
    } else if (nowMillis - previous.millis >= MIN_RATE_MILLIS) {
      double rate =
          1e3 * (double) Math.max(0, end - previous.end) / (double) (nowMillis - previous.millis);
      shardRates.put(shardId, new ShardRate(end, nowMillis, rate));
    }
  }

  /** {@code count} is the growth of the streams' shards in one batch of samples. */
  void recordOperations(long count, long nowMillis) {
    catchUp.recordOperations(count, nowMillis);
  }

  /** Records that a write shard's primary has failed. Every bulk has waited for it. */
  void recordFailover(long nowMillis) {
    if (nowMillis >= nextCatchUpMillis) {
      nextCatchUpMillis = nowMillis + MIN_CATCH_UP_INTERVAL_MILLIS;
      nextPlanMillis = nowMillis + CATCH_UP_MILLIS;
    }
  }

  /** Returns null if no group needs relief, or no node could give it. */
  @Nullable Burst findBurst(Transaction transaction, NodeLoads nodeLoads) {
    long nowMillis = transaction.getRunningMillis();
    shardRates.values().removeIf(rate -> nowMillis - rate.millis > RATE_TIMEOUT_MILLIS);
    catchUp.recordRound(nodeLoads.hasAnyBacklog());
    if (shardRates.isEmpty() || nowMillis < nextPlanMillis) {
      return null;
    }
    var demand = new Demand(transaction, nodeLoads);
    demand.listSaturatedPrimaries().forEach(nodeLoads::recordSaturation);
    Map<Integer, Double> capacities = new TreeMap<>();
    demand.groups.forEach(
        (number, group) -> {
          if (nowMillis >= nextGroupMillis[number] && demand.isOverloaded(group)) {
            nextGroupMillis[number] = nowMillis + GROUP_INTERVAL_MILLIS;
            capacities.put(number, demand.getSetCapacity(group));
          }
        });
    if (capacities.isEmpty()) {
      return null;
    }
    nextPlanMillis = nowMillis + PLAN_INTERVAL_MILLIS;
    catchUp.recordDemand(sumRates(demand.streamRates));
    return new Burst(demand.streamRates, capacities, catchUp.isDemandRising());
  }

  private static double sumRates(Map<String, Double> rates) {
    return rates.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private static final class GroupDemand {
    final Map<String, Double> acceptedRatesByPrimary = new TreeMap<>();
    double rate;
    int setCount;
  }

  /** The recent rates of the write shards, summed by stream, group and node. */
  private final class Demand {
    final Map<String, Double> streamRates = new HashMap<>();
    final Map<Integer, GroupDemand> groups = new TreeMap<>();
    private final Map<String, Double> primaryRates = new HashMap<>();
    private final Map<String, Double> voterRates = new HashMap<>();
    private final Transaction transaction;
    private final NodeLoads nodeLoads;
    private final int targetRate;
    private final boolean isBacklogGeneral;
    private final double demandFraction;

    Demand(Transaction transaction, NodeLoads nodeLoads) {
      this.transaction = transaction;
      this.nodeLoads = nodeLoads;
      targetRate = ClusterSettings.getTargetShardRate(transaction.getCluster());
      List<IndexInfo> indices =
          Streams.listWriteIndices(transaction.getState()).stream()
              .filter(index -> !index.hasFollow())
              .toList();
      Set<Integer> writtenGroups = new HashSet<>();
      Set<Integer> backloggedGroups = new HashSet<>();
      for (IndexInfo index : indices) {
        for (ShardPlacement shard : transaction.listShards(index)) {
          double rate = getAcceptedRate(index, shard);
          if (rate > 0) {
            writtenGroups.add(index.getPlacementGroup());
            if (nodeLoads.hasBacklog(shard.getPrimary())) {
              backloggedGroups.add(index.getPlacementGroup());
            }
          }
          primaryRates.merge(shard.getPrimary(), rate, Double::sum);
          shard.getVotersList().forEach(node -> voterRates.merge(node, rate, Double::sum));
        }
      }
      isBacklogGeneral =
          backloggedGroups.size() > Math.max(MAX_UNRELATED_BACKLOGS, writtenGroups.size() / 2);
      demandFraction = catchUp.computeDemandFraction(sumRates(primaryRates));
      indices.forEach(this::addIndex);
    }

    /** An episode of steal ends before a split has paid off, and a handover evades it. */
    private boolean hasOwnBacklog(String node) {
      return !isBacklogGeneral && nodeLoads.hasBacklog(node) && !nodeLoads.isInStealEpisode(node);
    }

    /** A catch-up saturates the weakest primaries, even if they can take their usual rate. */
    private boolean isCatchingUp() {
      return demandFraction < MAX_CATCH_UP_DEMAND_FRACTION;
    }

    List<String> listSaturatedPrimaries() {
      return primaryRates.entrySet().stream()
          .filter(_ -> !isCatchingUp())
          .filter(primary -> hasOwnBacklog(primary.getKey()) && primary.getValue() > 0)
          .filter(primary -> primary.getValue() < MAX_SATURATED_RATE_FRACTION * targetRate)
          .map(Map.Entry::getKey)
          .toList();
    }

    boolean isOverloaded(GroupDemand group) {
      boolean exceedsCapacity =
          group.rate > OVERLOAD_FACTOR * getSetCapacity(group) * group.setCount;
      double voterRate =
          group.acceptedRatesByPrimary.keySet().stream()
              .mapToDouble(node -> voterRates.getOrDefault(node, 0.0))
              .max()
              .orElse(0);
      return exceedsCapacity && countSpareNodes(voterRate) >= IndexSettings.DEFAULT_VOTER_COUNT;
    }

    /** A backlog lowers it below the rate that the primary has managed. */
    double getSetCapacity(GroupDemand group) {
      double capacity = targetRate;
      double minBacklogCapacity =
          isCatchingUp()
              ? targetRate / OVERLOAD_FACTOR
              : MIN_BACKLOG_CAPACITY_FRACTION * targetRate;
      for (Map.Entry<String, Double> primary : group.acceptedRatesByPrimary.entrySet()) {
        String node = primary.getKey();
        capacity = Math.min(capacity, targetRate * nodeLoads.getRelativeCapacity(node));
        if (hasOwnBacklog(node) && primary.getValue() >= MIN_BACKLOG_RATE_FRACTION * targetRate) {
          capacity =
              Math.min(
                  capacity,
                  Math.max(minBacklogCapacity, BACKLOG_TARGET_FRACTION * primary.getValue()));
        }
      }
      return capacity;
    }

    private void addIndex(IndexInfo index) {
      boolean isResizable =
          index.getPlacementGroup() != 0 && IndexSettings.hasAutomaticShardCount(index);
      GroupDemand group =
          isResizable
              ? groups.computeIfAbsent(index.getPlacementGroup(), _ -> new GroupDemand())
              : new GroupDemand();
      for (ShardPlacement shard : transaction.listShards(index)) {
        double acceptedRate = getAcceptedRate(index, shard);
        double rate = demandFraction * acceptedRate * getOfferedRatio(shard.getPrimary());
        streamRates.merge(index.getStream(), rate, Double::sum);
        if (rate > 0) {
          group.acceptedRatesByPrimary.merge(shard.getPrimary(), acceptedRate, Double::sum);
          group.rate += rate;
          group.setCount = Math.max(group.setCount, index.getShardCount());
        }
      }
    }

    /** A shard that has no interval yet is assumed to continue its predecessor's rate. */
    private double getAcceptedRate(IndexInfo index, ShardPlacement shard) {
      ShardRate measured = shardRates.get(ShardId.fromKey(shard.getKey()));
      if (measured == null && transaction.getSamples().getSample(shard.getKey()).hasKey()) {
        return 0;
      }
      return measured == null || measured.rate == null
          ? (double) index.getExpectedWriteRate() / index.getShardCount()
          : measured.rate;
    }

    /** A saturated primary accepts what it can take, and not what clients send. */
    private double getOfferedRatio(String primary) {
      double acceptedRate = primaryRates.getOrDefault(primary, 0.0);
      return hasOwnBacklog(primary) && acceptedRate > 0
          ? Math.clamp(nodeLoads.getOfferedRate(primary) / acceptedRate, 1, MAX_OFFERED_RATIO)
          : 1;
    }

    /** Under general overload every node has about the same rate, or a backlog of its own. */
    private long countSpareNodes(double overloadedRate) {
      Topology topology = transaction.getTopology();
      return topology.getDataNodes().stream()
          .filter(node -> topology.isAvailable(node) && !nodeLoads.hasBacklog(node))
          .filter(node -> voterRates.getOrDefault(node, 0.0) < overloadedRate / 3)
          .count();
    }
  }
}
