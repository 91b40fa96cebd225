package dev.convoy.protocol.write;

import static java.util.Objects.requireNonNull;

import dev.convoy.model.ConvoyException;
import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.WriteResult;
import dev.convoy.model.proto.IndexInfo;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The writes or the id checks of one request for one shard, and their progress. */
final class ShardBatch {
  final ShardId shardId;
  final IndexInfo index;
  final List<BulkItem> items = new ArrayList<>();

  /** What is sent for each of {@link #items}. */
  final List<WriteItem> writes = new ArrayList<>();

  Phase phase = Phase.WAITING;

  /** The dispatch round and the placement term of the latest attempt; 0 before the first. */
  int round;

  long term;
  int voterCount;

  /** A committed end that was known before the first attempt. */
  long retryFromSeqNo;

  /** Whether an attempt that got no answer may have reached the log. */
  boolean possiblyLogged;

  /** The retries in {@link #term} that the primary has not refused. */
  int openRetryCount;

  /** Exactly one of this and {@link #error} is set once the batch is done. */
  ShardWriteResponse.@Nullable Committed commit;

  @Nullable ConvoyException error;

  ShardBatch(ShardId shardId, IndexInfo index) {
    this.shardId = shardId;
    this.index = index;
  }

  void addItem(BulkItem item, WriteItem write) {
    items.add(item);
    writes.add(write);
  }

  /** Returns the result of item {@code position} of a batch that is done. */
  WriteResult getResult(int position) {
    return commit != null
        ? commit.results().get(position)
        : new WriteResult.Failure(requireNonNull(error));
  }

  boolean isIdCheck() {
    return writes.getFirst().isSourceOmitted();
  }

  boolean hasOnlyDeletes() {
    return writes.stream().allMatch(write -> write.type() == WriteItem.Type.DELETE);
  }

  /** Returns whether any write index of the stream could take the items. */
  boolean isAddressedToStream() {
    return !isIdCheck()
        && items.stream().allMatch(item -> item.getTarget().equals(index.getStream()));
  }

  /** Returns whether the client must be told that the items may have been stored. */
  boolean isOutcomeUnknown() {
    return !isIdCheck() && (possiblyLogged || phase == Phase.SENT);
  }

  /** A batch alternates between the first two phases until it is done. */
  enum Phase {
    WAITING,
    SENT,
    DONE
  }
}
