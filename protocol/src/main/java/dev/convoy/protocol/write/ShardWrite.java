package dev.convoy.protocol.write;

import dev.convoy.model.RequestId;
import dev.convoy.model.RetryWindow;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.protocol.request.LeaseGrant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part of a bulk.
 *
 * @param term the placement term by which the coordinator chose this node; any other term is
 *     answered with {@link ShardWriteResponse.Retry}
 * @param retryFromSeqNo {@link #FIRST_ATTEMPT} if no earlier attempt can have been logged.
 *     Otherwise a committed end of this shard that the coordinator saw before the first attempt (0
 *     if none): the primary searches its log from there for {@code requestId}.
 * @param checkRound the {@link RetryWindow#getCheckRound round} in which the coordinator checked
 *     the ids of the creates
 * @param lease the primary refuses this attempt after its expiry. Null for a node's own work, and
 *     from releases up to 0.4.0. The writes of one request share it.
 */
public record ShardWrite(
    ShardId shardId,
    long term,
    RequestId requestId,
    long retryFromSeqNo,
    int checkRound,
    @Nullable LeaseGrant lease,
    List<WriteItem> items) {
  public static final long FIRST_ATTEMPT = -1;

  public ShardWrite(
      ShardId shardId, long term, RequestId requestId, long retryFromSeqNo, List<WriteItem> items) {
    this(shardId, term, requestId, retryFromSeqNo, 0, null, items);
  }

  public ShardWrite withLease(LeaseGrant grant) {
    return new ShardWrite(shardId, term, requestId, retryFromSeqNo, checkRound, grant, items);
  }
}
