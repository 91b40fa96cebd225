package dev.convoy.server.reconcile;

import dev.convoy.index.ShardIndex;
import dev.convoy.index.ShardWriter;
import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteResult;
import dev.convoy.server.copy.ShardService;
import dev.convoy.server.copy.ShardService.LocalCopy;
import dev.convoy.server.copy.ShardWriteResponse;
import dev.convoy.server.copy.WriterTask;
import java.util.List;

/** A local copy in one term in which it is the active primary. */
record PrimaryAccess(LocalCopy copy, long term) {
  static final ShardWriter.Prepared NOTHING_PREPARED = new ShardWriter.Prepared(null, List.of());

  /** Throws a 503 unless this node's copy is the active primary of {@code term}. */
  static PrimaryAccess open(ShardService shards, ShardId shardId, long term) {
    LocalCopy copy = shards.findCopy(shardId);
    if (copy == null || !copy.isSettledPrimary(term)) {
      throw createInactiveError(shardId, term);
    }
    return new PrimaryAccess(copy, term);
  }

  ShardIndex getIndex() {
    return copy.getIndex();
  }

  /** Runs the task and waits until its record, and every earlier one, is committed and applied. */
  List<WriteResult> runAndApply(WriterTask task) {
    return switch (copy.runOnWriter(term, task).join()) {
      case ShardWriteResponse.Committed committed -> {
        copy.waitUntilApplied(committed.committedEnd(), Blocking.REQUEST_TIMEOUT).join();
        yield committed.results();
      }
      case ShardWriteResponse.Failed failed -> throw failed.error();
      case ShardWriteResponse.Retry _ -> throw createInactiveError(copy.getShardId(), term);
    };
  }

  private static ConvoyException createInactiveError(ShardId shardId, long term) {
    return ConvoyException.shardUnavailable(
        "the primary of shard " + shardId + " is not ready in term " + term);
  }
}
