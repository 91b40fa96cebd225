package dev.convoy.protocol.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.RunningTime;
import dev.convoy.model.format.FeatureLevel;
import dev.convoy.model.proto.ImpairmentSurvey;
import dev.convoy.model.proto.ImpairmentSurveyRequest;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeInfo.Impairment;
import dev.convoy.model.proto.NodeLoad;
import dev.convoy.model.proto.SetNodeDraining;
import dev.convoy.model.proto.ShardKey;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.ControllerFixture;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowNodeDetectorTest {
  private static final int STREAM_COUNT = 24;

  private final ImpairmentDetector detector = new ImpairmentDetector();
  private final ControllerFixture home = createCluster();
  private final String slowNode = listWriteShards().getFirst().getPrimary();
  private boolean primariesHandOver = true;

  /** Answers over twice as late as the others, which is too early for SLOW_COMMITS. */
  private String delayedNode = "";

  @Test
  void throttledNodeLosesItsPrimariesWithoutItsCooperation() {
    primariesHandOver = false;
    runRounds(3, (node, load) -> load.setStalledMillis(node.equals(slowNode) ? 950 : 0));

    assertThat(listImpairments()).isEqualTo(Map.of(slowNode, Impairment.THROTTLED));
    assertThat(listWritePrimaries()).doesNotContain(slowNode);
    assertThat(home.getState().nodes().keySet())
        .filteredOn(node -> Impairments.shouldDivertClients(home.getState(), node))
        .containsExactly(slowNode);
  }

  @Test
  void throttledRaftLeaderTransfersItsRole() {
    runRounds(3, (node, load) -> load.setStalledMillis(node.equals(slowNode) ? 950 : 0));

    assertThat(
            detector.selectRaftSuccessor(
                home.getState(), slowNode, home.getState().nodes().keySet()))
        .isNotNull()
        .isNotEqualTo(slowNode);
  }

  @Test
  void rolledOverPrimariesOfAThrottledNodeAreAskedToMoveAFewAtATime() {
    IntStream.range(0, 30).forEach(_ -> rollOverStreams());
    home.update(
        transaction ->
            transaction.putNode(
                Nodes.getNode(home.getState(), slowNode).toBuilder()
                    .setImpairment(Impairment.THROTTLED)
                    .build()));
    long writeShardCount =
        listWriteShards().stream().filter(shard -> shard.getPrimary().equals(slowNode)).count();

    home.advance(Duration.ZERO);
    assertThat(home.getState().shards().values())
        .filteredOn(shard -> !shard.getPreferredPrimary().isEmpty())
        .hasSize((int) writeShardCount + ShardReconciler.MAX_ROLLED_OVER_HANDOVERS_PER_TICK);

    home.runUntilStable();
    assertThat(home.getState().shards().values())
        .map(ShardPlacement::getPrimary)
        .doesNotContain(slowNode);
  }

  @Test
  void rebalancingWaitsWhileANodeIsLoaded() {
    IntStream.range(0, 10).forEach(_ -> rollOverStreams());
    BiConsumer<String, NodeLoad.Builder> fault =
        (node, load) -> load.setRunnableMillis(node.equals(slowNode) ? 1_200 : 700);
    runRounds(10, fault);
    IntStream.range(9, 18).forEach(home::register);

    runRounds(30, fault);
    assertThat(home.getState().shards().values())
        .flatMap(ShardPlacement::getVotersList)
        .doesNotContain("home-17");
    runRounds(60, (_, load) -> load.setRunnableMillis(700));
    assertThat(home.getState().shards().values())
        .flatMap(ShardPlacement::getVotersList)
        .contains("home-17");
  }

  @Test
  void restartedNodeGetsLoadedPrimariesOnlyAfterItsStart() {
    runRounds(5, this::addNoFault);
    restartNode(slowNode);

    runRounds(StartingNodes.START_ROUNDS, this::addNoFault);
    assertThat(listWritePrimaries()).doesNotContain(slowNode);
    runRounds(10, this::addNoFault);
    assertThat(listWritePrimaries()).contains(slowNode);
  }

  @Test
  void restartedNodeGetsIdlePrimariesAtOnce() {
    runRounds(5, (_, load) -> load.clearWrites());
    restartNode(slowNode);

    runRounds(10, (_, load) -> load.clearWrites());
    assertThat(listWritePrimaries()).contains(slowNode);
  }

  @Test
  void primaryWithStealStaysWhileItsBackupsStart() {
    delayedNode = slowNode;
    BiConsumer<String, NodeLoad.Builder> fault =
        (node, load) -> load.setStolenMillis(node.equals(slowNode) ? 300 : 20);
    runRounds(5, this::addNoFault);
    listBackupsOfSlowNode().forEach(this::restartNode);

    runRounds(StartingNodes.START_ROUNDS, fault);
    assertThat(listImpairments()).isEqualTo(Map.of(slowNode, Impairment.CPU_STEAL));
    assertThat(listWritePrimaries()).contains(slowNode);
    runRounds(2, fault);
    assertThat(listWritePrimaries()).doesNotContain(slowNode);
  }

  @ParameterizedTest
  @CsvSource({"700, 5", "1900, 30"})
  void restartedNodeGetsLightlyLoadedPrimariesAfterItsCatchUp(int cpuMillis, int catchUpRounds) {
    BiConsumer<String, NodeLoad.Builder> lightLoad =
        (_, load) -> load.getWritesBuilder().setOfferedItemCount(100);
    runRounds(5, lightLoad);
    restartNode(slowNode);

    runRounds(
        catchUpRounds,
        lightLoad.andThen(
            (node, load) -> load.setCpuMillis(node.equals(slowNode) ? cpuMillis : 700)));
    assertThat(listWritePrimaries()).doesNotContain(slowNode);
    runRounds(15, lightLoad);
    assertThat(listWritePrimaries()).contains(slowNode);
  }

  @Test
  void drainingPrimaryHandsNoWriteShardToAStartingBackup() {
    runRounds(5, this::addNoFault);
    List<String> backups = listBackupsOfSlowNode();
    List<ShardKey> keys =
        listWriteShards().stream()
            .filter(shard -> shard.getPrimary().equals(slowNode))
            .map(ShardPlacement::getKey)
            .toList();
    backups.forEach(this::restartNode);
    drainNode(slowNode);

    for (int round = 0; round < StartingNodes.START_ROUNDS; round++) {
      runRounds(1, this::addNoFault);
      assertThat(listWriteShards())
          .filteredOn(shard -> keys.contains(shard.getKey()))
          .map(ShardPlacement::getPrimary)
          .doesNotContainAnyElementsOf(backups);
    }
    runRounds(5, this::addNoFault);
    assertThat(listWritePrimaries()).doesNotContain(slowNode);
  }

  @Test
  void drainingPrimaryThatIsThrottledDoesNotWaitForStartingBackups() {
    runRounds(5, this::addNoFault);
    listBackupsOfSlowNode().forEach(this::restartNode);
    drainNode(slowNode);

    runRounds(4, (node, load) -> load.setStalledMillis(node.equals(slowNode) ? 950 : 0));

    assertThat(listWritePrimaries()).doesNotContain(slowNode);
  }

  @Test
  void successorOfADeadPrimaryIsNotTheStartingBackup() {
    runRounds(5, this::addNoFault);
    List<String> backups = listBackupsOfSlowNode();
    String zone = Nodes.getNode(home.getState(), backups.getFirst()).getZone();
    List<String> restartedNodes =
        backups.stream()
            .filter(node -> Nodes.getNode(home.getState(), node).getZone().equals(zone))
            .toList();
    restartedNodes.forEach(this::restartNode);

    home.setAlive(slowNode, false);

    assertThat(listWritePrimaries())
        .doesNotContain(slowNode)
        .doesNotContainAnyElementsOf(restartedNodes);
  }

  @Test
  void singlePauseImpairsNoNode() {
    runRounds(1, (node, load) -> load.setStalledMillis(node.equals(slowNode) ? 10_000 : 0));
    for (int round = 0; round < 10; round++) {
      runRounds(1, this::addNoFault);
      assertThat(listImpairments()).isEmpty();
    }
  }

  @Test
  void nodeWithStealKeepsOnlyRolledOverPrimariesAndGetsNoNewShard() {
    delayedNode = slowNode;
    rollOverStreams();
    runRounds(5, (node, load) -> load.setStolenMillis(node.equals(slowNode) ? 300 : 20));

    assertThat(listImpairments()).isEqualTo(Map.of(slowNode, Impairment.CPU_STEAL));
    assertThat(listWritePrimaries()).doesNotContain(slowNode);
    assertThat(home.getState().shards().values())
        .map(ShardPlacement::getPrimary)
        .contains(slowNode);

    rollOverStreams();
    assertThat(listWriteShards()).flatMap(ShardPlacement::getVotersList).doesNotContain(slowNode);
  }

  @Test
  void primaryThatAnswersAsFastAsOthersLeavesOnlyForHeavySteal() {
    runRounds(30, (node, load) -> load.setStolenMillis(node.equals(slowNode) ? 300 : 20));
    assertThat(listImpairments()).isEmpty();

    runRounds(5, (node, load) -> load.setStolenMillis(node.equals(slowNode) ? 400 : 20));
    assertThat(listImpairments()).isEqualTo(Map.of(slowNode, Impairment.CPU_STEAL));
  }

  @Test
  void stealOfIdleNodeIsSummedOverSeveralRounds() {
    BiConsumer<String, NodeLoad.Builder> fault =
        (node, load) -> load.setRunnableMillis(50).setStolenMillis(node.equals(slowNode) ? 20 : 0);
    runRounds(15, fault);
    assertThat(listImpairments()).isEmpty();
    runRounds(5, fault);
    assertThat(listImpairments()).isEqualTo(Map.of(slowNode, Impairment.CPU_STEAL));
  }

  @Test
  void slowCommitsCountAfterTheWarmUp() {
    runRounds(NodeLoads.WARM_UP_ROUNDS, this::delayCommits);
    assertThat(listImpairments()).isEmpty();
    runRounds(5, this::delayCommits);
    assertThat(listImpairments()).isEqualTo(Map.of(slowNode, Impairment.SLOW_COMMITS));
    assertThat(listWritePrimaries()).doesNotContain(slowNode);
  }

  @Test
  void relapsesBecomeRare() {
    int impairmentCount = 0;
    for (int round = 0; round < 3_600; round++) {
      boolean wasImpaired = !listImpairments().isEmpty();
      runRounds(1, wasImpaired ? this::addNoFault : this::delayCommits);
      impairmentCount += !wasImpaired && !listImpairments().isEmpty() ? 1 : 0;
    }
    assertThat(impairmentCount).isEqualTo(5);
  }

  @Test
  void impairmentLastsWhileStealIsNearItsThreshold() {
    delayedNode = slowNode;
    runRounds(5, (node, load) -> load.setStolenMillis(node.equals(slowNode) ? 200 : 0));
    runRounds(200, (node, load) -> load.setStolenMillis(node.equals(slowNode) ? 120 : 0));
    assertThat(listImpairments()).containsOnlyKeys(slowNode);
    runRounds(SlowNodeDetector.RECOVERY_ROUNDS + 6, this::addNoFault);
    assertThat(listImpairments()).isEmpty();
  }

  @Test
  void primaryThatIsSlowDueToItsLoadIsNotImpaired() {
    runRounds(
        30,
        (node, load) -> {
          if (node.equals(slowNode)) {
            load.getWritesBuilder().setLatencyMicros(500_000).setOfferedItemCount(60_000);
          }
        });
    runRounds(
        30,
        (node, load) -> {
          if (node.equals(slowNode)) {
            delayCommits(node, load.setCpuMillis(1_900).setStalledMillis(400));
          }
        });
    assertThat(listImpairments()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"150, 300", "350, 600"})
  void generalOverloadMovesNothing(long minStolenMillis, long maxStolenMillis) {
    var random = new SplittableRandom(1);
    List<ShardPlacement> shards = listWriteShards();
    runRounds(
        1_000,
        (_, load) ->
            load.setStalledMillis(random.nextLong(500, 900))
                .setStolenMillis(random.nextLong(minStolenMillis, maxStolenMillis))
                .getWritesBuilder()
                .setLatencyMicros(random.nextLong(300_000, 2_000_000)));
    assertThat(listWriteShards()).isEqualTo(shards);
  }

  @Test
  void longestQueueOfAnOverloadedClusterMovesNothing() {
    runRounds(
        100,
        (node, load) ->
            load.getWritesBuilder().setLatencyMicros(node.equals(slowNode) ? 1_500_000 : 100_000));
    assertThat(listImpairments()).isEmpty();
  }

  @Test
  void stealOnNodesWithoutWritesLeavesRoomForWritePrimaries() {
    Set<String> nodes = Set.of("home-0", "home-1", "home-2", "home-3");
    runRounds(
        10,
        (node, load) ->
            load.clearWrites()
                .setRunnableMillis(1_400)
                .setStolenMillis(nodes.contains(node) ? 400 : 0));
    assertThat(listImpairments()).hasSize(1);
    runRounds(
        10,
        (node, load) ->
            load.setRunnableMillis(1_400).setStolenMillis(nodes.contains(node) ? 500 : 0));
    assertThat(listImpairments()).hasSize(3);
  }

  @Test
  void loadedMachineIsComparedWithLoadedOnes() {
    delayedNode = "home-0";
    List<String> loadedNodes = List.of("home-0", "home-1", "home-2");
    runRounds(
        10,
        (node, load) -> {
          if (loadedNodes.contains(node)) {
            load.setRunnableMillis(1_400).setStolenMillis(node.equals("home-0") ? 350 : 70);
          } else {
            load.setRunnableMillis(300).setStolenMillis(120);
          }
        });
    assertThat(listImpairments()).isEqualTo(Map.of("home-0", Impairment.CPU_STEAL));
  }

  @Test
  void idleMachineIsImpairedByItsShareIfAllLoseMuchOfTheirRunnableTime() {
    runRounds(
        30,
        (node, load) -> {
          long stolenMillis = node.equals("home-4") ? 600 : 150;
          load.clearWrites()
              .setMachineMillis(2_000)
              .setRunnableMillis(150 + stolenMillis)
              .setStolenMillis(stolenMillis);
        });
    assertThat(listImpairments()).isEqualTo(Map.of("home-4", Impairment.CPU_STEAL));
  }

  @Test
  void noNodeIsImpairedDuringAnUpgrade() {
    home.update(
        transaction ->
            transaction.updateCluster(
                cluster -> cluster.setFeatureLevel(FeatureLevel.SAFETY_RULES.getNumber())));
    runRounds(10, (node, load) -> load.setStalledMillis(node.equals(slowNode) ? 950 : 0));
    assertThat(listImpairments()).isEmpty();
  }

  private void addNoFault(String node, NodeLoad.Builder load) {}

  private void delayCommits(String node, NodeLoad.Builder load) {
    if (node.equals(slowNode)) {
      load.getWritesBuilder().setLatencyMicros(80_000);
    }
  }

  private static ControllerFixture createCluster() {
    var cluster = new ControllerFixture("home", 9);
    cluster.putStreamTemplate("{}");
    cluster.createStreams(STREAM_COUNT);
    cluster.runUntilStable();
    return cluster;
  }

  private void drainNode(String node) {
    var drain = SetNodeDraining.newBuilder().setNode(node).setDraining(true).build();
    home.update(transaction -> Nodes.setDraining(transaction, drain));
  }

  private void restartNode(String node) {
    home.register(Integer.parseInt(node.substring("home-".length())));
  }

  private List<String> listBackupsOfSlowNode() {
    return listWriteShards().stream()
        .filter(shard -> shard.getPrimary().equals(slowNode))
        .flatMap(shard -> shard.getVotersList().stream())
        .filter(node -> !node.equals(slowNode))
        .distinct()
        .toList();
  }

  private void rollOverStreams() {
    IntStream.range(0, STREAM_COUNT).forEach(rank -> home.rollOver("events-" + rank));
  }

  private void runRounds(int roundCount, BiConsumer<String, NodeLoad.Builder> addFault) {
    for (int round = 0; round < roundCount; round++) {
      ImpairmentSurveyRequest request = detector.createRequest(home.getState());
      Map<String, ImpairmentSurvey> surveys = new HashMap<>();
      for (String node : home.getState().nodes().keySet()) {
        ImpairmentSurvey.Builder survey = ImpairmentSurvey.newBuilder();
        NodeLoad.Builder load = survey.getLoadBuilder();
        load.setIntervalMillis(1_000).setCoreCount(2).setCpuMillis(700).setRunnableMillis(1_000);
        load.getWritesBuilder()
            .setAnsweredCount(300)
            .setLatencyMicros(node.equals(delayedNode) ? 11_000 : 5_000)
            .setOfferedItemCount(25_000);
        addFault.accept(node, load);
        surveys.put(node, survey.build());
      }
      home.update(transaction -> detector.finishRound(transaction, request, surveys));
      home.advance(Duration.ofSeconds(1));
      if (primariesHandOver) {
        home.stepPrimaries();
      }
    }
  }

  private List<ShardPlacement> listWriteShards() {
    return home.getState().shards().values().stream()
        .filter(
            shard ->
                !RunningTime.isRolledOver(
                    home.getState().indices().get(shard.getKey().getIndexUuid())))
        .toList();
  }

  private Set<String> listWritePrimaries() {
    return listWriteShards().stream().map(ShardPlacement::getPrimary).collect(Collectors.toSet());
  }

  private Map<String, Impairment> listImpairments() {
    return home.getState().nodes().values().stream()
        .filter(node -> node.getImpairment() != Impairment.NONE)
        .collect(Collectors.toMap(NodeInfo::getName, NodeInfo::getImpairment));
  }
}
