package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.proto.IndexInfo;
import dev.convoy.protocol.controller.catalog.Streams;
import dev.convoy.protocol.controller.state.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operations and searches per second of each stream and plain index, in one window. */
public final class StreamRates {
  private static final double AVERAGING_SECONDS = 6 * 3_600;

  private final Map<String, Double> averageRates = new HashMap<>();
  private final double measuredSeconds;
  private final Map<String, Double> writeRates;
  private final Map<String, Double> searchRates;

  /** The counts are by index UUID. {@code previous} is the window before, if there is one. */
  StreamRates(
      @Nullable StreamRates previous,
      ClusterState state,
      Map<Long, Long> operationCounts,
      Map<Long, Long> searchCounts,
      double seconds) {
    writeRates = sumByName(state, operationCounts, seconds);
    searchRates = sumByName(state, searchCounts, seconds);
    measuredSeconds =
        (previous == null ? 0 : previous.measuredSeconds)
            + (operationCounts.isEmpty() ? 0 : seconds);
    double weight = seconds / Math.max(seconds, Math.min(measuredSeconds, AVERAGING_SECONDS));
    for (IndexInfo index : Streams.listWriteIndices(state)) {
      if (index.hasFollow() && index.getExpectedWriteRate() > 0) {
        // Pausing and catching up distort what a follower measures.
        writeRates.remove(index.getStream());
      }
      double rate = getWriteRate(index);
      double average =
          previous == null ? rate : previous.averageRates.getOrDefault(index.getStream(), rate);
      averageRates.put(index.getStream(), average + weight * (rate - average));
    }
  }

  /**
   * Returns the rate of the stream of {@code index}. Without a measured one, that is the rate which
   * the index recorded.
   */
  public double getWriteRate(IndexInfo index) {
    double measured = writeRates.getOrDefault(ClusterState.getAccessName(index), 0.0);
    return measured == 0 ? index.getExpectedWriteRate() : measured;
  }

  /** Like {@link #getWriteRate}, averaged over the last hours. */
  double getAverageRate(IndexInfo index) {
    return averageRates.getOrDefault(index.getStream(), getWriteRate(index));
  }

  /** Returns the streams and plain indices that were written or searched. */
  List<String> listNames() {
    return Lists.computeUnion(writeRates.keySet(), searchRates.keySet());
  }

  public boolean isWritten(String stream) {
    return writeRates.containsKey(stream);
  }

  /** Counts a search once for each node that it reads. */
  double getSearchRate(IndexInfo index) {
    return searchRates.getOrDefault(ClusterState.getAccessName(index), 0.0);
  }

  private static Map<String, Double> sumByName(
      ClusterState state, Map<Long, Long> counts, double seconds) {
    Map<String, Double> rates = new HashMap<>();
    counts.forEach(
        (uuid, count) -> {
          IndexInfo index = state.indices().get(uuid);
          if (index != null) {
            rates.merge(ClusterState.getAccessName(index), count / seconds, Double::sum);
          }
        });
    return rates;
  }
}
