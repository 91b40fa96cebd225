package dev.convoy.index.engine.segment;

import dev.convoy.index.ShardSnapshot;
import dev.convoy.index.document.RecordDecoder;

/**
 * The record decoder's state after a segment's last record. The mapping is repeated outside {@code
 * bytes}, so a search that fetches no source need not restore the decoder.
 *
 * @param endsWithReset whether the next record starts with an empty dictionary
 */
public record DecoderState(
    ShardSnapshot.LoggedMapping mapping, byte[] bytes, boolean endsWithReset) {
  /** Returns the decoder of the next record. */
  public RecordDecoder loadNextDecoder() {
    return endsWithReset ? RecordDecoder.loadWithoutDictionary(bytes) : RecordDecoder.load(bytes);
  }
}
