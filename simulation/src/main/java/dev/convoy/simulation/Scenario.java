package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.protocol.replication.ReplicationSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The parameters of one run.
 *
 * @param nodeCounts the data nodes of each region, home first
 * @param hasFailoverGroup whether the regions elect their leader; otherwise home always leads
 * @param pausesWrites whether clients write in bursts, between which the copies become idle
 * @param faults a random subset per run, because one kind of fault often masks another
 */
record Scenario(
    List<Integer> nodeCounts,
    int streamCount,
    boolean hasFailoverGroup,
    ReplicationSettings settings,
    long retentionLeaseMillis,
    long writeIntervalNanos,
    boolean pausesWrites,
    long uploadIntervalNanos,
    List<Fault> faults,
    long faultIntervalNanos,
    long maxFaultNanos,
    long faultPhaseNanos) {

  enum Fault {
    CRASH,
    POWER_LOSS,
    CLEAN_RESTART,
    PAUSE,
    PARTITION,
    ISOLATION,
    LINK_FAILURE,
    REPLICATION_OUTAGE,
    FALSE_SUSPICION,
    UNRELIABLE_NETWORK,
    CLOCK_JUMP,
    SLOW_DISK,
    OLD_DISK,
    EMPTY_DISK,
    CORRUPT_COPY,
    CORRUPT_LOG,
    UNREADABLE_COPIES,
    FULL_DISK,
    NODE_REMOVAL,
    STORE_OUTAGE,
    STORE_DATA_LOSS,
    CONTROLLER_FAILOVER,
    DRAIN,
    REPLICA_COUNT_CHANGE,
    FOLLOW_PAUSE,
    ROLLOVER,
    REGION_OUTAGE,
    PROMOTION
  }

  /** Returns whether wall clocks are wrong from the start, and a stream's generations expire. */
  boolean hasWrongClocks() {
    return faults.contains(Fault.CLOCK_JUMP);
  }

  static Scenario sampleScenario(Scheduler scheduler) {
    SplittableRandom random = scheduler.random;
    boolean hasFailoverGroup = scheduler.sampleBoolean(0.5);
    // Records have about 20 bytes, so these limits reach flow control, eviction and bootstrap.
    var smallLimits =
        new ReplicationSettings(
            random.nextInt(200, 4000),
            random.nextInt(20, 400),
            random.nextInt(400),
            random.nextInt(1000, 4000),
            random.nextInt(50));
    long faultIntervalNanos = scheduler.sampleNanos(100 * MILLISECOND, 2 * SECOND);
    double faultShare = random.nextDouble(0.2, 0.8);
    List<Fault> faults =
        Arrays.stream(Fault.values()).filter(_ -> scheduler.sampleBoolean(faultShare)).toList();
    if (scheduler.sampleBoolean(0.4)) {
      return sampleElectionScenario(scheduler, smallLimits, faults);
    }
    return new Scenario(
        List.of(random.nextInt(3, 7), random.nextInt(3, 5), 3),
        random.nextInt(1, 3),
        hasFailoverGroup,
        random.nextBoolean() ? smallLimits : ReplicationSettings.DEFAULT,
        scheduler.sampleElement(List.of(1L, 2_000L, 3_600_000L)),
        scheduler.sampleNanos(15 * MILLISECOND, 500 * MILLISECOND),
        scheduler.sampleBoolean(0.3),
        scheduler.sampleNanos(SECOND / 2, 30 * SECOND),
        faults,
        faultIntervalNanos,
        12 * SECOND,
        Math.min(40 * faultIntervalNanos, (hasFailoverGroup ? 60 : 20) * SECOND));
  }

  /** Interrupts the elections, catch-ups and voter changes of one index many times per second. */
  private static Scenario sampleElectionScenario(
      Scheduler scheduler, ReplicationSettings settings, List<Fault> candidates) {
    List<Fault> faults =
        new ArrayList<>(
            List.of(
                Fault.CRASH,
                Fault.CLEAN_RESTART,
                Fault.PAUSE,
                Fault.LINK_FAILURE,
                Fault.SLOW_DISK,
                Fault.OLD_DISK,
                Fault.EMPTY_DISK,
                Fault.CORRUPT_COPY,
                Fault.CORRUPT_LOG,
                Fault.UNREADABLE_COPIES,
                Fault.DRAIN,
                Fault.REPLICA_COUNT_CHANGE));
    faults.retainAll(candidates);
    faults.addAll(List.of(Fault.FALSE_SUSPICION, Fault.FALSE_SUSPICION, Fault.REPLICATION_OUTAGE));
    long faultIntervalNanos = scheduler.sampleNanos(20 * MILLISECOND, 200 * MILLISECOND);
    return new Scenario(
        List.of(scheduler.random.nextInt(3, 6), 1, 1),
        0,
        false,
        settings,
        2_000,
        scheduler.sampleNanos(10 * MILLISECOND, 100 * MILLISECOND),
        false,
        scheduler.sampleNanos(SECOND / 2, 100 * SECOND),
        faults,
        faultIntervalNanos,
        15 * faultIntervalNanos,
        15 * SECOND);
  }

  /** Returns a production-like scenario with 60% of {@code nodeCount} nodes in the home region. */
  static Scenario createLargeScenario(int nodeCount) {
    int followerCount = nodeCount / 5;
    return new Scenario(
        List.of(nodeCount - 2 * followerCount, followerCount, followerCount),
        400,
        true,
        ReplicationSettings.DEFAULT,
        3_600_000,
        MILLISECOND,
        false,
        10 * SECOND,
        List.of(Fault.values()),
        SECOND / 2,
        12 * SECOND,
        30 * SECOND);
  }
}
