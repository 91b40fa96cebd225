package dev.convoy.protocol.write;

import dev.convoy.model.RequestId;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import java.util.List;

/**
 * One shard's part of a bulk.
 *
 * @param term the placement term by which the coordinator chose this node; any other term is
 *     answered with {@link ShardWriteResponse.Retry}
 * @param retryFromSeqNo {@link #FIRST_ATTEMPT} if no earlier attempt can have been logged.
 *     Otherwise a committed end of this shard that the coordinator saw before the first attempt (0
 *     if none): the primary searches its log from there for {@code requestId}.
 */
public record ShardWrite(
    ShardId shardId, long term, RequestId requestId, long retryFromSeqNo, List<WriteItem> items) {
  public static final long FIRST_ATTEMPT = -1;
}
