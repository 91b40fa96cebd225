package dev.convoy.system.history;

import static java.util.stream.Collectors.groupingBy;

import dev.convoy.system.history.History.Write;
import java.util.List;

/**
 * A time in which a region led without interruption. Promotion rolls every stream over, so that
 * holds from a region's first to its last write into one backing index.
 */
record LeadershipPeriod(String region, String index, long fromNanos, long toNanos) {
  static List<LeadershipPeriod> listPeriods(List<Write> acknowledgedWrites) {
    return acknowledgedWrites.stream()
        .filter(write -> write.position() != null)
        .collect(groupingBy(write -> List.of(write.region(), write.position().index())))
        .values()
        .stream()
        .map(
            writes ->
                new LeadershipPeriod(
                    writes.getFirst().region(),
                    writes.getFirst().position().index(),
                    writes.stream().mapToLong(Write::answeredNanos).min().orElseThrow(),
                    writes.stream().mapToLong(Write::sentNanos).max().orElseThrow()))
        .toList();
  }

  boolean containsRequest(long sentNanos, long answeredNanos) {
    return sentNanos > fromNanos && answeredNanos < toNanos;
  }
}
