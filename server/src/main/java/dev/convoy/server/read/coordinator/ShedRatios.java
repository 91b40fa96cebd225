package dev.convoy.server.read.coordinator;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * The fraction of its reads that each node sheds, as its last response stated. Thread-safe.
 *
 * <p>A read compares one random number with the ratios of all nodes. Reads therefore move only to a
 * node with a lower ratio, and none moves if all copies are equally overloaded.
 */
public final class ShedRatios {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int PERCENT = 100;

  private final String nodeName;
  private final DoubleSupplier localRatio;
  private final LongSupplier clock;

  /** Has only positive ratios, so it is usually empty. */
  private final Map<String, Report> reportsByNode = new ConcurrentHashMap<>();

  private record Report(int percent, long timeNanos) {}

  public ShedRatios(String nodeName, DoubleSupplier localRatio, LongSupplier clock) {
    this.nodeName = nodeName;
    this.localRatio = localRatio;
    this.clock = clock;
  }

  /** Returns this node's ratio in percent. */
  byte encodeLocalRatio() {
    return (byte) (PERCENT * localRatio.getAsDouble());
  }

  void recordRatio(String node, byte percent) {
    if (percent > 0) {
      reportsByNode.put(node, new Report(percent, clock.getAsLong()));
    } else {
      reportsByNode.remove(node);
    }
  }

  /** {@code seed} is random, and the same in all calls for one read. */
  boolean shedsRead(String node, int seed) {
    return Math.floorMod(seed, PERCENT) < getPercent(node);
  }

  private int getPercent(String node) {
    if (node.equals(nodeName)) {
      return encodeLocalRatio();
    }
    Report report = reportsByNode.get(node);
    if (report != null && clock.getAsLong() - report.timeNanos > TIMEOUT_NANOS) {
      reportsByNode.remove(node, report);
      return 0;
    }
    return report == null ? 0 : report.percent;
  }
}
