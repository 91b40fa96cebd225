package dev.convoy.cli.bench.workload;

/**
 * One search of one data stream or of {@link #ALL_STREAMS}.
 *
 * @param minTimestampMillis the inclusive start of the time window, or 0 for no time filter
 */
public record Search(SearchType type, int streamIndex, long key, long minTimestampMillis) {
  public static final int ALL_STREAMS = -1;
}
