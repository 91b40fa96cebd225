package dev.convoy.protocol.controller.placement;

import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeLoad;
import dev.convoy.model.proto.WriteStatistics;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/** What each data node can take and how loaded it is, by its latest survey. Not thread-safe. */
public final class NodeLoads {
  /** A primary runs interpreted code at first, and is slow for that reason alone. */
  static final int WARM_UP_ROUNDS = 8;

  private static final int MIN_WRITE_COUNT = 3;

  /** From this utilization of its cores, a process is slow because of its own work. */
  private static final double BUSY_UTILIZATION = 0.65;

  /** A process with this part of its machine's CPU time also causes the rest, in the kernel. */
  private static final double MIN_OWN_CPU_FRACTION = 0.4;

  /** The weight of the newest round in an average. */
  private static final double ROUND_WEIGHT = 0.3;

  private static final long BACKLOG_LATENCY_MICROS = 50_000;
  private static final long BACKLOG_QUEUE_DELAY_MICROS = 20_000;
  private static final int MIN_BACKLOG_ROUNDS = 3;

  /** A refusal is quick, so a node that refuses this part of the items shows no long wait. */
  private static final double MIN_BACKLOG_REFUSED_FRACTION = 0.1;

  /** Smaller differences of capacity are within the noise of its measurement. */
  private static final double MIN_WEAK_RATIO = 0.75;

  /** One shard is a serial log, so further cores do not raise what its primary takes. */
  private static final int MAX_USEFUL_CORES = 2;

  /** Steal comes in episodes of about 30 s. An average over this many rounds shows the current. */
  private static final int RECENT_STEAL_ROUNDS = 8;

  /** One over this many shows how often a machine has them. */
  private static final int TYPICAL_STEAL_ROUNDS = 180;

  /** Steal stops a thread for milliseconds, so it delays writes more than a slower core does. */
  private static final double STEAL_PENALTY = 2;

  private static final double MIN_STEAL_FACTOR = 0.1;
  private static final double MIN_EPISODE_RATIO = 1.5;
  private static final double MAX_TOLERABLE_STOLEN_SHARE = 0.25;

  /** The part of its power that a node keeps, and for how long, once it has proved to be weak. */
  private static final double SATURATED_FACTOR = 0.5;

  private static final int SATURATED_ROUNDS = 3_600;

  private final Map<String, History> histories = new HashMap<>();
  private double medianSpeed;
  private double maxPower;

  private static final class History {
    final long sessionId;
    NodeLoad load = NodeLoad.getDefaultInstance();
    int writeRounds;
    int backlogRounds;
    double utilization;
    int stealRounds;
    double recentStolenShare;
    double typicalStolenShare;
    int saturatedRounds;
    final double[] offeredRates = new double[MIN_BACKLOG_ROUNDS];

    History(long sessionId) {
      this.sessionId = sessionId;
    }

    void addRound(NodeLoad newLoad) {
      load = newLoad;
      writeRounds = Math.min(WARM_UP_ROUNDS + 1, writeRounds + (hasWrites(load) ? 1 : 0));
      backlogRounds = showsBacklog(load) ? backlogRounds + 1 : 0;
      utilization += ROUND_WEIGHT * (computeUtilization(load) - utilization);
      System.arraycopy(offeredRates, 0, offeredRates, 1, offeredRates.length - 1);
      offeredRates[0] = getOfferedRate(load);
      saturatedRounds = Math.max(0, saturatedRounds - 1);
      if (load.getMachineMillis() > 0) {
        stealRounds = Math.min(TYPICAL_STEAL_ROUNDS, stealRounds + 1);
        double share = (double) load.getStolenMillis() / (double) load.getMachineMillis();
        recentStolenShare += (share - recentStolenShare) / RECENT_STEAL_ROUNDS;
        typicalStolenShare +=
            (share - typicalStolenShare) / Math.max(stealRounds, RECENT_STEAL_ROUNDS);
      }
    }

    double computePower() {
      return (double) load.getCoreCount()
          * load.getProcessorSpeed()
          * Math.max(MIN_STEAL_FACTOR, 1 - STEAL_PENALTY * typicalStolenShare)
          * (saturatedRounds > 0 ? SATURATED_FACTOR : 1);
    }
  }

  /** A node that is absent from {@code loads} keeps its measurements while it is registered. */
  public void recordRound(Map<String, NodeInfo> nodes, Map<NodeInfo, NodeLoad> loads) {
    histories
        .entrySet()
        .removeIf(
            entry ->
                nodes.getOrDefault(entry.getKey(), NodeInfo.getDefaultInstance()).getSessionId()
                    != entry.getValue().sessionId);
    loads.forEach(
        (node, load) ->
            histories
                .computeIfAbsent(node.getName(), _ -> new History(node.getSessionId()))
                .addRound(load));
    medianSpeed =
        findMedian(
            histories.values().stream()
                .mapToDouble(history -> history.load.getProcessorSpeed())
                .filter(speed -> speed > 0));
    maxPower = histories.values().stream().mapToDouble(History::computePower).max().orElse(0);
  }

  /** Notes that {@code node} could not keep up with a rate that its peers take. */
  void recordSaturation(String node) {
    History history = histories.get(node);
    if (history != null) {
      history.saturatedRounds = SATURATED_ROUNDS;
    }
  }

  /**
   * Returns the recent part of all its processor time that the machine of {@code node} lost to its
   * host. Unlike the part of the runnable time, it is about the same for idle and loaded machines.
   */
  double getStolenShare(String node) {
    History history = histories.get(node);
    return history == null ? 0 : history.recentStolenShare;
  }

  /** Returns whether {@code node} is known to have no more steal than a replacement may have. */
  boolean hasTolerableSteal(String node) {
    History history = histories.get(node);
    return history != null
        && history.stealRounds > 0
        && history.typicalStolenShare < MAX_TOLERABLE_STOLEN_SHARE;
  }

  /** Returns whether {@code node} has much more steal than it usually has. */
  boolean isInStealEpisode(String node) {
    History history = histories.get(node);
    return history != null
        && history.recentStolenShare
            >= Math.max(
                SlowNodeDetector.MIN_STOLEN_SHARE, MIN_EPISODE_RATIO * history.typicalStolenShare);
  }

  boolean isWarm(String node) {
    History history = histories.get(node);
    return history != null && history.writeRounds > WARM_UP_ROUNDS;
  }

  /** Returns whether the primaries of {@code node} have been delaying or refusing writes. */
  boolean hasBacklog(String node) {
    History history = histories.get(node);
    return history != null && isWarm(node) && history.backlogRounds >= MIN_BACKLOG_ROUNDS;
  }

  /** Returns whether writes have waited for any node in its last round, even for a cold one. */
  boolean hasAnyBacklog() {
    return histories.values().stream().anyMatch(history -> history.backlogRounds > 0);
  }

  /** Returns the used part of the CPU time of {@code node} in the last few rounds. */
  double getUtilization(String node) {
    History history = histories.get(node);
    return history == null ? 0 : history.utilization;
  }

  boolean isBusy(String node) {
    return getUtilization(node) >= BUSY_UTILIZATION;
  }

  /**
   * Returns the items per second that were sent to the primaries of {@code node}. It is the lowest
   * of the last rounds, because writes arrive in a batch after a stall.
   */
  double getOfferedRate(String node) {
    History history = histories.get(node);
    return history == null ? 0 : Arrays.stream(history.offeredRates).min().orElse(0);
  }

  /** Returns whether any item was sent to the primaries of {@code node} in the last rounds. */
  boolean hasRecentWrites(String node) {
    History history = histories.get(node);
    return history != null && Arrays.stream(history.offeredRates).anyMatch(rate -> rate > 0);
  }

  /**
   * Returns the part of the target rate that {@code node} takes as a primary. It is below 1 for a
   * node with a single core or a clearly slower processor than most, and 1 for an unknown node.
   */
  double getRelativeCapacity(String node) {
    History history = histories.get(node);
    if (history == null || history.load.getCoreCount() == 0) {
      return 1;
    }
    double speed =
        history.load.getProcessorSpeed() == 0 ? 1 : history.load.getProcessorSpeed() / medianSpeed;
    double capacity = speed * history.load.getCoreCount() / MAX_USEFUL_CORES;
    return capacity < MIN_WEAK_RATIO ? capacity : 1;
  }

  /** Returns whether one of {@code others} has clearly more power than {@code node}. */
  boolean isOutperformed(String node, List<String> others) {
    double power = getPower(node);
    return power > 0 && others.stream().anyMatch(other -> power < MIN_WEAK_RATIO * getPower(other));
  }

  /** Returns those of {@code nodes} that none of the others outperforms. */
  List<String> listStrongest(List<String> nodes) {
    return nodes.stream().filter(node -> !isOutperformed(node, nodes)).toList();
  }

  /** Returns the part of the best node's power that {@code node} lacks, or a half if unknown. */
  double getWeakness(String node) {
    double power = getPower(node);
    return power == 0 ? 0.5 : 1 - power / maxPower;
  }

  /** Returns the cores of {@code node} times their speed, less its steal, or 0 if unknown. */
  double getPower(String node) {
    History history = histories.get(node);
    return history == null ? 0 : history.computePower();
  }

  static boolean hasWrites(NodeLoad load) {
    return load.getWrites().getAnsweredCount() >= MIN_WRITE_COUNT;
  }

  static boolean isBusy(NodeLoad load) {
    return computeUtilization(load) >= BUSY_UTILIZATION;
  }

  /** Returns the used part of the CPU time that the node's cores were given. */
  private static double computeUtilization(NodeLoad load) {
    double coreMillis = (double) Math.max(1, load.getCoreCount() * load.getIntervalMillis());
    double processMillis = (double) load.getCpuMillis();
    double machineMillis = (double) (load.getRunnableMillis() - load.getStolenMillis());
    return processMillis < MIN_OWN_CPU_FRACTION * machineMillis
        ? processMillis / coreMillis
        : Math.max(processMillis, machineMillis)
            / Math.max(coreMillis / 2, coreMillis - (double) load.getStolenMillis());
  }

  static double getOfferedRate(NodeLoad load) {
    return 1e3
        * (double) load.getWrites().getOfferedItemCount()
        / (double) Math.max(1, load.getIntervalMillis());
  }

  /** Returns the lower median, or 0 without values. */
  static double findMedian(DoubleStream values) {
    return findQuantile(values, 0.5);
  }

  static double findQuantile(DoubleStream values, double quantile) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(int) (quantile * (sorted.length - 1))];
  }

  static boolean showsBacklog(NodeLoad load) {
    WriteStatistics writes = load.getWrites();
    boolean isWaiting =
        writes.getLatencyMicros() >= BACKLOG_LATENCY_MICROS
            && (isBusy(load) || writes.getQueueDelayMicros() >= BACKLOG_QUEUE_DELAY_MICROS);
    boolean isRefusing =
        (double) writes.getRefusedItemCount()
            > MIN_BACKLOG_REFUSED_FRACTION * (double) writes.getOfferedItemCount();
    return hasWrites(load) && (isWaiting || isRefusing);
  }
}
