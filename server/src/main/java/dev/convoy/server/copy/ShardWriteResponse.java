package dev.convoy.server.copy;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.WriteResult;
import java.util.List;

/** A primary's answer to a {@link ShardWrite}. */
public sealed interface ShardWriteResponse {
  /** One result per item. The log is committed on a majority up to {@code committedEnd}. */
  record Committed(List<WriteResult> results, long committedEnd) implements ShardWriteResponse {}

  /** This node is not the active primary of that term. Retry on the same shard. */
  record Retry(boolean possiblyLogged) implements ShardWriteResponse {}

  /** Every item fails with {@code error}. Do not retry. */
  record Failed(ConvoyException error) implements ShardWriteResponse {}
}
