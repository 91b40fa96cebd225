package dev.convoy.model;

/** A part of a shard's history, with the digest of everything before it. */
public record HistorySlice(long digestBefore, RecordBatch batch) {}
