package dev.convoy.protocol.controller.placement;

import static dev.convoy.protocol.controller.FleetFixture.STREAM_COUNT;
import static dev.convoy.protocol.controller.FleetFixture.listWriteShards;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.Command;
import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeLoad;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.model.proto.StoreCommand;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.FleetFixture;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the controller second by second against primaries that accept no more than a set rate. */
class BurstDetectorTest {
  private static final double TOTAL_RATE = 300_000;
  private static final double MAX_PRIMARY_RATE = 50_000;
  private static final double MAX_RELIEVED_RATE = 37_500;

  private final Map<ShardId, Double> ends = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private FleetFixture fleet;
  private ToDoubleFunction<String> getMaxRate = _ -> MAX_PRIMARY_RATE;
  private ToIntFunction<String> getSpeed = _ -> 1_000;

  /** Always reports a backlog, as the last survey of a node that has since died may do. */
  private @Nullable String backloggedNode;

  /** Whether a saturated primary refuses the excess at once, instead of queueing it. */
  private boolean refusesExcess;

  @ParameterizedTest
  @ValueSource(ints = {60, 61, 199, 200})
  void newStreamsThatCollideAreRegroupedSoonAfterTheyReachTheirRate(int nodeCount) {
    createFleet(nodeCount);
    double[] fullRates = fleet.rates.clone();
    for (int second = 1; second <= 10; second++) {
      double fraction = second / 10.0;
      Arrays.setAll(fleet.rates, rank -> fraction * fullRates[rank]);
      runSeconds(1);
    }
    runSeconds(10);

    assertThat(findMaxOfferedRate()).isLessThan(MAX_RELIEVED_RATE);
    assertThat(fleet.countPrimariesPerBulk()).isEqualTo(12);
    assertNoRolloverFollows();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 10})
  void tenfoldRateIsRelievedWithinTwentySeconds(int rank) {
    createSettledFleet(200);

    fleet.leader.getController().takePlacementLog();
    fleet.rates[rank] *= 10;
    runSeconds(20);

    assertThat(fleet.leader.getController().takePlacementLog())
        .anyMatch(line -> line.matches("early rollover from group .*: a burst or a backlog .*"));
    assertThat(findMaxOfferedRate()).isLessThan(MAX_RELIEVED_RATE);
    assertThat(fleet.countPrimariesPerBulk()).isEqualTo(12);
    assertNoRolloverFollows();
  }

  @ParameterizedTest
  @CsvSource({"4000,false", "12000,false", "16000,false", "4000,true", "12000,true", "16000,true"})
  void primaryThatSaturatesBelowTheTargetRateIsRelieved(int maxRate, boolean refusesExcess) {
    this.refusesExcess = refusesExcess;
    createSettledFleet(200);
    String weakNode = listWriteShards(fleet.leader, 100).getFirst().getPrimary();
    getMaxRate = node -> node.equals(weakNode) ? maxRate : MAX_PRIMARY_RATE;

    runSeconds(10);

    assertThat(sumOfferedRates().getOrDefault(weakNode, 0.0)).isLessThan(maxRate);
    assertNoRolloverFollows();
  }

  @ParameterizedTest
  @CsvSource({"15,false", "40,true"})
  void onlyABurstThatOutlastsTheCatchUpAfterAFailoverIsRelieved(
      int seconds, boolean expectsRelief) {
    createSettledFleet(200);
    int indexCount = countIndices();
    double[] usualRates = fleet.rates.clone();

    fleet.leader.setAlive(listWriteShards(fleet.leader, 100).getFirst().getPrimary(), false);
    Arrays.setAll(fleet.rates, rank -> 1.6 * usualRates[rank]);
    runSeconds(seconds);
    Arrays.setAll(fleet.rates, rank -> usualRates[rank]);
    runSeconds(30);

    assertThat(countIndices() > indexCount).isEqualTo(expectsRelief);
  }

  @ParameterizedTest
  @CsvSource({"197,", "198,", "199,", "200,", "201,", "202,", "200,home-150", "202,home-150"})
  void doubledLoadIsRelievedInFewStepsAndGetsNoSetsForItsCatchUp(
      int nodeCount, @Nullable String backloggedNode) {
    this.backloggedNode = backloggedNode;
    createSettledFleet(nodeCount);
    var clients = new QueueingClients();

    for (int second = 1; second <= 90; second++) {
      clients.runSecond(1 + Math.min(1, second / 15.0));
    }

    // The doubled rates require 25 sets.
    assertThat(sumOfferedRates()).hasSizeBetween(24, 27);
    assertThat(findMaxOfferedRate()).isLessThan(MAX_RELIEVED_RATE);
    assertThat(clients.maxWaitSeconds).isLessThan(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 6})
  void catchUpAfterAStallCausesNoRollover(int stallSeconds) {
    createSettledFleet(200);
    var clients = new QueueingClients();
    int indexCount = countIndices();

    for (int second = 0; second < 60; second++) {
      clients.isStalled = second < stallSeconds;
      clients.runSecond(1);
    }

    assertThat(countIndices()).isEqualTo(indexCount);
  }

  @Test
  void repeatedFailoversDoNotPreventRelief() {
    createSettledFleet(200);
    fleet.rates[0] *= 3;
    for (int round = 0; round < 4; round++) {
      fleet.leader.setAlive(
          listWriteShards(fleet.leader, 100 + round).getFirst().getPrimary(), false);
      runSeconds(10);
    }

    assertThat(fleet.leader.getController().takePlacementLog())
        .anyMatch(line -> line.contains("a burst or a backlog"));
  }

  @Test
  void backlogOfTheMachinesAtMostDoublesTheSetsOfAGroup() {
    createSettledFleet(200);
    int group = findGroup(100);
    for (int second = 0; second < 180; second++) {
      Set<String> primaries =
          IntStream.range(0, STREAM_COUNT)
              .filter(rank -> findGroup(rank) == group)
              .boxed()
              .flatMap(rank -> listWriteShards(fleet.leader, rank).stream())
              .map(ShardPlacement::getPrimary)
              .collect(Collectors.toSet());
      Map<String, Double> rates = sumOfferedRates();
      getMaxRate =
          node ->
              primaries.contains(node) ? 0.95 * rates.getOrDefault(node, 0.0) : MAX_PRIMARY_RATE;
      runSeconds(1);
    }
    assertThat(listWriteShards(fleet.leader, 100)).hasSize(2);
  }

  @Test
  void burstIsRelievedRightAfterABackfillOfManyGenerations() {
    createSettledFleet(200);
    for (int generation = 0; generation < 6; generation++) {
      IntStream.range(0, STREAM_COUNT).forEach(rank -> fleet.leader.rollOver("events-" + rank));
    }

    fleet.rates[10] *= 10;
    runSeconds(20);

    assertThat(findMaxOfferedRate()).isLessThan(MAX_RELIEVED_RATE);
  }

  @Test
  void generalOverloadCausesNoRollover() {
    createSettledFleet(9);
    int indexCount = countIndices();
    getMaxRate = _ -> 10_000;

    runSeconds(300);

    assertThat(countIndices()).isEqualTo(indexCount);
  }

  @Test
  void backlogOfMostGroupsCausesNoRolloverDespiteIdleNodes() {
    createSettledFleet(200);
    int indexCount = countIndices();
    getMaxRate = _ -> 15_000;

    runSeconds(120);

    assertThat(countIndices()).isEqualTo(indexCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 7_000})
  void backlogThatNoSplitCuresCausesFewRollovers(int maxRate) {
    createSettledFleet(200);
    getMaxRate = _ -> maxRate;

    runSeconds(300);

    assertThat(fleet.leader.getState().streams().values())
        .allMatch(stream -> stream.getIndexUuidsCount() <= 6);
  }

  @Test
  void streamThatKeepsGrowingGetsFiveGenerationsInTenMinutes() {
    createSettledFleet(200);
    getMaxRate = _ -> Double.MAX_VALUE;

    for (int step = 0; step < 8; step++) {
      fleet.rates[0] *= 1.4;
      runSeconds(15);
    }

    assertThat(fleet.leader.listBackingIndices("events-0")).hasSize(5);
  }

  @Test
  void slowProcessorsGetNoPrimaryOfASetWithAFastOne() {
    getSpeed = node -> node.hashCode() % 4 == 0 ? 1_000 : 500;
    var home = new ControllerFixture("home", 200);
    recordLoads(home, Map.of());
    home.putStreamTemplate("{}");
    home.createStreams(STREAM_COUNT);

    assertThat(listWriteShards(home))
        .anyMatch(
            shard ->
                shard.getVotersList().stream().mapToInt(getSpeed).anyMatch(speed -> speed == 500))
        .allMatch(
            shard ->
                getSpeed.applyAsInt(shard.getPrimary())
                    == shard.getVotersList().stream().mapToInt(getSpeed).max().orElseThrow());
  }

  @Test
  void primaryThatIsWeakWhereverItIsMovesOnceInTenMinutes() {
    createSettledFleet(200);
    List<String> voters = listWriteShards(fleet.leader, 100).getFirst().getVotersList();
    int handoverCount = 0;
    for (int second = 0; second < 660; second++) {
      String primary = listWriteShards(fleet.leader, 100).getFirst().getPrimary();
      getSpeed = node -> voters.contains(node) && !node.equals(primary) ? 2_000 : 1_000;
      runSeconds(1);
      handoverCount +=
          listWriteShards(fleet.leader, 100).getFirst().getPrimary().equals(primary) ? 0 : 1;
    }
    assertThat(handoverCount).isEqualTo(2);
  }

  @Test
  void groupOfAPrimaryWithHalfTheSpeedGetsTwiceTheSets() {
    createSettledFleet(200);
    String weakNode = listWriteShards(fleet.leader, 100).getFirst().getPrimary();
    getSpeed = node -> node.equals(weakNode) ? 500 : 1_000;

    runSeconds(10);

    assertThat(sumOfferedRates().getOrDefault(weakNode, 0.0)).isLessThanOrEqualTo(15_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 200})
  void sealingMovesOnceToOneBackupOfASetUnlessThatIsABusyPrimaryToo(int nodeCount) {
    createSettledFleet(nodeCount);
    Map<String, Set<String>> targetsByPrimary = new HashMap<>();
    for (int rank = 100; rank < 140; rank++) {
      ShardPlacement shard = listWriteShards(fleet.leader, rank).getFirst();
      fleet.leader.rollOver(
          fleet.leader.getState().indices().get(shard.getKey().getIndexUuid()).getStream());
      assertThat(offerSealing(shard, shard.getTerm() - 1)).isEqualTo(shard.getPrimary());

      String target = offerSealing(shard, shard.getTerm());
      assertThat(target.equals(shard.getPrimary())).isEqualTo(nodeCount == 3);
      assertThat(offerSealing(shard, shard.getTerm() + 1)).isEqualTo(target);
      targetsByPrimary.computeIfAbsent(shard.getPrimary(), _ -> new HashSet<>()).add(target);
    }
    assertThat(targetsByPrimary.values()).allMatch(targets -> targets.size() == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void sealingMovesToTheHealthyBackupIfTheOtherIsImpaired(int impairedIndex) {
    createSettledFleet(200);
    ShardPlacement shard = listWriteShards(fleet.leader, 100).getFirst();
    fleet.leader.rollOver(
        fleet.leader.getState().indices().get(shard.getKey().getIndexUuid()).getStream());
    List<String> backups =
        shard.getVotersList().stream().filter(node -> !node.equals(shard.getPrimary())).toList();
    fleet.leader.update(
        transaction ->
            transaction.putNode(
                Nodes.getNode(transaction.getState(), backups.get(impairedIndex)).toBuilder()
                    .setImpairment(NodeInfo.Impairment.CPU_STEAL)
                    .build()));

    assertThat(offerSealing(shard, shard.getTerm())).isEqualTo(backups.get(1 - impairedIndex));
  }

  /**
   * Every bulk waits for all its primaries, so the slowest one limits all streams, and the clients
   * send the events that they have queued meanwhile as fast as it allows.
   */
  private final class QueueingClients {
    /** A primary on two cores manages this rate, within a fifth. */
    private static final double MEAN_MAX_RATE = 40_000;

    private static final double COMPILATION_SECONDS = 15;

    private final double[] baseRates = fleet.rates.clone();
    private final Map<String, Integer> secondsAsPrimary = new HashMap<>();
    private double queuedSeconds;
    boolean isStalled;
    double maxWaitSeconds;

    QueueingClients() {
      sumOfferedRates().keySet().forEach(node -> secondsAsPrimary.put(node, 3_600));
    }

    /** {@code load} is the multiple of the initial rates that the clients produce. */
    void runSecond(double load) {
      Arrays.setAll(fleet.rates, rank -> baseRates[rank]);
      Map<String, Double> maxLoads = new HashMap<>();
      sumOfferedRates().forEach((node, rate) -> maxLoads.put(node, advancePrimary(node) / rate));
      queuedSeconds += load;
      double sentLoad =
          isStalled ? 0.01 : Math.min(queuedSeconds, Collections.min(maxLoads.values()));
      queuedSeconds -= sentLoad;
      maxWaitSeconds = Math.max(maxWaitSeconds, queuedSeconds / load);
      Arrays.setAll(fleet.rates, rank -> sentLoad * baseRates[rank]);
      Map<String, Double> sentRates = sumOfferedRates();
      getMaxRate =
          node ->
              sentLoad > 0.9 * maxLoads.getOrDefault(node, Double.MAX_VALUE)
                  ? 0.999 * sentRates.get(node)
                  : Double.MAX_VALUE;
      runSeconds(1);
    }

    /** Returns the rate that it manages. A new one has handshakes, and then runs cold code. */
    private double advancePrimary(String node) {
      int seconds = secondsAsPrimary.merge(node, 1, Integer::sum);
      return MEAN_MAX_RATE
          * new SplittableRandom(node.hashCode()).nextDouble(0.8, 1.2)
          * (seconds == 1 ? 0.1 : Math.min(1, 0.4 + 0.6 * seconds / COMPILATION_SECONDS));
    }
  }

  /** Returns the primary afterwards. */
  private String offerSealing(ShardPlacement shard, long term) {
    fleet.leader.execute(
        Command.newBuilder()
            .setStore(StoreCommand.newBuilder().setKey(shard.getKey()).setOfferSealing(term)));
    fleet.leader.stepPrimaries();
    return fleet.leader.getState().shards().get(ShardId.fromKey(shard.getKey())).getPrimary();
  }

  private void createFleet(int nodeCount) {
    fleet = new FleetFixture(nodeCount, 3, TOTAL_RATE, Duration.ZERO);
  }

  private void createSettledFleet(int nodeCount) {
    createFleet(nodeCount);
    runSeconds(70);
  }

  private void assertNoRolloverFollows() {
    int indexCount = countIndices();
    runSeconds(120);
    assertThat(countIndices()).isEqualTo(indexCount);
  }

  private int findGroup(int rank) {
    long uuid = listWriteShards(fleet.leader, rank).getFirst().getKey().getIndexUuid();
    return Objects.requireNonNull(fleet.leader.getState().indices().get(uuid)).getPlacementGroup();
  }

  private int countIndices() {
    return fleet.leader.getState().indices().size();
  }

  private Map<String, Double> sumOfferedRates() {
    return fleet.sumRates(fleet.leader, shard -> List.of(shard.getPrimary()));
  }

  private double findMaxOfferedRate() {
    return Collections.max(sumOfferedRates().values());
  }

  private void runSeconds(int seconds) {
    ControllerFixture home = fleet.leader;
    for (int second = 0; second < seconds; second++) {
      Map<String, Double> offeredRates = sumOfferedRates();
      List<ShardSample> samples = new ArrayList<>();
      for (int rank = 0; rank < STREAM_COUNT; rank++) {
        List<ShardPlacement> shards = listWriteShards(home, rank);
        for (ShardPlacement shard : shards) {
          String primary = shard.getPrimary();
          double acceptedFraction =
              Math.min(1, getMaxRate.applyAsDouble(primary) / offeredRates.get(primary));
          double count =
              acceptedFraction * fleet.rates[rank] / shards.size() * random.nextDouble(0.95, 1.05);
          double end = ends.merge(ShardId.fromKey(shard.getKey()), count, Double::sum);
          samples.add(ShardSample.newBuilder().setKey(shard.getKey()).setEnd((long) end).build());
        }
      }
      home.advanceWithoutTick(Duration.ofSeconds(1));
      home.recordSamples(samples);
      recordLoads(home, offeredRates);
      // A tick rolls a limited number of streams over.
      for (int tick = 0; tick < 10; tick++) {
        home.advance(Duration.ZERO);
      }
      home.stepPrimaries();
    }
  }

  private void recordLoads(ControllerFixture home, Map<String, Double> offeredRates) {
    Map<NodeInfo, NodeLoad> loads = new HashMap<>();
    for (NodeInfo node : home.getState().nodes().values()) {
      double rate = offeredRates.getOrDefault(node.getName(), 0.0);
      boolean isBacklogged = node.getName().equals(backloggedNode);
      double excessRate = Math.max(0, rate - getMaxRate.applyAsDouble(node.getName()));
      long delayMicros = isBacklogged || (excessRate > 0 && !refusesExcess) ? 800_000 : 500;
      NodeLoad.Builder load =
          NodeLoad.newBuilder()
              .setIntervalMillis(1_000)
              .setCoreCount(2)
              .setProcessorSpeed(getSpeed.applyAsInt(node.getName()));
      load.getWritesBuilder()
          .setAnsweredCount(isBacklogged || rate > 0 ? 300 : 0)
          .setOfferedItemCount((long) rate)
          .setRefusedItemCount(refusesExcess ? (long) excessRate : 0)
          .setQueueDelayMicros(delayMicros)
          .setLatencyMicros(delayMicros + 4_000);
      loads.put(node, load.build());
    }
    home.update(
        transaction ->
            transaction.getSamples().getNodeLoads().recordRound(home.getState().nodes(), loads));
  }
}
