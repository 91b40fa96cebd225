package dev.convoy.index;

/** Sizes of one copy. {@code sizeBytes} covers segments, history and the memory tail. */
public record ShardStatistics(
    long documentCount, long deletedCount, long sizeBytes, int segmentCount) {}
