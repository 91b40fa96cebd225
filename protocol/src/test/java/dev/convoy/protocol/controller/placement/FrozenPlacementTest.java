package dev.convoy.protocol.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.ImpairmentSurvey;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.LogEnd;
import dev.convoy.model.proto.RegisterNode;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardReport;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.catalog.Freezes;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the changes of nodes cost the controller for the shards of frozen generations. */
class FrozenPlacementTest {
  private static final int SHARD_COUNT = 30;
  private static final int FROZEN_COUNT = 200 * SHARD_COUNT;
  private static final String NODE = "home-0";

  private final ControllerFixture home = new ControllerFixture("home", 3);

  @BeforeEach
  void freezeGenerations() {
    home.putStreamTemplate("{'number_of_shards':" + SHARD_COUNT + "}");
    home.createStreams(1);
    for (int count = 0; count < FROZEN_COUNT / SHARD_COUNT; count++) {
      home.rollOver("events-0");
    }
    while (home.getState().unfrozenIndices().size() > 1) {
      home.advance(Duration.ofMinutes(11));
      for (ShardPlacement shard : home.getState().listUnfrozenShards()) {
        home.report(shard, ShardReport.newBuilder().setFrozenLog(LogEnd.getDefaultInstance()));
      }
    }
    assertThat(listFrozenPrimaries()).hasSizeGreaterThan(2 * ShardReconciler.MAX_SHARDS_PER_TICK);
  }

  @Test
  void writtenShardsAreElectedFirstAndFrozenOnesInBatches() {
    int remainingCount = listFrozenPrimaries().size();
    home.setAlive(NODE, false);
    runTicks(RepairQueue.FROZEN_DELAY_TICKS);
    assertThat(home.getState().listUnfrozenShards()).noneMatch(FrozenPlacementTest::isLedByNode);
    assertThat(listFrozenPrimaries()).hasSize(remainingCount);

    while (remainingCount > 0) {
      runTicks(1);
      remainingCount = Math.max(0, remainingCount - ShardReconciler.MAX_SHARDS_PER_TICK);
      assertThat(listFrozenPrimaries()).hasSize(remainingCount);
    }
  }

  @Test
  void nextControllerElectsTheRemainingFrozenShards() {
    home.setAlive(NODE, false);
    runTicks(RepairQueue.FROZEN_DELAY_TICKS + 1);
    assertThat(listFrozenPrimaries()).isNotEmpty();

    home.restartController();
    runTicks(FROZEN_COUNT / ShardReconciler.MAX_SHARDS_PER_TICK);

    assertThat(listFrozenPrimaries()).isEmpty();
  }

  @Test
  void shardThatUnfreezesDoesNotWaitForTheFrozenOnes() {
    long uuid = listFrozenPrimaries().getLast().getKey().getIndexUuid();
    IndexInfo index = home.getState().indices().get(uuid);
    home.setAlive(NODE, false);
    runTicks(1);

    home.update(transaction -> Freezes.unfreezeIndex(transaction, index));
    runTicks(1);

    assertThat(home.getState().listUnfrozenShards()).noneMatch(FrozenPlacementTest::isLedByNode);
  }

  @Test
  void nodeThatReturnsWithAnOldDiskLosesItsFrozenTermsAtOnce() {
    home.setAlive(NODE, false);
    home.register(0);

    assertThat(listFrozenPrimaries()).isEmpty();
  }

  @Test
  void returningNodeGetsItsPrimariesBackInSmallRounds() {
    home.setAlive(NODE, false);
    home.register(0);
    home.advance(Duration.ofSeconds(5));

    assertThat(home.getState().shards().values())
        .filteredOn(shard -> home.getState().indexTable().isFrozen(shard.getKey().getIndexUuid()))
        .filteredOn(shard -> shard.getPreferredPrimary().equals(NODE))
        .hasSize(PrimaryBalancer.MAX_ROLLED_OVER_HANDOVERS_PER_NODE);
  }

  @Test
  void hungNodeLosesItsWrittenShardsAtOnceAndFrozenOnesInBatches() {
    var detector = new ImpairmentDetector();
    int frozenCount = listFrozenPrimaries().size();
    for (int round = 0; round < 20 && listFrozenPrimaries().size() == frozenCount; round++) {
      surveyHungNode(detector);
    }
    assertThat(home.getState().listUnfrozenShards()).noneMatch(FrozenPlacementTest::isLedByNode);
    assertThat(listFrozenPrimaries()).hasSize(frozenCount - ShardReconciler.MAX_SHARDS_PER_TICK);

    surveyHungNode(detector);
    assertThat(listFrozenPrimaries())
        .hasSize(frozenCount - 2 * ShardReconciler.MAX_SHARDS_PER_TICK);
  }

  @Test
  void restartOfANodeAllocatesNothingPerFrozenShard() {
    long minBytes = Long.MAX_VALUE;
    for (int run = 0; run < 5; run++) {
      var node = home.getState().nodes().get(NODE);
      long startBytes = getAllocatedBytes();
      home.execute(
          Command.newBuilder()
              .setRegisterNode(
                  RegisterNode.newBuilder()
                      .setNode(node)
                      .setPreviousSessionId(node.getSessionId())));
      runTicks(1);
      minBytes = Math.min(minBytes, getAllocatedBytes() - startBytes);
    }
    assertThat(minBytes).isLessThan(32L * FROZEN_COUNT);
  }

  @Test
  void roundThatMovesCopiesToANewNodeAllocatesNothingPerFrozenShard() {
    home.register(3);
    long minBytes = Long.MAX_VALUE;
    for (int round = 1; round <= 5; round++) {
      long startBytes = getAllocatedBytes();
      home.advance(Duration.ofSeconds(5));
      minBytes = Math.min(minBytes, getAllocatedBytes() - startBytes);
      assertThat(home.getState().shards().values())
          .filteredOn(shard -> shard.getLearnersList().contains("home-3"))
          .hasSize(16);
      for (int step = 0; step < 6; step++) {
        home.stepPrimaries();
      }
    }
    assertThat(minBytes).isLessThan(200L * FROZEN_COUNT);
  }

  private void surveyHungNode(ImpairmentDetector detector) {
    Map<String, ImpairmentSurvey> surveys = new HashMap<>();
    for (String name : home.getState().nodes().keySet()) {
      surveys.put(
          name,
          ImpairmentSurvey.newBuilder().setLogWaitMillis(name.equals(NODE) ? 60_000 : 0).build());
    }
    home.update(
        transaction ->
            detector.finishRound(
                transaction, detector.createRequest(transaction.getState()), surveys));
  }

  private void runTicks(int count) {
    for (int tick = 0; tick < count; tick++) {
      home.advance(Duration.ofMillis(100));
    }
  }

  private List<ShardPlacement> listFrozenPrimaries() {
    ClusterState state = home.getState();
    return state.shardTable().selectByOutline(FrozenPlacementTest::isLedByNode).stream()
        .filter(shard -> state.indexTable().isFrozen(shard.getKey().getIndexUuid()))
        .toList();
  }

  private static boolean isLedByNode(ShardPlacement shard) {
    return shard.getPrimary().equals(NODE);
  }

  private static long getAllocatedBytes() {
    return ((com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean())
        .getCurrentThreadAllocatedBytes();
  }
}
