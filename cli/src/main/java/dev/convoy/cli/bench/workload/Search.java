package dev.convoy.cli.bench.workload;

/**
 * One search of one data stream.
 *
 * @param minTimestampMillis the inclusive start of the time window, or 0 for no time filter
 */
public record Search(SearchType type, int streamIndex, long key, long minTimestampMillis) {}
