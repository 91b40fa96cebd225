package dev.convoy.server.read.local;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.HighWaterMarks;
import dev.convoy.model.ShardId;

/**
 * A shard to read.
 *
 * @param minEnd the applied end that the copy must have reached
 * @param minMarks the high-water marks that the copy must cover
 * @param requiresPrimary whether only the active primary may answer
 */
public record ShardTarget(
    ShardId shardId, long minEnd, HighWaterMarks minMarks, boolean requiresPrimary) {
  private static final int REQUIRES_PRIMARY = 1;

  /** Only a token of version 2 has marks, so nodes of the first release never get this flag. */
  private static final int HAS_MARKS = 2;

  public static ShardTarget ofAnyCopy(ShardId shardId) {
    return new ShardTarget(shardId, 0, HighWaterMarks.EMPTY, false);
  }

  public static ShardTarget readFrom(ByteReader input) {
    ShardId shardId = input.readShardId();
    long minEnd = input.readVarLong();
    int flags = input.readByte();
    HighWaterMarks minMarks =
        (flags & HAS_MARKS) == 0 ? HighWaterMarks.EMPTY : HighWaterMarks.readFrom(input);
    return new ShardTarget(shardId, minEnd, minMarks, (flags & REQUIRES_PRIMARY) != 0);
  }

  boolean hasCheckpoint() {
    return minEnd > 0 || !minMarks.isEmpty();
  }

  public void writeTo(ByteWriter output) {
    output.writeShardId(shardId);
    output.writeVarLong(minEnd);
    output.writeByte(
        (requiresPrimary ? REQUIRES_PRIMARY : 0) | (minMarks.isEmpty() ? 0 : HAS_MARKS));
    if (!minMarks.isEmpty()) {
      minMarks.writeTo(output);
    }
  }
}
