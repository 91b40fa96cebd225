package dev.convoy.server.shard;

import dev.convoy.model.proto.WriteStatistics;

/** Sums the requests to this node's primaries for the controller's survey. Thread-safe. */
final class WriteMeter {

  private long offeredItemCount;
  private long refusedItemCount;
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

  synchronized void recordOffer(int itemCount, boolean isMemoryFull) {
    offeredItemCount += itemCount;
    refusedItemCount += isMemoryFull ? itemCount : 0;
  }

  /** {@code queueDelayNanos} is the request's wait for a worker and for a shard's writer. */
  synchronized void recordAnswer(long queueDelayNanos, long latencyNanos) {
    queueDelay.addNanos(queueDelayNanos);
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
            .setRefusedItemCount(refusedItemCount)
            .build();
    offeredItemCount = 0;
    refusedItemCount = 0;
    queueDelay = new GeometricMean();
    latency = new GeometricMean();
    return statistics;
  }
}
