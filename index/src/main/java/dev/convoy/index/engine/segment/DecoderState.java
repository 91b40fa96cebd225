package dev.convoy.index.engine.segment;

import dev.convoy.index.ShardSnapshot;

/**
 * The record decoder's state after a segment's last record. The mapping is repeated outside {@code
 * bytes}, so a search that fetches no source need not restore the decoder.
 */
public record DecoderState(ShardSnapshot.LoggedMapping mapping, byte[] bytes) {}
