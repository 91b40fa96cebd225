package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.model.proto.StreamInfo;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.lifecycle.LifecyclePolicies;
import dev.convoy.protocol.controller.state.ShardCounts;
import dev.convoy.protocol.controller.state.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Compares the bytes of each node with its share of what its zone will hold at full retention. A
 * replica set stays on its nodes until they have that share. Keeping them near the current mean
 * instead would move it many times as often, and a search reads every node that a stream was on.
 */
public final class DiskShares {
  /** With a longer retention or none, nodes are balanced from this age of the data on. */
  private static final long MAX_FORECAST_MILLIS = TimeUnit.DAYS.toMillis(7);

  private static final long ASSUMED_EVENT_BYTES = 100;

  private final Transaction transaction;
  private final double growth;
  private final Map<String, Double> meanBytesByZone = new HashMap<>();

  /** {@code growth} is the factor by which the data is expected to grow. */
  DiskShares(Transaction transaction, double growth) {
    this.transaction = transaction;
    this.growth = growth;
  }

  /** Returns the factor by which the streams grow until they reach their retention. */
  static double forecastGrowth(Transaction transaction, StreamRates rates) {
    ClusterState state = transaction.getState();
    var policies = new LifecyclePolicies(state);
    double currentVolume = 0;
    double finalVolume = 0;
    for (IndexInfo index : Streams.listWriteIndices(state)) {
      StreamInfo stream = Objects.requireNonNull(state.streams().get(index.getStream()));
      IndexInfo oldest = state.indices().getOrDefault(stream.getIndexUuids(0), index);
      long ageMillis =
          Math.max(1, transaction.getRunningMillis() - RunningTime.getCreatedMillis(oldest));
      long finalAgeMillis =
          Math.min(policies.getPolicy(index).retentionMillis(), MAX_FORECAST_MILLIS);
      currentVolume += rates.getWriteRate(index) * (double) ageMillis;
      finalVolume += rates.getWriteRate(index) * (double) Math.max(ageMillis, finalAgeMillis);
    }
    return currentVolume == 0 ? 1 : finalVolume / currentVolume;
  }

  /** Returns the size that counts for {@code index} until its shards are measured. */
  static long estimateBytes(IndexInfo index) {
    long millis =
        RunningTime.isRolledOver(index)
            ? RunningTime.getRolledOverMillis(index) - RunningTime.getCreatedMillis(index)
            : 0;
    return ASSUMED_EVENT_BYTES
        * index.getExpectedWriteRate()
        * TimeUnit.MILLISECONDS.toSeconds(Math.max(0, millis));
  }

  /**
   * Runs {@code addition}, which places {@code indices}, with their bytes already in each share.
   */
  public static void runWithExpectedIndices(
      Transaction transaction, List<IndexInfo> indices, Runnable addition) {
    Topology topology = transaction.getTopology();
    ShardCounts counts = transaction.getCounts();
    long totalBytes =
        topology.getDataNodes().stream().mapToLong(counts::getBytes).sum()
            + indices.stream()
                .mapToLong(index -> estimateBytes(index) * topology.getDesiredVoterCount(index))
                .sum();
    counts.setExpectedNodeBytes(totalBytes / Math.max(1, topology.getDataNodes().size()));
    try {
      addition.run();
    } finally {
      counts.setExpectedNodeBytes(0);
    }
  }

  double getShareBytes(String node) {
    return growth * getMeanBytes(node);
  }

  /** Returns the bytes of {@code node} as a multiple of its share. */
  double getUsedShare(String node) {
    return (double) transaction.getCounts().getBytes(node) / getShareBytes(node);
  }

  private double getMeanBytes(String node) {
    Topology topology = transaction.getTopology();
    return meanBytesByZone.computeIfAbsent(
        topology.getZone(node),
        zone ->
            Math.max(
                1,
                topology.listZoneNodes(zone).stream()
                    .filter(other -> !topology.isLeaving(other))
                    .mapToLong(transaction.getCounts()::getBytes)
                    .average()
                    .orElse(0)));
  }
}
