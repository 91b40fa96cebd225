package dev.convoy.protocol.controller.placement;

import com.google.protobuf.ByteString;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;
import dev.convoy.model.proto.RecordSkippedRefresh;
import dev.convoy.model.proto.RefreshedWrites;
import dev.convoy.model.proto.ShardPlacement;
import dev.convoy.protocol.controller.state.Transaction;

/**
 * Records the writes that a refresh has confirmed although some copy lacked them. That copy may
 * reach no source after its return, and then learns from its placement whether it can serve.
 */
public final class SkippedRefreshes {
  private SkippedRefreshes() {}

  /** Idempotent, and independent of the order of concurrent refreshes. */
  public static void recordWrites(Transaction transaction, RecordSkippedRefresh request) {
    for (RecordSkippedRefresh.Shard entry : request.getShardsList()) {
      ShardPlacement shard = transaction.getState().shards().get(ShardId.fromKey(entry.getKey()));
      if (shard != null) {
        transaction.putShard(
            shard.toBuilder()
                .setRefreshedWrites(mergeWrites(shard.getRefreshedWrites(), entry.getWrites())));
      }
    }
  }

  public static RefreshedWrites mergeWrites(RefreshedWrites first, RefreshedWrites second) {
    HighWaterMarks marks = parseMarks(first).union(parseMarks(second));
    return RefreshedWrites.newBuilder()
        .setMarks(marks.isEmpty() ? ByteString.EMPTY : ByteString.copyFrom(marks.toBytes()))
        .setEnd(Math.max(first.getEnd(), second.getEnd()))
        .build();
  }

  public static HighWaterMarks parseMarks(RefreshedWrites writes) {
    return writes.getMarks().isEmpty()
        ? HighWaterMarks.EMPTY
        : HighWaterMarks.parse(writes.getMarks().toByteArray());
  }
}
