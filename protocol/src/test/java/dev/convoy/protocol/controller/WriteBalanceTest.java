package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardSample;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteBalanceTest {
  private static final int STREAM_COUNT = 400;
  private static final double ZIPF_SUM =
      IntStream.rangeClosed(1, STREAM_COUNT).mapToDouble(rank -> 1.0 / rank).sum();

  private final Map<ShardId, Long> ends = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"9, 250000, 1.3, 1.3", "60, 1000000, 1.3, 1.6", "200, 3000000, 1.5, 1.5"})
  void rolloverBalancesTheLeaderAndAPausedFollower(
      int nodeCount, int rate, double leaderLimit, double followerLimit) {
    ControllerFixture home = createCluster(nodeCount, STREAM_COUNT, "{}");
    var east = new ControllerFixture("east", nodeCount, "home");
    east.follow(home, "*");
    List<String> streams = new ArrayList<>(home.getState().streams().keySet());
    Collections.shuffle(streams, new SplittableRandom(1));

    recordWindow(home, rate);
    streams.forEach(home::rollOver);
    east.mirror(home);

    for (ControllerFixture cluster : List.of(home, east)) {
      ClusterState state = cluster.getState();
      assertThat(computeImbalance(state, rate))
          .isLessThan(cluster.equals(home) ? leaderLimit : followerLimit);
      assertThat(countMaxPeers(state)).isLessThanOrEqualTo(7);
      assertThat(countNodes(state, "events-0"))
          .isEqualTo(Math.min(nodeCount, 3 * listWriteShards(state, "events-0").size()));
    }
  }

  @Test
  void drainSpreadsBusyShardsByLoad() {
    ControllerFixture home = createCluster(3, STREAM_COUNT, "{}");
    recordWindow(home, 800_000);
    home.getState().streams().keySet().forEach(home::rollOver);
    IntStream.range(3, 18).forEach(home::register);

    for (int node = 0; node < 3; node++) {
      PlacementTest.setDraining(home, "home-" + node, true);
    }
    home.runUntilStable();

    Map<String, Double> rates = new HashMap<>();
    computeShardRates(home.getState(), 800_000)
        .forEach(
            (shard, rate) ->
                shard.getVotersList().forEach(node -> rates.merge(node, rate, Double::sum)));
    assertThat(rates.values()).hasSize(15).allMatch(rate -> rate < 1.15 * 3 * 800_000 / 15);
  }

  @Test
  void steadyLoadKeepsMostGenerationsTogether() {
    ControllerFixture home = createCluster(60, STREAM_COUNT, "{}");
    List<CommandResult> rollovers = List.of();
    for (int round = 0; round < 3; round++) {
      recordWindow(home, 300_000);
      rollovers = home.getState().streams().keySet().stream().map(home::rollOver).toList();
    }

    assertThat(rollovers)
        .filteredOn(
            rollover ->
                !home.getShard(rollover.getOldIndex())
                    .getVotersList()
                    .containsAll(home.getShard(rollover.getNewIndex()).getVotersList()))
        .hasSizeLessThan(STREAM_COUNT / 20);
  }

  @Test
  void spreadsTheShardsOfAnIndexBeyondTheEmptiestNodes() {
    ControllerFixture home = createCluster(6, 20, "{'number_of_shards':3}");
    IntStream.range(6, 9).forEach(home::register);

    home.create("events-new");

    assertThat(countNodes(home.getState(), "events-new")).isEqualTo(9);
  }

  @Test
  void lowRateHalvesTheShardCountOnlyAfterAnHour() {
    ControllerFixture home = createCluster(12, 1, "{}");
    recordWindow(home, 225_000 * ZIPF_SUM);
    assertThat(home.getIndex(home.rollOver("events-0").getNewIndex()).getShardCount()).isEqualTo(8);

    recordWindow(home, 100);
    assertThat(home.getIndex(home.rollOver("events-0").getNewIndex()).getShardCount()).isEqualTo(8);
    home.advance(Duration.ofHours(1));
    recordWindow(home, 100);

    assertThat(home.getIndex(home.rollOver("events-0").getNewIndex()).getShardCount()).isEqualTo(4);
  }

  @Test
  void promotionKeepsTheShardCountAlthoughWritesHadStopped() {
    ControllerFixture home = createCluster(12, 1, "{}");
    recordWindow(home, 225_000 * ZIPF_SUM);
    home.rollOver("events-0");
    var east = new ControllerFixture("east", 12, "home");
    east.follow(home, "*");
    recordWindow(east, 100);

    east.promote(2);

    assertThat(east.listBackingIndices("events-0")).hasSize(3);
    assertThat(listWriteShards(east.getState(), "events-0")).hasSize(8);
  }

  private static ControllerFixture createCluster(int nodeCount, int streamCount, String settings) {
    var cluster = new ControllerFixture("home", nodeCount);
    cluster.putStreamTemplate(settings);
    cluster.putSetting("cluster.routing.rebalance.enable", "none");
    cluster.createStreams(streamCount);
    return cluster;
  }

  /** Reports 30 s of writes, which are distributed over the streams by Zipf. */
  private void recordWindow(ControllerFixture cluster, double totalRate) {
    for (int seconds : List.of(0, 30)) {
      cluster.advance(Duration.ofSeconds(seconds));
      List<ShardSample> samples = new ArrayList<>();
      computeShardRates(cluster.getState(), totalRate)
          .forEach(
              (shard, rate) -> {
                long end =
                    ends.merge(ShardId.fromKey(shard.getKey()), (long) (rate * seconds), Long::sum);
                samples.add(ShardSample.newBuilder().setKey(shard.getKey()).setEnd(end).build());
              });
      cluster.recordSamples(samples);
    }
  }

  private static Map<ShardPlacement, Double> computeShardRates(
      ClusterState state, double totalRate) {
    Map<ShardPlacement, Double> rates = new HashMap<>();
    for (int rank = 0; rank < state.streams().size(); rank++) {
      List<ShardPlacement> shards = listWriteShards(state, "events-" + rank);
      double rate = totalRate / ZIPF_SUM / (rank + 1) / shards.size();
      shards.forEach(shard -> rates.put(shard, rate));
    }
    return rates;
  }

  /** Returns the highest load of a node divided by the mean. A primary counts twice. */
  private static double computeImbalance(ClusterState state, double totalRate) {
    Map<String, Double> loads = new HashMap<>();
    computeShardRates(state, totalRate)
        .forEach(
            (shard, rate) -> {
              loads.merge(shard.getPrimary(), rate, Double::sum);
              shard.getVotersList().forEach(node -> loads.merge(node, rate, Double::sum));
            });
    return Collections.max(loads.values()) / (4 * totalRate / state.nodes().size());
  }

  private static int countMaxPeers(ClusterState state) {
    Map<String, Set<String>> peersByNode = new HashMap<>();
    for (ShardPlacement shard : state.shards().values()) {
      for (String node : shard.getVotersList()) {
        peersByNode.computeIfAbsent(node, _ -> new HashSet<>()).addAll(shard.getVotersList());
      }
    }
    return peersByNode.values().stream().mapToInt(Set::size).max().orElseThrow() - 1;
  }

  private static long countNodes(ClusterState state, String stream) {
    return listWriteShards(state, stream).stream()
        .flatMap(shard -> shard.getVotersList().stream())
        .distinct()
        .count();
  }

  private static List<ShardPlacement> listWriteShards(ClusterState state, String stream) {
    IndexInfo index =
        state.indices().get(state.streams().get(stream).getIndexUuidsList().getLast());
    return IntStream.range(0, index.getShardCount())
        .mapToObj(shard -> state.shards().get(new ShardId(index.getUuid(), shard)))
        .toList();
  }
}
