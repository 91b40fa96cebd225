package dev.convoy.protocol.controller.placement;

import dev.convoy.model.ClusterState;
import dev.convoy.model.RunningTime;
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
      long startMillis,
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
      } else if (!operationCounts.isEmpty() && RunningTime.getCreatedMillis(index) < startMillis) {
        writeRates.putIfAbsent(index.getStream(), 0.0);
      }
      double rate = getWriteRate(index);
      double average =
          previous == null ? rate : previous.averageRates.getOrDefault(index.getStream(), rate);
      averageRates.put(index.getStream(), average + weight * (rate - average));
    }
  }

  /** Replaces rates of {@code previous}, and their averages, which a burst has made obsolete. */
  StreamRates(StreamRates previous, Map<String, Double> recentRates) {
    measuredSeconds = previous.measuredSeconds;
    searchRates = previous.searchRates;
    writeRates = new HashMap<>(previous.writeRates);
    writeRates.putAll(recentRates);
    averageRates.putAll(previous.averageRates);
    averageRates.putAll(recentRates);
  }

  /**
   * Returns the rate of the stream of {@code index}. If it is new, or no stream was written, that
   * is the rate which the index recorded.
   */
  public double getWriteRate(IndexInfo index) {
    return writeRates.getOrDefault(
        ClusterState.getAccessName(index), (double) index.getExpectedWriteRate());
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
    return writeRates.getOrDefault(stream, 0.0) > 0;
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
