package dev.convoy.protocol.replication;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.HistorySlice;
import dev.convoy.model.RecordBatch;
import dev.convoy.model.ShardId;
import dev.convoy.protocol.replication.log.LogWindow;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A repair's request for the next committed records of a history.
 *
 * @param digest the digest before {@code fromSeqNo}, which identifies the history
 */
public record RecordRequest(ShardId shardId, long fromSeqNo, long digest) {
  public static RecordRequest decode(byte[] bytes) {
    var input = new ByteReader(bytes);
    return new RecordRequest(input.readShardId(), input.readVarLong(), input.readLong());
  }

  public byte[] encode() {
    var output = new ByteWriter(32);
    output.writeShardId(shardId);
    output.writeVarLong(fromSeqNo);
    output.writeLong(digest);
    return output.toByteArray();
  }

  /**
   * Yields, now or later, the next committed records of the copy on {@code replication}, or an
   * empty batch. Call it on the protocol's thread. If the copy fails meanwhile, there may be no
   * callback.
   *
   * <p>An empty batch is at {@code fromSeqNo}, unless the copy is compacted beyond that. Then it is
   * at the copy's committed end.
   */
  public void readRecords(ReplicationNode replication, RebuildHost.Callback<RecordBatch> callback) {
    NodeContext node = replication.node;
    ShardCopy copy = node.copies.get(shardId);
    if (copy == null || node.damagedShards.isSettingAside(shardId)) {
      callback.onFailure("the copy of shard " + shardId + " is not open yet");
      return;
    }
    LogWindow window = copy.log.getWindow();
    long committedEnd = copy.log.getCommittedEnd();
    int maxBytes = node.settings.chunkBytes();
    if (fromSeqNo < window.getStart()) {
      copy.host.readHistory(
          fromSeqNo,
          maxBytes,
          slice ->
              callback.onSuccess(
                  slice == null && fromSeqNo < copy.host.getHistoryStart()
                      ? RecordBatch.empty(committedEnd)
                      : selectRecords(slice)));
    } else if (fromSeqNo < committedEnd && Objects.equals(window.findDigest(fromSeqNo), digest)) {
      callback.onSuccess(window.read(fromSeqNo, committedEnd, maxBytes));
    } else {
      callback.onSuccess(RecordBatch.empty(fromSeqNo));
    }
  }

  /** Returns the records of {@code slice} if they continue the history, or else an empty batch. */
  public RecordBatch selectRecords(@Nullable HistorySlice slice) {
    return slice != null && slice.digestBefore() == digest
        ? slice.batch()
        : RecordBatch.empty(fromSeqNo);
  }
}
