package dev.convoy.server.write;

import dev.convoy.model.ShardId;
import dev.convoy.model.WriteItem;
import dev.convoy.model.proto.IndexInfo;
import java.util.ArrayList;
import java.util.List;

/** The items of one request for one shard. Its {@link WriteOperation} guards the mutable fields. */
final class ShardBatch {
  final ShardId shardId;
  final String indexName;

  /** A backing index that has rolled over checks the ids of creates, and needs no source for it. */
  private final boolean isRolledOver;

  final List<BulkItem> items = new ArrayList<>();

  Phase phase = Phase.WAITING;

  /** The dispatch round and the placement term of the latest attempt; 0 before the first. */
  int round;

  long term;
  int voterCount;

  /** A committed end that was known before the first attempt. */
  long retryFromSeqNo;

  /** Whether an attempt that got no answer may have reached the log. */
  boolean possiblyLogged;

  /** The primary's committed end after this batch, or 0 if the batch did not commit. */
  long committedEnd;

  ShardBatch(ShardId shardId, IndexInfo index) {
    this.shardId = shardId;
    this.indexName = index.getName();
    this.isRolledOver = index.getRolledOverMillis() != 0;
  }

  List<WriteItem> listWrites() {
    List<WriteItem> writes = new ArrayList<>(items.size());
    for (BulkItem item : items) {
      WriteItem write = item.getWrite();
      boolean isIdCheck =
          isRolledOver && write.type() == WriteItem.Type.CREATE && write.id() != null;
      writes.add(isIdCheck ? write.omitSource() : write);
    }
    return writes;
  }

  /** A batch alternates between the first two phases until it is done. */
  enum Phase {
    WAITING,
    SENT,
    DONE
  }
}
