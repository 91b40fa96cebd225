package dev.convoy.system.faults;

import static dev.convoy.system.load.RecordedLoad.Activity.FLUSHES;
import static dev.convoy.system.load.RecordedLoad.Activity.IDLE_STREAMS;
import static dev.convoy.system.load.RecordedLoad.Activity.PAGED_READS;
import static dev.convoy.system.load.RecordedLoad.Activity.REGISTERS;
import static dev.convoy.system.load.RecordedLoad.Activity.ROLLOVERS;

import dev.convoy.cli.client.RestClient;
import dev.convoy.cli.emulator.LinkConditions;
import dev.convoy.system.load.RecordedLoad.Activity;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Overlapping faults in random order. The {@code faults.*} system properties extend the search. */
class RandomFaultTest extends FaultScenario {
  private static final int MAX_PAUSE_MILLIS = Integer.getInteger("faults.millis", 3000);

  private final List<Thread> promotions = new ArrayList<>();
  private final Set<String> regionsWithLostDisk = new HashSet<>();
  private final Set<String> regionsWithCrash = new HashSet<>();
  private Random random;
  private int faultyDiskIndex;

  RandomFaultTest() {
    super(Integer.getInteger("faults.regions", 2), Integer.getInteger("faults.nodes", 3));
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("faults.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("faults.runs", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void promisesHoldUnderRandomFaults(long seed) throws Throwable {
    random = new Random(new SplittableRandom(seed).nextLong());
    faultyDiskIndex = random.nextInt(cluster.listNodes("home").size());
    int searchReplicaCount = cluster.listNodes("home").size() > 3 ? 1 : 0;
    load.start(
        Map.of(
            "index.retention_lease.period",
            "3s",
            "index.number_of_search_replicas",
            searchReplicaCount),
        // A region failover may move a conflicting update to the conflict stream.
        cluster.listRegions().size() == 3
            ? new Activity[] {ROLLOVERS, FLUSHES, REGISTERS, PAGED_READS, IDLE_STREAMS}
            : Activity.values());
    List<String> targets = new ArrayList<>(cluster.listRunningNodes());
    cluster.listRegions().forEach(region -> targets.add(region + "-store"));
    for (int round = 0; round < Integer.getInteger("faults.rounds", 6); round++) {
      Collections.shuffle(targets, random);
      List<Executable> repairs = new ArrayList<>();
      if (cluster.listRegions().size() == 3) {
        repairs.add(beginLeaderChange());
      }
      for (String target : targets.subList(0, random.nextInt(1, 5))) {
        repairs.add(random.nextBoolean() ? injectProcessFault(target) : injectNetworkFault(target));
        Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
      }
      Collections.shuffle(repairs, random);
      for (Executable repair : repairs) {
        repair.execute();
      }
      regionsWithLostDisk.stream()
          .filter(regionsWithCrash::contains)
          .forEach(this::releaseAbstainingControllers);
      Thread.sleep(random.nextInt(MAX_PAUSE_MILLIS));
    }
    for (Thread promotion : promotions) {
      promotion.join();
    }
    String leader = waitForLeader();
    // A follower's shards may wait for the leader's.
    regionsWithLostDisk.stream()
        .filter(regionsWithCrash::contains)
        .sorted(Comparator.comparing(region -> !region.equals(leader)))
        .forEach(this::releaseQuarantinedShards);
    load.stopAndCheckPromises(waitForLeader());
  }

  /** The round's other faults then overlap the promotion and the recovery of tails. */
  private Executable beginLeaderChange() throws InterruptedException {
    if (random.nextBoolean()) {
      RestClient candidate = cluster.getClient(selectRegion());
      // Any outcome of the request is valid under faults.
      var promotion = new FutureTask<>(() -> candidate.post("/_failover/promote", null));
      promotions.add(Thread.startVirtualThread(promotion));
      return control::heal;
    }
    String leader = waitForLeader();
    isolateRegion(leader);
    Thread.sleep(random.nextInt(13_000, 18_000));
    if (random.nextBoolean()) {
      control.heal();
    }
    return control::heal;
  }

  /** Returns the action that ends the fault. */
  private Executable injectProcessFault(String target) throws IOException {
    // Only one node per region loses data, because no design survives losing a majority's.
    boolean mayLoseData = target.endsWith("-" + faultyDiskIndex);
    String region = target.substring(0, target.lastIndexOf('-'));
    return switch (random.nextInt(mayLoseData ? 6 : 3)) {
      case 0, 1 -> {
        if (!mayLoseData && !target.endsWith("-store")) {
          regionsWithCrash.add(region);
        }
        control.kill(target);
        yield () -> control.start(target);
      }
      case 2 -> {
        control.pause(target);
        yield () -> control.resume(target);
      }
      case 3 ->
          () -> {
            regionsWithLostDisk.add(region);
            replaceDisk(target);
          };
      default -> {
        Path snapshot = snapshotDisk(target);
        yield () -> restoreDisk(target, snapshot);
      }
    };
  }

  private Executable injectNetworkFault(String target) {
    String first = random.nextInt(3) == 0 ? selectRegion() : target;
    List<String> others =
        random.nextBoolean()
            ? List.of(selectRegion())
            : cluster.listRegions().stream().filter(region -> !region.equals(first)).toList();
    int kind = random.nextInt(4);
    for (String other : others) {
      switch (kind) {
        case 0 ->
            control.setLink(first, other, new LinkConditions(Duration.ofMillis(200), null, 0.5));
        case 1 -> control.partitionOneWay(first, other);
        case 2 -> control.partitionOneWay(other, first);
        default -> control.partition(first, other);
      }
    }
    return () -> {
      others.forEach(other -> control.setLink(first, other, LinkConditions.DEFAULT));
      control.heal();
    };
  }

  private String selectRegion() {
    return cluster.listRegions().get(random.nextInt(cluster.listRegions().size()));
  }

  private String waitForLeader() {
    load.waitForFreshReads();
    return cluster.getClient("home").get("/_failover").required("leader").asString();
  }
}
