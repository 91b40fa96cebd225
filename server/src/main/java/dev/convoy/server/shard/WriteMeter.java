package dev.convoy.server.shard;

import dev.convoy.model.proto.WriteStatistics;

/** Sums the requests to this node's primaries for the controller's survey. Thread-safe. */
final class WriteMeter {

  private long offeredItemCount;
  private GeometricMean queueDelay = new GeometricMean();
  private GeometricMean latency = new GeometricMean();

  /** Unlike an arithmetic mean, it hardly depends on a few writes that wait for an election. */
  private static final class GeometricMean {
    long count;
    double logarithmSum;

    void addNanos(long nanos) {
      count++;
      logarithmSum += Math.log1p((double) nanos / 1e3);
    }

    long getMicros() {
      return count == 0 ? 0 : Math.round(Math.expm1(logarithmSum / (double) count));
    }
  }

  synchronized void recordOffer(int itemCount) {
    offeredItemCount += itemCount;
  }

  synchronized void recordQueueDelay(long nanos) {
    queueDelay.addNanos(nanos);
  }

  synchronized void recordAnswer(long latencyNanos) {
    latency.addNanos(latencyNanos);
  }

  /** Returns the statistics since the previous call. */
  synchronized WriteStatistics takeStatistics() {
    WriteStatistics statistics =
        WriteStatistics.newBuilder()
            .setAnsweredCount(latency.count)
            .setLatencyMicros(latency.getMicros())
            .setQueueDelayMicros(queueDelay.getMicros())
            .setOfferedItemCount(offeredItemCount)
            .build();
    offeredItemCount = 0;
    queueDelay = new GeometricMean();
    latency = new GeometricMean();
    return statistics;
  }
}
