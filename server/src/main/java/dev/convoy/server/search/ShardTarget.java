package dev.convoy.server.search;

import dev.convoy.model.ByteReader;
import dev.convoy.model.ByteWriter;
import dev.convoy.model.ShardId;

/**
 * A shard to read.
 *
 * @param minEnd the applied end that the copy must have reached
 * @param requiresPrimary whether only the active primary may answer
 */
record ShardTarget(ShardId shardId, long minEnd, boolean requiresPrimary) {
  static ShardTarget readFrom(ByteReader input) {
    return new ShardTarget(input.readShardId(), input.readVarLong(), input.readBoolean());
  }

  void writeTo(ByteWriter output) {
    output.writeShardId(shardId);
    output.writeVarLong(minEnd);
    output.writeBoolean(requiresPrimary);
  }
}
