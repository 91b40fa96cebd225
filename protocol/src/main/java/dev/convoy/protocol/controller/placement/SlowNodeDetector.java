package dev.convoy.protocol.controller.placement;

import dev.convoy.model.proto.NodeInfo;
import dev.convoy.model.proto.NodeInfo.Impairment;
import dev.convoy.model.proto.NodeLoad;
import dev.convoy.model.proto.WriteStatistics;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the data nodes that are much slower than their peers for a reason other than their load,
 * which would follow the primaries to their successor. See journal/slow-nodes.md. Not thread-safe.
 */
final class SlowNodeDetector {
  private static final double MIN_STALLED_FRACTION = 0.2;
  private static final double MIN_STOLEN_FRACTION = 0.2;
  private static final double MIN_LATENCY_MICROS = 40_000;

  /** Under general overload one queue is always the longest, and a handover only changes which. */
  private static final double MAX_PEER_LATENCY_MICROS = 25_000;

  /** A stall or a latency counts from this multiple of the median node's. */
  private static final double MIN_PEER_RATIO = 4;

  /**
   * Each wake-up of an idle processor adds steal, so a machine that uses less of its cores has
   * several times the fraction. It is compared with its like, and needs a clearer difference.
   */
  private static final double MIN_LOADED_UTILIZATION = 0.4;

  private static final double MIN_LOADED_STEAL_RATIO = 2;
  private static final double MIN_IDLE_STEAL_RATIO = 3;
  private static final int MIN_STEAL_PEER_COUNT = 3;

  /**
   * Where idle machines lose most of their runnable time, only the part of all their time tells
   * them apart. The quantile reserves the limited number of impairments for the worst.
   */
  static final double MIN_STOLEN_SHARE = 0.15;

  private static final double MIN_STOLEN_SHARE_RATIO = 2;
  private static final double MIN_STOLEN_SHARE_QUANTILE = 0.85;

  /** A handover stalls all bulks, so a primary stays while it is not this much slower than most. */
  private static final double MIN_STOLEN_LATENCY_RATIO = 2;

  /** From this fraction on it leaves anyway, because its tail is long whatever its mean. */
  private static final double MAX_TOLERATED_STOLEN_FRACTION = 0.35;

  /** Above this multiple of the median primary's rate, a primary may be slow due to its load. */
  private static final double MAX_RELATIVE_RATE = 1.5;

  /** The kernel counts in ticks of 10 ms, so an idle node needs several rounds for one sample. */
  private static final long MIN_STEAL_SAMPLE_MILLIS = 250;

  /** The first impairment of a node ends after this many rounds without a symptom. */
  static final int RECOVERY_ROUNDS = 30;

  /** A node without primaries may show no symptom, so each relapse multiplies its recovery time. */
  private static final int RELAPSE_FACTOR = 4;

  private static final int MAX_RECOVERY_ROUNDS = 3_600;

  /** By session id. */
  private final Map<Long, History> histories = new HashMap<>();

  /**
   * Evaluates the data nodes' answers of one round, which {@code nodeLoads} has recorded.
   *
   * @param isLeader whether the nodes coordinate writes, which an episode of steal delays
   */
  void recordRound(
      Map<NodeInfo, NodeLoad> loads,
      NodeLoads nodeLoads,
      Set<Long> liveSessions,
      boolean isLeader) {
    histories.keySet().retainAll(liveSessions);
    loads.forEach((node, load) -> getHistory(node).addSteal(load));
    double maxStalledFraction =
        Math.max(
            MIN_STALLED_FRACTION,
            MIN_PEER_RATIO
                * NodeLoads.findMedian(
                    loads.values().stream().mapToDouble(SlowNodeDetector::getStalledFraction)));
    double maxLoadedSteal = computeStealThreshold(loads.keySet(), /* isLoaded= */ true);
    double maxIdleSteal = computeStealThreshold(loads.keySet(), /* isLoaded= */ false);
    double maxStolenShare =
        isLeader
            ? computeStolenShareThreshold(loads.keySet(), nodeLoads)
            : Double.POSITIVE_INFINITY;
    List<NodeLoad> primaries = loads.values().stream().filter(NodeLoads::hasWrites).toList();
    double medianLatencyMicros =
        NodeLoads.findMedian(
            primaries.stream().mapToDouble(load -> (double) load.getWrites().getLatencyMicros()));
    double maxLatencyMicros = Math.max(MIN_LATENCY_MICROS, MIN_PEER_RATIO * medianLatencyMicros);
    double maxRate =
        MAX_RELATIVE_RATE
            * NodeLoads.findMedian(primaries.stream().mapToDouble(NodeLoads::getOfferedRate));
    loads.forEach(
        (node, load) -> {
          History history = getHistory(node);
          boolean isBusy = NodeLoads.isBusy(load);
          history.stalls.addSample(isBusy ? 0 : getStalledFraction(load) / maxStalledFraction);
          WriteStatistics writes = load.getWrites();
          boolean toleratesSteal =
              NodeLoads.hasWrites(load)
                  && (double) writes.getLatencyMicros()
                      < MIN_STOLEN_LATENCY_RATIO * medianLatencyMicros;
          if (history.hasNewStealSample) {
            history.steals.addSample(
                Math.max(
                    toleratesSteal && history.stolenFraction < MAX_TOLERATED_STOLEN_FRACTION
                        ? 0
                        : history.stolenFraction
                            / (history.isLoaded ? maxLoadedSteal : maxIdleSteal),
                    toleratesSteal
                        ? 0
                        : nodeLoads.getStolenShare(node.getName()) / maxStolenShare));
          }
          boolean isComparable =
              !isBusy
                  && medianLatencyMicros <= MAX_PEER_LATENCY_MICROS
                  && NodeLoads.hasWrites(load)
                  && nodeLoads.isWarm(node.getName())
                  && NodeLoads.getOfferedRate(load) <= maxRate;
          history.commits.addSample(
              isComparable ? (double) writes.getLatencyMicros() / maxLatencyMicros : 0);
          history.finishRound(node.getImpairment(), NodeLoads.hasWrites(load));
        });
  }

  /** Returns the impairment that the recent rounds of {@code node} show, or NONE. */
  Impairment findSymptom(NodeInfo node) {
    History history = getHistory(node);
    if (history.stalls.isConfirmed()) {
      return Impairment.THROTTLED;
    }
    if (history.steals.isConfirmed()) {
      return Impairment.CPU_STEAL;
    }
    return history.commits.isConfirmed() ? Impairment.SLOW_COMMITS : Impairment.NONE;
  }

  boolean hasRecovered(NodeInfo node) {
    History history = getHistory(node);
    return history.normalRounds >= history.recoveryRounds;
  }

  /** Returns whether {@code impairment} is one that this class finds. */
  static boolean isSlow(Impairment impairment) {
    return impairment == Impairment.THROTTLED
        || impairment == Impairment.CPU_STEAL
        || impairment == Impairment.SLOW_COMMITS;
  }

  private double computeStealThreshold(Set<NodeInfo> nodes, boolean isLoaded) {
    List<History> all = nodes.stream().map(this::getHistory).toList();
    List<History> peers = all.stream().filter(history -> history.isLoaded == isLoaded).toList();
    double median =
        NodeLoads.findMedian(
            (peers.size() < MIN_STEAL_PEER_COUNT ? all : peers)
                .stream().mapToDouble(history -> history.stolenFraction));
    return Math.max(
        MIN_STOLEN_FRACTION, median * (isLoaded ? MIN_LOADED_STEAL_RATIO : MIN_IDLE_STEAL_RATIO));
  }

  private static double computeStolenShareThreshold(Set<NodeInfo> nodes, NodeLoads nodeLoads) {
    double[] shares =
        nodes.stream().map(NodeInfo::getName).mapToDouble(nodeLoads::getStolenShare).toArray();
    return Math.max(
        MIN_STOLEN_SHARE,
        Math.max(
            MIN_STOLEN_SHARE_RATIO * NodeLoads.findMedian(Arrays.stream(shares)),
            NodeLoads.findQuantile(Arrays.stream(shares), MIN_STOLEN_SHARE_QUANTILE)));
  }

  /** A stall that the hypervisor has caused counts as steal only. */
  private static double getStalledFraction(NodeLoad load) {
    return Math.max(
        0,
        (double) load.getStalledMillis() / (double) Math.max(1, load.getIntervalMillis())
            - (double) load.getStolenMillis() / (double) Math.max(1, load.getRunnableMillis()));
  }

  private History getHistory(NodeInfo node) {
    return histories.computeIfAbsent(node.getSessionId(), _ -> new History());
  }

  /** The recent samples of one measurement, each as a multiple of its threshold. */
  private static final class SampleWindow {
    private static final int WINDOW_MASK = (1 << 6) - 1;

    /** An impairment lasts while samples exceed this part of the threshold. */
    private static final double RECOVERY_LEVEL = 0.5;

    private final int requiredCount;

    /** One bit per sample, the newest lowest. */
    private int exceededBits;

    private int elevatedBits;

    SampleWindow(int requiredCount) {
      this.requiredCount = requiredCount;
    }

    void addSample(double level) {
      exceededBits = (exceededBits << 1 | (level >= 1 ? 1 : 0)) & WINDOW_MASK;
      elevatedBits = (elevatedBits << 1 | (level >= RECOVERY_LEVEL ? 1 : 0)) & WINDOW_MASK;
    }

    boolean isConfirmed() {
      return Integer.bitCount(exceededBits) >= requiredCount;
    }

    boolean isElevated() {
      return Integer.bitCount(elevatedBits) >= requiredCount;
    }
  }

  private static final class History {
    final SampleWindow stalls = new SampleWindow(3);
    final SampleWindow steals = new SampleWindow(4);
    final SampleWindow commits = new SampleWindow(4);
    double stolenFraction;
    boolean hasNewStealSample;
    boolean isLoaded;
    int normalRounds;
    int recoveryRounds = RECOVERY_ROUNDS;

    private long coreMillis;
    private long runnableMillis;
    private long stolenMillis;
    private boolean wasImpaired;
    private boolean hadWrites;
    private boolean isRelapseCostly;

    void addSteal(NodeLoad load) {
      coreMillis += load.getCoreCount() * load.getIntervalMillis();
      runnableMillis += load.getRunnableMillis();
      stolenMillis += load.getStolenMillis();
      hasNewStealSample = runnableMillis >= MIN_STEAL_SAMPLE_MILLIS;
      if (hasNewStealSample) {
        stolenFraction = (double) stolenMillis / (double) runnableMillis;
        isLoaded = (double) runnableMillis >= MIN_LOADED_UTILIZATION * (double) coreMillis;
        coreMillis = 0;
        runnableMillis = 0;
        stolenMillis = 0;
      }
    }

    /** The steal of a node without writes shows while it is impaired, and its relapse is free. */
    void finishRound(Impairment impairment, boolean hasWrites) {
      boolean isImpaired = isSlow(impairment);
      if (isImpaired && !wasImpaired) {
        isRelapseCostly = hadWrites || impairment != Impairment.CPU_STEAL;
      }
      hadWrites = hasWrites;
      normalRounds =
          stalls.isElevated() || steals.isElevated() || commits.isElevated() ? 0 : normalRounds + 1;
      if (wasImpaired && !isImpaired && isRelapseCostly) {
        recoveryRounds = Math.min(MAX_RECOVERY_ROUNDS, RELAPSE_FACTOR * recoveryRounds);
      } else if (normalRounds >= 2 * MAX_RECOVERY_ROUNDS) {
        recoveryRounds = RECOVERY_ROUNDS;
      }
      wasImpaired = isImpaired;
    }
  }
}
