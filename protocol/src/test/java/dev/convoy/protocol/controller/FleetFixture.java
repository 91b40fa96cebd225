package dev.convoy.protocol.controller;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.RecordTimeRanges;
import dev.convoy.model.proto.Resource;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.protocol.controller.leadership.RoleChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A leader and a follower whose 400 streams have Zipf rates, roll hourly and are kept for a week.
 */
public final class FleetFixture {
  public static final int STREAM_COUNT = 400;

  private static final long EVENT_BYTES = 100;

  public final double[] rates = new double[STREAM_COUNT];
  public ControllerFixture leader;
  public ControllerFixture follower;

  private final Map<ShardId, Long> ends = new HashMap<>();
  private boolean isFollowing = true;

  /** The streams are created evenly over {@code creationPeriod}, which staggers their rollovers. */
  public FleetFixture(
      int leaderNodeCount, int followerNodeCount, double totalRate, Duration creationPeriod) {
    double zipfSum = IntStream.rangeClosed(1, STREAM_COUNT).mapToDouble(rank -> 1.0 / rank).sum();
    Arrays.setAll(rates, rank -> totalRate / zipfSum / (rank + 1));
    leader = new ControllerFixture("home", leaderNodeCount, "east");
    follower = new ControllerFixture("east", followerNodeCount, "home");
    leader.putResource(
        Resource.Kind.LIFECYCLE_POLICY,
        "week",
        "{'policy':{'phases':{'hot':{'actions':{'rollover':{'max_age':'1h'}}},'delete':{'min_age':'7d','actions':{'delete':{}}}}}}");
    leader.putStreamTemplate("{'index.lifecycle.name':'week'}");
    follower.follow(leader, "*");
    List<Integer> ranks = new ArrayList<>(IntStream.range(0, STREAM_COUNT).boxed().toList());
    Collections.shuffle(ranks, new SplittableRandom(leaderNodeCount));
    for (int rank : ranks) {
      leader.create("events-" + rank);
      leader.advance(creationPeriod.dividedBy(STREAM_COUNT));
    }
    follower.advance(creationPeriod);
    follower.mirror(leader);
    recordWrites(Duration.ZERO);
  }

  /** Writes for {@code duration}, and then lets the lifecycle do everything that is due. */
  public void runFor(Duration duration) {
    List<ShardPlacement> writeShards = listWriteShards(leader);
    recordWrites(duration);
    ClusterState before;
    do {
      before = leader.getState();
      listClusters().forEach(cluster -> cluster.advance(Duration.ofSeconds(1)));
    } while (!before.streams().equals(leader.getState().streams()));
    finishGenerations(writeShards);
    if (isFollowing) {
      follower.mirror(leader);
    }
    recordWrites(Duration.ZERO);
  }

  public void promoteFollower() {
    follower.promote(2);
    follower.update(RoleChanges::finishChange);
    ControllerFixture formerLeader = leader;
    leader = follower;
    follower = formerLeader;
    isFollowing = false;
    recordWrites(Duration.ZERO);
  }

  /** Returns the most nodes that a bulk with generated ids for every stream can contact. */
  public int countPrimariesPerBulk() {
    List<List<ShardPlacement>> indices =
        IntStream.range(0, STREAM_COUNT).mapToObj(rank -> listWriteShards(leader, rank)).toList();
    return IntStream.range(0, 12)
        .map(
            draw ->
                (int)
                    indices.stream()
                        .map(shards -> shards.get(draw % shards.size()).getPrimary())
                        .distinct()
                        .count())
        .max()
        .orElseThrow();
  }

  /**
   * Returns the events per second of each node that is one of {@code getNodes} of a write shard.
   */
  public Map<String, Double> sumRates(
      ControllerFixture cluster, Function<ShardPlacement, List<String>> getNodes) {
    Map<String, Double> ratesByNode = new HashMap<>();
    for (int rank = 0; rank < STREAM_COUNT; rank++) {
      List<ShardPlacement> shards = listWriteShards(cluster, rank);
      double rate = rates[rank] / shards.size();
      shards.forEach(
          shard ->
              getNodes.apply(shard).forEach(node -> ratesByNode.merge(node, rate, Double::sum)));
    }
    return ratesByNode;
  }

  /** Returns the bytes of the fullest node divided by the mean. */
  public double computeByteImbalance(ControllerFixture cluster) {
    ClusterState state = cluster.getState();
    Map<String, Long> eventsByNode = new HashMap<>();
    state
        .shards()
        .forEach(
            (shardId, shard) ->
                shard
                    .getVotersList()
                    .forEach(
                        node ->
                            eventsByNode.merge(node, ends.getOrDefault(shardId, 0L), Long::sum)));
    LongSummaryStatistics events =
        eventsByNode.values().stream().mapToLong(Long::longValue).summaryStatistics();
    return (double) events.getMax() * state.nodes().size() / (double) events.getSum();
  }

  /** Returns the nodes of one zone that a search of a whole stream reads, weighted by rate. */
  public double computeNodesPerSearch(ControllerFixture cluster) {
    ClusterState state = cluster.getState();
    double weightedCount = 0;
    for (int rank = 0; rank < STREAM_COUNT; rank++) {
      weightedCount +=
          rates[rank]
              * (double)
                  state.streams().get("events-" + rank).getIndexUuidsList().stream()
                      .flatMap(uuid -> listShards(state, uuid).stream())
                      .flatMap(shard -> shard.getVotersList().stream())
                      .distinct()
                      .filter(node -> state.nodes().get(node).getZone().equals("zone-0"))
                      .count();
    }
    return weightedCount / Arrays.stream(rates).sum();
  }

  public List<ShardSample> listAllSamples(ControllerFixture cluster) {
    return cluster.getState().shards().keySet().stream().map(this::createSample).toList();
  }

  public static List<ShardPlacement> listWriteShards(ControllerFixture cluster) {
    return IntStream.range(0, STREAM_COUNT)
        .boxed()
        .flatMap(rank -> listWriteShards(cluster, rank).stream())
        .toList();
  }

  public static List<ShardPlacement> listWriteShards(ControllerFixture cluster, int rank) {
    ClusterState state = cluster.getState();
    return listShards(state, state.streams().get("events-" + rank).getIndexUuidsList().getLast());
  }

  private static List<ShardPlacement> listShards(ClusterState state, long uuid) {
    return IntStream.range(0, state.indices().get(uuid).getShardCount())
        .mapToObj(shard -> state.shards().get(new ShardId(uuid, shard)))
        .toList();
  }

  private List<ControllerFixture> listClusters() {
    return isFollowing ? List.of(leader, follower) : List.of(leader);
  }

  private void recordWrites(Duration duration) {
    List<ShardSample> samples = new ArrayList<>();
    for (int rank = 0; rank < STREAM_COUNT; rank++) {
      List<ShardPlacement> shards = listWriteShards(leader, rank);
      for (ShardPlacement shard : shards) {
        ShardId shardId = ShardId.fromKey(shard.getKey());
        ends.merge(
            shardId,
            (long) (rates[rank] / shards.size() * (double) duration.toSeconds()),
            Long::sum);
        samples.add(createSample(shardId));
      }
    }
    for (ControllerFixture cluster : listClusters()) {
      cluster.advanceWithoutTick(duration);
      cluster.recordSamples(samples);
    }
  }

  private ShardSample createSample(ShardId shardId) {
    long end = ends.getOrDefault(shardId, 0L);
    return ShardSample.newBuilder()
        .setKey(shardId.toKey())
        .setEnd(end)
        .setDocumentCount(end)
        .setSizeBytes(EVENT_BYTES * end)
        .build();
  }

  private void finishGenerations(List<ShardPlacement> shards) {
    Command.Builder command = Command.newBuilder();
    RecordTimeRanges.Builder ranges = command.getRecordTimeRangesBuilder();
    for (ShardPlacement shard : shards) {
      ShardKey key = shard.getKey();
      if (RunningTime.isRolledOver(leader.getState().indices().get(key.getIndexUuid()))) {
        ranges
            .addEntriesBuilder()
            .setIndexUuid(key.getIndexUuid())
            .setFinishedShard(key.getShard());
      }
    }
    leader.execute(command);
  }
}
