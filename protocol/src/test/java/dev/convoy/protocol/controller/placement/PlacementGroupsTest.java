package dev.convoy.protocol.controller.placement;

import static dev.convoy.protocol.controller.FleetFixture.listWriteShards;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.FleetFixture;
import dev.convoy.protocol.controller.state.Lists;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementGroupsTest {
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Duration RATE_WINDOW = Duration.ofSeconds(30);
  private static final int TOTAL_RATE = 300_000;
  private static final int MAX_PRIMARIES = 13;

  @ParameterizedTest
  @CsvSource({"24, 200", "60, 24", "200, 60"})
  void bulkContactsFewPrimariesAfterRolloversAndAFailover(
      int leaderNodeCount, int followerNodeCount) {
    var fleet = new FleetFixture(leaderNodeCount, followerNodeCount, TOTAL_RATE, HOUR);
    double[] meanRates = fleet.rates.clone();
    var random = new SplittableRandom(1);
    for (int halfHour = 0; halfHour < 120; halfHour++) {
      if (halfHour == 60) {
        fleet.promoteFollower();
      }
      assertThat(fleet.countPrimariesPerBulk()).isLessThanOrEqualTo(MAX_PRIMARIES);
      Arrays.setAll(fleet.rates, rank -> meanRates[rank] * random.nextDouble(0.5, 1.5));
      fleet.runFor(HOUR.dividedBy(2));
    }

    assertThat(fleet.leader.getState().indices())
        .hasSizeBetween(58 * FleetFixture.STREAM_COUNT, 70 * FleetFixture.STREAM_COUNT);
  }

  @Test
  void weekOfRolloversFillsAllNodesEvenlyWithoutMovingData() {
    var fleet = new FleetFixture(200, 60, TOTAL_RATE, Duration.ZERO);
    for (int hour = 0; hour < 168; hour++) {
      fleet.runFor(HOUR);
    }
    var lateFollower = new ControllerFixture("west", 60, "home");
    lateFollower.follow(fleet.leader, "*");

    for (ControllerFixture cluster : List.of(fleet.leader, fleet.follower, lateFollower)) {
      assertThat(fleet.computeByteImbalance(cluster)).isLessThan(1.2);
      assertThat(fleet.computeNodesPerSearch(cluster)).isLessThan(10);
      cluster.recordSamples(fleet.listAllSamples(cluster));
      cluster.register(0);
      cluster.advance(Duration.ofSeconds(5));
      assertThat(
              cluster.getState().shards().values().stream()
                  .filter(shard -> shard.getLearnersCount() > 0))
          .isEmpty();
    }
  }

  @Test
  void followerMapsEachReplicaSetToOneOnDistinctNodes() {
    FleetFixture fleet = createSettledFleet(200, 60);

    List<ShardPlacement> shards = listWriteShards(fleet.follower);
    assertThat(
            shards.stream()
                .map(shard -> shard.getUpstream().getTransportAddress() + shard.getPrimary())
                .distinct())
        .hasSize(13);
    assertThat(fleet.sumRates(fleet.follower, ShardPlacement::getVotersList)).hasSize(3 * 13);
  }

  @Test
  void splitAddsNoNodeToTheSearchesOfASmallFollower() {
    FleetFixture fleet = createSettledFleet(200, 18);
    double nodesPerSearch = fleet.computeNodesPerSearch(fleet.follower);

    Arrays.setAll(fleet.rates, rank -> 2 * fleet.rates[rank]);
    fleet.runFor(RATE_WINDOW);
    fleet.runFor(HOUR);

    assertThat(listWriteShards(fleet.follower, 100)).hasSize(2);
    assertThat(fleet.computeNodesPerSearch(fleet.follower)).isLessThan(1.1 * nodesPerSearch);
  }

  @ParameterizedTest
  @CsvSource({"18, 2, 1", "18, 4, 1", "36, 4, 1", "60, 4, 1", "18, 1, 20", "36, 1, 20"})
  void followerBalancesTheSetsOfASplit(int nodeCount, int generalFactor, int streamFactor) {
    FleetFixture fleet = createSettledFleet(200, nodeCount);

    Arrays.setAll(fleet.rates, rank -> generalFactor * fleet.rates[rank]);
    fleet.rates[2] *= streamFactor;
    fleet.runFor(RATE_WINDOW);

    double meanNodeRate = 3 * Arrays.stream(fleet.rates).sum() / nodeCount;
    assertThat(fleet.sumRates(fleet.follower, ShardPlacement::getVotersList).values())
        .allMatch(rate -> rate < 1.4 * meanNodeRate);
  }

  @Test
  void firstStartRelievesTheHottestGroupAfterOneRateWindow() {
    var fleet = new FleetFixture(60, 60, 2 * TOTAL_RATE, Duration.ZERO);
    assertThat(fleet.sumRates(fleet.leader, ShardPlacement::getVotersList)).hasSize(3 * 12);
    assertThat(findMaxPrimaryRate(fleet)).isGreaterThan(100_000);

    fleet.runFor(RATE_WINDOW);

    assertThat(findMaxPrimaryRate(fleet)).isLessThan(60_000);
    assertThat(fleet.countPrimariesPerBulk()).isLessThanOrEqualTo(MAX_PRIMARIES);
  }

  @Test
  void tenfoldRateGetsMoreReplicaSetsBeforeTheNextRollover() {
    FleetFixture fleet = createSettledFleet(200, 60);

    fleet.rates[2] *= 10;
    fleet.runFor(Duration.ofMinutes(1));

    assertThat(findMaxPrimaryRate(fleet)).isLessThan(40_000);
    assertThat(fleet.countPrimariesPerBulk()).isLessThanOrEqualTo(MAX_PRIMARIES);
  }

  @Test
  void lostReplicaSetIsReplacedByOneOther() {
    FleetFixture fleet = createSettledFleet(60, 60);
    int nodeCount = fleet.sumRates(fleet.leader, ShardPlacement::getVotersList).size();
    List<String> lostNodes = listWriteShards(fleet.leader, 100).getFirst().getVotersList();

    lostNodes.forEach(node -> fleet.leader.setAlive(node, false));
    fleet.leader.advance(Duration.ofSeconds(1));

    assertThat(fleet.sumRates(fleet.leader, ShardPlacement::getVotersList).keySet())
        .hasSize(nodeCount)
        .doesNotContainAnyElementsOf(lostNodes);
    assertThat(fleet.countPrimariesPerBulk()).isEqualTo(12);
  }

  @Test
  void replicaSetKeepsOnePrimaryThroughAnElectionAndARepair() {
    FleetFixture fleet = createSettledFleet(60, 60);
    ControllerFixture home = fleet.leader;
    int nodeCount = fleet.sumRates(home, ShardPlacement::getVotersList).size();
    String deadNode = listWriteShards(home, 100).getFirst().getPrimary();
    home.setAlive(deadNode, false);
    assertThat(fleet.countPrimariesPerBulk()).isEqualTo(12);

    ShardPlacement shard = listWriteShards(home, 100).getFirst();
    String nominee =
        Lists.copyWithout(Lists.copyWithout(shard.getVotersList(), deadNode), shard.getPrimary())
            .getFirst();
    home.report(shard, ShardReport.newBuilder().setNominatePrimary(nominee));
    assertThat(fleet.countPrimariesPerBulk()).isEqualTo(13);
    home.advance(Duration.ofMinutes(1));
    home.runUntilStable();

    assertThat(fleet.countPrimariesPerBulk()).isEqualTo(12);
    assertThat(fleet.sumRates(home, ShardPlacement::getVotersList))
        .hasSize(nodeCount)
        .doesNotContainKey(deadNode);
  }

  @Test
  void rebalancingMovesWholeReplicaSets() {
    var fleet = new FleetFixture(3, 3, TOTAL_RATE, Duration.ZERO);

    IntStream.range(3, 60).forEach(fleet.leader::register);
    fleet.leader.runUntilStable();

    assertThat(fleet.sumRates(fleet.leader, ShardPlacement::getVotersList)).hasSize(3 * 12);
    assertThat(fleet.countPrimariesPerBulk()).isEqualTo(12);
  }

  @Test
  void muchSearchedReplicaSetGetsNodesOfItsOwn() {
    FleetFixture fleet = createSettledFleet(24, 12);
    ShardPlacement searched = listWriteShards(fleet.follower, 1).getFirst();

    for (int hour = 0; hour < 2; hour++) {
      fleet
          .follower
          .getController()
          .recordSearches(
              searched.getPrimary(),
              Map.of(searched.getKey().getIndexUuid(), 15_000 * HOUR.toSeconds()));
      fleet.runFor(HOUR);
    }

    Map<String, Double> rates = fleet.sumRates(fleet.follower, ShardPlacement::getVotersList);
    assertThat(listWriteShards(fleet.follower, 1).getFirst().getVotersList())
        .map(rates::get)
        .allMatch(rate -> rate < 30_000);
  }

  @Test
  void controllersOfALargeClusterAreNoWritePrimaries() {
    var home = new ControllerFixture("home", 15);
    List<String> controllers = List.of("home-0", "home-1", "home-2");
    for (String name : controllers) {
      home.update(
          transaction ->
              transaction.putNode(
                  transaction.getState().nodes().get(name).toBuilder()
                      .setRunsController(true)
                      .build()));
    }
    home.putStreamTemplate("{}");

    home.createStreams(FleetFixture.STREAM_COUNT);
    assertThat(listWriteShards(home))
        .map(ShardPlacement::getPrimary)
        .doesNotContainAnyElementsOf(controllers);
    IntStream.range(3, 15).forEach(home::register);
    home.runUntilStable();

    assertThat(listWriteShards(home).stream().map(ShardPlacement::getPrimary).distinct())
        .hasSizeGreaterThan(9)
        .doesNotContainAnyElementsOf(controllers);
  }

  private static FleetFixture createSettledFleet(int leaderNodeCount, int followerNodeCount) {
    var fleet = new FleetFixture(leaderNodeCount, followerNodeCount, TOTAL_RATE, Duration.ZERO);
    fleet.runFor(HOUR);
    fleet.runFor(HOUR);
    return fleet;
  }

  private static double findMaxPrimaryRate(FleetFixture fleet) {
    return Collections.max(
        fleet.sumRates(fleet.leader, shard -> List.of(shard.getPrimary())).values());
  }
}
