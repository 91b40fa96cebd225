package dev.convoy.cli.bench.oracle;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * The checked parts of a search response, compact enough to retain millions of.
 *
 * @param hitTimestamps each hit's sort value
 * @param hitChecksums the checksum of each hit's {@code _source} bytes
 * @param stalenessMillis {@code _freshness.staleness_ms}, or {@link #NO_FRESHNESS}
 */
public record SearchAnswer(
    long totalHits,
    boolean isTotalExact,
    long[] hitTimestamps,
    int[] hitChecksums,
    Map<String, Long> categoryCounts,
    List<Interval> intervals,
    long stalenessMillis,
    boolean isIncomplete) {
  public static final long NO_FRESHNESS = -1;

  /** The staleness of a response that reports no bound, or is marked incomplete. */
  public static final long UNBOUNDED_STALENESS = Integer.MAX_VALUE;

  /** A date histogram bucket. {@code average} is NaN if no event in it has the metric. */
  public record Interval(long startMillis, long count, double average) {}

  static int computeChecksum(byte[] bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  public boolean containsSource(byte[] source) {
    int expected = computeChecksum(source, 0, source.length);
    return Arrays.stream(hitChecksums).anyMatch(checksum -> checksum == expected);
  }
}
