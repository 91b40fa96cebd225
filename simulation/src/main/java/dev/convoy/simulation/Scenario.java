package dev.convoy.simulation;

import static dev.convoy.simulation.Scheduler.MILLISECOND;
import static dev.convoy.simulation.Scheduler.SECOND;

import dev.convoy.protocol.replication.ReplicationSettings;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * The parameters of one run.
 *
 * @param nodeCounts the data nodes of each region, home first
 * @param hasFailoverGroup whether the regions elect their leader; otherwise an operator does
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
    SLOW_NODE,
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
    CONTROLLER_RESTARTS,
    DRAIN,
    REPLICA_COUNT_CHANGE,
    FOLLOW_PAUSE,
    ROLLOVER,
    REGION_OUTAGE,
    PROMOTION,
    REGION_PARTITION,
    SPLIT_CONTROLLERS,
    STALLED_COMMITS,
    STALLED_BATCHES,
    REGION_RESTART,
    REGION_BACKUP,
    REGION_RESTORE,
    PAUSE_DURING_RECOVERY,
    FORGOTTEN_ELECTION,
    DESTROYED_TAIL,
    EMPTY_REGION,
    WRITES_BEFORE_JOIN,
    FORCED_PROMOTION,
    ACCEPTED_LOSS,
    /** The regions start at the first feature level, and this raises it. */
    UPGRADE;

    /** Returns the faults of every scenario but the one for whole regions. */
    static List<Fault> listNodeFaults() {
      return List.copyOf(EnumSet.range(CRASH, PROMOTION));
    }
  }

  /** The seeds that are multiples of this number run {@link #sampleRegionScenario}. */
  static final int REGION_SEED_INTERVAL = 5;

  boolean failsWholeRegions() {
    return faults.contains(Fault.REGION_PARTITION);
  }

  /** Returns whether wall clocks are wrong from the start, and a stream's generations expire. */
  boolean hasWrongClocks() {
    return faults.contains(Fault.CLOCK_JUMP);
  }

  /** Returns whether users change policies and templates, as in half of the region scenarios. */
  boolean changesPolicies() {
    return failsWholeRegions() && uploadIntervalNanos % 2 == 1;
  }

  /** Returns a delay after which generations freeze. In one run of four, it exceeds the run. */
  String getFreezeDelay() {
    return List.of("1s", "1s", "4s", "10m").get((int) (writeIntervalNanos % 4));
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
            2000,
            random.nextInt(50),
            1);
    long faultIntervalNanos = scheduler.sampleNanos(100 * MILLISECOND, 2 * SECOND);
    double faultShare = random.nextDouble(0.2, 0.8);
    List<Fault> faults =
        Fault.listNodeFaults().stream().filter(_ -> scheduler.sampleBoolean(faultShare)).toList();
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
                Fault.SLOW_NODE,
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

  /**
   * Fails, restores and promotes small regions for two minutes, which allows chains of failovers.
   */
  static Scenario sampleRegionScenario(Scheduler scheduler) {
    boolean hasFailoverGroup = scheduler.sampleBoolean(0.75);
    List<Fault> faults =
        new ArrayList<>(
            List.of(
                Fault.PAUSE,
                Fault.CONTROLLER_FAILOVER,
                Fault.CONTROLLER_RESTARTS,
                Fault.SPLIT_CONTROLLERS,
                Fault.STALLED_COMMITS,
                Fault.STALLED_BATCHES,
                Fault.UNRELIABLE_NETWORK,
                Fault.FOLLOW_PAUSE,
                Fault.ROLLOVER,
                Fault.PROMOTION,
                Fault.REGION_RESTART,
                Fault.ACCEPTED_LOSS));
    faults.removeIf(_ -> scheduler.sampleBoolean(0.6));
    faults.addAll(List.of(Fault.REGION_PARTITION, Fault.REGION_PARTITION));
    if (!hasFailoverGroup) {
      faults.add(Fault.PROMOTION);
    }

    if (hasFailoverGroup && scheduler.sampleBoolean(0.2)) {
      faults.addAll(
          List.of(Fault.UPGRADE, Fault.PAUSE_DURING_RECOVERY, Fault.PAUSE_DURING_RECOVERY));
    } else {
      if (hasFailoverGroup && scheduler.sampleBoolean(0.5)) {
        faults.add(
            scheduler.sampleElement(List.of(Fault.FORGOTTEN_ELECTION, Fault.DESTROYED_TAIL)));
      }
      if (scheduler.sampleBoolean(0.4)) {
        faults.addAll(List.of(Fault.REGION_BACKUP, Fault.REGION_RESTORE));
      }
      if (scheduler.sampleBoolean(0.2)) {
        faults.add(Fault.EMPTY_REGION);
      }
      if (hasFailoverGroup && scheduler.sampleBoolean(0.15)) {
        faults.add(Fault.WRITES_BEFORE_JOIN);
      }
      if (scheduler.sampleBoolean(0.15)) {
        faults.add(Fault.FORCED_PROMOTION);
      }
    }
    return new Scenario(
        Stream.generate(() -> scheduler.sampleBoolean(0.15) ? 3 : 1).limit(3).toList(),
        1,
        hasFailoverGroup,
        ReplicationSettings.DEFAULT,
        scheduler.sampleElement(List.of(2_000L, 3_600_000L)),
        scheduler.sampleNanos(100 * MILLISECOND, SECOND),
        false,
        scheduler.sampleNanos(5 * SECOND, 100 * SECOND),
        faults,
        scheduler.sampleNanos(3 * SECOND, 12 * SECOND),
        30 * SECOND,
        120 * SECOND);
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
        Fault.listNodeFaults(),
        SECOND / 2,
        12 * SECOND,
        30 * SECOND);
  }
}
