package dev.convoy.protocol.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.CommandResult;
import dev.convoy.model.proto.RetentionLease;
import dev.convoy.model.proto.RetentionLeases;
import dev.convoy.model.proto.SetNodeDraining;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.settings.IndexSettings;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  @Test
  void spreadsCopiesOverZonesEvenlyAndWithFewPeers() {
    ControllerFixture home = createCluster(60, 0);
    IntStream.range(0, 600).forEach(number -> home.create("plain-" + number));

    assertSettled(home);
    assertBalanced(home, ShardPlacement::getVotersList, 60, 4);
    assertBalanced(home, shard -> List.of(shard.getPrimary()), 60, 3);
    for (String node : home.getState().nodes().keySet()) {
      assertThat(
              home.getState().shards().values().stream()
                  .map(ShardPlacement::getVotersList)
                  .filter(voters -> voters.contains(node))
                  .flatMap(List::stream)
                  .distinct())
          .hasSizeLessThanOrEqualTo(6);
    }
  }

  @Test
  void keepsGenerationsOnTheSameNodes() {
    ControllerFixture home = createCluster(12, 20);
    CommandResult result = home.rollOver("events-7");

    assertThat(
            home.getShard(result.getNewIndex()).toBuilder()
                .clearKey()
                .clearCreatedVersion()
                .build())
        .isEqualTo(
            home.getShard(result.getOldIndex()).toBuilder()
                .clearKey()
                .clearCreatedVersion()
                .build());
  }

  @Test
  void rolloverExtendsARetentionLeaseToTheWholeNewIndexWithoutRenewingIt() {
    ControllerFixture home = createCluster(3, 1);
    var lease = RetentionLease.newBuilder().setClusterUuid("east").setIdleSinceMillis(7);
    home.report(
        home.getShard(".ds-events-0-000001"),
        ShardReport.newBuilder()
            .setLeases(RetentionLeases.newBuilder().addLeases(lease.clone().setRetainedFrom(500))));

    assertThat(home.getShard(home.rollOver("events-0").getNewIndex()).getLeasesList())
        .containsExactly(lease.build());
  }

  @Test
  void rolloverSeparatesTwoHotStreams() {
    ControllerFixture home = createCluster(3, 2);
    IntStream.range(3, 6).forEach(home::register);
    home.putSetting("cluster.routing.rebalance.enable", "none");
    for (long operationCount : List.of(0L, 30L * 5_000)) {
      home.recordSample(".ds-events-0-000001", operationCount);
      home.recordSample(".ds-events-1-000001", operationCount);
    }
    home.advance(Duration.ofSeconds(30));
    home.recordSample(".ds-events-0-000001", 30 * 5_000);

    ShardPlacement first = home.getShard(home.rollOver("events-0").getNewIndex());
    ShardPlacement second = home.getShard(home.rollOver("events-1").getNewIndex());

    assertThat(first.getVotersList()).doesNotContainAnyElementsOf(second.getVotersList());
    assertSettled(home);
  }

  @Test
  void replacesADeadPrimaryAtOnceAndItsCopyAfterTheDelay() {
    ControllerFixture home = createCluster(6, 1);
    ShardPlacement before = home.getShard(".ds-events-0-000001");

    home.setAlive(before.getPrimary(), false);
    home.advance(Duration.ofSeconds(59));
    home.report(before, ShardReport.newBuilder().setNominatePrimary(before.getPrimary()));

    ShardPlacement after = home.getShard(".ds-events-0-000001");
    assertThat(after.getPrimary()).isNotEqualTo(before.getPrimary()).isIn(before.getVotersList());
    assertThat(after)
        .isEqualTo(before.toBuilder().setTerm(2).setPrimary(after.getPrimary()).build());
    home.runUntilStable();
    assertSettled(home);
    assertThat(home.getShard(".ds-events-0-000001").getVotersList())
        .doesNotContain(before.getPrimary());
  }

  @Test
  void keepsTheVotersOfAShardWithoutAMajorityAndRollsItsStreamOver() {
    ControllerFixture home = createCluster(6, 1);
    List<String> voters = home.getShard(".ds-events-0-000001").getVotersList();

    voters.subList(0, 2).forEach(node -> home.setAlive(node, false));
    home.advance(Duration.ofHours(1));
    home.runUntilStable();

    assertThat(home.listBackingIndices("events-0")).hasSize(2);
    assertThat(home.getShard(".ds-events-0-000001").getVotersList()).isEqualTo(voters);
    assertThat(home.getShard(".ds-events-0-000002").getVotersList())
        .hasSize(3)
        .doesNotContainAnyElementsOf(voters.subList(0, 2));
  }

  @Test
  void doesNotGiveAZoneTheMajorityWhenAnotherZoneIsLost() {
    ControllerFixture home = createCluster(6, 10);
    home.setAlive("home-0", false);
    home.setAlive("home-3", false);
    home.advance(Duration.ofHours(1));
    home.create("events-new");
    home.runUntilStable();

    assertSettled(home);
  }

  @Test
  void rebalancesOntoNewNodesAndDrainsOne() {
    ControllerFixture home = createCluster(3, 60);
    IntStream.range(3, 6).forEach(home::register);
    home.runUntilStable();
    assertBalanced(home, ShardPlacement::getVotersList, 6, 4);
    assertBalanced(home, shard -> List.of(shard.getPrimary()), 6, 2);

    setDraining(home, "home-0", true);
    home.runUntilStable();

    assertSettled(home);
    assertThat(home.getState().shards().values())
        .noneMatch(shard -> shard.getVotersList().contains("home-0"));
  }

  @Test
  void followsChangesOfTheReplicaCounts() {
    ControllerFixture home = createCluster(30, 0);
    home.create("orders");
    for (int replicaCount : List.of(4, 0, 2)) {
      home.putIndexSetting("orders", IndexSettings.REPLICA_COUNT, Integer.toString(replicaCount));
      home.putIndexSetting(
          "orders", IndexSettings.SEARCH_REPLICA_COUNT, Integer.toString(5 * replicaCount));
      home.runUntilStable();

      ShardPlacement shard = home.getShard("orders");
      assertThat(shard.getVotersList()).hasSize(replicaCount + 1);
      assertThat(shard.getSearchReplicasList())
          .hasSize(5 * replicaCount)
          .doesNotHaveDuplicates()
          .doesNotContainAnyElementsOf(shard.getVotersList());
    }
  }

  @Test
  void changesOneVoterAtATimeAndConvergesAfterRandomEvents() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new SplittableRandom(seed);
      ControllerFixture home = createCluster(9, 12);
      for (int step = 0; step < 150; step++) {
        int index = random.nextInt(9);
        List<ShardPlacement> shards = List.copyOf(home.getState().shards().values());
        switch (random.nextInt(7)) {
          case 0 -> home.setAlive("home-" + index, random.nextBoolean());
          case 1 -> home.register(index);
          case 2 -> setDraining(home, "home-" + index, random.nextInt(3) == 0);
          case 3 -> home.restartController();
          case 4 ->
              home.report(
                  shards.get(random.nextInt(shards.size())),
                  ShardReport.newBuilder().setNominatePrimary("home-" + index));
          case 5 -> home.advance(Duration.ofSeconds(40));
          default -> home.stepPrimaries();
        }
      }
      for (int index = 0; index < 9; index++) {
        home.setAlive("home-" + index, true);
        setDraining(home, "home-" + index, false);
      }
      home.runUntilStable();

      assertSettled(home);
      List<ClusterState> states = home.listStates();
      for (int i = 1; i < states.size(); i++) {
        ClusterState previous = states.get(i - 1);
        states
            .get(i)
            .shards()
            .forEach(
                (id, shard) ->
                    assertLegalTransition(previous.shards().getOrDefault(id, shard), shard));
      }
    }
  }

  private static void assertLegalTransition(ShardPlacement before, ShardPlacement after) {
    if (before.equals(after)) {
      return;
    }
    assertThat(after.getVotersList()).contains(after.getPrimary()).doesNotHaveDuplicates();
    if (!before.getPrimary().equals(after.getPrimary())) {
      assertThat(after.getTerm()).isGreaterThan(before.getTerm());
    }
    if (!before.getVotersList().equals(after.getVotersList())) {
      assertThat(after.getTerm()).isGreaterThan(before.getTerm());
      assertThat(after.getOutgoingVotersList()).isEqualTo(before.getVotersList());
      assertThat(Math.abs(after.getVotersCount() - before.getVotersCount())).isOne();
      assertThat(after.getVotersCount()).isGreaterThanOrEqualTo(3);
    }
  }

  private static ControllerFixture createCluster(int nodeCount, int streamCount) {
    var cluster = new ControllerFixture("home", nodeCount);
    cluster.putStreamTemplate("{}");
    cluster.createStreams(streamCount);
    return cluster;
  }

  static void setDraining(ControllerFixture cluster, String node, boolean draining) {
    cluster.execute(
        Command.newBuilder()
            .setSetNodeDraining(SetNodeDraining.newBuilder().setNode(node).setDraining(draining)));
  }

  private static void assertSettled(ControllerFixture cluster) {
    ClusterState state = cluster.getState();
    for (ShardPlacement shard : state.shards().values()) {
      assertThat(shard.getVotersList())
          .as("%s", shard)
          .map(node -> state.nodes().get(node).getZone())
          .hasSize(3)
          .doesNotHaveDuplicates();
      assertThat(shard.getLearnersCount() + shard.getOutgoingVotersCount()).isZero();
      assertThat(state.nodes().get(shard.getPrimary()).getAlive()).isTrue();
    }
  }

  private static void assertBalanced(
      ControllerFixture cluster,
      Function<ShardPlacement, List<String>> getNodes,
      int nodeCount,
      long maxDifference) {
    Collection<Long> counts =
        cluster.getState().shards().values().stream()
            .flatMap(shard -> getNodes.apply(shard).stream())
            .collect(Collectors.groupingBy(node -> node, Collectors.counting()))
            .values();
    assertThat(counts).hasSize(nodeCount);
    assertThat(Collections.max(counts) - Collections.min(counts))
        .as("%s", counts)
        .isLessThanOrEqualTo(maxDifference);
  }
}
