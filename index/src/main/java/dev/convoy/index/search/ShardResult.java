package dev.convoy.index.search;

import org.jspecify.annotations.Nullable;

/**
 * What one shard adds to a search, besides hits.
 *
 * @param aggregations null if it adds nothing to them
 */
@SuppressWarnings("ArrayRecordComponent") // The record is never compared.
record ShardResult(long matchCount, byte @Nullable [] aggregations) {}
