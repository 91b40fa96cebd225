package dev.convoy.protocol.controller.placement;

import static dev.convoy.protocol.controller.FleetFixture.STREAM_COUNT;
import static dev.convoy.protocol.controller.FleetFixture.listWriteShards;
import static org.assertj.core.api.Assertions.assertThat;

import dev.convoy.model.ShardId;
import dev.convoy.model.proto.ImpairmentSurvey;
import dev.convoy.model.proto.ImpairmentSurveyRequest;
import dev.convoy.model.proto.NodeLoad;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.model.proto.ShardSample;
import dev.convoy.protocol.controller.ControllerFixture;
import dev.convoy.protocol.controller.state.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the whole controller second by second on machines with the speeds, steal and costs of
 * journal/where-the-time-goes.md. See journal/primary-selection.md.
 */
class NoisyFleetTest {
  private static final double TOTAL_RATE = 300_000;
  private static final int STREAMS_PER_CLIENT = 100;

  // In cores of the median speed, with the network tunnels.
  private static final double IDLE_CORES = 0.16;
  private static final double PRIMARY_CORES_PER_EVENT = 0.95 / 25_000;
  private static final double BACKUP_CORES_PER_EVENT = 0.42 / 25_000;
  private static final double CORES_PER_SEARCH = 0.002;

  /** A new primary needs this multiple of the CPU time at first. */
  private static final double COLD_COST_FACTOR = 2;

  private static final int COLD_SECONDS = 15;

  private static final int STEAL_EPISODE_SECONDS = 30;

  private final ImpairmentDetector detector = new ImpairmentDetector();
  private final Map<String, Machine> machines = new TreeMap<>();
  private final Map<ShardId, Double> ends = new HashMap<>();
  private final Set<String> pastPrimaries = new HashSet<>();
  private final List<Double> peakUtilizations = new ArrayList<>();
  private final double[] rates = new double[STREAM_COUNT];
  private ControllerFixture home;
  private SplittableRandom random;
  private double searchesPerEvent;
  private double loadFraction;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void primariesAreOnStrongMachinesAndSeldomChange(int seed) {
    startFleet(200, seed);
    pastPrimaries.clear();
    peakUtilizations.clear();
    int indexCount = countIndices();

    runSeconds(150);
    IntStream.range(0, STREAM_COUNT).forEach(rank -> home.rollOver("events-" + rank));
    runSeconds(150);

    Collections.sort(peakUtilizations);
    System.out.printf(
        "MEASURED seed %d: the busiest primary uses %.2f at p50 and %.2f at p90; %d primaries, %d in all; %d early rollovers%n",
        seed,
        peakUtilizations.get(150),
        peakUtilizations.get(270),
        sumRates(true).size(),
        pastPrimaries.size(),
        countIndices() - indexCount - STREAM_COUNT);
    assertThat(peakUtilizations.get(270)).isLessThan(0.95);
    assertThat(pastPrimaries).hasSizeLessThanOrEqualTo(18);
    assertThat(countIndices()).isEqualTo(indexCount + STREAM_COUNT);
  }

  @Test
  void episodesOfStealDoNotSpreadTheGenerationsOverTheNodes() {
    startFleet(200, 1);
    loadFraction = 0.06;

    for (int generation = 0; generation < 10; generation++) {
      runSeconds(30);
      IntStream.range(0, STREAM_COUNT).forEach(rank -> home.rollOver("events-" + rank));
    }

    assertThat(
            home.getState().shards().values().stream()
                .flatMap(shard -> shard.getVotersList().stream())
                .distinct()
                .count())
        .isLessThanOrEqualTo(42);
  }

  @Test
  void twiceTheLoadAddsABoundedNumberOfSets() {
    startFleet(200, 1);

    loadFraction = 2;
    runSeconds(60);
    int indexCount = countIndices();
    runSeconds(240);

    assertThat(sumRates(true)).hasSizeBetween(20, 36);
    assertThat(countIndices()).isLessThanOrEqualTo(indexCount + STREAM_COUNT / 4);
  }

  @Test
  void searchReplicasLevelOff() {
    searchesPerEvent = 1.0 / 24;
    startFleet(60, 1);
    runSeconds(480);
    int replicaCount = countSearchReplicas();

    runSeconds(240);

    assertThat(replicaCount).isPositive();
    assertThat(countSearchReplicas()).isLessThan(100).isLessThanOrEqualTo(replicaCount * 11 / 10);
  }

  private int countIndices() {
    return home.getState().indices().size();
  }

  private int countSearchReplicas() {
    return listWriteShards(home).stream().mapToInt(ShardPlacement::getSearchReplicasCount).sum();
  }

  /** Creates the streams without load, and then raises the load within 30 s. */
  private void startFleet(int nodeCount, int seed) {
    home = new ControllerFixture("home", nodeCount);
    random = new SplittableRandom(seed);
    home.getState().nodes().keySet().forEach(node -> machines.put(node, new Machine()));
    double zipfSum =
        IntStream.rangeClosed(1, STREAMS_PER_CLIENT).mapToDouble(rank -> 1.0 / rank).sum();
    List<Integer> ranks = new ArrayList<>(IntStream.range(0, STREAM_COUNT).boxed().toList());
    Collections.shuffle(ranks, random);
    for (int rank : ranks) {
      rates[rank] =
          TOTAL_RATE
              * STREAMS_PER_CLIENT
              / STREAM_COUNT
              / zipfSum
              / (rank % STREAMS_PER_CLIENT + 1);
    }
    runSeconds(60);
    home.putStreamTemplate("{}");
    ranks.forEach(rank -> home.create("events-" + rank));
    loadFraction = 0.06;
    runSeconds(120);
    for (int second = 1; second <= 30; second++) {
      loadFraction = second / 30.0;
      runSeconds(1);
    }
    runSeconds(30);
  }

  private void runSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      Map<String, Double> primaryRates = sumRates(true);
      Map<String, Double> backupRates = sumRates(false);
      pastPrimaries.addAll(primaryRates.keySet());
      Map<String, Double> searchRates = runSearches();
      Map<String, ImpairmentSurvey> surveys = new HashMap<>();
      machines.forEach(
          (node, machine) ->
              surveys.put(
                  node,
                  machine.runSecond(
                      primaryRates.getOrDefault(node, 0.0),
                      backupRates.getOrDefault(node, 0.0),
                      searchRates.getOrDefault(node, 0.0))));
      peakUtilizations.add(
          primaryRates.keySet().stream()
              .mapToDouble(node -> machines.get(node).utilization)
              .max()
              .orElse(0));
      home.advanceWithoutTick(Duration.ofSeconds(1));
      home.recordSamples(writeEvents());
      ImpairmentSurveyRequest request = detector.createRequest(home.getState());
      home.update(transaction -> detector.finishRound(transaction, request, surveys));
      // A tick rolls a limited number of streams over.
      IntStream.range(0, 10).forEach(_ -> home.advance(Duration.ZERO));
      home.stepPrimaries();
    }
  }

  private List<ShardSample> writeEvents() {
    List<ShardSample> samples = new ArrayList<>();
    for (int rank = 0; rank < STREAM_COUNT && loadFraction > 0; rank++) {
      List<ShardPlacement> shards = listWriteShards(home, rank);
      for (ShardPlacement shard : shards) {
        double count =
            loadFraction
                * rates[rank]
                / shards.size()
                / Math.max(1, machines.get(shard.getPrimary()).utilization)
                * random.nextDouble(0.95, 1.05);
        long end = ends.merge(ShardId.fromKey(shard.getKey()), count, Double::sum).longValue();
        samples.add(
            ShardSample.newBuilder()
                .setKey(shard.getKey())
                .setEnd(end)
                .setSizeBytes(40 * end)
                .build());
      }
    }
    return samples;
  }

  /** Each zone has a third of the searches, which its copies share. */
  private Map<String, Double> runSearches() {
    Map<String, Map<Long, Long>> countsByNode = new TreeMap<>();
    for (int rank = 0; rank < STREAM_COUNT && loadFraction * searchesPerEvent > 0; rank++) {
      List<ShardPlacement> shards = listWriteShards(home, rank);
      double zoneRate = loadFraction * rates[rank] * searchesPerEvent / 3 / shards.size();
      for (ShardPlacement shard : shards) {
        for (List<String> nodes :
            listCopies(shard).stream()
                .collect(Collectors.groupingBy(node -> home.getState().nodes().get(node).getZone()))
                .values()) {
          nodes.forEach(
              node ->
                  countsByNode
                      .computeIfAbsent(node, _ -> new HashMap<>())
                      .merge(
                          shard.getKey().getIndexUuid(),
                          Math.round(zoneRate / nodes.size()),
                          Long::sum));
        }
      }
    }
    Map<String, Double> ratesByNode = new HashMap<>();
    countsByNode.forEach(
        (node, counts) -> {
          home.getController().recordSearches(node, counts);
          ratesByNode.put(node, counts.values().stream().mapToDouble(Long::doubleValue).sum());
        });
    return ratesByNode;
  }

  private static List<String> listCopies(ShardPlacement shard) {
    return Lists.computeUnion(shard.getVotersList(), shard.getSearchReplicasList());
  }

  private Map<String, Double> sumRates(boolean ofPrimaries) {
    Map<String, Double> ratesByNode = new HashMap<>();
    for (int rank = 0; rank < STREAM_COUNT && loadFraction > 0; rank++) {
      List<ShardPlacement> shards = listWriteShards(home, rank);
      for (ShardPlacement shard : shards) {
        for (String node : listCopies(shard)) {
          if (node.equals(shard.getPrimary()) == ofPrimaries) {
            ratesByNode.merge(node, loadFraction * rates[rank] / shards.size(), Double::sum);
          }
        }
      }
    }
    return ratesByNode;
  }

  /** Two cores whose host takes 7% of their time at the median and 23% at p90, in episodes. */
  private final class Machine {
    final double speed = 1 / Math.clamp(random.nextGaussian(1, 0.2), 0.5, 1.5);
    final double measuredSpeed = speed * Math.exp(random.nextGaussian(0, 0.12));
    final double episodeFraction = Math.min(0.9, 0.17 * Math.exp(1.1 * random.nextGaussian()));
    double meanSteal = drawMeanSteal();
    double utilization;
    int primarySeconds;

    ImpairmentSurvey runSecond(double primaryRate, double backupRate, double searchRate) {
      if (random.nextInt(STEAL_EPISODE_SECONDS) == 0) {
        meanSteal = drawMeanSteal();
      }
      double steal = Math.min(0.7, meanSteal * Math.exp(random.nextGaussian(-0.045, 0.3)));
      primarySeconds += primaryRate > 0 ? 1 : 0;
      double coldFraction = Math.max(0, 1 - (double) primarySeconds / COLD_SECONDS);
      double cores =
          (IDLE_CORES
                  + primaryRate
                      * PRIMARY_CORES_PER_EVENT
                      * (1 + (COLD_COST_FACTOR - 1) * coldFraction)
                  + backupRate * BACKUP_CORES_PER_EVENT
                  + searchRate * CORES_PER_SEARCH)
              / speed;
      utilization = cores / (2 * (1 - steal));
      double usedMillis = 2_000 * (1 - steal) * Math.min(1, utilization);
      long delayMicros = (long) (2_000 / Math.max(0.004, 1 - utilization));
      NodeLoad.Builder load =
          NodeLoad.newBuilder()
              .setIntervalMillis(1_000)
              .setCoreCount(2)
              .setProcessorSpeed((int) (1_000 * measuredSpeed * random.nextDouble(0.95, 1.05)))
              .setCpuMillis((long) (0.62 * usedMillis))
              .setMachineMillis(2_000)
              .setRunnableMillis((long) (usedMillis + 2_000 * steal))
              .setStolenMillis((long) (2_000 * steal));
      load.getWritesBuilder()
          .setAnsweredCount(primaryRate > 0 ? 300 : 0)
          .setOfferedItemCount((long) primaryRate)
          .setQueueDelayMicros(delayMicros / 2)
          .setLatencyMicros(delayMicros + 2_000);
      return ImpairmentSurvey.newBuilder().setLoad(load).build();
    }

    private double drawMeanSteal() {
      return random.nextDouble() < episodeFraction ? random.nextDouble(0.12, 0.45) : 0.025;
    }
  }
}
