package dev.convoy.protocol.controller.placement;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Separates the demand of a cluster's clients from their catch-up. Every bulk waits for all its
 * primaries, so after a stall or a backlog of one, all groups take more than the clients produce.
 * The mean since the congestion began includes both the shortfall and the excess, and so does not
 * exceed the demand. See journal/bursts.md. Not thread-safe.
 */
final class CatchUpMeter {
  /** A rate below this part of the preceding one is a stall. */
  private static final double MAX_STALLED_RATIO = 0.75;

  /** Without a backlog, a lower rate that lasts longer is the clients' own. */
  private static final long MAX_STALL_MILLIS = 10_000;

  /** A catch-up saturates some primary, so it is over when none has had a backlog for this long. */
  private static final long MAX_QUIET_MILLIS = 5_000;

  /** A rate that lasts this long needs sets, whatever its cause. */
  private static final long MAX_CONGESTION_MILLIS = 90_000;

  /** In a slower rise, the groups reach their capacity one at a time. */
  private static final double MIN_RISING_RATIO = 1.08;

  /** With a backlog, a rate below this part of the last round's is a shortfall. */
  private static final double MAX_SLOWED_RATIO = 0.92;

  /** The first primary that saturates hides a further rise, so a rise counts for this long. */
  private static final long RISE_MILLIS = 20_000;

  /** The intervals between checkpoints that one rate spans. Each lasts about a second. */
  private static final int WINDOW_SIZE = 3;

  private final List<Checkpoint> checkpoints = new ArrayList<>();
  private Checkpoint latest = new Checkpoint(0, 0);
  private double recentRate;
  private @Nullable Congestion congestion;
  private long lastSlowMillis;
  private long riseEndMillis = Long.MIN_VALUE;

  private record Checkpoint(long millis, long operationCount) {
    double computeRateSince(Checkpoint start) {
      return 1e3
          * (double) (operationCount - start.operationCount)
          / (double) Math.max(1, millis - start.millis);
    }
  }

  private static final class Congestion {
    final Checkpoint start;
    final double previousRate;

    /** The highest demand that a plan has found since {@link #start}. */
    double plannedDemand;

    /** Whether the rate has fallen or a group has been relieved, so that a catch-up can follow. */
    boolean precedesCatchUp;

    Congestion(Checkpoint start, double previousRate, boolean precedesCatchUp) {
      this.start = start;
      this.previousRate = previousRate;
      this.precedesCatchUp = precedesCatchUp;
    }
  }

  /** {@code count} is the growth of the streams' shards since the previous call. */
  void recordOperations(long count, long nowMillis) {
    if (nowMillis < latest.millis) {
      checkpoints.clear();
      congestion = null;
      riseEndMillis = Long.MIN_VALUE;
    }
    latest = new Checkpoint(nowMillis, latest.operationCount + count);
  }

  /** Call it about once a second. {@code hasBacklog} is whether any primary has one. */
  void recordRound(boolean hasBacklog) {
    if (!checkpoints.isEmpty() && checkpoints.getLast().millis == latest.millis) {
      return;
    }
    checkpoints.add(latest);
    if (checkpoints.size() <= 2 * WINDOW_SIZE) {
      return;
    }
    Checkpoint windowStart = checkpoints.get(WINDOW_SIZE);
    recentRate = latest.computeRateSince(windowStart);
    double previousRate = windowStart.computeRateSince(checkpoints.removeFirst());
    boolean isStalled = recentRate < MAX_STALLED_RATIO * previousRate;
    if (hasBacklog || isStalled) {
      lastSlowMillis = latest.millis;
    }
    if (congestion != null) {
      congestion.precedesCatchUp |= recentRate < MAX_SLOWED_RATIO * congestion.previousRate;
      // A mere backlog starts anew in each round, so that a long mean does not hide a later rise.
      if (congestion.precedesCatchUp && !hasEnded(congestion)) {
        return;
      }
    }
    congestion = null;
    if (isStalled) {
      congestion = new Congestion(windowStart, previousRate, true);
    } else {
      if (recentRate > MIN_RISING_RATIO * previousRate) {
        riseEndMillis = latest.millis + RISE_MILLIS;
      }
      if (hasBacklog) {
        congestion = new Congestion(checkpoints.get(checkpoints.size() - 2), recentRate, false);
      }
    }
  }

  /** {@code demand} includes refused events, which the mean lacks and clients may give up. */
  void recordDemand(double demand) {
    if (congestion != null) {
      congestion.plannedDemand = Math.max(congestion.plannedDemand, demand);
      congestion.precedesCatchUp = true;
    }
  }

  boolean isDemandRising() {
    return latest.millis < riseEndMillis;
  }

  /**
   * Returns the part of the cluster's rate that is not a catch-up. {@code measuredRate} is the sum
   * over the shards, whose intervals are up to three seconds older than this meter's.
   */
  double computeDemandFraction(double measuredRate) {
    if (congestion == null) {
      return 1;
    }
    double demand =
        Math.max(
            Math.max(congestion.previousRate, congestion.plannedDemand),
            latest.computeRateSince(congestion.start));
    double rate = Math.max(measuredRate, recentRate);
    return rate > demand ? demand / rate : 1;
  }

  private boolean hasEnded(Congestion current) {
    if (latest.millis - current.start.millis > MAX_CONGESTION_MILLIS) {
      return true;
    }
    long quietMillis = latest.millis - lastSlowMillis;
    return latest.computeRateSince(current.start) >= current.previousRate
        ? quietMillis > MAX_QUIET_MILLIS
        : quietMillis > MAX_STALL_MILLIS && recentRate <= current.previousRate;
  }
}
