package dev.convoy.protocol.write;

import dev.convoy.model.Branch;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.WriteResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A primary's answer to a {@link ShardWrite}. */
public sealed interface ShardWriteResponse {
  /**
   * One result per item. The log is committed on a majority up to {@code committedEnd}.
   *
   * @param branch that of the operation before {@code committedEnd}, or null at the initial feature
   *     level
   */
  record Committed(List<WriteResult> results, long committedEnd, @Nullable Branch branch)
      implements ShardWriteResponse {}

  /** This node is not the active primary of that term. Retry on the same shard. */
  record Retry(boolean possiblyLogged) implements ShardWriteResponse {}

  /** Every item fails with {@code error}. Do not retry. */
  record Failed(ConvoyException error) implements ShardWriteResponse {}
}
