package dev.convoy.index.document;

/** Where a shard's operation was first logged. One leader writes each epoch, so this is unique. */
public record Origin(long epoch, long seqNo) {}
